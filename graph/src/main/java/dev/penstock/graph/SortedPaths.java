package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.math.LongMath;
import dev.penstock.operator.step.HoldTimeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Follows the order that a {@code sort} gives its records. Only the edges count. */
final class SortedPaths {
  private SortedPaths() {}

  /** Returns the emitters and keyed state that observe the order of the outputs of {@code sort}. */
  static List<GraphNode> findDestinations(Graph graph, GraphNode sort) {
    return findDestinations(graph, sort, _ -> true);
  }

  private static List<GraphNode> findDestinations(
      Graph graph, GraphNode sort, Predicate<GraphNode> restoresOrder) {
    List<GraphNode> destinations = new ArrayList<>();
    if (sort.getLogic().hasLaterState()) {
      destinations.add(sort);
    }
    Destinations.findReached(
            graph,
            graph.getConsumerIds(sort.nodeId()),
            node ->
                node.getLogic().holdingStep() == null
                    || (node.getLogic().hasSort() && !restoresOrder.test(node)))
        .stream()
        .filter(node ->
            node.sink() != null
                || node.getLogic().hasEarlierState()
                || ((node.getLogic().hasWindow() || node.getLogic().hasLaterState())
                    && !restoresOrder.test(node)))
        .forEach(destinations::add);
    return destinations;
  }

  /**
   * Returns those that observe a drain of {@code oldSort}, of which {@code sort} is a version. A
   * drained record moves no watermark, so a later step restores the order if it holds it as long.
   * The windows that the change splits are partial in any case, and a sort that it resets
   * explicitly gives up its order; {@code endsOrder} tests for both.
   */
  static List<GraphNode> findDrainDestinations(
      Graph graph, GraphNode sort, GraphNode oldSort, Predicate<GraphNode> endsOrder) {
    HoldTimeouts timeouts = parseTimeouts(oldSort);
    return findDestinations(
        graph, sort, node -> endsOrder.test(node) || coversTimeouts(node, timeouts));
  }

  /** Returns the later windows and sorts that hold the drained records of {@code sort} as long. */
  static List<GraphNode> findCoveringHolders(Graph graph, GraphNode sort) {
    HoldTimeouts timeouts = parseTimeouts(sort);
    return findLaterHolders(graph, sort).stream()
        .filter(node -> coversTimeouts(node, timeouts))
        .toList();
  }

  /** Returns the windows and sorts that get the records of {@code sort}. */
  static List<GraphNode> findLaterHolders(Graph graph, GraphNode sort) {
    return Destinations.findReached(
            graph, graph.getConsumerIds(sort.nodeId()), node -> !node.getLogic().hasWindow())
        .stream()
        .filter(node -> node.getLogic().holdingStep() != null)
        .toList();
  }

  private static boolean coversTimeouts(GraphNode holder, HoldTimeouts timeouts) {
    return holder.getLogic().hasSort()
        ? parseTimeouts(holder).coversMaxHoldTime(timeouts)
        : parseTimeouts(holder).covers(timeouts);
  }

  /** Returns the sorts whose order the stream {@code streamKey} has, also behind keyed relays. */
  static List<GraphNode> findSorts(Graph graph, long streamKey) {
    return Streams.stream(
            Traverser.<Long>forGraph(key ->
                    graph.getNodeByKey(key).isKeyedRelay()
                        ? graph.getExecutedFlows(key).inputs().keySet()
                        : List.of())
                .breadthFirst(graph.startsStream(streamKey) ? List.of(streamKey) : List.of()))
        .map(graph::getNodeByKey)
        .filter(node -> node.getLogic().hasSort())
        .toList();
  }

  /**
   * Returns the time after its ingestion within which a record leaves {@code sort}. It is {@link
   * Long#MAX_VALUE} behind a {@code window} or a {@code silence}, which emit records of their own.
   */
  static long getMaxDelayNanos(Graph graph, GraphNode sort) {
    return Streams.stream(
            Traverser.<String>forGraph(
                    id -> graph.getNode(id).inputs().stream().map(edge -> edge.nodeId()).toList())
                .breadthFirst(sort.nodeId()))
        .map(graph::getNode)
        .filter(node -> node.getLogic().holdingStep() != null)
        .mapToLong(
            node -> node.getLogic().hasSort() ? parseTimeouts(node).maxHoldNanos() : Long.MAX_VALUE)
        .reduce(0, LongMath::saturatedAdd);
  }

  static HoldTimeouts parseTimeouts(GraphNode node) {
    NodeLogic.HoldingStep step = Objects.requireNonNull(node.getLogic().holdingStep());
    return HoldTimeouts.parseStep(step.properties(), step.isSort());
  }
}
