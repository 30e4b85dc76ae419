package dev.penstock.server;

import com.sun.management.OperatingSystemMXBean;
import dev.penstock.runtime.Worker;
import dev.penstock.runtime.system.NettyEventLoop;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;

/**
 * The use of the machine's processors or of the shard's thread, whichever is higher, from 0 to 1. A
 * reading takes file I/O, so each call returns the previous one and starts the next on a worker.
 * Used only on the supervisor's loop.
 */
final class MachineLoad implements DoubleSupplier {
  private final Worker worker;
  private final NettyEventLoop shard;
  private double load;

  MachineLoad(Worker worker, NettyEventLoop shard) {
    this.worker = worker;
    this.shard = shard;
  }

  @Override
  public double getAsDouble() {
    worker.submit(
        () -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad(),
        reading -> load = reading >= 0 ? reading : 0,
        _ -> load = 0);
    return Math.max(load, shard.getStatistics().utilization());
  }
}
