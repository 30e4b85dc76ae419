package dev.penstock.runtime.system;

import com.sun.management.OperatingSystemMXBean;
import dev.penstock.runtime.Disk;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.MachineProbe;
import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link MachineProbe} of a real server. */
public final class SystemProbe implements MachineProbe {
  private static final Logger LOG = LoggerFactory.getLogger(SystemProbe.class);
  private static final String FILE_NAME = "disk-probe";
  private static final int BLOCK_BYTES = 4096;

  /** Several periods of a control group's quota, whose default is 100 ms. */
  private static final long LOAD_TEST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final List<ShardThread> shards;
  private final Disk disk;
  private final StallMeter stalls;
  private final CpuMeter cpu;

  /** The sum, over all samples, of the times of the shard that was busiest in each. */
  private ThreadTimes times = new ThreadTimes(0, 0, 0);

  /** Called on the loop of {@code supervisor}. */
  public SystemProbe(EventLoop supervisor, List<NettyEventLoop> loops, Disk disk) {
    this.shards = loops.stream().map(ShardThread::new).toList();
    this.disk = disk;
    stalls = new StallMeter(supervisor);
    Worker worker = supervisor.createWorker("cpu-probe");
    cpu =
        new CpuMeter(
            readCounters(),
            callback ->
                worker.submit(
                    this::runLoadTest,
                    callback::accept,
                    failure -> LOG.warn("Cannot measure the processor", failure)));
  }

  @Override
  public CpuUsage takeCpuUsage() {
    return cpu.computeUsage(readCounters());
  }

  @Override
  public void syncDisk() throws IOException {
    try (Disk.File file = disk.openFile(FILE_NAME)) {
      file.write(0, ByteBuffer.allocate(BLOCK_BYTES));
      file.sync();
    }
  }

  private CpuMeter.Counters readCounters() {
    times =
        times.addScaled(
            shards.stream()
                .map(ShardThread::takeTimes)
                .max(Comparator.comparingLong(ThreadTimes::busyNanos))
                .orElseThrow(),
            1);
    return new CpuMeter.Counters(
        System.nanoTime(),
        system.getProcessCpuTime() / coreCount,
        times.busyNanos,
        times.runNanos,
        times.waitNanos,
        stalls.getStalledNanos(),
        TimeUnit.MILLISECONDS.toNanos(
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum()));
  }

  private double runLoadTest() {
    long startNanos = System.nanoTime();
    long startProcessNanos = system.getProcessCpuTime();
    long startThreadNanos = threads.getCurrentThreadCpuTime();
    long elapsedNanos;
    do {
      elapsedNanos = System.nanoTime() - startNanos;
    } while (elapsedNanos < LOAD_TEST_NANOS);
    long receivedNanos =
        Math.max(
            threads.getCurrentThreadCpuTime() - startThreadNanos,
            (system.getProcessCpuTime() - startProcessNanos) / coreCount);
    return Math.min(1, (double) receivedNanos / elapsedNanos);
  }

  /** One shard's thread, with its counters at the previous sample. */
  private final class ShardThread {
    private final NettyEventLoop loop;
    private volatile long shardThreadId;
    private volatile RunQueueMeter runQueue = RunQueueMeter.UNAVAILABLE;
    private ThreadTimes previous = new ThreadTimes(0, 0, 0);

    ShardThread(NettyEventLoop loop) {
      this.loop = loop;
      loop.execute(this::identifyShardThread);
    }

    ThreadTimes takeTimes() {
      ThreadTimes earlier = previous;
      previous =
          new ThreadTimes(
              loop.getStatistics().workNanos(),
              shardThreadId == 0 ? 0 : threads.getThreadCpuTime(shardThreadId),
              runQueue.readWaitNanos());
      return previous.addScaled(earlier, -1);
    }

    private void identifyShardThread() {
      shardThreadId = Thread.currentThread().threadId();
      runQueue = RunQueueMeter.forCurrentThread();
    }
  }

  private record ThreadTimes(long busyNanos, long runNanos, long waitNanos) {
    ThreadTimes addScaled(ThreadTimes other, int factor) {
      return new ThreadTimes(
          busyNanos + factor * other.busyNanos,
          runNanos + factor * other.runNanos,
          waitNanos + factor * other.waitNanos);
    }
  }
}
