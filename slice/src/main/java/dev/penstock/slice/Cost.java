package dev.penstock.slice;

/**
 * The estimated processor time of one log or task. In a report it is in nanoseconds per second.
 *
 * @param primaryNanos the time on its primary
 * @param gatewayNanos the time that a partition's requests would take on sockets if each arrived
 *     alone; a producer sends its requests for all of an ingestor's partitions through one primary
 * @param replicaNanos the time on each other replica
 */
public record Cost(long primaryNanos, long gatewayNanos, long replicaNanos) {
  public static final Cost ZERO = new Cost(0, 0, 0);

  /** Returns this cost plus {@code factor} times {@code other}. */
  public Cost addScaled(Cost other, double factor) {
    return new Cost(
        primaryNanos + Math.round(factor * other.primaryNanos),
        gatewayNanos + Math.round(factor * other.gatewayNanos),
        replicaNanos + Math.round(factor * other.replicaNanos));
  }

  /** Returns the sum of the components' absolute values. */
  public long getMagnitudeNanos() {
    return Math.abs(primaryNanos) + Math.abs(gatewayNanos) + Math.abs(replicaNanos);
  }
}
