package dev.penstock.connectors.delivery;

import java.util.concurrent.TimeUnit;

/**
 * Spaces one sink's requests apart while its thread serves many sinks, so that the thread's request
 * rate does not grow with their number. One of a few sinks, and a sink that has been quiet, send at
 * once. Confined to the sink's I/O thread.
 */
final class SinkPacer {
  private static final int UNPACED_SINK_COUNT = 8;
  private static final long INTERVAL_PER_SINK_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long ACTIVITY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The sinks that one thread has served in the current and the previous period. */
  static final class Activity {
    private long period;
    private int currentCount;
    private int previousCount;
  }

  /** The activity of each I/O thread. */
  static final ThreadLocal<Activity> ACTIVITY = ThreadLocal.withInitial(Activity::new);

  private long countedPeriod = Long.MIN_VALUE;
  private long nextSendNanos;

  /** Returns 0 if the sink may send now, or else how long it must wait before it asks again. */
  long reserveSendSlot(Activity activity, long nowNanos) {
    if (countedPeriod != Long.MIN_VALUE && nextSendNanos - nowNanos > 0) {
      return nextSendNanos - nowNanos;
    }
    long period = Math.floorDiv(nowNanos, ACTIVITY_PERIOD_NANOS);
    if (period != activity.period) {
      activity.previousCount = period == activity.period + 1 ? activity.currentCount : 0;
      activity.currentCount = 0;
      activity.period = period;
    }
    if (period != countedPeriod) {
      countedPeriod = period;
      activity.currentCount++;
    }
    int pacedCount = Math.max(activity.previousCount, activity.currentCount) - UNPACED_SINK_COUNT;
    nextSendNanos =
        nowNanos + Math.clamp(pacedCount * INTERVAL_PER_SINK_NANOS, 0, MAX_INTERVAL_NANOS);
    return 0;
  }
}
