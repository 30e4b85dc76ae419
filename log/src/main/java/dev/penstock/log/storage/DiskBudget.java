package dev.penstock.log.storage;

/** Divides the disk between the write-ahead log and spill files. Used only on the event loop. */
final class DiskBudget {
  /**
   * The write-ahead log gets this fraction of the budget at most. It can grow to twice its size
   * before the largest writers are refused, and all of that may still have to be spilled.
   */
  private static final int WAL_DIVISOR = 24;

  private static final int WAL_HEADROOM_FACTOR = 4;

  /**
   * A log is found full only when its entries spill, by when it may have filled the write-ahead
   * log. Backpressure makes that happen to each log upstream in turn, so this many fit below the
   * limit.
   */
  private static final int OVERSHOOTING_LOG_COUNT = 8;

  private static final int MIN_SEGMENT_COUNT = 4;

  private final StorageConfig config;
  private long budgetBytes;
  private long spilledBytes;
  private long usableBytes;

  DiskBudget(StorageConfig config) {
    this.config = config;
  }

  void updateBudget(long walBytes, long usableBytes) {
    this.usableBytes = usableBytes;
    long usedBytes = walBytes + spilledBytes;
    budgetBytes =
        usedBytes
            + Math.min(config.diskBudgetBytes() - usedBytes, usableBytes - config.reserveBytes());
  }

  void addSpilledBytes(long byteCount) {
    spilledBytes += byteCount;
  }

  long getWalTargetBytes() {
    return Math.max(
        (long) MIN_SEGMENT_COUNT * config.minSegmentBytes(),
        Math.min(config.retentionBytes(), budgetBytes / WAL_DIVISOR));
  }

  int getMaxSegmentBytes() {
    return (int) Math.min(config.maxSegmentBytes(), getWalTargetBytes() / MIN_SEGMENT_COUNT);
  }

  /**
   * Returns the bytes that all logs together may use beyond their limits. It is 0 if the file
   * system could not then take a checkpoint, which is written once more when it spills.
   */
  long getReserveBytes(long checkpointBytes) {
    return usableBytes < 2 * (checkpointBytes + getWalTargetBytes()) ? 0 : getWalTargetBytes();
  }

  /** Releases need a segment for their records, and reclamation needs one for its spill files. */
  boolean hasFreeSpace(long byteCount) {
    return usableBytes >= byteCount + 2L * getMaxSegmentBytes();
  }

  long getSpillLimitBytes() {
    return budgetBytes - WAL_HEADROOM_FACTOR * getWalTargetBytes();
  }

  /**
   * Returns the spilled bytes at which a log is full: no limit while there is space, an equal share
   * once a half to three quarters of the space are used, and zero once all of it is.
   */
  long getLogLimitBytes(int logCount) {
    long limitBytes = getSpillLimitBytes();
    long softLimitBytes = getSoftLimitBytes();
    if (spilledBytes >= limitBytes) {
      return 0;
    }
    return spilledBytes < softLimitBytes ? Long.MAX_VALUE : softLimitBytes / Math.max(1, logCount);
  }

  /**
   * Returns the size, in spill files and the write-ahead log, at which a log that grows alone is
   * full.
   */
  long estimateLogLimitBytes(long logSpilledBytes, int logCount) {
    long otherBytes = spilledBytes - logSpilledBytes;
    long shareBytes =
        Math.max(getSoftLimitBytes() - otherBytes, getSoftLimitBytes() / Math.max(1, logCount));
    return Math.max(0, Math.min(shareBytes, getSpillLimitBytes() - otherBytes))
        + getWalTargetBytes();
  }

  /** Returns whether half of the space between the equal shares and the limit is used. */
  boolean isNearLimit(long walBytes) {
    return spilledBytes + Math.max(0, walBytes - getWalTargetBytes())
        >= getSoftLimitBytes() / 2 + getSpillLimitBytes() / 2;
  }

  private long getSoftLimitBytes() {
    long limitBytes = getSpillLimitBytes();
    return Math.max(
        limitBytes / 2,
        limitBytes - Math.max(limitBytes / 4, OVERSHOOTING_LOG_COUNT * getWalTargetBytes()));
  }
}
