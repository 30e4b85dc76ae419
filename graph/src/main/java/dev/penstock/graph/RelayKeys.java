package dev.penstock.graph;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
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
  /** {@code isWritten} is whether a step can have set the field before it became the key. */
  private record KeyOrigin(Field field, boolean isWritten) {}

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
    return traceSources(inputs, getNode, source -> source.keyFields().getFirst());
  }

  /**
   * Returns whether the records of an ingestor, or of one that can replace it, leave {@code node}
   * with other key values than they left {@code old}.
   */
  static boolean changesKeys(
      Graph oldGraph, GraphNode old, Graph graph, GraphNode node, Renames renames) {
    Map<String, Set<KeyOrigin>> oldOrigins = new HashMap<>();
    mapKeyOrigins(oldGraph, old)
        .forEach((id, origins) ->
            oldOrigins.computeIfAbsent(renames.getNewId(id), _ -> new HashSet<>()).addAll(origins));
    MapDifference<String, Set<KeyOrigin>> difference =
        Maps.difference(oldOrigins, mapKeyOrigins(graph, node));
    Set<Set<KeyOrigin>> deleted = collectOrigins(difference.entriesOnlyOnLeft(), graph);
    Set<Set<KeyOrigin>> added =
        collectOrigins(
            Maps.filterKeys(difference.entriesOnlyOnRight(), id -> renames.findOldNode(id) == null),
            oldGraph);
    return !difference.entriesDiffering().isEmpty()
        || (!deleted.isEmpty() && !added.isEmpty() && Sets.union(deleted, added).size() > 1);
  }

  /** Returns those of the ingestors that {@code other} lacks. */
  private static Set<Set<KeyOrigin>> collectOrigins(
      Map<String, Set<KeyOrigin>> originsByIngestor, Graph other) {
    return new HashSet<>(
        Maps.filterKeys(originsByIngestor, id -> other.findNode(id) == null).values());
  }

  private static Map<String, Set<KeyOrigin>> mapKeyOrigins(Graph graph, GraphNode node) {
    return traceSources(
        List.of(node),
        graph::getNode,
        source -> {
          Field key = source.keyFields().getFirst();
          return new KeyOrigin(
              key,
              Streams.stream(
                      Traverser.<Flow>forGraph(Flow::getInputs)
                          .breadthFirst(graph.getFlows(source.nodeId()).values()))
                  .map(Flow::getNode)
                  .filter(upstream -> upstream.kind() == NodeKind.JUNCTION)
                  .map(FlowNode::logicJson)
                  .distinct()
                  .flatMap(json -> GraphJson.MAPPER.readTree(json).path("steps").valueStream())
                  .anyMatch(step -> LogCounts.listWrittenNames(step).contains(key.name())));
        });
  }

  /** Describes the nodes that have assigned the keys of each ingestor's records, by ingestor id. */
  private static <T> Map<String, Set<T>> traceSources(
      List<GraphNode> inputs,
      Function<String, GraphNode> getNode,
      Function<GraphNode, T> describeSource) {
    Map<String, Set<T>> keysByIngestor = new HashMap<>();
    SuccessorsFunction<String> listInputIds =
        id -> getNode.apply(id).inputs().stream().map(edge -> edge.nodeId()).toList();
    Traverser<String> untilRelay =
        Traverser.forGraph(
            id -> getNode.apply(id).isKeyedRelay() ? List.of() : listInputIds.successors(id));
    for (String sourceId :
        untilRelay.breadthFirst(inputs.stream().map(GraphNode::nodeId).toList())) {
      GraphNode source = getNode.apply(sourceId);
      if (source.isKeyedRelay() || source.kind() == NodeKind.INGESTOR) {
        T key = describeSource.apply(source);
        for (String id : Traverser.forGraph(listInputIds).breadthFirst(sourceId)) {
          if (getNode.apply(id).kind() == NodeKind.INGESTOR) {
            keysByIngestor.computeIfAbsent(id, _ -> new HashSet<>()).add(key);
          }
        }
      }
    }
    return keysByIngestor;
  }
}
