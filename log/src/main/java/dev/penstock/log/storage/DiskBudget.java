package dev.penstock.log.storage;

import dev.penstock.runtime.Shard;
import java.util.concurrent.TimeUnit;

/**
 * Divides the disk of all shards among the write-ahead log, backlogs and retained files. Backlogs
 * count the space of retained files as free. Used only on the event loop.
 */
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
  private static final long REQUIREMENT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final StorageConfig config;
  private long budgetBytes;
  private final int shardCount;
  private final Shard.Account wal;
  private final Shard.Account spilled;
  private final Shard.Account retained;
  private long usableBytes;

  /** The size of the retained files when {@link #usableBytes} was measured. */
  private long measuredRetainedBytes;

  /** The most free space that a checkpoint has asked for since {@link #requiredSinceNanos}. */
  private final Shard.Account required;

  private long requiredSinceNanos;

  DiskBudget(StorageConfig config, Shard shard) {
    shardCount = shard.getCount();
    wal = shard.openAccount("wal-bytes");
    spilled = shard.openAccount("spilled-bytes");
    retained = shard.openAccount("retained-bytes");
    required = shard.openAccount("required-disk-bytes");
    this.config = config;
  }

  /** {@code externalBytes} are those of other files that share the budget. */
  void updateBudget(long walBytes, long externalBytes, long usableBytes) {
    this.usableBytes = usableBytes;
    wal.setUsage(walBytes);
    measuredRetainedBytes = retained.getTotalUsage();
    long usedBytes = wal.getTotalUsage() + spilled.getTotalUsage() + measuredRetainedBytes;
    budgetBytes =
        usedBytes
            + Math.min(
                config.diskBudgetBytes() - usedBytes - externalBytes,
                usableBytes - config.reserveBytes());
  }

  void addSpilledBytes(long byteCount) {
    spilled.addUsage(byteCount);
  }

  void addRetainedBytes(long byteCount) {
    retained.addUsage(byteCount);
  }

  /** Returns the space that backlogs and checkpoints leave to retained files. Can be negative. */
  long getRetentionLimitBytes() {
    return Math.min(
        getSoftLimitBytes() - spilled.getTotalUsage(),
        measuredRetainedBytes + usableBytes - required.getTotalUsage());
  }

  void expireRequiredBytes(long nowNanos) {
    if (required.getUsage() == 0 || nowNanos - requiredSinceNanos > REQUIREMENT_NANOS) {
      requiredSinceNanos = nowNanos;
      required.setUsage(0);
    }
  }

  /**
   * Returns how many more bytes an ingestor's log may spill. Any may reach the soft limit, and one
   * whose pipeline is below its share half of the rest. A quarter of the rest is divided equally,
   * so no stalled pipeline stops a log whose consumers keep up.
   */
  long getIngestorFreeBytes(long unusedShareBytes, long logSpilledBytes, int logCount) {
    long sharedBytes = getSoftLimitBytes() - spilled.getTotalUsage();
    long restBytes = getSpillLimitBytes() - getSoftLimitBytes();
    return Math.max(
        Math.max(sharedBytes, Math.min(unusedShareBytes, sharedBytes + restBytes / 2)),
        restBytes / 4 / Math.max(1, logCount) - logSpilledBytes);
  }

  private long getServerWalBytes() {
    return shardCount * getWalTargetBytes();
  }

  /** Returns the size of this shard's write-ahead log. */
  long getWalTargetBytes() {
    return Math.max(
        (long) MIN_SEGMENT_COUNT * config.minSegmentBytes(),
        Math.min(config.retentionBytes(), budgetBytes / WAL_DIVISOR) / shardCount);
  }

  int getMaxSegmentBytes() {
    return (int) Math.min(config.maxSegmentBytes(), getWalTargetBytes() / MIN_SEGMENT_COUNT);
  }

  /**
   * Returns the bytes that all logs together may use beyond their limits. It is 0 if the file
   * system could not then take a checkpoint, which is written once more when it spills.
   */
  long getReserveBytes(long checkpointBytes) {
    return requireSpace(2 * (checkpointBytes + getServerWalBytes())) ? getServerWalBytes() : 0;
  }

  /** Releases need a segment for their records, and reclamation needs one for its spill files. */
  boolean hasFreeSpace(long byteCount) {
    return requireSpace(byteCount + 2L * getMaxSegmentBytes());
  }

  /** Returns whether {@code byteCount} bytes are free. If not, retained files yield them soon. */
  private boolean requireSpace(long byteCount) {
    if (byteCount <= usableBytes + measuredRetainedBytes) {
      required.setUsage(Math.max(required.getUsage(), byteCount));
    }
    return usableBytes >= byteCount;
  }

  long getSpillLimitBytes() {
    return budgetBytes - WAL_HEADROOM_FACTOR * getServerWalBytes();
  }

  /**
   * Returns the spilled bytes at which a log is full: no limit while there is space, an equal share
   * once a half to three quarters of the space are used, and zero once all of it is.
   */
  long getLogLimitBytes(int logCount) {
    long limitBytes = getSpillLimitBytes();
    long softLimitBytes = getSoftLimitBytes();
    if (spilled.getTotalUsage() >= limitBytes) {
      return 0;
    }
    return spilled.getTotalUsage() < softLimitBytes
        ? Long.MAX_VALUE
        : softLimitBytes / Math.max(1, logCount);
  }

  /** Returns the spilled bytes at which a log that grows alone is full. */
  long estimateLogLimitBytes(long logSpilledBytes, int logCount) {
    long otherBytes = spilled.getTotalUsage() - logSpilledBytes;
    long shareBytes =
        Math.max(getSoftLimitBytes() - otherBytes, getSoftLimitBytes() / Math.max(1, logCount));
    return Math.max(0, Math.min(shareBytes, getSpillLimitBytes() - otherBytes));
  }

  /** Returns whether half of the space between the equal shares and the limit is used. */
  boolean isNearLimit(long walBytes) {
    return spilled.getTotalUsage() + Math.max(0, walBytes - getWalTargetBytes())
        >= getSoftLimitBytes() / 2 + getSpillLimitBytes() / 2;
  }

  long getSoftLimitBytes() {
    long limitBytes = getSpillLimitBytes();
    return Math.max(
        limitBytes / 2,
        limitBytes - Math.max(limitBytes / 4, OVERSHOOTING_LOG_COUNT * getServerWalBytes()));
  }
}
