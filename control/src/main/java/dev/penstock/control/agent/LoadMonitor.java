package dev.penstock.control.agent;

import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Measures this server's load, and asks for a status only when it has changed much. Loop only. */
public final class LoadMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double SAMPLE_WEIGHT = 0.4;
  private static final int MIN_REPORTED_DIFFERENCE_PERCENT = 10;
  private static final double MIN_REPORTED_GATEWAY_DIFFERENCE_NANOS = 20e6;

  private final EventLoop loop;
  private final Runnable onLoadChanged;
  private DoubleSupplier machineLoad = () -> 0;
  private long sampleNanos;
  private long sampleBusyNanos;
  private double averagePercent;
  private int reportedPercent;
  private LongSupplier gatewayCost = () -> 0;
  private long sampleGatewayNanos;
  private double averageGatewayNanos;
  private long reportedGatewayNanos;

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

  /** Sets the source of the total processor time that HTTP sources' requests have taken. */
  public void setGatewayCost(LongSupplier totalNanos) {
    gatewayCost = totalNanos;
  }

  /** Returns the processor time per second that HTTP sources' requests take. */
  public long getGatewayNanos() {
    return reportedGatewayNanos;
  }

  public void startSampling() {
    sampleGatewayNanos = gatewayCost.getAsLong();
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
    updateGatewayCost();
    startSampling();
  }

  private void updateGatewayCost() {
    double seconds = (loop.getMonotonicNanos() - sampleNanos) / 1e9;
    double nanos = (gatewayCost.getAsLong() - sampleGatewayNanos) / seconds;
    averageGatewayNanos += SAMPLE_WEIGHT * (nanos - averageGatewayNanos);
    if (Math.abs(averageGatewayNanos - reportedGatewayNanos)
        >= MIN_REPORTED_GATEWAY_DIFFERENCE_NANOS) {
      reportedGatewayNanos = Math.round(averageGatewayNanos);
      onLoadChanged.run();
    }
  }
}
