package dev.penstock.control.agent;

import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** Measures this server's load, and asks for a status only when it has changed much. Loop only. */
public final class LoadMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double SAMPLE_WEIGHT = 0.4;
  private static final int MIN_REPORTED_DIFFERENCE_PERCENT = 10;

  private final EventLoop loop;
  private final Runnable onLoadChanged;
  private DoubleSupplier machineLoad = () -> 0;
  private long sampleNanos;
  private long sampleBusyNanos;
  private double averagePercent;
  private int reportedPercent;

  public LoadMonitor(EventLoop loop, Runnable onLoadChanged) {
    this.loop = loop;
    this.onLoadChanged = onLoadChanged;
  }

  /** Sets the source of the machine's processor use since the last call, from 0 to 1. */
  public void setMachineLoad(DoubleSupplier machineLoad) {
    this.machineLoad = machineLoad;
  }

  /** Returns the use of the event loop or of the machine, whichever is higher. */
  public int getLoadPercent() {
    return reportedPercent;
  }

  public void startSampling() {
    sampleNanos = loop.getMonotonicNanos();
    sampleBusyNanos = loop.getBusyNanos();
    loop.schedule(SAMPLE_INTERVAL_NANOS, this::finishSample);
  }

  private void finishSample() {
    double loopLoad =
        (double) (loop.getBusyNanos() - sampleBusyNanos) / (loop.getMonotonicNanos() - sampleNanos);
    double percent = 100 * Math.min(1, Math.max(loopLoad, machineLoad.getAsDouble()));
    averagePercent += SAMPLE_WEIGHT * (percent - averagePercent);
    int roundedPercent = (int) Math.round(averagePercent);
    boolean isSaturated = roundedPercent >= ControllerMessage.Status.OVERLOAD_PERCENT;
    if (Math.abs(roundedPercent - reportedPercent) >= MIN_REPORTED_DIFFERENCE_PERCENT
        || isSaturated != (reportedPercent >= ControllerMessage.Status.OVERLOAD_PERCENT)) {
      reportedPercent = roundedPercent;
      onLoadChanged.run();
    }
    startSampling();
  }
}
