package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.penstock.core.connector.SinkAddress;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds and compares the sinks and stateful junctions that the edges of a graph lead to. */
final class Destinations {
  private static final String LATE_ROUTE = "late";

  private Destinations() {}

  static boolean isDestination(GraphNode node) {
    return node.sink() != null || node.state() != null;
  }

  /** Destinations that can be one system have equal hashes. Window junctions store them. */
  static long hashDestination(GraphNode node) {
    return node.sink() == null
        ? node.getIdentityKey()
        : new Hasher().add(IdSuffixes.getScope(node.sink().destination())).finishLong();
  }

  static Set<Long> hashDestinations(Collection<GraphNode> nodes) {
    return nodes.stream()
        .map(Destinations::hashDestination)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns keys of which two destinations share one if they certainly are one system. */
  static List<String> listSystemKeys(GraphNode node) {
    return node.sink() == null
        ? List.of("state:" + node.getIdentityKey())
        : SinkAddress.parseDestination(node.sink().destination()).listSinkKeys();
  }

  /** Returns keys of which two destinations share one if each key has one order across both. */
  static List<String> listOrderKeys(GraphNode node) {
    return hasStreamPerEmitter(node) ? List.of("emitter:" + node.nodeKey()) : listSystemKeys(node);
  }

  static boolean hasStreamPerEmitter(GraphNode node) {
    return node.sink() != null
        && SinkAddress.parseDestination(node.sink().destination()).hasStreamPerEmitter();
  }

  /** Returns a test for the destinations that share any of their keys with one of {@code nodes}. */
  static Predicate<GraphNode> matchAny(
      Collection<GraphNode> nodes, Function<GraphNode, List<String>> listKeys) {
    Set<String> keys =
        nodes.stream().flatMap(node -> listKeys.apply(node).stream()).collect(Collectors.toSet());
    return node -> !keys.isEmpty() && listKeys.apply(node).stream().anyMatch(keys::contains);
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

  /** Returns the emitters and stateful junctions at or downstream of {@code startIds}. */
  static List<GraphNode> findReached(Graph graph, Collection<String> startIds) {
    return findReached(graph, startIds, _ -> true);
  }

  /** As above, without the paths that leave a node for which {@code isPassed} is false. */
  static List<GraphNode> findReached(
      Graph graph, Collection<String> startIds, Predicate<GraphNode> isPassed) {
    return Streams.stream(
            Traverser.<String>forGraph(
                    id -> isPassed.test(graph.getNode(id)) ? graph.getConsumerIds(id) : Set.of())
                .breadthFirst(startIds))
        .map(graph::getNode)
        .filter(Destinations::isDestination)
        .toList();
  }
}
