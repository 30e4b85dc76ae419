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
  private final NettyEventLoop shard;
  private final Disk disk;
  private final StallMeter stalls;
  private final CpuMeter cpu;
private final StealMeter steal = new StealMeter(StealMeter.STATISTICS_FILE);
  private volatile long shardThreadId;

  private volatile RunQueueMeter runQueue = RunQueueMeter.UNAVAILABLE;

  /** Called on the loop of {@code supervisor}. */
  public SystemProbe(EventLoop supervisor, NettyEventLoop shard, Disk disk) {
    this.shard = shard;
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
    shard.execute(this::identifyShardThread);
  }

  @Override
  public CpuUsage takeCpuUsage() {
    return cpu.computeUsage(readCounters());
  }

  @Override public double takeStolenShare() { return steal.takeStolenShare(); }

@Override public void syncDisk() throws IOException {
    try (Disk.File file = disk.openFile(FILE_NAME)) {
      file.write(0, ByteBuffer.allocate(BLOCK_BYTES));
      file.sync();
    }
  }

  private CpuMeter.Counters readCounters() {
    return new CpuMeter.Counters(
        System.nanoTime(),
        system.getProcessCpuTime() / coreCount,
        shard.getStatistics().workNanos(),
        shardThreadId == 0 ? 0 : threads.getThreadCpuTime(shardThreadId),
        runQueue.readWaitNanos(),
        stalls.getStalledNanos(),
        TimeUnit.MILLISECONDS.toNanos(
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum()));
  }

  private void identifyShardThread() {
    shardThreadId = Thread.currentThread().threadId();
    runQueue = RunQueueMeter.forCurrentThread();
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
}
