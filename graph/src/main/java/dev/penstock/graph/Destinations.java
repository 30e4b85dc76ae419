package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the sinks and stateful junctions that the edges of a graph lead to. */
final class Destinations {
  private static final String LATE_ROUTE = "late";

  private Destinations() {}

  /** Returns the identity of the node's sink or state, or null if it has neither. */
  static @Nullable String findIdentity(GraphNode node) {
    if (node.sink() != null) {
      return node.sink().destination();
    }
    return node.state() == null ? null : "state:" + node.nodeKey();
  }

  /** Returns the consumers of what {@code junction} holds, which excludes the route late. */
  static List<String> listHeldConsumers(Graph graph, GraphNode junction) {
    return graph.getConsumerIds(junction.nodeId()).stream()
        .filter(id ->
            graph.getNode(id).inputs().stream()
                .anyMatch(edge ->
                    edge.nodeId().equals(junction.nodeId())
                        && !(LATE_ROUTE.equals(edge.route()) && junction.getLogic().hasWindow())))
        .toList();
  }

  /** Returns one node for each destination at or downstream of {@code startIds}, by identity. */
  static Map<String, GraphNode> findReached(Graph graph, Collection<String> startIds) {
    return findReached(graph, startIds, _ -> true);
  }

  /** As above, without the paths that leave a node for which {@code isPassed} is false. */
  static Map<String, GraphNode> findReached(
      Graph graph, Collection<String> startIds, Predicate<GraphNode> isPassed) {
    Map<String, GraphNode> reached = new TreeMap<>();
    Streams.stream(
            Traverser.<String>forGraph(
                    id -> isPassed.test(graph.getNode(id)) ? graph.getConsumerIds(id) : Set.of())
                .breadthFirst(startIds))
        .map(graph::getNode)
        .forEach(node -> {
          String identity = findIdentity(node);
          if (identity != null) {
            reached.putIfAbsent(identity, node);
          }
        });
    return reached;
  }
}
