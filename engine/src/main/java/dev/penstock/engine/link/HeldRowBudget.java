package dev.penstock.engine.link;

import dev.penstock.runtime.Shard;

/**
 * Bounds the rows and bytes that the {@link OrderedSender}s of a server hold. Each one's share
 * shrinks with the free space.
 */
final class HeldRowBudget {
  /** A row takes about 500 bytes, here and on its partition's primary together. */
  static final int MAX_SERVER_ROW_COUNT = 163_840;

  /** A lane always gets this many, because others may wait for its rows. */
  static final int MIN_LANE_ROW_COUNT = 64;

  private static final long MAX_SERVER_BYTES = 36 << 20;
  private static final int SHARE_DIVISOR = 8;

  private final Shard.Account rows;
  private final Shard.Account bytes;

  HeldRowBudget(Shard shard) {
    rows = shard.openAccount("held-row-count");
    bytes = shard.openAccount("held-row-bytes");
  }

  /**
   * The second half of the budget is for lanes whose sinks answer, so that stalled ones cannot take
   * it.
   */
  boolean admitsRow(int laneRowCount, long recentlyDeliveredCount) {
    long rowCount = rows.getTotalUsage();
    long commonShare = (MAX_SERVER_ROW_COUNT - 2 * rowCount) / SHARE_DIVISOR;
    long reservedShare =
        Math.min(recentlyDeliveredCount, (MAX_SERVER_ROW_COUNT - rowCount) / SHARE_DIVISOR);
    return laneRowCount < Math.max(MIN_LANE_ROW_COUNT, Math.max(commonShare, reservedShare));
  }

  /**
   * Stalled lanes can exceed the budget with one step each, so a lane may always hold as many rows
   * as it has recently delivered.
   */
  boolean admitsStep(long laneBytes, int laneRowCount, long recentlyDeliveredCount) {
    long usedBytes = laneRowCount < recentlyDeliveredCount ? laneBytes : bytes.getTotalUsage();
    return laneBytes <= Math.max(0, (MAX_SERVER_BYTES - usedBytes) / SHARE_DIVISOR);
  }

  void addUsage(long deltaRowCount, long deltaBytes) {
    rows.addUsage(deltaRowCount);
    bytes.addUsage(deltaBytes);
  }
}
