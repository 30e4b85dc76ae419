package dev.penstock.log;

import dev.penstock.runtime.EventLoop;

/**
 * The flush interval that keeps the event loop from saturating. Most of its work is per entry, and
 * a longer interval merges more requests into each entry, so an overloaded server adds tens of
 * milliseconds to every record instead of building a backlog. Used only on the event loop.
 */
final class OverloadInterval {
  private static final double TARGET_BUSY_FRACTION = 0.6;
  private static final long SAMPLE_PERIOD_NANOS = 25_000_000;
  private static final long MIN_INTERVAL_NANOS = 500_000;
  private static final long MAX_INTERVAL_NANOS = 60_000_000;

  /** A loop that is busy with few logs has large entries already, and gains nothing by waiting. */
  private static final long MAX_INTERVAL_PER_LOG_NANOS = 2_000_000;

  private final EventLoop loop;
  private long sampleStartNanos;
  private long sampleStartBusyNanos;
  private int maxLogCount;
  private long intervalNanos;

  OverloadInterval(EventLoop loop) {
    this.loop = loop;
    sampleStartNanos = loop.getMonotonicNanos();
    sampleStartBusyNanos = loop.getBusyNanos();
  }

  /** Records a flush that merged requests of {@code logCount} logs, and returns the interval. */
  long recordFlush(int logCount) {
    maxLogCount = Math.max(maxLogCount, logCount);
    long elapsedNanos = loop.getMonotonicNanos() - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_PERIOD_NANOS) {
      long busyNanos = loop.getBusyNanos() - sampleStartBusyNanos;
      double factor = 1 + Math.min(1, (double) busyNanos / elapsedNanos) - TARGET_BUSY_FRACTION;
      intervalNanos =
          Math.min(
              (long) (Math.max(intervalNanos, MIN_INTERVAL_NANOS) * factor),
              Math.min(MAX_INTERVAL_NANOS, maxLogCount * MAX_INTERVAL_PER_LOG_NANOS));
      sampleStartNanos += elapsedNanos;
      sampleStartBusyNanos += busyNanos;
      maxLogCount = 0;
    }
    return intervalNanos;
  }
}
