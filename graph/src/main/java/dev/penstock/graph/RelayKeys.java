package dev.penstock.graph;

import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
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
    return traceKeys(List.of(node), graph::getNode);
  }

  /**
   * Returns the keys with which each ingestor's records leave {@code inputs}, by ingestor id,
   * before their flows are derived.
   */
  static Map<String, Set<Field>> traceKeys(
      List<GraphNode> inputs, Function<String, GraphNode> getNode) {
    Map<String, Set<Field>> keysByIngestor = new HashMap<>();
    SuccessorsFunction<String> listInputIds =
        id -> getNode.apply(id).inputs().stream().map(edge -> edge.nodeId()).toList();
    Traverser<String> untilRelay =
        Traverser.forGraph(
            id -> getNode.apply(id).isKeyedRelay() ? List.of() : listInputIds.successors(id));
    for (String sourceId :
        untilRelay.breadthFirst(inputs.stream().map(GraphNode::nodeId).toList())) {
      GraphNode source = getNode.apply(sourceId);
      if (source.isKeyedRelay() || source.kind() == NodeKind.INGESTOR) {
        for (String id : Traverser.forGraph(listInputIds).breadthFirst(sourceId)) {
          if (getNode.apply(id).kind() == NodeKind.INGESTOR) {
            keysByIngestor.computeIfAbsent(id, _ -> new HashSet<>()).addAll(source.keyFields());
          }
        }
      }
    }
    return keysByIngestor;
  }
}
