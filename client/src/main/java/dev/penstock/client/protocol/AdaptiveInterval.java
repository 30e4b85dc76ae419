package dev.penstock.client.protocol;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How long a thread collects work before it handles it. The interval is zero while the thread's
 * utilization is below a target, and otherwise grows until the target or a maximum is reached.
 * Confined to that thread.
 */
public final class AdaptiveInterval {
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The step, as a share of the maximum, after a period at twice the target or at none. */
  private static final double STEP_SHARE = 0.2;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongSupplier busyClock;
  private final double targetUtilization;
  private final long maxNanos;
  private boolean hasSample;
  private long sampleNanos;
  private long sampleBusyNanos;
  private long intervalNanos;

  /** {@code busyClock} returns the nanoseconds for which the thread has worked. */
  public AdaptiveInterval(LongSupplier busyClock, double targetUtilization, long maxNanos) {
    this.busyClock = busyClock;
    this.targetUtilization = targetUtilization;
    this.maxNanos = maxNanos;
  }

  /** Returns the CPU time of the calling platform thread. */
  public static long getThreadCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  public long getIntervalNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (!hasSample || elapsedNanos >= SAMPLE_PERIOD_NANOS) {
      long busyNanos = busyClock.getAsLong();
      if (hasSample) {
        double excessNanos = (busyNanos - sampleBusyNanos) / targetUtilization - elapsedNanos;
        double stepNanos = STEP_SHARE * maxNanos * excessNanos / SAMPLE_PERIOD_NANOS;
        intervalNanos = Math.clamp(intervalNanos + (long) stepNanos, 0, maxNanos);
      }
      hasSample = true;
      sampleNanos = nowNanos;
      sampleBusyNanos = busyNanos;
    }
    return intervalNanos;
  }
}
