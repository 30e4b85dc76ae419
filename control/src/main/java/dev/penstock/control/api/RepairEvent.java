package dev.penstock.control.api;

import dev.penstock.slice.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A repair that has changed what a junction or a sink got of some records. No retained log stores
 * that, nor the positions of a split.
 *
 * @param nodeId the node of a backlog, or the emitter of a replay through state
 * @param fromRevision with {@code fromNanos} and {@code beforeRevision}, bounds of those records
 * @param isExact whether a replay was exact up to this event; for an emitter's backlog, whether the
 *     repair includes all records within the bounds, and none of them had been delivered
 * @param installsState whether a replay replaces the live state
 * @param discardedRanges the records that a discard has dropped; null if they are unknown
 * @param warmUpLogic that of a replay which has installed its state
 * @param split set for the kind {@code SPLIT}, for which no other component has a meaning
 */
public record RepairEvent(
    Kind kind,
    String nodeId,
    long fromRevision,
    long fromNanos,
    long beforeRevision,
    long epochNanos,
    boolean isExact,
    boolean installsState,
    @Nullable List<DiscardedRange> discardedRanges,
    List<ReplayJob.WarmUpLogic> warmUpLogic,
    Report.@Nullable WindowsSplit split) {
  /**
   * The records of an ingestor's partition from {@code firstNumber} on that precede {@code
   * beforeRevision}, or whose entry's position is at most {@code endPosition}.
   */
  public record DiscardedRange(
      long partitionId, long firstNumber, long beforeRevision, long endPosition) {}

  /** The kinds of repairs. */
  public enum Kind {
    DISCARD,
    REPROCESS,
    /** The replay may deliver and install from now on. */
    REPLAY_STARTED,
    /** The replay has installed its state, or delivered everything. */
    REPLAY_APPLIED,
    SPLIT,
    /** A discard at an emitter. */
    OUTPUTS_DISCARDED,
    /** A reprocess at an emitter. */
    OUTPUTS_REPROCESSED,
    /** An emitter's backlog has gone to another sink. */
    OUTPUTS_REDIRECTED
  }

  public boolean containsRevision(long revision) {
    return fromRevision <= revision && revision < beforeRevision;
  }

  public static RepairEvent fromSplit(Report.WindowsSplit split) {
    return new RepairEvent(Kind.SPLIT, "", 0, 0, 0, 0, false, false, null, List.of(), split);
  }

  public static RepairEvent fromRedirect(String emitterId, long fromRevision, long beforeRevision) {
    return new RepairEvent(
        Kind.OUTPUTS_REDIRECTED,
        emitterId,
        fromRevision,
        0,
        beforeRevision,
        0,
        false,
        false,
        null,
        List.of(),
        null);
  }

  public static RepairEvent fromReplay(Kind kind, ReplayJob replay, long epochNanos) {
    ReplayRequest request = replay.request();
    return new RepairEvent(
        kind,
        request.nodeId(),
        request.fromRevision(),
        request.fromNanos(),
        request.beforeRevision(),
        epochNanos,
        replay.hasNoGaps(),
        request.installState(),
        null,
        kind == Kind.REPLAY_APPLIED && request.installState() ? replay.warmUpLogic() : List.of(),
        null);
  }
}
