package dev.penstock.control.protocol;

/**
 * What a data server has measured about itself.
 *
 * @param current what has lasted for the last few seconds, by which the server is judged
 * @param worst the worst such values of the last 10 s, with which its peers are compared
 */
public record HealthReport(Sample current, Sample worst) {
  /**
   * One value of each {@link HealthSignal}.
   *
   * @param cpuPercent how much of the processor time that the server asks for it gets
   * @param lossPercent the share of pings that needed a retransmission, on the server's best link
   * @param roundTripMicros the time of a ping on the server's best link
   * @param isDiskFull whether all of the server's logs refuse records for lack of space
   */
  public record Sample(
      int cpuPercent, long syncMicros, int lossPercent, long roundTripMicros, boolean isDiskFull) {}
}
