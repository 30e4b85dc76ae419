package dev.penstock.runtime.system;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Measures a {@link CyclicLoop}, and sets the interval between its cycles. The interval is
 * proportional to the loop's utilization, so an idle loop reacts at once, and a busy one spreads
 * the fixed cost of a cycle over more records. See {@code journal/shard-cycle.md}. Confined to the
 * loop's thread, except for {@link #getStatistics}.
 */
public final class CycleClock {
  /** Never delays a cycle. */
  public static final Duration UNPACED = Duration.ZERO;

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A shorter interval would save less than its timer costs. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double SAMPLE_WEIGHT = 0.2;
  private static final long STATISTICS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A loop's recent load.
   *
   * @param utilization the share of time spent working, from 0 to 1
   * @param longestCycleNanos the longest work without a pause for sockets, in the last 10 to 20 s
   * @param workNanos the total time spent working
   */
  public record Statistics(
      double utilization, long intervalNanos, long longestCycleNanos, long workNanos) {}

  private final long scaleNanos;
  private long sampleStartNanos = System.nanoTime();
  private long sampleWorkNanos;
  private long totalWorkNanos;
  private long periodStartNanos = sampleStartNanos;
  private long longestNanos;
  private long previousLongestNanos;
  private double utilization;
  private long intervalNanos;
  private volatile Statistics statistics = new Statistics(0, 0, 0, 0);

  /** The interval is {@code scale} times the utilization, up to 10 ms. */
  public CycleClock(Duration scale) {
    scaleNanos = scale.toNanos();
  }

  public Statistics getStatistics() {
    return statistics;
  }

  boolean isPaced() {
    return scaleNanos > 0;
  }

  /** Returns the time until the next cycle. */
  long getIntervalNanos() {
    return intervalNanos;
  }

  void addWork(long workNanos, long nowNanos) {
    sampleWorkNanos += workNanos;
    longestNanos = Math.max(longestNanos, workNanos);
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos < SAMPLE_PERIOD_NANOS) {
      return;
    }
    double weight = Math.min(1, SAMPLE_WEIGHT * elapsedNanos / SAMPLE_PERIOD_NANOS);
    utilization += weight * (Math.min(1, (double) sampleWorkNanos / elapsedNanos) - utilization);
    long pacedNanos = Math.min((long) (utilization * scaleNanos), MAX_INTERVAL_NANOS);
    intervalNanos = pacedNanos >= MIN_INTERVAL_NANOS ? pacedNanos : 0;
    totalWorkNanos += sampleWorkNanos;
    statistics =
        new Statistics(
            utilization,
            intervalNanos,
            Math.max(longestNanos, previousLongestNanos),
            totalWorkNanos);
    sampleStartNanos = nowNanos;
    sampleWorkNanos = 0;
    if (nowNanos - periodStartNanos >= STATISTICS_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousLongestNanos = longestNanos;
      longestNanos = 0;
    }
  }
}
