package dev.penstock.graph;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the open windows whose keys a change can move to another path into the same state or sink.
 * The later records of such a key would overtake the windows, if those stayed open.
 */
final class WindowBypasses {
  private final Graph oldGraph;
  private final Graph graph;
  private final Map<String, RecordSelections> oldSelections = new HashMap<>();
  private final Map<String, RecordSelections> newSelections = new HashMap<>();
  private final Map<String, String> scopesByDestination = new HashMap<>();

  WindowBypasses(Graph oldGraph, Graph graph) {
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /** {@code change} is that of a flow through a junction with windows, and has both versions. */
  boolean canBypassWindows(FlowChange change) {
    String oldId = Objects.requireNonNull(change.oldNode()).nodeId();
    String newId = Objects.requireNonNull(change.newNode()).nodeId();
    String ingestorId = change.ingestorId();
    return !getSelections(oldSelections, oldGraph, ingestorId)
            .getPaths(oldId)
            .equals(getSelections(newSelections, graph, ingestorId).getPaths(newId))
        && !findSharedTargets(graph, ingestorId, newId).isEmpty();
  }

  /**
   * Returns whether the change edits the selection between a {@code sort} and a destination, while
   * a path around the sort can have delivered the held records there, or is expected to. {@code
   * junctionKey} and {@code ingestorKey} identify a flow of both graphs.
   */
  boolean canMoveHeldRecords(long junctionKey, long ingestorKey) {
    SortPaths before = new SortPaths(oldGraph, junctionKey, ingestorKey);
    SortPaths after = new SortPaths(graph, junctionKey, ingestorKey);
    Predicate<String> hadBypass = FormerBypasses.createScopeTest(before.junction);
    return Sets.union(before.targets, after.targets).stream()
        .anyMatch(target -> canMoveRecords(before, after, target, hadBypass.test(target)));
  }

  /**
   * Like {@link #canMoveHeldRecords}, for only the destinations that the sort reaches after the
   * change, and only the paths around it that one of the two graphs has.
   */
  boolean canRepeatHeldRecords(long junctionKey, long ingestorKey) {
    SortPaths before = new SortPaths(oldGraph, junctionKey, ingestorKey);
    SortPaths after = new SortPaths(graph, junctionKey, ingestorKey);
    return after.targets.stream().anyMatch(target -> canMoveRecords(before, after, target, false));
  }

  /** Returns whether the change edits which records reach some destination through the sort. */
  boolean editsSortedSelection(long junctionKey, long ingestorKey) {
    SortPaths before = new SortPaths(oldGraph, junctionKey, ingestorKey);
    SortPaths after = new SortPaths(graph, junctionKey, ingestorKey);
    return before.targets.stream()
        .anyMatch(
            target -> !before.findPaths(target).sorted.equals(after.findPaths(target).sorted));
  }

  private boolean canMoveRecords(
      SortPaths oldPaths, SortPaths newPaths, String target, boolean hadBypass) {
    boolean hasBypass =
        oldPaths.reachesDestination(target)
            && (oldPaths.hasBypass(target) || newPaths.hasBypass(target));
    if (!newPaths.reachesDestination(target) || !(hasBypass || hadBypass)) {
      return false;
    }
    Paths before = oldPaths.findPaths(target);
    Paths after = newPaths.findPaths(target);
    // An edit before the sort can make a key's later records take the other path.
    boolean canOvertake =
        hasBypass
            && !oldPaths
                .sortFlow
                .getNode()
                .signature()
                .equals(newPaths.sortFlow.getNode().signature());
    return !before.sorted.equals(after.sorted)
        && (canOvertake || !before.afterRelease.equals(after.afterRelease))
        && !before.removeCommonConditions().equals(after.removeCommonConditions());
  }

  /**
   * The selections of one destination, through a sort and around it.
   *
   * @param afterRelease the part of {@code sorted} that a held record has yet to pass
   */
  private record Paths(
      Set<Set<String>> sorted, Set<Set<String>> others, Set<Set<String>> afterRelease) {
    /** A condition that has one result on the paths through and around a sort moves no record. */
    Set<Set<String>> removeCommonConditions() {
      if (sorted.isEmpty() || others.isEmpty()) {
        return sorted;
      }
      Set<String> common = new HashSet<>(sorted.iterator().next());
      Sets.union(sorted, others).forEach(common::retainAll);
      common.add(RecordSelections.MARKER);
      return sorted.stream()
          .map(path -> Set.copyOf(Sets.difference(path, common)))
          .collect(Collectors.toSet());
    }
  }

  /** One ingestor's paths in one graph, relative to one sort. */
  private final class SortPaths {
    final GraphNode junction;
    final Set<String> targets;
    private final Map<String, List<Flow>> emittersByTarget = new HashMap<>();
    private final Flow sortFlow;
    private final OverlapAnalysis overlaps;
    private final RecordSelections selections;
    private final RecordSelections releaseSelections;

    SortPaths(Graph version, long junctionKey, long ingestorKey) {
      String ingestorId = Objects.requireNonNull(version.findNodeByKey(ingestorKey)).nodeId();
      junction = Objects.requireNonNull(version.findNodeByKey(junctionKey));
      sortFlow = Objects.requireNonNull(version.findFlow(junctionKey, ingestorKey));
      overlaps = new OverlapAnalysis(sortFlow);
      targets = collectTargets(version, junction.nodeId(), "");
      Function<String, @Nullable String> definitions =
          id ->
              version.getFlows(id).containsKey(ingestorKey)
                  ? findDefinitionJson(version, id)
                  : null;
      releaseSelections = RecordSelections.createAfterRelease(definitions, junction.nodeId());
      selections = new RecordSelections(definitions, Set.of(ingestorId), junction.nodeId());
      for (String id :
          Traverser.<String>forGraph(version::getConsumerIds).breadthFirst(ingestorId)) {
        GraphNode node = Objects.requireNonNull(version.findNode(id));
        if (node.sink() != null) {
          emittersByTarget
              .computeIfAbsent(getScope(node.sink().destination()), _ -> new ArrayList<>())
              .add(Objects.requireNonNull(version.getFlows(id).get(ingestorKey)));
        }
      }
    }

    boolean reachesDestination(String target) {
      return emittersByTarget.containsKey(target);
    }

    /** Only different routes of one junction, or {@link SortFilters}, prove paths disjoint. */
    boolean hasBypass(String target) {
      return emittersByTarget.getOrDefault(target, List.of()).stream()
          .anyMatch(emitter -> overlaps.canReachBoth(emitter, sortFlow));
    }

    /** Returns no path unless {@code target} is a destination. */
    Paths findPaths(String target) {
      Set<Set<String>> sorted = new HashSet<>();
      Set<Set<String>> others = new HashSet<>();
      Set<Set<String>> afterRelease = new HashSet<>();
      for (Flow emitter : emittersByTarget.getOrDefault(target, List.of())) {
        afterRelease.addAll(releaseSelections.getPaths(emitter.getNode().nodeId()));
        selections
            .getPaths(emitter.getNode().nodeId())
            .forEach(path -> (path.contains(RecordSelections.MARKER) ? sorted : others).add(path));
      }
      return new Paths(sorted, others, afterRelease);
    }
  }

  private static RecordSelections getSelections(
      Map<String, RecordSelections> selections, Graph version, String ingestorId) {
    return selections.computeIfAbsent(
        ingestorId,
        _ -> new RecordSelections(id -> findDefinitionJson(version, id), Set.of(ingestorId)));
  }

  private static @Nullable String findDefinitionJson(Graph version, String nodeId) {
    GraphNode node = version.findNode(nodeId);
    return node == null ? null : node.definitionJson();
  }

  /** Returns the targets of the junction that the ingestor also reaches without it. */
  private Set<String> findSharedTargets(Graph version, String ingestorId, String junctionId) {
    Set<String> targets = collectTargets(version, junctionId, "");
    targets.remove(junctionId);
    targets.retainAll(collectTargets(version, ingestorId, junctionId));
    return targets;
  }

  /** Returns the stateful nodes and destinations that a path reaches without {@code excludedId}. */
  private Set<String> collectTargets(Graph version, String startId, String excludedId) {
    Set<String> targets = new HashSet<>();
    Traverser<String> traverser =
        Traverser.forGraph(id -> id.equals(excludedId) ? List.of() : version.getConsumerIds(id));
    for (String id : traverser.breadthFirst(startId)) {
      GraphNode node = Objects.requireNonNull(version.findNode(id));
      if (node.sink() != null) {
        targets.add(getScope(node.sink().destination()));
      } else if (node.state() != null) {
        targets.add(id);
      }
    }
    return targets;
  }

  private String getScope(String destination) {
    return scopesByDestination.computeIfAbsent(destination, Graph.DeliveryKey::getScope);
  }
}
