package dev.penstock.engine.task;

import dev.penstock.runtime.DelayStage;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds one segment on one partition until its change is active and its predecessors have finished:
 * the segments of other flows from which a key can have moved to it.
 */
final class Gate {
  private final TaskContext context;
  private final String nodeId;
  private final CursorKey key;
  private final Runnable wakeLane;
  private final Map<String, PredecessorWatches.Watch> watches = new LinkedHashMap<>();
  private long closedNanos;
  private long drainedNanos;
  private boolean isOpen;

  /** Whether only the slice can tell what the segment must wait for. */
  private boolean needsSlice = true;

  Gate(TaskContext context, String nodeId, CursorKey key, Runnable wakeLane) {
    this.context = context;
    this.nodeId = nodeId;
    this.key = key;
    this.wakeLane = wakeLane;
  }

  boolean isOpen() {
    return isOpen;
  }

  /**
   * Records when the lane first reached and passed the opening barrier, for the change's status.
   */
  void setTimes(long closedNanos, long drainedNanos) {
    if (this.closedNanos == 0) {
      this.closedNanos = closedNanos;
      this.drainedNanos = drainedNanos;
    }
  }

  /**
   * Takes note that the lane has come from {@code previous} through a barrier with {@code change}.
   * The gate can then open without the control plane.
   */
  void continueFrom(Gate previous, Barrier.FlowChange change) {
    needsSlice = !previous.isOpen || change.hasPredecessors();
  }

  /**
   * Opens the gate if it can, and returns whether it is open.
   *
   * @param segment null if the slice does not have the segment yet
   * @param activeRevision the highest revision that the input logs have reported active
   */
  boolean tryOpen(
      SliceItem.@Nullable Segment segment, long activeRevision, boolean ignoresPredecessors) {
    if (canOpen(segment, activeRevision, ignoresPredecessors)) {
      open();
    }
    return isOpen;
  }

  /** Returns whether {@link #tryOpen} would open the gate. */
  boolean canOpen(
      SliceItem.@Nullable Segment segment, long activeRevision, boolean ignoresPredecessors) {
    return (ignoresPredecessors
            || (segment == null ? !needsSlice : havePredecessorsFinished(segment)))
        && isActive(segment, activeRevision);
  }

  /** Returns whether the change is active. After a failover, only the slice may tell that. */
  boolean isActive(SliceItem.@Nullable Segment segment, long activeRevision) {
    return activeRevision >= key.openRevision() || (segment != null && segment.active());
  }

  /** Returns whether every predecessor of {@code segment} on this partition has finished. */
  private boolean havePredecessorsFinished(SliceItem.Segment segment) {
    boolean haveFinished = true;
    for (String itemKey : segment.predecessorKeys()) {
      haveFinished &=
          watches
              .computeIfAbsent(
                  itemKey,
                  _ -> context.predecessors().addWaiter(itemKey, key.partitionId(), wakeLane))
              .isFinished();
    }
    return haveFinished;
  }

  private void open() {
    isOpen = true;
    close();
    if (closedNanos != 0) {
      long reopenedNanos = context.loop().getEpochNanos();
      context.loop().recordDelay(DelayStage.GATE, nodeId, reopenedNanos - closedNanos);
      context
          .reports()
          .accept(
              new Report.GatePassed(
                  key.openRevision(),
                  nodeId,
                  key.partitionId(),
                  closedNanos,
                  drainedNanos,
                  reopenedNanos));
    }
  }

  /** Releases the watches. */
  void close() {
    watches.values().forEach(watch -> watch.removeWaiter(wakeLane));
    watches.clear();
  }
}
