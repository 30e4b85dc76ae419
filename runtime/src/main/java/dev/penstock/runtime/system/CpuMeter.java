package dev.penstock.runtime.system;

import dev.penstock.runtime.MachineProbe.CpuUsage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * Derives a {@link CpuUsage} from counters. The time that the process's own compiler and collector
 * take from the shard is no shortage.
 *
 * <p>A quota or a busy neighbor does not show while the server is idle. So a shortage stays in
 * force until real work or a load test has measured its end. Used only on one loop.
 */
final class CpuMeter {
  private static final double MIN_CONCLUSIVE_LOAD = 0.5;
  private static final double MAX_SHORTAGE_SHARE = 0.5;
  private static final int MIN_SHORTAGE_SAMPLE_COUNT = 3;
  private static final long LOAD_TEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Keeps the wake-up latency of an idle shard from counting as a shortage. */
  private static final double SMOOTHING_LOAD = 0.02;

  /**
   * Totals since an arbitrary origin.
   *
   * @param processNanos the processor time of all threads, divided by the number of processors
   * @param busyNanos the time in which the shard worked, by the wall clock
   * @param runNanos the processor time of the shard's thread
   * @param waitNanos the time in which that thread waited for a processor
   * @param stalledNanos the time in which the supervisor could not run
   * @param collectionNanos the time in which the garbage collector stopped all threads
   */
  record Counters(
      long timeNanos,
      long processNanos,
      long busyNanos,
      long runNanos,
      long waitNanos,
      long stalledNanos,
      long collectionNanos) {}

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
    double process = (current.processNanos - previous.processNanos) / elapsedNanos;
    double busy = (current.busyNanos - previous.busyNanos) / elapsedNanos;
    double running = (current.runNanos - previous.runNanos) / elapsedNanos;
    double waiting = (current.waitNanos - previous.waitNanos) / elapsedNanos;
    double stalled = Math.min(1, (current.stalledNanos - previous.stalledNanos) / elapsedNanos);
    double collecting = (current.collectionNanos - previous.collectionNanos) / elapsedNanos;
    previous = current;

    double demanded = Math.min(1, Math.max(busy, running + waiting));
    double received = Math.max(running + collecting, process);
    double share =
        Math.min(
            Math.min(1, (received + SMOOTHING_LOAD) / (demanded + SMOOTHING_LOAD)),
            Math.max(process, 1 - stalled + collecting));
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
