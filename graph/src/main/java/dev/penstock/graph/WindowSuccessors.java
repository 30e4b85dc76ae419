package dev.penstock.graph;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the added {@code window} steps that can continue the intervals of a discarded one. */
final class WindowSuccessors {
  private final Graph oldGraph;
  private final Graph graph;
  private final Set<String> formerWindowIds;
  private final Set<String> discardedIds = new HashSet<>();
  private final Set<String> ingestorIds = new HashSet<>();
  private final Set<String> destinations = new HashSet<>();

  WindowSuccessors(
      Graph oldGraph,
      Graph graph,
      List<PlanSummary.Discard> discards,
      Set<String> formerWindowIds) {
    this.oldGraph = oldGraph;
    this.graph = graph;
    this.formerWindowIds = formerWindowIds;
    for (PlanSummary.Discard discard : discards) {
      if (discard.hasWindow()) {
        GraphNode old = Objects.requireNonNull(oldGraph.findNode(discard.node()));
        discardedIds.add(old.nodeId());
        streamIngestorIds(oldGraph, old).forEach(ingestorIds::add);
        EndedWindows.streamDestinations(oldGraph, old).forEach(destinations::add);
      }
    }
  }

  /** Returns the ids of their junctions, except those in {@code formerWindowIds}. */
  Set<String> findNodeIds(GraphDelta delta, Renames renames) {
    return delta.upserts().stream()
        .filter(node ->
            !formerWindowIds.contains(node.nodeId())
                && isSuccessor(node, renames.findOldNode(node.nodeId())))
        .map(GraphNode::nodeId)
        .collect(Collectors.toSet());
  }

  private boolean isSuccessor(GraphNode node, @Nullable GraphNode renamed) {
    GraphNode old = oldGraph.findNodeByKey(node.nodeKey());
    if (!hasWindow(node) || hasWindow(old)) {
      return false;
    }
    return discardedIds.contains(node.nodeId())
        || (renamed != null && formerWindowIds.contains(renamed.nodeId()))
        || (streamIngestorIds(graph, node).anyMatch(ingestorIds::contains)
            && EndedWindows.streamDestinations(graph, node).anyMatch(destinations::contains));
  }

  private static boolean hasWindow(@Nullable GraphNode node) {
    return node != null
        && node.state() != null
        && StateResolver.findWindowPart(node.state().layouts().keySet()) != null;
  }

  private static Stream<String> streamIngestorIds(Graph version, GraphNode node) {
    return version.getFlows(node.nodeId()).values().stream().map(Flow::getIngestorId);
  }
}
