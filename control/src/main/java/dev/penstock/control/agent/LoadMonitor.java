package dev.penstock.control.agent;

import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures this server's load, and asks for a status only when it has changed much. Loop only. */
public final class LoadMonitor {
  private static final double LOAD_SAMPLE_WEIGHT = 0.5;
  private static final double GATEWAY_SAMPLE_WEIGHT = 0.12;

  /** The least time between reports, except for the start of an overload. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MIN_REPORTED_DIFFERENCE_PERCENT = 10;
  private static final double MIN_REPORTED_GATEWAY_DIFFERENCE_NANOS = 20e6;

  private final EventLoop loop;
  private final Runnable onLoadChanged;
  private long sampleNanos;
  private long checkNanos;
  private double averagePercent;
  private int reportedPercent;
  private LongSupplier gatewayCost = () -> 0;
  private long sampleGatewayNanos;
  private double averageGatewayNanos;
  private long reportedGatewayNanos;

  public LoadMonitor(EventLoop loop, Runnable onLoadChanged) {
    this.loop = loop;
    this.onLoadChanged = onLoadChanged;
    sampleNanos = loop.getMonotonicNanos();
    checkNanos = sampleNanos;
  }

  /** Returns the share of time in which the server works or waits for a processor. */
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

  /** Takes the load since the previous call, from 0 to 1. */
  void recordSample(double load) {
    long nowNanos = loop.getMonotonicNanos();
    long gatewayNanos = gatewayCost.getAsLong();
    double gatewayRate = 1e9 * (gatewayNanos - sampleGatewayNanos) / (nowNanos - sampleNanos);
    sampleNanos = nowNanos;
    sampleGatewayNanos = gatewayNanos;
    averageGatewayNanos += GATEWAY_SAMPLE_WEIGHT * (gatewayRate - averageGatewayNanos);
    averagePercent += LOAD_SAMPLE_WEIGHT * (100 * load - averagePercent);
    int roundedPercent = (int) Math.round(averagePercent);
    if (nowNanos - checkNanos >= REPORT_INTERVAL_NANOS
        || (isOverload(roundedPercent) && !isOverload(reportedPercent))) {
      checkNanos = nowNanos;
      reportChanges(roundedPercent);
    }
  }

  private static boolean isOverload(int percent) {
    return percent >= ControllerMessage.Status.OVERLOAD_PERCENT;
  }

  private void reportChanges(int percent) {
    if (Math.abs(percent - reportedPercent) >= MIN_REPORTED_DIFFERENCE_PERCENT
        || isOverload(percent) != isOverload(reportedPercent)) {
      reportedPercent = percent;
      onLoadChanged.run();
    }
    if (Math.abs(averageGatewayNanos - reportedGatewayNanos)
        >= MIN_REPORTED_GATEWAY_DIFFERENCE_NANOS) {
      reportedGatewayNanos = Math.round(averageGatewayNanos);
      onLoadChanged.run();
    }
  }
}
