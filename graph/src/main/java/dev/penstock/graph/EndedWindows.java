package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.penstock.operator.step.StatefulSteps;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the junctions whose open windows lose all their destinations in a change. Emitting them at
 * the barrier is then invisible to every sink that gets later records, unless a stateful step
 * continues between the junction and such a sink.
 */
record EndedWindows(Graph oldGraph, Graph graph) {
  enum Ending {
    /** The windows stay open, unless their junction is in scope. */
    NONE,
    /** No stateful step or sink that receives the windows also receives later records. */
    COMPLETE,
    /** The windows are emitted although a stateful step or a sink behind them continues. */
    ORDERED
  }

  /** {@code junction} is a node of the old graph that has a {@code window} or a {@code sort}. */
  Ending findEnding(GraphNode junction) {
    GraphNode next = graph.findNodeByKey(junction.nodeKey());
    if (next == null || !losesAllDestinations(junction, next)) {
      return Ending.NONE;
    }
    if (!hasContinuingState(junction, next)) {
      // A later change can reconnect state that remains in the graph.
      return streamStatefulKeys(oldGraph, junction)
              .anyMatch(key -> graph.findNodeByKey(key) != null)
          ? Ending.ORDERED
          : Ending.COMPLETE;
    }
    return streamDestinations(graph, next).findAny().isEmpty() ? Ending.ORDERED : Ending.NONE;
  }

  private boolean losesAllDestinations(GraphNode junction, GraphNode next) {
    // A window is a new record, so an emitter that is only moved or rerouted is not owed a part of
    // it.
    if (!hasSort(junction)
        && streamConsumers(oldGraph, junction)
            .anyMatch(node -> node.sink() != null && graph.findNodeByKey(node.nodeKey()) != null)) {
      return false;
    }
    Set<String> destinations = streamDestinations(oldGraph, junction).collect(Collectors.toSet());
    return !destinations.isEmpty()
        && streamDestinations(graph, next).noneMatch(destinations::contains);
  }

  static boolean hasSort(GraphNode junction) {
    return GraphJson.MAPPER
        .readTree(junction.logicJson())
        .path("steps")
        .valueStream()
        .anyMatch(step -> step.has("sort"));
  }

  private boolean hasContinuingState(GraphNode junction, GraphNode next) {
    if (!StatefulSteps.endWithWindow(junction.logicJson())
        || !StatefulSteps.endWithWindow(next.logicJson())) {
      return true;
    }
    Set<Long> oldKeys = streamStatefulKeys(oldGraph, junction).collect(Collectors.toSet());
    return streamStatefulKeys(graph, next).anyMatch(oldKeys::contains);
  }

  private static Stream<Long> streamStatefulKeys(Graph version, GraphNode junction) {
    return streamConsumers(version, junction)
        .filter(node -> node.state() != null)
        .map(GraphNode::nodeKey);
  }

  /** Known aliases of one sink give equal elements. */
  static Stream<String> streamDestinations(Graph version, GraphNode junction) {
    return streamConsumers(version, junction)
        .map(GraphNode::sink)
        .filter(Objects::nonNull)
        .map(sink -> Graph.DeliveryKey.getScope(sink.destination()));
  }

  private static Stream<GraphNode> streamConsumers(Graph version, GraphNode junction) {
    return Streams.stream(
            Traverser.<String>forGraph(version::getConsumerIds).breadthFirst(junction.nodeId()))
        .skip(1)
        .map(id -> Objects.requireNonNull(version.findNode(id)));
  }
}
