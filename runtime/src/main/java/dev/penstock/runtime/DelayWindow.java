package dev.penstock.runtime;

import java.util.concurrent.TimeUnit;

/**
 * A limit on the bytes in flight that follows their queueing delay. It shrinks while even the
 * fastest operation of an interval is slow, and otherwise grows when it is reached. So a sender
 * that exceeds the capacity of a path waits in front of it, and not in queues that it shares with
 * others. Not thread-safe.
 */
public final class DelayWindow {
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The lowest latency of this and the previous period stands for the path without queues. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long minBytes;
  private final long maxBytes;
  private long windowBytes;
  private long intervalStartNanos;
  private long intervalLatencyNanos = Long.MAX_VALUE;
  private boolean wasFull;
  private boolean isProbing;
  private long periodStartNanos;
  private long periodLatencyNanos = Long.MAX_VALUE;
  private long previousPeriodLatencyNanos = Long.MAX_VALUE;

  public DelayWindow(long minBytes, long initialBytes, long maxBytes, long nowNanos) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    windowBytes = initialBytes;
    intervalStartNanos = nowNanos;
    periodStartNanos = nowNanos;
  }

  /** Each period starts with an interval that drains the queue, or the base would rise with it. */
  public long getLimitBytes() {
    return isProbing ? Math.max(minBytes, windowBytes / 4) : windowBytes;
  }

  /** Records that an operation waits for the limit. */
  public void markFull() {
    wasFull = true;
  }

  /** Records that an operation has passed through the whole path. */
  public void recordLatency(long startNanos, long nowNanos) {
    // An operation that started before the last adjustment says nothing about its effect.
    if (startNanos - intervalStartNanos < 0) {
      return;
    }
    intervalLatencyNanos = Math.min(intervalLatencyNanos, nowNanos - startNanos);
    if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
      return;
    }
    periodLatencyNanos = Math.min(periodLatencyNanos, intervalLatencyNanos);
    long baseNanos = Math.min(periodLatencyNanos, previousPeriodLatencyNanos);
    if (intervalLatencyNanos - baseNanos > TARGET_DELAY_NANOS) {
      windowBytes = Math.max(minBytes, windowBytes * 3 / 4);
    } else if (wasFull && !isProbing) {
      windowBytes = Math.min(maxBytes, windowBytes * 9 / 8);
    }
    intervalStartNanos = nowNanos;
    intervalLatencyNanos = Long.MAX_VALUE;
    wasFull = false;
    isProbing = nowNanos - periodStartNanos >= BASE_PERIOD_NANOS;
    if (isProbing) {
      periodStartNanos = nowNanos;
      previousPeriodLatencyNanos = periodLatencyNanos;
      periodLatencyNanos = Long.MAX_VALUE;
    }
  }
}
