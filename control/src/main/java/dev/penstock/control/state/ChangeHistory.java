package dev.penstock.control.state;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ExpiredHistory;
import dev.penstock.control.api.Guard;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.Restoration;
import dev.penstock.slice.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent committed and refused changes, the gate times of recent revisions, and the ids of
 * older committed changes. Its size is bounded.
 */
public final class ChangeHistory {
  /** Applies to the committed and to the refused changes, each by themselves. */
  public static final int MAX_CHANGE_COUNT = 10_000;

  /** The limit on {@link ChangeRecord#estimateSize}, summed over the committed changes. */
  static final long MAX_COMMITTED_SIZE = 64L << 20;

  /** This many committed changes stay whatever their size. */
  static final int MIN_COMMITTED_COUNT = 2;

  /** For a guarded change, the history grows to this multiple of its limits. */
  private static final int GUARDED_LIMIT_FACTOR = 4;

  /** How long after its guard's duration a change stays, so that the outcome can be read. */
  private static final long GUARD_OUTCOME_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final long MAX_REFUSED_SIZE = 16L << 20;
  private static final int MAX_TIMED_REVISION_COUNT = 256;
  private static final int MAX_GATE_COUNT = 1024;
  private static final int MAX_REPAIR_COUNT = 4096;

  final ExpiredChangeIds expiredIds = new ExpiredChangeIds();
  private final UpdateRecorder recorder;
  private final NavigableMap<Long, ChangeRecord> committed = new TreeMap<>();
  private final Map<String, Long> revisionsById = new HashMap<>();
  private final LinkedHashMap<String, ChangeRecord> refusedById = new LinkedHashMap<>();
  private final NavigableMap<Long, List<Report.GatePassed>> gateTimes = new TreeMap<>();
  private final Set<Long> watchedRevisions = new TreeSet<>();
  private long committedSize;
  private long refusedSize;

  ChangeHistory(UpdateRecorder recorder) {
    this.recorder = recorder;
  }

  /** Returns the current revision, which is 0 before the first change. */
  public long getRevision() {
    return committed.isEmpty() ? 0 : committed.lastKey();
  }

  /** Returns the oldest revision whose graph can be derived. Its own change has expired. */
  public long getOldestRevision() {
    return committed.isEmpty() ? 0 : committed.firstKey() - 1;
  }

  /** Returns when the revision was committed, or 0 if its change is not retained. */
  public long getCommittedNanos(long revision) {
    ChangeRecord change = committed.get(revision);
    return change == null ? 0 : change.view().committedNanos();
  }

  public @Nullable ChangeRecord find(String changeId) {
    Long revision = revisionsById.get(changeId);
    return revision == null ? refusedById.get(changeId) : committed.get(revision);
  }

  /** Returns whether a change with this id was committed and has left the history. */
  public boolean isExpired(String changeId) {
    return find(changeId) == null && expiredIds.contains(changeId);
  }

  /**
   * Returns whether a request may repeat a change that is too old for {@link #isExpired}. One with
   * a {@code baseRevision} in the history was written after all of those were committed.
   */
  public boolean isPossibleRepetition(String changeId, @Nullable Long baseRevision) {
    return (baseRevision == null || baseRevision < getOldestRevision())
        && find(changeId) == null
        && expiredIds.mayHaveContained(changeId);
  }

  public List<Report.GatePassed> getGateTimes(long revision) {
    return List.copyOf(gateTimes.getOrDefault(revision, List.of()));
  }

  /** Returns whether a retained change has edited the node. It scans the history from its end. */
  public boolean hasEditedNode(String nodeId) {
    return hasEditedNode(nodeId, Long.MAX_VALUE);
  }

  boolean hasEditedNode(String nodeId, long beforeRevision) {
    return streamDiffs(beforeRevision).anyMatch(diff -> diff.node().equals(nodeId));
  }

  /** Returns whether the node had this definition in an earlier retained revision. */
  public boolean hasDefinition(String nodeId, String definitionJson) {
    return streamDiffs(Long.MAX_VALUE)
        .anyMatch(diff -> diff.node().equals(nodeId) && definitionJson.equals(diff.beforeJson()));
  }

  /** Returns, by node id, the puts whose definitions are those of an earlier retained revision. */
  public Map<String, Restoration> findRestorations(List<Operation> operations) {
    Map<String, String> definitions = new HashMap<>();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Put put) {
        definitions.put(put.nodeId(), put.definitionJson());
      }
    }
    Map<String, Restoration> restorations = new HashMap<>();
    Set<String> addedIds = new HashSet<>();
    streamDiffs(Long.MAX_VALUE)
        .forEachOrdered(diff -> {
          String nodeId = diff.node();
          String definition = definitions.get(nodeId);
          if (definition != null && diff.action() == PlanSummary.Action.ADD) {
            addedIds.add(nodeId);
          } else if (definition != null && definition.equals(diff.beforeJson())) {
            restorations.putIfAbsent(
                nodeId,
                new Restoration(diff.beforeExpressionVersion(), !addedIds.contains(nodeId)));
          }
        });
    return restorations;
  }

  private Stream<PlanSummary.NodeDiff> streamDiffs(long beforeRevision) {
    return streamCommittedBefore(beforeRevision)
        .flatMap(change -> Objects.requireNonNull(change.view().plan()).diff().stream());
  }

  /** Returns the retained changes below {@code revision}, newest first. */
  public Stream<ChangeRecord> streamCommittedBefore(long revision) {
    return Stream.iterate(
            committed.lowerEntry(revision),
            Objects::nonNull,
            entry -> committed.lowerEntry(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  /** Returns the retained changes above {@code revision}, oldest first. */
  public List<ChangeRecord> copyCommittedAfter(long revision) {
    return List.copyOf(committed.tailMap(revision, false).values());
  }

  /**
   * Returns the pipelines of {@code ingestorId} and of the names that it has had since a revision.
   */
  Set<String> findPipelines(String ingestorId, long revision) {
    return followRenames(Set.of(ingestorId), revision).stream()
        .map(NodeIds::getPipeline)
        .collect(Collectors.toSet());
  }

  /** Returns {@code nodeIds}, and the ids that renames from {@code revision} on have given them. */
  Set<String> followRenames(Set<String> nodeIds, long revision) {
    Set<String> ids = new HashSet<>(nodeIds);
    for (ChangeRecord change : copyCommittedAfter(revision - 1)) {
      addNewIds(ids, Objects.requireNonNull(change.view().plan()));
    }
    return ids;
  }

  /** Returns the id that a node of {@code revision} has after all later renames. */
  String findCurrentId(String nodeId, long revision) {
    String id = nodeId;
    for (ChangeRecord change : copyCommittedAfter(revision)) {
      id = Objects.requireNonNull(change.view().plan()).invertRenames().getOrDefault(id, id);
    }
    return id;
  }

  /**
   * Returns the current ids of the nodes that {@code ingestorId} has had in scope from {@code
   * revision} until its deletion.
   */
  Set<String> findFormerNodes(String ingestorId, long revision) {
    Set<String> ids = new HashSet<>();
    boolean isDeleted = false;
    for (ChangeRecord change : copyCommittedAfter(revision - 1)) {
      PlanSummary plan = Objects.requireNonNull(change.view().plan());
      if (!isDeleted) {
        plan.gates().stream()
            .filter(gate -> gate.ingestors().contains(ingestorId))
            .forEach(gate -> ids.add(gate.node()));
        isDeleted =
            plan.diff().stream()
                .anyMatch(diff ->
                    diff.node().equals(ingestorId) && diff.action() != PlanSummary.Action.EDIT);
      }
      addNewIds(ids, plan);
    }
    return ids;
  }

  private static void addNewIds(Set<String> ids, PlanSummary plan) {
    plan.renames()
        .forEach((newId, formerId) -> {
          if (ids.contains(formerId)) {
            ids.add(newId);
          }
        });
  }

  boolean isIdTaken(String changeId) {
    return find(changeId) != null || expiredIds.contains(changeId);
  }

  List<ChangeRecord> copyAll() {
    List<ChangeRecord> changes = new ArrayList<>(committed.values());
    changes.addAll(refusedById.values());
    return changes;
  }

  List<Report.GatePassed> copyGateTimes() {
    return gateTimes.values().stream().flatMap(List::stream).toList();
  }

  void add(ChangeRecord change) {
    recorder.recordUpdate(() -> new TableUpdate.AddChange(change));
    if (change.view().state() == ChangeView.State.REFUSED) {
      addRefused(change);
    } else {
      addCommitted(change);
    }
  }

  void markActive(long revision, long epochNanos) {
    recorder.recordUpdate(() -> new TableUpdate.MarkActive(revision, epochNanos));
    committed.computeIfPresent(
        revision,
        (_, change) ->
            change.withProgress(
                ChangeView.State.ACTIVE, epochNanos, change.view().maxPauseNanos()));
  }

  void addGateTime(Report.GatePassed gate) {
    recorder.recordUpdate(() -> new TableUpdate.AddGateTime(gate));
    ChangeRecord change = committed.get(gate.revision());
    if (change == null) {
      return;
    }
    ChangeView view = change.view();
    long pauseNanos = gate.reopenedNanos() - gate.drainedNanos();
    if (pauseNanos > view.maxPauseNanos()) {
      committed.put(
          gate.revision(), change.withProgress(view.state(), view.activeNanos(), pauseNanos));
    }
    List<Report.GatePassed> gates =
        gateTimes.computeIfAbsent(gate.revision(), _ -> new ArrayList<>());
    if (gates.size() < MAX_GATE_COUNT && gates.stream().noneMatch(g -> isSameGate(g, gate))) {
      gates.add(gate);
    }
    if (gateTimes.size() > MAX_TIMED_REVISION_COUNT) {
      gateTimes.pollFirstEntry();
    }
  }

  /** Returns the changes whose guard is watching, oldest first. */
  public List<ChangeRecord> listWatchedChanges() {
    return watchedRevisions.stream().map(committed::get).toList();
  }

  public @Nullable ChangeRecord findWatchedChange(long revision) {
    return watchedRevisions.contains(revision) ? committed.get(revision) : null;
  }

  void setGuard(long revision, Guard guard) {
    recorder.recordUpdate(() -> new TableUpdate.SetGuard(revision, guard));
    ChangeRecord change = Objects.requireNonNull(committed.get(revision));
    ChangeView view = change.view().withGuard(guard);
    committed.put(revision, change.withView(view));
    indexGuard(view);
  }

  /** The repairs of a revision that has too many become unknown. */
  void addRepair(long revision, RepairEvent event) {
    recorder.recordUpdate(() -> new TableUpdate.AddRepair(revision, event));
    ChangeRecord change = committed.get(revision);
    if (change == null) {
      return;
    }
    List<RepairEvent> repairs = change.view().repairs();
    ChangeRecord extended =
        change.withView(
            change
                .view()
                .withRepairs(
                    repairs == null || repairs.size() >= MAX_REPAIR_COUNT
                        ? null
                        : Stream.concat(repairs.stream(), Stream.of(event)).toList()));
    committed.put(revision, extended);
    committedSize += extended.estimateSize() - change.estimateSize();
    removeOldestChanges();
  }

  /** Kept windows leave room for splits, and splits for repairs, so both can be missing. */
  void addSplit(Report.WindowsSplit split) {
    ChangeRecord change = committed.get(split.revision());
    List<RepairEvent> repairs = change == null ? null : change.view().repairs();
    if (repairs != null && repairs.size() < MAX_REPAIR_COUNT / (split.kept() == null ? 2 : 4)) {
      addRepair(split.revision(), RepairEvent.fromSplit(split));
    }
  }

  private void indexGuard(ChangeView change) {
    if (change.guard() != null && change.guard().state() == Guard.State.WATCHING) {
      watchedRevisions.add(change.revision());
    } else {
      watchedRevisions.remove(change.revision());
    }
  }

  private void addCommitted(ChangeRecord change) {
    committed.put(change.view().revision(), change);
    revisionsById.put(change.view().id(), change.view().revision());
    committedSize += change.estimateSize();
    indexGuard(change.view());
    removeOldestChanges();
  }

  private void removeOldestChanges() {
    while (exceedsLimits(isOldestGuarded() ? GUARDED_LIMIT_FACTOR : 1)) {
      ChangeRecord oldest = committed.pollFirstEntry().getValue();
      committedSize -= oldest.estimateSize();
      revisionsById.remove(oldest.view().id());
      gateTimes.remove(oldest.view().revision());
      watchedRevisions.remove(oldest.view().revision());
      expiredIds.add(oldest.view().id());
      ExpiredHistory expired =
          Objects.requireNonNullElse(oldest.view().expiredHistory(), ExpiredHistory.EMPTY)
              .addChange(oldest.view());
      ChangeRecord next = committed.firstEntry().getValue();
      committed.put(committed.firstKey(), next.withView(next.view().withExpiredHistory(expired)));
    }
  }

  /** Returns whether the change must soon leave the history, although it is guarded. */
  boolean isNearExpiry(long revision) {
    return revision == getOldestRevision() + 1 && exceedsLimits(GUARDED_LIMIT_FACTOR - 1);
  }

  private boolean exceedsLimits(int factor) {
    return committed.size() > factor * MAX_CHANGE_COUNT
        || (committedSize > factor * MAX_COMMITTED_SIZE && committed.size() > MIN_COMMITTED_COUNT);
  }

  private boolean isOldestGuarded() {
    ChangeView oldest = committed.firstEntry().getValue().view();
    Guard guard = oldest.guard();
    return guard != null
        && (guard.state() == Guard.State.WATCHING
            || getCommittedNanos(getRevision()) - oldest.committedNanos()
                < guard.getDurationNanos() + GUARD_OUTCOME_NANOS);
  }

  private void addRefused(ChangeRecord change) {
    refusedById.put(change.view().id(), change);
    refusedSize += change.estimateSize();
    while (refusedById.size() > MAX_CHANGE_COUNT
        || (refusedSize > MAX_REFUSED_SIZE && refusedById.size() > 1)) {
      refusedSize -= refusedById.pollFirstEntry().getValue().estimateSize();
    }
  }

  private static boolean isSameGate(Report.GatePassed first, Report.GatePassed second) {
    return first.partitionId() == second.partitionId() && first.nodeId().equals(second.nodeId());
  }

  /** Returns the former id of each node that {@code revision} has renamed, by its new id. */
  public Map<String, String> findRenames(long revision) {
    return streamCommittedBefore(revision + 1)
        .findFirst()
        .map(committed -> committed.view().plan())
        .map(PlanSummary::renames)
        .orElse(Map.of());
  }
}
