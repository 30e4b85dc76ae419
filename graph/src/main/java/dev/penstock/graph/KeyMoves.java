package dev.penstock.graph;

import com.google.common.collect.Sets;
import dev.penstock.graph.PlanSummary.KeyMove;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds pairs of junctions with keyed state between which a change can move keys: one can lose
 * records of an ingestor, the other can gain them, and they share a state name or a destination.
 */
final class KeyMoves {
  /** The conditions are null in a graph that lacks the flow. */
  private record Candidate(
      FlowChange change, @Nullable Set<Long> oldConditions, @Nullable Set<Long> newConditions) {}

  private final Graph oldGraph;
  private final Graph graph;
  private final FlowSelections selections = new FlowSelections();
  private final Map<Long, Set<String>> namesByNodeKey = new HashMap<>();

  KeyMoves(Graph oldGraph, Graph graph) {
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /** Returns at most one move from each junction. */
  List<KeyMove> findMoves(List<FlowChange> changes) {
    Map<Long, List<FlowChange>> changesByIngestor = new TreeMap<>();
    for (FlowChange change : changes) {
      if (hasKeyedState(change.oldNode()) || hasKeyedState(change.newNode())) {
        changesByIngestor.computeIfAbsent(change.ingestorKey(), _ -> new ArrayList<>()).add(change);
      }
    }
    Map<String, KeyMove> moves = new TreeMap<>();
    for (List<FlowChange> group : changesByIngestor.values()) {
      List<Candidate> candidates =
          group.size() < 2 ? List.of() : group.stream().map(this::createCandidate).toList();
      for (Candidate from : candidates) {
        String fromId = from.change.nodeId();
        candidates.stream()
            .filter(to -> !moves.containsKey(fromId) && canMoveKeys(from, to))
            .findFirst()
            .ifPresent(to -> moves.put(fromId, new KeyMove(fromId, to.change.nodeId())));
      }
    }
    return List.copyOf(moves.values());
  }

  private static boolean hasKeyedState(@Nullable FlowNode node) {
    return node != null && node.stateId() != 0 && node.getLogic().hasKeyedState();
  }

  private boolean canMoveKeys(Candidate from, Candidate to) {
    long fromKey = from.change.nodeKey();
    long toKey = to.change.nodeKey();
    // The plan lists the replacement of a junction by a new one as a discard.
    return fromKey != toKey
        && (graph.findNodeByKey(fromKey) != null || oldGraph.findNodeByKey(toKey) != null)
        && isNarrower(from.newConditions, from.oldConditions, to.newConditions)
        && isNarrower(to.oldConditions, to.newConditions, from.oldConditions)
        && !Collections.disjoint(getNames(fromKey), getNames(toKey));
  }

  /** Returns whether {@code narrow} can exclude records that both other selections pass. */
  private static boolean isNarrower(
      @Nullable Set<Long> narrow, @Nullable Set<Long> first, @Nullable Set<Long> second) {
    return first != null
        && second != null
        && (narrow == null || !Sets.union(first, second).containsAll(narrow));
  }

  /** Returns the junction's state names and destinations in both graphs. */
  private Set<String> getNames(long nodeKey) {
    return namesByNodeKey.computeIfAbsent(
        nodeKey,
        _ -> {
          Set<String> names = new HashSet<>();
          for (Graph version : List.of(oldGraph, graph)) {
            GraphNode node = version.findNodeByKey(nodeKey);
            if (node != null && node.state() != null) {
              names.addAll(node.state().layouts().keySet());
              Destinations.findReached(version, version.getConsumerIds(node.nodeId()))
                  .forEach(destination -> names.addAll(Destinations.listSystemKeys(destination)));
            }
          }
          return names;
        });
  }

  private Candidate createCandidate(FlowChange change) {
    return new Candidate(change, findConditions(oldGraph, change), findConditions(graph, change));
  }

  private @Nullable Set<Long> findConditions(Graph version, FlowChange change) {
    Flow flow = version.findFlow(change.nodeKey(), change.ingestorKey());
    return flow == null || !hasKeyedState(flow.getNode())
        ? null
        : selections.findConditions(flow, flow.getNode().getLogic().findLastStateIndex());
  }
}
