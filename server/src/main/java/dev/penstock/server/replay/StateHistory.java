package dev.penstock.server.replay;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ExpiredHistory;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.engine.program.ScratchStream;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.StreamChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What the changes have done to the state on a replay's paths, back to where that state starts.
 * Blocks; used once.
 */
final class StateHistory {
  private static final int PAGE_SIZE = 100;

  /**
   * The effect of one change on one junction.
   *
   * @param ingestorIds those whose partitions have the barrier
   * @param startedNames the state that is empty after the change
   * @param stream set if the junction holds rows
   * @param changesInput whether the junction itself was in scope
   * @param changesPartitions whether a node on the replay's paths has got another number of
   *     instances
   */
  record Boundary(
      long revision,
      long timeNanos,
      FlowNode node,
      Set<String> ingestorIds,
      Set<String> startedNames,
      @Nullable StreamChange stream,
      boolean changesInput,
      boolean changesPartitions,
      ScratchStream laterStream)
      implements PartitionMerger.Alignment {
    /** Returns whether no record of the range precedes it. */
    boolean precedesRange(ReplayRequest range) {
      return revision <= range.fromRevision() || timeNanos <= range.fromNanos();
    }
  }

  private final ReplayContext context;
  private final ReplayRequest request;

  /** The nodes by the id that they have at the revision being read. */
  private Map<String, FlowNode> nodesById = new HashMap<>();

  /** By node key, the state whose start has not been found. */
  private final SetMultimap<Long, String> olderNames = HashMultimap.create();

  /**
   * Those of {@link #olderNames} that the range has added, until it shows their earlier deletion.
   */
  private final SetMultimap<Long, String> absentNames = HashMultimap.create();

  /** By current node key, the logs that each junction has before the revision being read. */
  private final Map<Long, ScratchStream> streams = new HashMap<>();

  private final List<Boundary> boundaries = new ArrayList<>();
  private final Map<String, Long> firstRevisionsByIngestor = new HashMap<>();

  private Set<String> firstBarrierIds = Set.of();
  private long oldestRevision;
  private final StateRenames stateRenames = new StateRenames();

  /** By node key, the stateful junctions downstream. */
  private final SetMultimap<Long, Long> downstreamKeys = HashMultimap.create();

  private @Nullable ExpiredHistory expiredHistory;
  private ExpiredHistory.@Nullable StateStart expiredStart;
  private boolean hasDiscards;
  private @Nullable PathHistory pathHistory;

  /** Reads the changes up to the replay's revision. */
  StateHistory(ReplayContext context) {
    this.context = context;
    request = context.request;
    context.listNodes().forEach(node -> nodesById.put(node.nodeId(), node));
    context
        .listStatefulNodes()
        .forEach(node ->
            streams.put(node.nodeKey(), new ScratchStream(1, node.nodeKey(), node.logCount())));
    context
        .listStatefulNodes()
        .forEach(node ->
            olderNames.putAll(
                node.nodeKey(), context.junctions.apply(node).getStateLayouts().keySet()));
    context.flows.flows().forEach(this::addDownstreamKeys);
    for (long revision = context.request.revision(); revision > 0 && !olderNames.isEmpty(); ) {
      List<ChangeView> page = context.readHistory(revision, PAGE_SIZE);
      page.forEach(this::readChange);
      revision = page.isEmpty() ? 0 : page.getLast().revision() - 1;
    }
    absentNames.forEach(olderNames::remove);
    if (!olderNames.isEmpty()) {
      oldestRevision = 0;
      readExpiredHistory(Objects.requireNonNullElse(expiredHistory, ExpiredHistory.EMPTY));
    }
    if (request.fromRevision() > 0) {
      context
          .readHistory(request.fromRevision(), 1)
          .forEach(
              change -> firstBarrierIds = listIngestorIds(Objects.requireNonNull(change.plan())));
    }
  }

  /**
   * Ends {@link #olderNames} if no expired change or repair has affected them since their start.
   */
  private void readExpiredHistory(ExpiredHistory expired) {
    List<Boundary> starts = new ArrayList<>();
    ExpiredHistory.StateStart first = null;
    for (Map.Entry<String, FlowNode> entry : new TreeMap<>(nodesById).entrySet()) {
      FlowNode node = entry.getValue();
      ExpiredHistory.StateStart start = expired.startsByNodeId().get(entry.getKey());
      if (!olderNames.containsKey(node.nodeKey())) {
        continue;
      } else if (start == null) {
        return;
      }
      first = first == null || start.revision() < first.revision() ? start : first;
      starts.add(
          new Boundary(
              start.revision(),
              start.timeNanos(),
              node,
              Set.copyOf(start.ingestorIds()),
              Set.copyOf(olderNames.get(node.nodeKey())),
              null,
              true,
              false,
              Objects.requireNonNull(streams.get(node.nodeKey()))));
    }
    starts.sort(Comparator.comparingLong(Boundary::revision));
    long firstRevision = starts.getFirst().revision();
    // The ids of intervals are derived from the changes, which cannot show a later start.
    if ((context.emitsIntervals() && starts.getLast().revision() != firstRevision)
        || nodesById.keySet().stream()
            .anyMatch(nodeId ->
                expired.repairRevisionsByNodeId().getOrDefault(nodeId, 0L) >= firstRevision)) {
      return;
    }
    for (Boundary start : starts.reversed()) {
      start.ingestorIds().forEach(id -> firstRevisionsByIngestor.put(id, start.revision()));
    }
    boundaries.addAll(0, starts);
    olderNames.clear();
    oldestRevision = firstRevision;
    expiredStart = first;
  }

  private void addDownstreamKeys(FlowGraph flow) {
    SetMultimap<String, Long> keysBySignature = HashMultimap.create();
    for (FlowNode node : flow.nodes().reversed()) {
      Set<Long> keys = new HashSet<>(keysBySignature.get(node.signature()));
      downstreamKeys.putAll(node.nodeKey(), keys);
      if (FlowEvaluator.isStateful(node)) {
        keys.add(node.nodeKey());
      }
      node.inputs().forEach(input -> keysBySignature.putAll(input.signature(), keys));
    }
  }

  /** Returns the history of the path back to the start of its state, which is read once. */
  PathHistory getPathHistory() {
    if (pathHistory == null) {
      pathHistory =
          new PathHistory(
              context,
              expiredStart,
              period -> period.revision() <= oldestRevision && period.startsBefore(request));
    }
    return pathHistory;
  }

  /** Returns whether the backlog of any junction has been discarded since the state started. */
  boolean hasDiscards() {
    return hasDiscards;
  }

  Map<Long, ScratchStream> getFirstStreams() {
    return streams;
  }

  /** Returns them in the order of their revisions, and upstream first. */
  List<Boundary> getBoundaries() {
    return boundaries;
  }

  /**
   * Returns the revision from which the ingestor's records are in the state; {@link Long#MAX_VALUE}
   * if none is.
   */
  long getFirstRevision(FlowGraph flow) {
    return flow.nodes().stream().anyMatch(node -> olderNames.containsKey(node.nodeKey()))
        ? 0
        : firstRevisionsByIngestor.getOrDefault(flow.getIngestor().nodeId(), Long.MAX_VALUE);
  }

  /**
   * Returns whether a state that the range has deleted and added again starts at its first
   * addition.
   */
  boolean followsPredecessors() {
    return !context.emitsIntervals() && context.listNodes().stream().noneMatch(FlowNode::holdsRows);
  }

  /** Returns the revision at which the oldest state starts; 0 if that has left the history. */
  long getOldestRevision() {
    return oldestRevision;
  }

  /** Returns the ingestors that have the barrier of the request's {@code fromRevision}. */
  Set<String> getFirstBarrierIds() {
    return firstBarrierIds;
  }

  private static Set<String> listIngestorIds(PlanSummary plan) {
    return plan.gates().stream()
        .flatMap(gate -> gate.ingestors().stream())
        .collect(Collectors.toSet());
  }

  private void readChange(ChangeView change) {
    PlanSummary plan = Objects.requireNonNull(change.plan());
    Map<String, PlanSummary.Gate> gates = Maps.uniqueIndex(plan.gates(), PlanSummary.Gate::node);
    Set<String> ingestorIds = listIngestorIds(plan);
    boolean followsStart =
        change.revision() > request.fromRevision()
            && Math.max(change.committedNanos(), change.activeNanos()) > request.fromNanos();
    if (!followsStart) {
      absentNames.forEach(olderNames::remove);
      absentNames.clear();
    }
    if (!olderNames.isEmpty()) {
      oldestRevision = change.revision();
    }
    expiredHistory = change.expiredHistory();
    hasDiscards |=
        Objects.requireNonNullElse(change.repairs(), List.<RepairEvent>of()).stream()
            .anyMatch(event -> event.kind() == RepairEvent.Kind.DISCARD);
    SetMultimap<String, String> renamedByNodeId = stateRenames.undoChange(change.revision(), plan);
    Set<Long> neededKeys = new HashSet<>(olderNames.keySet());
    Map<FlowNode, JsonNode> formerDefinitions = new HashMap<>();
    SetMultimap<Long, String> resetNames = HashMultimap.create();
    List<Boundary> added = new ArrayList<>();
    Map<String, FlowNode> nodesByFormerId = new HashMap<>();
    nodesById.forEach((nodeId, node) -> {
      String formerId = plan.renames().getOrDefault(nodeId, nodeId);
      nodesByFormerId.put(formerId, node);
      if (!FlowEvaluator.isStateful(node)
          || !(neededKeys.contains(node.nodeKey()) || feedsState(node, neededKeys))) {
        return;
      }
      PlanSummary.NodeDiff diff =
          Iterables.find(plan.diff(), candidate -> candidate.node().equals(formerId), null);
      JsonNode before =
          diff == null || diff.beforeJson() == null
              ? MissingNode.getInstance()
              : stateRenames.parseDefinition(formerId, diff.beforeJson());
      formerDefinitions.put(node, before);
      boolean isReplaced =
          diff != null && diff.action() == PlanSummary.Action.REPLACE && nodeId.equals(formerId);
      Predicate<String> isAdded =
          name -> diff != null && (isReplaced || !declaresState(before, name));
      boolean isReset =
          !StateInstaller.isInstallation(change) && resetsState(plan, nodeId, formerId);
      PlanSummary.Gate gate = gates.get(nodeId);
      Set<String> startedNames =
          olderNames.get(node.nodeKey()).stream()
              .filter(_ -> !StateInstaller.isInstallation(change))
              .filter(name -> !absentNames.containsEntry(node.nodeKey(), name))
              .filter(isAdded.or(name -> isReset || renamedByNodeId.containsEntry(nodeId, name)))
              .collect(Collectors.toSet());
      startedNames.stream()
          .filter(isAdded.negate())
          .forEach(name -> resetNames.put(node.nodeKey(), name));
      // The outputs before a reset in the range need the state from before it. A step that
      // ignores resets also needs the state from before the range's first revision.
      boolean isInRange =
          change.revision() >= request.fromRevision() + (context.ignoresResets(node) ? 0 : 1)
              && Math.max(change.committedNanos(), change.activeNanos()) > request.fromNanos();
      startedNames.stream()
          .filter(name -> !isInRange || isAdded.test(name))
          .forEach(name -> {
            if (followsStart && followsPredecessors()) {
              absentNames.put(node.nodeKey(), name);
            } else {
              olderNames.remove(node.nodeKey(), name);
            }
          });
      absentNames.get(node.nodeKey()).removeIf(name -> declaresState(before, name));
      if (isReset) {
        startedNames.addAll(context.junctions.apply(node).getStateLayouts().keySet());
      }
      if (gate != null) {
        gate.ingestors()
            .forEach(ingestorId -> firstRevisionsByIngestor.put(ingestorId, change.revision()));
      }
      ScratchStream later = Objects.requireNonNull(streams.get(node.nodeKey()));
      boolean isInstalled = StateInstaller.listInstalledIds(change).contains(nodeId);
      // An edit of partitions ends one stream and starts another.
      StreamChange stream =
          plan.streams().stream()
              .filter(candidate -> candidate.node().equals(formerId) && node.holdsRows())
              .filter(_ -> !isInstalled)
              .min(Comparator.comparing(candidate -> candidate.nodeKey() == later.nodeKey()))
              .orElse(null);
      if (stream != null && stream.nodeKey() != later.nodeKey()) {
        int logCount =
            plan.instances().stream()
                .filter(counts -> counts.node().equals(nodeId) && counts.previousCount() > 0)
                .mapToInt(PlanSummary.Instances::previousCount)
                .findFirst()
                .orElse(later.logCount());
        streams.put(node.nodeKey(), new ScratchStream(1, stream.nodeKey(), logCount));
      }
      if (stream != null || !startedNames.isEmpty()) {
        added.add(
            new Boundary(
                change.revision(),
                Math.max(change.committedNanos(), change.activeNanos()),
                node,
                ingestorIds,
                startedNames,
                stream,
                gate != null,
                plan.instances().stream()
                    .anyMatch(counts ->
                        nodesById.containsKey(counts.node())
                            && counts.previousCount() > 0
                            && counts.previousCount() != counts.count()),
                new ScratchStream(change.revision(), later.nodeKey(), later.logCount())));
      }
    });
    addEarlierNames(formerDefinitions, resetNames);
    added.sort(
        Comparator.comparingInt(boundary ->
            boundary.stream == null ? Integer.MAX_VALUE : plan.streams().indexOf(boundary.stream)));
    boundaries.addAll(0, added);
    nodesById = nodesByFormerId;
  }

  /**
   * Adds the state from before a change on which older state depends: that downstream, and the
   * junction's other state.
   *
   * @param definitions for a junction that the change has not edited, a missing node
   * @param resetNames by node key, the state that the change has emptied
   */
  private void addEarlierNames(
      Map<FlowNode, JsonNode> definitions, SetMultimap<Long, String> resetNames) {
    Set<Long> neededKeys = new HashSet<>(olderNames.keySet());
    definitions.forEach((node, definition) -> {
      if (neededKeys.contains(node.nodeKey()) || feedsState(node, neededKeys)) {
        Set<String> names = olderNames.get(node.nodeKey());
        names.addAll(resetNames.get(node.nodeKey()));
        names.addAll(StateRenames.listKeyedState(definition).keySet());
        context.junctions.apply(node).getStateLayouts().keySet().stream()
            .filter(name -> declaresState(definition, name))
            .forEach(names::add);
      }
    });
  }

  private boolean feedsState(FlowNode node, Set<Long> nodeKeys) {
    return !Collections.disjoint(downstreamKeys.get(node.nodeKey()), nodeKeys);
  }

  private static boolean resetsState(PlanSummary plan, String nodeId, String formerId) {
    return plan.discards().stream()
        .anyMatch(discard ->
            (discard.node().equals(nodeId) || discard.node().equals(formerId))
                && discard.reason() == PlanSummary.Discard.Reason.RESET);
  }

  /** {@code stateName} is a step's type, and for some types a dot and a name. */
  static boolean declaresState(JsonNode definition, String stateName) {
    String[] parts = stateName.split("\\.", 2);
    String name = parts.length == 2 ? parts[1] : "";
    return definition
        .path("steps")
        .valueStream()
        .map(step -> step.path(parts[0]))
        .filter(JsonNode::isObject)
        .anyMatch(step ->
            switch (parts[0]) {
              case "state" -> step.has(name);
              case "deduplicate" -> step.path("name").asString("").equals(name);
              default -> true;
            });
  }
}
