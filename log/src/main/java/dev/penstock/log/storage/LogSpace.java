package dev.penstock.log.storage;

/** One log's use of its server's disk. Used only on the event loop. */
public final class LogSpace {
  /** A log with less than this fraction of a shared limit continues when others exceed it. */
  private static final int SMALL_WRITER_DIVISOR = 16;

  /** All logs of a pipeline with more than this fraction wait, however small each of them is. */
  private static final int LARGE_PIPELINE_DIVISOR = 2;

  private final LogStore store;
  private final StoredLog log;
  private long spilledBytes;
  private long spilledPayloadBytes;

  LogSpace(LogStore store, StoredLog log) {
    this.store = store;
    this.log = log;
  }

  /** Returns whether the disk is short of space and this log is one of those that use it. */
  public boolean isOutOfSpace() {
    return store.isLogAtLimit(log.getRetained().getPolicy(), spilledBytes)
        || (store.wal.isOversized()
            && (countWalBytes() > store.budget.getWalTargetBytes() / SMALL_WRITER_DIVISOR
                || store.wal.countPipelineBytes(getPipeline())
                    > store.budget.getWalTargetBytes() / LARGE_PIPELINE_DIVISOR));
  }

  /** Returns whether more of this log's backlog would make the server's other logs full. */
  public boolean isSpaceCritical() {
    return isOutOfSpace() && store.budget.isNearLimit(store.wal.getDiskBytes());
  }

  /** Returns whether the disk is so far behind that this log should accept no more records. */
  public boolean isWriteBacklogged() {
    long limitBytes = store.config.cacheBytes();
    long excessBytes = store.committer.getUnsyncedBytes() - limitBytes;
    return excessBytes > limitBytes / 2
        || (excessBytes > 0
            && (store.committer.getUnsyncedBytes(log.getLogId()) > limitBytes / SMALL_WRITER_DIVISOR
                || store.committer.getUnsyncedBytes(getPipeline())
                    > limitBytes / LARGE_PIPELINE_DIVISOR));
  }

  private String getPipeline() {
    return log.getRetained().getPolicy().pipeline();
  }

  /** Returns whether the file system can take {@code byteCount} more bytes, and still release. */
  public boolean hasFreeSpace(long byteCount) {
    store.scheduleSpacePoll();
    return store.budget.hasFreeSpace(byteCount + store.committer.getUnsyncedBytes());
  }

  private long countWalBytes() {
    long byteCount = 0;
    for (ExtentMap.Extent extent = log.extents.findExtent(log.getEndOffset() - 1);
        extent != null && extent.source instanceof SegmentRun run;
        extent = log.extents.findExtent(extent.firstOffset - 1)) {
      byteCount += run.getByteCount();
    }
    return byteCount;
  }

  /** Returns the disk space for the unreleased entries of all logs, or 0 if all of it is used. */
  public long getDiskCapacityBytes() {
    // A quota that refuses every write must still notice freed space.
    store.scheduleSpacePoll();
    return store.getLogLimitBytes() == 0 ? 0 : store.budget.getSpillLimitBytes();
  }

  /** Returns about how many unreleased bytes make this log full, if no other log grows. */
  public long estimateLimitBytes() {
    double storedRatio = getStoredRatio() == 0 ? 1 : getStoredRatio();
    return (long)
        (store.estimateLogLimitBytes(log.getRetained().getPolicy(), spilledBytes) / storedRatio
            + store.budget.getWalTargetBytes());
  }

  /** Returns the bytes that this log may use beyond its share. */
  public long getDiskReserveBytes(long checkpointBytes) {
    return store.getLogReserveBytes(checkpointBytes);
  }

  /** Returns the bytes of this log's files for one byte of their payloads, or 0 without files. */
  public double getStoredRatio() {
    long payloadBytes = spilledPayloadBytes + log.getRetained().getPayloadBytes();
    return payloadBytes == 0
        ? 0
        : Math.min(1, (spilledBytes + log.getRetained().getSizeBytes()) / (double) payloadBytes);
  }

  void countFile(SpillFile file, int sign) {
    spilledBytes += sign * file.getSize();
    spilledPayloadBytes += sign * file.getByteCount();
    store.shares.addSpilledBytes(log.getRetained().getPolicy(), sign * file.getSize());
  }

  /** Moves the backlog to the share of {@code policy}, which the log is about to get. */
  void moveShare(LogPolicy policy) {
    store.shares.countLog(log.getRetained().getPolicy(), spilledBytes, -1);
    store.shares.countLog(policy, spilledBytes, 1);
  }
}
