package dev.penstock.runtime.system;

import dev.penstock.runtime.DelayStage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides each stall of a loop into collection, computation and waiting for a processor, by the
 * time that the collector and the thread have used meanwhile. Confined to the loop's thread.
 */
final class StallClassifier {
  /** Reading the thread's time is a system call, so a stall can include this much earlier work. */
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final DelayLog delays;
  private long sampleNanos = System.nanoTime();
  private long cpuNanos;
  private long collectionNanos;

  StallClassifier(DelayLog delays) {
    this.delays = delays;
    collectionNanos = readCollectionNanos();
  }

  /** Takes note of an iteration that kept sockets or timers waiting for {@code stallNanos}. */
  void addIteration(long stallNanos, long nowNanos) {
    if (nowNanos - sampleNanos < SAMPLE_PERIOD_NANOS) {
      return;
    }
    long previousCpuNanos = cpuNanos;
    long previousCollectionNanos = collectionNanos;
    sampleNanos = nowNanos;
    cpuNanos = threads.getCurrentThreadCpuTime();
    collectionNanos = readCollectionNanos();
    long collectedNanos = Math.min(stallNanos, collectionNanos - previousCollectionNanos);
    long computedNanos = Math.min(stallNanos - collectedNanos, cpuNanos - previousCpuNanos);
    delays.recordDelay(DelayStage.COLLECTION, "", collectedNanos);
    delays.recordDelay(DelayStage.COMPUTATION, "", computedNanos);
    delays.recordDelay(DelayStage.DESCHEDULED, "", stallNanos - collectedNanos - computedNanos);
  }

  private long readCollectionNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
