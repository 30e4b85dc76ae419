package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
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
   * The windows that the change splits are partial in any case.
   */
  static List<GraphNode> findDrainDestinations(
      Graph graph, GraphNode sort, GraphNode oldSort, Predicate<GraphNode> isSplit) {
    HoldTimeouts timeouts = parseTimeouts(oldSort);
    return findDestinations(
        graph,
        sort,
        node ->
            (node.getLogic().hasWindow() && isSplit.test(node))
                || (node.getLogic().hasSort()
                    ? parseTimeouts(node).coversMaxHoldTime(timeouts)
                    : parseTimeouts(node).covers(timeouts)));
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

  private static HoldTimeouts parseTimeouts(GraphNode node) {
    NodeLogic.HoldingStep step = Objects.requireNonNull(node.getLogic().holdingStep());
    return HoldTimeouts.parseStep(step.properties(), step.isSort());
  }
}
