package dev.penstock.server;

import com.sun.management.OperatingSystemMXBean;
import dev.penstock.runtime.Worker;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;

/**
 * The machine's processor use, from 0 to 1. A reading takes file I/O, so each call returns the
 * previous one and starts the next on a worker. Used only on the event loop.
 */
final class MachineLoad implements DoubleSupplier {
  private final Worker worker;
  private double load;

  MachineLoad(Worker worker) {
    this.worker = worker;
  }

  @Override
  public double getAsDouble() {
    worker.submit(
        () -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad(),
        reading -> load = reading >= 0 ? reading : 0,
        _ -> load = 0);
    return load;
  }
}
