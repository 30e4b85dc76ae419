package dev.penstock.runtime.system;

import dev.penstock.runtime.MachineProbe.CpuUsage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * Derives a {@link CpuUsage} from counters. The whole process's time counts as received, so that
 * its own compiler and collector are no shortage.
 *
 * <p>A quota or a busy neighbor does not show while the server is idle. So a shortage stays in
 * force until real work or a load test has measured its end. Used only on one loop.
 */
final class CpuMeter {
  private static final double MIN_CONCLUSIVE_LOAD = 0.5;
  private static final double MAX_SHORTAGE_SHARE = 0.5;
  private static final int MIN_SHORTAGE_SAMPLE_COUNT = 3;
  private static final long LOAD_TEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The resolution of the process's processor time. */
  private static final long CLOCK_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /**
   * Totals since an arbitrary origin.
   *
   * @param processNanos the processor time of all threads
   * @param busyNanos the time in which the shard worked, by the wall clock
   * @param runnableNanos the time in which the shard's thread ran or waited for a processor
   * @param stalledNanos the time in which the supervisor could not run
   */
  record Counters(
      long timeNanos, long processNanos, long busyNanos, long runnableNanos, long stalledNanos) {}

  private final Consumer<DoubleConsumer> loadTest;
  private Counters previous;
  private int shortageSampleCount;
  private double shortageShare;
  private long nextLoadTestNanos;

  /** {@code loadTest} keeps a thread busy briefly, and passes the share that the process got. */
  CpuMeter(Counters initial, Consumer<DoubleConsumer> loadTest) {
    this.previous = initial;
    this.loadTest = loadTest;
  }

  CpuUsage computeUsage(Counters current) {
    double elapsedNanos = Math.max(1, current.timeNanos - previous.timeNanos);
    double received = (current.processNanos - previous.processNanos) / elapsedNanos;
    double stalled = Math.min(1, (current.stalledNanos - previous.stalledNanos) / elapsedNanos);
    long demandedNanos =
        Math.max(
            current.busyNanos - previous.busyNanos, current.runnableNanos - previous.runnableNanos);
    double demanded = Math.min(1, demandedNanos / elapsedNanos);
    previous = current;

    double tick = CLOCK_TICK_NANOS / elapsedNanos;
    double share =
        Math.min(
            Math.min(1, (received + tick) / (demanded + tick)), Math.max(received, 1 - stalled));
    double load = Math.max(demanded, stalled);
    if (load >= MIN_CONCLUSIVE_LOAD) {
      recordShare(share);
      nextLoadTestNanos = current.timeNanos;
      return new CpuUsage(load, share, true);
    }
    if (shortageSampleCount < MIN_SHORTAGE_SAMPLE_COUNT) {
      shortageSampleCount = 0;
      return new CpuUsage(load, share, false);
    }
    if (current.timeNanos - nextLoadTestNanos >= 0) {
      nextLoadTestNanos = current.timeNanos + LOAD_TEST_INTERVAL_NANOS;
      loadTest.accept(this::recordShare);
    }
    return new CpuUsage(load, shortageShare, true);
  }

  private void recordShare(double share) {
    shortageSampleCount = share <= MAX_SHORTAGE_SHARE ? shortageSampleCount + 1 : 0;
    shortageShare = share;
  }
}
