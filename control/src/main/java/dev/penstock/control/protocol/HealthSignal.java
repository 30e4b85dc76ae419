package dev.penstock.control.protocol;

import dev.penstock.control.api.ClusterView.Slowness;

/** A quantity by which a server can be slow. A higher value is worse. */
public enum HealthSignal {
  // A stopped process also syncs and answers late, so the order is that of the likeliest cause.
  DISK_SPACE(Slowness.Cause.DISK, 1, 2),
  CPU(Slowness.Cause.CPU, 2.8, 2.5),
  DISK(Slowness.Cause.DISK, 100_000, 5),
  PACKET_LOSS(Slowness.Cause.NETWORK, 5, 10),
  ROUND_TRIP(Slowness.Cause.NETWORK, 100_000, 5);

  private final Slowness.Cause cause;
  private final double limit;
  private final double outlierRatio;

  HealthSignal(Slowness.Cause cause, double limit, double outlierRatio) {
    this.cause = cause;
    this.limit = limit;
    this.outlierRatio = outlierRatio;
  }

  /** Returns the value as a multiple of the limit from which it delays pipelines noticeably. */
  public double getSeverity(HealthReport.Sample sample) {
    double value =
        switch (this) {
          case DISK_SPACE -> sample.isDiskFull() ? 1 : 0;
          case CPU -> 100.0 / Math.max(1, sample.cpuPercent());
          case DISK -> (double) sample.syncMicros();
          case PACKET_LOSS -> sample.lossPercent();
          case ROUND_TRIP -> (double) sample.roundTripMicros();
        };
    return value / limit;
  }

  /** Returns how many times worse than its peers a slow server is at least. */
  public double getOutlierRatio() {
    return outlierRatio;
  }

  /** Explains why a server with {@code sample} is slow beside one with {@code reference}. */
  public Slowness describeSlowness(HealthReport.Sample sample, HealthReport.Sample reference) {
    return new Slowness(
        cause,
        switch (this) {
          case DISK_SPACE -> "Its disk is full; add space, or raise diskBudgetMiB";
          case CPU ->
              "It gets %d%% of the processor time that it needs, and its peers get %d%%"
                  .formatted(sample.cpuPercent(), reference.cpuPercent());
          case DISK ->
              "A write to its disk takes %d ms, and %d ms on its peers"
                  .formatted(
                      sample.syncMicros() / 1000, Math.ceilDiv(reference.syncMicros(), 1000));
          case PACKET_LOSS ->
              "It loses packets: at least %d%% of its pings to each peer need a retransmission"
                  .formatted(sample.lossPercent());
          case ROUND_TRIP ->
              "A round trip to its nearest peer takes %d ms, and %d ms between its peers"
                  .formatted(
                      sample.roundTripMicros() / 1000,
                      Math.ceilDiv(reference.roundTripMicros(), 1000));
        });
  }
}
