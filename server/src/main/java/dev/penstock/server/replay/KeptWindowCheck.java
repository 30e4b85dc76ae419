package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.LogReader;
import dev.penstock.server.replay.StateHistory.Boundary;
import dev.penstock.slice.Report.WindowsSplit.KeptWindows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A window passes the steps and the state of its emission, and timing decides on which side of a
 * barrier that falls. So a replay is exact only if it holds the same windows at such a barrier as
 * the live junction did, which reports their number. Once the replay has emitted every window that
 * can have left, equal numbers prove equal windows. Blocks; confined to one thread.
 */
final class KeptWindowCheck {
  private final ReplayContext context;
  private final ScratchJunctions scratch;
  private final IdleRowEmitter idleRows;
  private final StateHistory history;
  private final List<ReplayCursor.Range> ranges;
  private final BooleanSupplier hasReachedRange;
  private final Set<Long> waitingKeys;
  private final Set<Long> readPartitionIds = new HashSet<>();
  private final IdentityHashMap<Boundary, List<KeptWindows>> reportsByBoundary =
      new IdentityHashMap<>();

  /** The node keys and {@link #limitedRevision}s that {@link #checkWarmUpEmission} has checked. */
  private final Set<List<Long>> checkedEmissions = new HashSet<>();

  /** By node key, the ingest time at which the junction last emitted a window in the warm-up. */
  private final Map<Long, Long> emissionNanosByKey = new HashMap<>();

  private long firstEntryNanos = Long.MAX_VALUE;

  /** The argument of the last {@link #limitProgress}, and whether that preceded the range. */
  private long limitedRevision;

  private boolean hasWarmUpLimits;

  /** Whether the first entry of a partition follows records that the state may have. */
  private boolean omitsRecords;

  KeptWindowCheck(
      ReplayContext context,
      ScratchJunctions scratch,
      IdleRowEmitter idleRows,
      StateHistory history,
      List<ReplayCursor.Range> ranges,
      BooleanSupplier hasReachedRange) {
    this.hasReachedRange = hasReachedRange;
    this.ranges = ranges;
    this.context = context;
    this.scratch = scratch;
    this.idleRows = idleRows;
    this.history = history;
    waitingKeys = ScratchJunctions.findWaitingKeys(context.flows.flows());
  }

  void passEntry(LogReader.Entry entry) {
    if (hasWarmUpLimits && hasReachedRange.getAsBoolean()) {
      limitProgress(limitedRevision);
    }
    if (readPartitionIds.add(entry.getOrigin().partitionId())) {
      firstEntryNanos = Math.min(firstEntryNanos, entry.getOrigin().ingestTimeNanos());
      omitsRecords |=
          entry.getPrecedingRecordCount() > 0 && EntryFormat.readBarrier(entry.payload()) == null;
    }
  }

  /**
   * Lets no window leave in the warm-up if it still waited in the live junction at the next edit of
   * its later steps, which can be in the range. Call it at the start with 0, and after the last
   * boundary of each {@code revision}.
   */
  void limitProgress(long revision) {
    limitedRevision = revision;
    hasWarmUpLimits = !hasReachedRange.getAsBoolean();
    for (long nodeKey : waitingKeys) {
      scratch.setProgressLimit(
          nodeKey,
          findNextEdit(nodeKey, revision)
              .filter(next -> hasWarmUpLimits || next.precedesRange(context.request))
              .map(this::readProgressLimit)
              .orElse(Long.MAX_VALUE));
    }
  }

  /** Returns the next barrier that keeps the windows, and edits their later steps or state. */
  Optional<Boundary> findNextEdit(long nodeKey, long revision) {
    return streamLaterEdits(nodeKey, revision).findFirst();
  }

  private Stream<Boundary> streamLaterEdits(long nodeKey, long revision) {
    return history.getBoundaries().stream()
        .filter(next -> next.revision() > revision && next.node().nodeKey() == nodeKey)
        .takeWhile(next -> next.stream() == null || isKept(next))
        .filter(next -> isKept(next) && (editsLaterSteps(next) || resetsState(next.revision())));
  }

  /**
   * Returns the ingest time that the live junction had not passed at {@code kept}, or {@link
   * Long#MAX_VALUE} if no window waited or the report is lost.
   */
  long readProgressLimit(Boundary kept) {
    return readReports(kept).stream()
        .filter(report -> report.dueNanos() <= kept.timeNanos())
        .mapToLong(report -> report.dueNanos() - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Call it when {@code window} emits in the warm-up. Without the report of an edit in the range,
   * the live junction can have emitted those windows after it, and the replay would not correct
   * them. {@link #alignStart} checks the first change of the range.
   */
  void checkWarmUpEmission(FlowNode window, long nowNanos) {
    emissionNanosByKey.put(window.nodeKey(), nowNanos);
    if (!isWaiting(window) || !checkedEmissions.add(List.of(window.nodeKey(), limitedRevision))) {
      return;
    }
    streamLaterEdits(window.nodeKey(), limitedRevision)
        .takeWhile(next -> readReports(next).isEmpty())
        .filter(next -> !next.precedesRange(context.request))
        .findFirst()
        .ifPresent(next ->
            context.reportGap(
                "A window of %s that was complete or idle before the range can have left after revision %d edited its later steps, and the history lacks the junction's report of that change. Start at its last split, or where it was added"
                    .formatted(window.nodeId(), next.revision())));
  }

  private boolean resetsState(long revision) {
    return history.getBoundaries().stream()
        .anyMatch(
            boundary -> boundary.revision() == revision && !boundary.startedNames().isEmpty());
  }

  /**
   * Emits the rows that had left {@code holder} at the change of {@code boundary}, which precedes
   * the range. Returns false unless those are certain.
   */
  boolean alignRows(FlowNode holder, Boundary boundary) {
    Boundary own = findKeptBoundary(holder, boundary.revision());
    OptionalLong liveCount = own == null ? OptionalLong.empty() : readLiveCount(own);
    if (liveCount.isEmpty()) {
      idleRows.emitCertainRows(holder, boundary.timeNanos());
      return !idleRows.emitUncertainRows(holder, boundary.timeNanos())
          && (own == null || !(isWaiting(holder) || holder.logCount() > 1));
    }
    // The replay holds every window that the live junction can hold, so equal numbers suffice too.
    long sweptNanos = idleRows.findSweptNanos(holder, boundary.timeNanos());
    if (emissionNanosByKey.getOrDefault(holder.nodeKey(), 0L) <= sweptNanos) {
      scratch.emitIdleRows(holder, sweptNanos);
      if (scratch.countHeldRows(holder) == liveCount.getAsLong()) {
        return true;
      }
    }
    var _ = idleRows.emitUncertainRows(holder, boundary.timeNanos());
    return scratch.countHeldRows(holder) == liveCount.getAsLong();
  }

  /**
   * Emits the windows that had certainly left at {@code start}, the first change of the range. The
   * others count as emitted in it, and are corrected.
   *
   * @param changesVersion whether the warm-up has other steps than the range
   */
  void alignStart(Boundary start, boolean changesVersion) {
    FlowNode window = start.node();
    boolean isChecked =
        (changesVersion || isWaiting(window) || window.logCount() > 1)
            && findKeptBoundary(window, start.revision()) != null
            && editsLaterSteps(start);
    OptionalLong liveCount = isChecked ? readLiveCount(start) : OptionalLong.empty();
    if (isChecked || changesVersion) {
      idleRows.emitCertainRows(window, start.timeNanos());
    }
    if (liveCount.isPresent()
        ? scratch.countHeldRows(window) < liveCount.getAsLong()
        : isChecked && isWaiting(window)) {
      context.reportGap(
          "A window of %s can have left after revision %d edited its later steps, and would not be corrected, because it was complete or idle before. Start earlier"
              .formatted(window.nodeId(), start.revision()));
    }
  }

  private boolean isWaiting(FlowNode window) {
    return waitingKeys.contains(window.nodeKey());
  }

  private OptionalLong readLiveCount(Boundary kept) {
    List<KeptWindows> reports = readReports(kept);
    // The parts of a split have left in the replay, and can follow later barriers in the live
    // graph.
    long splitRevision = scratch.getSplitRevision(kept.node());
    return reports.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(
            reports.stream()
                .flatMap(report -> report.countsByRevision().entrySet().stream())
                .filter(count -> count.getKey() >= splitRevision)
                .mapToLong(Map.Entry::getValue)
                .sum());
  }

  private List<KeptWindows> readReports(Boundary kept) {
    return reportsByBoundary.computeIfAbsent(
        kept, _ -> BarrierReports.readKeptWindows(context, ranges, kept));
  }

  /** Returns null unless the live junction kept windows of the same records as the replay has. */
  private @Nullable Boundary findKeptBoundary(FlowNode holder, long revision) {
    return history.getBoundaries().stream()
        .filter(kept -> kept.revision() == revision && kept.node().nodeKey() == holder.nodeKey())
        .filter(kept -> isKept(kept) && hasAllRecords(kept))
        .findFirst()
        .orElse(null);
  }

  private boolean isKept(Boundary boundary) {
    return boundary.stream() != null
        && !ScratchJunctions.releasesRows(boundary.stream())
        && boundary.node().getLogic().hasWindow()
        && !context.raisesVersions()
        && !isReplayed(boundary);
  }

  /** A warm-up that omits records has the open windows after their horizon. */
  private boolean hasAllRecords(Boundary kept) {
    long horizonNanos = WarmUpPlanner.computeHorizonNanos(context, List.of(kept.node()));
    return firstEntryNanos != Long.MAX_VALUE
        && (!omitsRecords
            || WarmUpPlanner.computeHorizonNanos(context, context.listStatefulNodes())
                == Long.MAX_VALUE
            || LongMath.saturatedAdd(firstEntryNanos, horizonNanos) <= kept.timeNanos());
  }

  /** Returns whether an earlier replay has replaced the outputs on both sides of the barrier. */
  private boolean isReplayed(Boundary kept) {
    return history.getPathHistory().getRepairs().stream()
        .filter(repair -> repair.isAppliedTo(kept.node(), context.request.nodeId()))
        .anyMatch(replay ->
            replay.event().fromRevision() < kept.revision()
                && replay.event().fromNanos() < kept.timeNanos()
                && kept.revision() <= Math.min(replay.revision(), replay.getEndRevision()));
  }

  private boolean editsLaterSteps(Boundary kept) {
    return !selectLaterNodes(kept.node(), kept.revision() - 1)
        .equals(selectLaterNodes(kept.node(), kept.revision()));
  }

  /** Returns the definitions of {@code window} and the nodes behind it at {@code revision}. */
  private Map<String, JsonNode> selectLaterNodes(FlowNode window, long revision) {
    PathHistory.Period period = history.getPathHistory().findPeriod(revision);
    return period == null
        ? Map.of()
        : Maps.filterKeys(
            period.path().nodes(),
            nodeId ->
                period.path().selectUpstream(List.of(nodeId)).nodes().containsKey(window.nodeId()));
  }
}
