package dev.penstock.operator;

/** A period, in one partition's ingest time, that does not count as silence. */
public record Outage(long startNanos, long endNanos) {
  /** A partition that has just become idle gets its first heartbeat after two intervals. */
  private static final int MAX_INTERVAL_COUNT = 3;

  /** Returns whether the period is too long for a gap between heartbeats of that interval. */
  public boolean exceedsHeartbeatGap(long intervalNanos) {
    return endNanos - startNanos > MAX_INTERVAL_COUNT * intervalNanos;
  }
}
