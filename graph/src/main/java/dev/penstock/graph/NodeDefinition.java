package dev.penstock.graph;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The parts of a definition that can be read without its inputs. Invalid parts have defaults, so
 * that validation can continue and find further problems.
 *
 * @param inputs the well-formed inputs
 * @param hasValidInputs false if {@code inputs} omits an element, so the input schema is unknown
 * @param schema an ingestor's schema; null for other kinds and if it is invalid
 * @param key an ingestor's key; null for other kinds and if it is invalid
 */
record NodeDefinition(
    String nodeId,
    NodeKind kind,
    JsonNode json,
    String logicJson,
    List<Input> inputs,
    boolean hasValidInputs,
    @Nullable String server,
    int partitionCount,
    long maxBacklogBytes,
    boolean replicated,
    boolean allowsStateReset,
    @Nullable Schema schema,
    @Nullable Field key) {
  /** An edge and the property that declares it. */
  record Input(String property, GraphNode.Edge edge) {}

  /** Returns the full id in the property {@code renamedFrom} of a node's definition, or null. */
  static @Nullable String findRenamedFrom(String nodeId, JsonNode json) {
    String name = json.path("renamedFrom").stringValue(null);
    return name == null || name.contains(".") ? name : NodeIds.getPipeline(nodeId) + "." + name;
  }

  @Nullable String findRenamedFrom() {
    return findRenamedFrom(nodeId, json);
  }

  List<GraphNode.Edge> getEdges() {
    return inputs.stream().map(Input::edge).toList();
  }
}
