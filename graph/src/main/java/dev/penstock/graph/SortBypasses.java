package dev.penstock.graph;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a destination that records reach both through and around a {@code sort} or a keyed relay,
 * so that later ones can overtake those that it holds. Only the edges count, and no filter or
 * route.
 */
public final class SortBypasses {
  private SortBypasses() {}

  /** Describes such a destination that {@code plan} adds to {@code base}, or returns null. */
  public static @Nullable String findConflict(Graph base, PlanResult.Plan plan) {
    Graph graph = plan.graph();
    Set<Long> ingestorKeys =
        plan.flowChanges().stream().map(FlowChange::ingestorKey).collect(Collectors.toSet());
    for (GraphNode sort : graph.listHoldingJunctions()) {
      if (!sort.getLogic().reordersRecords()
          || Collections.disjoint(graph.getFlows(sort.nodeId()).keySet(), ingestorKeys)) {
        continue;
      }
      List<GraphNode> added = new ArrayList<>(findBypassed(graph, sort));
      GraphNode old = base.findNodeByKey(sort.nodeKey());
      old = old == null ? base.findNodeByKey(sort.getParentKey()) : old;
      if (!added.isEmpty() && old != null && old.getLogic().reordersRecords()) {
        added.removeIf(Destinations.matchAny(findBypassed(base, old), Destinations::listOrderKeys));
      }
      if (!added.isEmpty()) {
        return "Records would reach the %s of %s both through and around the %s %s, so later records of a key can overtake earlier ones. Let all of those paths pass that node, or submit the change with a new id and allowReorder=true (--force)"
            .formatted(
                added.getFirst().sink() == null ? "state" : "sink",
                added.getFirst().nodeId(),
                sort.isKeyedRelay() ? "keyed relay" : "sort in",
                sort.nodeId());
      }
    }
    return null;
  }

  /** A window consumes its records, so paths start at its output and end at its input. */
  static List<GraphNode> findBypassed(Graph graph, GraphNode sort) {
    List<String> startIds =
        Streams.stream(
                Traverser.<GraphNode>forGraph(node ->
                        node.getLogic().hasWindow()
                            ? List.of()
                            : node.inputs().stream()
                                .map(edge -> graph.getNode(edge.nodeId()))
                                .toList())
                    .breadthFirst(sort))
            .filter(node -> node.inputs().isEmpty() || node.getLogic().hasWindow())
            .flatMap(origin -> graph.getConsumerIds(origin.nodeId()).stream())
            .toList();
    List<GraphNode> around =
        Destinations.findReached(
            graph,
            startIds,
            node -> node.nodeKey() != sort.nodeKey() && !node.getLogic().hasWindow());
    List<GraphNode> through =
        Destinations.findReached(
            graph, graph.getConsumerIds(sort.nodeId()), node -> !node.getLogic().hasWindow());
    return around.stream()
        .filter(Destinations.matchAny(through, Destinations::listOrderKeys))
        .toList();
  }
}
