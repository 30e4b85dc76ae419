package dev.penstock.connectors.delivery;

import dev.penstock.client.protocol.AdaptiveInterval;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces one sink's requests apart while its I/O thread is busy with many sinks, so that the
 * thread's request rate does not grow with their number. A thread with spare time, and a sink that
 * has been quiet, send at once. Confined to the sink's I/O thread.
 */
final class SinkPacer {
  private static final long INTERVAL_PER_ACTIVE_SINK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long ACTIVITY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Each request also costs the event loop and the sink, which need the other cores. */
  private static final double TARGET_UTILIZATION =
      Math.min(0.4, 0.05 * Runtime.getRuntime().availableProcessors());

  /** One thread's load, and the sinks that it has served in the current and the previous period. */
  static final class Activity {
    private final AdaptiveInterval interval;
    private long period;
    private int currentCount;
    private int previousCount;

    Activity(LongSupplier busyClock) {
      interval = new AdaptiveInterval(busyClock, TARGET_UTILIZATION, MAX_INTERVAL_NANOS);
    }
  }

  /** The activity of each I/O thread. */
  static final ThreadLocal<Activity> ACTIVITY =
      ThreadLocal.withInitial(() -> new Activity(AdaptiveInterval::getThreadCpuNanos));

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
    int otherSinkCount = Math.max(activity.previousCount, activity.currentCount) - 1;
    nextSendNanos =
        nowNanos
            + Math.min(
                otherSinkCount * INTERVAL_PER_ACTIVE_SINK_NANOS,
                activity.interval.getIntervalNanos(nowNanos));
    return 0;
  }
}
