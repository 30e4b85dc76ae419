package dev.penstock.engine.task;

import dev.penstock.engine.state.InputClockSteps;
import dev.penstock.operator.Holder;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the time of a junction's stream near that of its overdue rows. When a lagging input catches
 * up, each other partition emits its rows only at its next entry. A window downstream would by then
 * have stopped waiting for them, or have found their keys idle.
 */
final class OverdueRows {
  /** A partition that waits at a barrier examines no key, and may wait for this stream's time. */
  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final InputClockSteps clockSteps;
  private long heldDueNanos;
  private long holdStartNanos;

  OverdueRows(EventLoop loop, InputClockSteps clockSteps) {
    this.loop = loop;
    this.clockSteps = clockSteps;
  }

  /**
   * Returns the time for the stream's next entry.
   *
   * @param watermarkNanos the ingest time that every input has reached
   * @param dueNanos the earliest time at which a partition has yet to examine a key
   */
  long limitTime(long watermarkNanos, long dueNanos) {
    if (dueNanos >= watermarkNanos - Holder.MAX_EMISSION_DELAY_NANOS) {
      return watermarkNanos;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (dueNanos != heldDueNanos) {
      heldDueNanos = dueNanos;
      holdStartNanos = nowNanos;
    }
    // The stream would mark only the part of a step that its time first jumps over.
    return nowNanos - holdStartNanos < MAX_HOLD_NANOS
        ? clockSteps.findStepStartNanos(dueNanos + Holder.MAX_EMISSION_DELAY_NANOS)
        : watermarkNanos;
  }
}
