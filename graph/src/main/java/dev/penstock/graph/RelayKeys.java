package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the {@code key} of a relay, and follows it downstream. */
final class RelayKeys {
  private RelayKeys() {}

  /** Returns the key of the relay's outputs, or null if it has no valid {@code key}. */
  static @Nullable Field resolveKey(
      NodeDefinition definition, Schema inputSchema, List<NodeProblem> problems) {
    String name =
        definition.kind() == NodeKind.RELAY
            ? NodeLogic.of(definition.logicJson()).relayKey()
            : null;
    if (name == null) {
      return null;
    }
    int index = inputSchema.indexOf(name);
    if (index >= 0 && inputSchema.getField(index).type() != FieldType.DOUBLE) {
      return new Field(name, inputSchema.getField(index).type(), false);
    }
    List<String> names = inputSchema.fields().stream().map(Field::name).toList();
    problems.add(
        new NodeProblem(
            definition.nodeId(),
            "key",
            index < 0
                ? "The key '%s' is not a field of the inputs%s"
                    .formatted(name, Suggestions.formatChoices(name, names))
                : "The key '%s' has type double; a key cannot be a double".formatted(name)));
    return null;
  }

  /**
   * Returns whether {@code node} has the relay key {@code key}, or none if that is null. Another
   * key moves records between partitions, so it needs a new stream that waits for the old one.
   */
  static boolean hasKey(GraphNode node, @Nullable Field key) {
    return Objects.equals(node.isKeyedRelay() ? node.keyFields().getFirst() : null, key);
  }

  /** Returns the keys with which each ingestor's records leave {@code node}, by ingestor id. */
  static Map<String, Set<Field>> mapKeysByIngestor(Graph graph, GraphNode node) {
    Map<String, Set<Field>> keysByIngestor = new HashMap<>();
    for (Flow flow : graph.getFlows(node.nodeId()).values()) {
      keysByIngestor.put(
          flow.getIngestorId(),
          Streams.stream(
                  Traverser.<Flow>forGraph(next -> assignsKey(next) ? List.of() : next.getInputs())
                      .breadthFirst(flow))
              .filter(RelayKeys::assignsKey)
              .map(source -> graph.getNodeByKey(source.getNode().nodeKey()).keyFields().getFirst())
              .collect(Collectors.toSet()));
    }
    return keysByIngestor;
  }

  private static boolean assignsKey(Flow flow) {
    return flow.getNode().kind() == NodeKind.INGESTOR
        || flow.getNode().getLogic().relayKey() != null;
  }
}
