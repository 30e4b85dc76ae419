package dev.penstock.engine.task;

import java.util.concurrent.TimeUnit;

/** Bounds the time for which a barrier waits for {@link OverdueRows}. */
final class BarrierDelay {
  /** The limit for one due time. The inputs' progress may never be confirmed before the barrier. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The limit for one barrier. Rows that are still overdue then leave with its split or drain. */
  private static final long MAX_TOTAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long delayedRevision;
  private long delayStartNanos;
  private long awaitedDueNanos;
  private long stallStartNanos;

  /**
   * Returns whether the barrier of {@code revision} may wait any longer.
   *
   * @param dueNanos the ingest time at which the earliest overdue row was due
   * @param nowNanos the monotonic time
   */
  boolean admitsWait(long revision, long dueNanos, long nowNanos) {
    if (revision != delayedRevision) {
      delayedRevision = revision;
      delayStartNanos = nowNanos;
    }
    if (dueNanos > awaitedDueNanos) {
      awaitedDueNanos = dueNanos;
      stallStartNanos = nowNanos;
    }
    return nowNanos - stallStartNanos < MAX_STALL_NANOS
        && nowNanos - delayStartNanos < MAX_TOTAL_NANOS;
  }
}
