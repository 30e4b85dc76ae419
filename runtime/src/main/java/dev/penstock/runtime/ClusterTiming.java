package dev.penstock.runtime;

import java.util.concurrent.TimeUnit;

/**
 * How timers depend on the size of the cluster. Every server has a session with every control
 * server, so periodic messages on those sessions slow down in proportion to the number of servers,
 * and their total rate stays constant.
 */
public final class ClusterTiming {
  /** The largest cluster whose slowdown factor is 1. */
  public static final int SMALL_CLUSTER_SERVER_COUNT = 40;

  public static final int MAX_SLOWDOWN_FACTOR = 25;
  private static final long STALL_TOLERANCE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private ClusterTiming() {}

  /** Returns the factor, from 1, on the intervals and timeouts of a control server's sessions. */
  public static int getSlowdownFactor(int serverCount) {
    return Math.clamp(
        Math.ceilDiv(serverCount, SMALL_CLUSTER_SERVER_COUNT), 1, MAX_SLOWDOWN_FACTOR);
  }

  /**
   * Returns the time that is added to the timeouts among control servers. An election costs work in
   * proportion to the cluster's size, so that work must not cause another election.
   */
  public static long getStallToleranceNanos(int slowdownFactor) {
    return (slowdownFactor - 1) * STALL_TOLERANCE_STEP_NANOS;
  }
}
