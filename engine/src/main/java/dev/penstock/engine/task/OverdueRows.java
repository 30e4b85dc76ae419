package dev.penstock.engine.task;

import dev.penstock.engine.state.InputClockSteps;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Holder;
import dev.penstock.runtime.EventLoop;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the time of a junction's stream near that of its overdue rows. When a lagging input catches
 * up, each other partition emits its rows only at its next entry. A window downstream would by then
 * have stopped waiting for them, or have found their keys idle.
 */
final class OverdueRows {
  /** The limit for one due time, unless its partition can be paused or behind. */
  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long BARRIER_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final LogState state;
  private final InputWatermark watermark;
  private final Collection<Lane> lanes;
  private final BooleanSupplier hasWaitingLane;
  private final BarrierDelay barrierDelay = new BarrierDelay();

  /** The partitions that have had an entry since {@link #holdStartNanos}. */
  private final Set<Long> sweptPartitionIds = new HashSet<>();

  private long heldDueNanos;
  private long holdStartNanos;
  private EventLoop.@Nullable Timer timer;

  /** A lane that waits inside the junction examines no key, and may wait for this stream's time. */
  OverdueRows(
      EventLoop loop,
      LogState state,
      InputWatermark watermark,
      Collection<Lane> lanes,
      BooleanSupplier hasWaitingLane) {
    this.lanes = lanes;
    this.hasWaitingLane = hasWaitingLane;
    this.loop = loop;
    this.state = state;
    this.watermark = watermark;
  }

  /**
   * Returns the time for the stream's next entry, after one of {@code partitionId}.
   *
   * @param watermarkNanos the ingest time that every input has reached
   * @param dueNanos the earliest time at which a partition has yet to examine a key
   */
  long limitTime(long partitionId, long watermarkNanos, long dueNanos) {
    if (!isOverdue(dueNanos, watermarkNanos)) {
      return watermarkNanos;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (dueNanos != heldDueNanos) {
      heldDueNanos = dueNanos;
      holdStartNanos = nowNanos;
      sweptPartitionIds.clear();
    }
    sweptPartitionIds.add(partitionId);
    return nowNanos - holdStartNanos < MAX_HOLD_NANOS || awaitsEntry()
        ? getHeldNanos(state.getInputClockSteps(), dueNanos)
        : watermarkNanos;
  }

  /** Returns whether the lag of another ingestor has left a key overdue. */
  boolean hasOverdueKey() {
    long dueNanos = state.getStore().getEarliestDueNanos();
    return dueNanos != Long.MAX_VALUE
        && isOverdue(dueNanos, watermark.getLowWatermarkNanos(0))
        && lanes.stream()
                .filter(Lane::hasInput)
                .map(lane -> FlowNode.getNodeKey(lane.getPartitionId()))
                .distinct()
                .count()
            > 1;
  }

  /**
   * Returns whether a barrier that splits or drains must first let the partitions emit their
   * overdue rows, which precede it without the lag. {@code wakeTask} then runs when to ask again.
   */
  boolean delaysBarrier(long revision, Runnable wakeTask) {
    if (!hasOverdueKey()
        || !barrierDelay.admitsWait(
            revision, state.getStore().getEarliestDueNanos(), loop.getMonotonicNanos())) {
      return false;
    }
    if (timer == null) {
      lanes.forEach(Lane::requestHeartbeat);
      timer =
          loop.schedule(
              BARRIER_RETRY_NANOS,
              () -> {
                timer = null;
                wakeTask.run();
              });
    }
    return true;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  /**
   * Returns the time for a barrier of the stream. A partition that waits at the barrier emits its
   * overdue rows only after it.
   */
  static long limitBarrierTime(LogState state, long watermarkNanos) {
    long dueNanos = state.getStore().getEarliestDueNanos();
    return isOverdue(dueNanos, watermarkNanos)
        ? getHeldNanos(state.getInputClockSteps(), dueNanos)
        : watermarkNanos;
  }

  private static boolean isOverdue(long dueNanos, long watermarkNanos) {
    return dueNanos < watermarkNanos - Holder.MAX_EMISSION_DELAY_NANOS;
  }

  /** The stream would mark only the part of a step that its time first jumps over. */
  private static long getHeldNanos(InputClockSteps clockSteps, long dueNanos) {
    return clockSteps.findStepStartNanos(dueNanos + Holder.MAX_EMISSION_DELAY_NANOS);
  }

  private boolean awaitsEntry() {
    return !hasWaitingLane.getAsBoolean()
        && lanes.stream().noneMatch(Lane::awaitsPredecessors)
        && lanes.stream()
            .anyMatch(
                lane -> lane.hasInput() && !sweptPartitionIds.contains(lane.getPartitionId()));
  }
}
