package dev.penstock.runtime.system;

import dev.penstock.runtime.DelayStage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides each stall of a loop into its {@link DelayStage}s, by the times that the collector, the
 * thread and the scheduler report. Confined to the loop's thread.
 */
final class StallClassifier {
  /** Reading those times takes system calls, so a stall can include this much earlier work. */
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final DelayLog delays = DelayLog.PROCESS;
  private final String threadName = Thread.currentThread().getName();
  private final RunQueueMeter runQueue = RunQueueMeter.forCurrentThread();
  private long sampleNanos = System.nanoTime();
  private long cpuNanos;
  private long waitNanos;

  private long collectionNanos = readCollectionNanos();

  /** Takes note of an iteration that kept sockets or timers waiting for {@code stallNanos}. */
  void addIteration(long stallNanos, long nowNanos) {
    if (stallNanos < MIN_STALL_NANOS && nowNanos - sampleNanos < SAMPLE_PERIOD_NANOS) {

      return;
    }
    long previousCpuNanos = cpuNanos;
    long previousWaitNanos = waitNanos;

    waitNanos = runQueue.readWaitNanos();
    long previousCollectionNanos = collectionNanos;
    sampleNanos = nowNanos;
    cpuNanos = threads.getCurrentThreadCpuTime();
    collectionNanos = readCollectionNanos();
    if (stallNanos < MIN_STALL_NANOS) {
      return;
    }
    long collectedNanos = Math.min(stallNanos, collectionNanos - previousCollectionNanos);
    long remainingNanos = stallNanos - collectedNanos;
    long waitedNanos = Math.clamp(waitNanos - previousWaitNanos, 0, remainingNanos);
    remainingNanos -= waitedNanos;
    long computedNanos = Math.clamp(cpuNanos - previousCpuNanos, 0, remainingNanos);
    delays.recordDelay(DelayStage.COLLECTION, threadName, collectedNanos);
    delays.recordDelay(DelayStage.DESCHEDULED, threadName, waitedNanos);
    delays.recordDelay(DelayStage.COMPUTATION, threadName, computedNanos);
    delays.recordDelay(DelayStage.SUSPENDED, threadName, remainingNanos - computedNanos);
  }

  private long readCollectionNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
