package dev.penstock.slice;

import dev.penstock.log.LogStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A fact that a data server tells the control plane. Repeating a report is harmless. */
public sealed interface Report {
  /** The outcome of a preparation. Each error names its node; any error refuses the change. */
  record Prepared(long preparationId, List<String> errors) implements Report {}

  /** The barrier of {@code revision} is committed in the partition. */
  record BarrierDurable(long partitionId, long revision) implements Report {}

  /**
   * The segment's cursor has passed its closing barrier in every input log. So have the cursors of
   * the earlier segments that have the same destination in the task's {@code generation}.
   *
   * @param generation 0 from release 0.2.0
   */
  record SegmentFinished(CursorKey cursor, long generation) implements Report {}

  /**
   * An emitter's lane has stalled or ended with deliveries in progress. Informational, from feature
   * level 2.
   *
   * @param overtakenNumber no record from this number on has been dropped before one that the sink
   *     has acknowledged
   */
  record PartlyDelivered(long nodeKey, long partitionId, String destination, long overtakenNumber)
      implements Report {}

  /** The broker has the source's acknowledgements, or its successor has committed its state. */
  record SourceFinished(SliceItem.RemovedSource source) implements Report {}

  /** The partition is closed, and has no receipts for a later ingestor of its name. */
  record NoReceipts(long partitionId, boolean hadRecords) implements Report {}

  /** A new log serves, and has copied what it can before the logs that it continues are closed. */
  record SuccessorReady(long logId) implements Report {}

  /** The log has committed all of its state from its {@link StateParent}. */
  record StateImported(long logId) implements Report {}

  /** The log's primary has no memory for the rest of that state. */
  record ImportStalled(long logId) implements Report {}

  /** When one gate closed, drained and reopened, in epoch nanoseconds. Informational. */
  record GatePassed(
      long revision,
      String nodeId,
      long partitionId,
      long closedNanos,
      long drainedNanos,
      long reopenedNanos)
      implements Report {}

  /**
   * A junction's log has committed the barrier {@code revision}, and split or kept its windows.
   *
   * @param nextNumbers for each input partition without that barrier, the first record after the
   *     split
   * @param kept null if the windows were split
   */
  record WindowsSplit(
      long revision, long logId, Map<Long, Long> nextNumbers, @Nullable KeptWindows kept)
      implements Report {
    /**
     * The windows that were open at the barrier.
     *
     * @param logCount the junction's number of logs before the barrier
     * @param countsByRevision by the stream revision at which the windows opened
     * @param dueNanos the earliest ingest time that a window awaited, or {@link Long#MAX_VALUE}
     */
    public record KeptWindows(int logCount, Map<Long, Long> countsByRevision, long dueNanos) {}
  }

  /** The new costs of some of the sender's primaries, by log id or task id. */
  record CostsChanged(Map<Long, Cost> costsById) implements Report {}

  /** The log has restarted empty, and needs a {@link LogRecovery}. */
  record LogEmptied(long logId, long generation) implements Report {}

  /** A log's new status. */
  record LogChanged(LogStatus status) implements Report {}
}
