package dev.penstock.log;

import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.log.storage.StoredLog;
import java.util.List;
import java.util.function.Consumer;

/** A {@link Replica} as its owner and a backup use it. Used only on the event loop. */
final class LogHandle implements ReplicatedLog {
  private final ServerContext context;
  private final Replica replica;
  private final StoredLog log;
  private final ReleasePin pin;

  LogHandle(ServerContext context, Replica replica, StoredLog log) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.pin = new ReleasePin(log);
  }

  @Override
  public long getLogId() {
    return log.getLogId();
  }

  @Override
  public long getGeneration() {
    return log.getSealedGeneration();
  }

  @Override
  public long getStartOffset() {
    return log.getStartOffset();
  }

  @Override
  public long getReleaseOffset() {
    return log.getReleaseOffset();
  }

  @Override
  public long getReplayOffset() {
    OffsetRanges released = log.getReleasedRanges();
    return released.isEmpty() ? getReleaseOffset() : released.ranges().getLast().end();
  }

  @Override
  public long findUnreleasedOffset(long offset) {
    return log.findUnreleasedOffset(offset);
  }

  @Override
  public OffsetRanges findDeletedOffsets() {
    return log.findDeletedOffsets();
  }

  @Override
  public ReplicaRetention getRetention() {
    return replica.getRetention();
  }

  @Override
  public long getCommitOffset() {
    return log.getCommitOffset();
  }

  @Override
  public long getEndOffset() {
    return log.getEndOffset();
  }

  @Override
  public long append(byte[] payload, boolean urgent) {
    if (payload.length == 0 || payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payloadBytes=%d must be from 1 to %d".formatted(payload.length, MAX_PAYLOAD_BYTES));
    }
    return getServingPrimary().appendEntry(payload, urgent);
  }

  @Override
  public void runBeforeFlush(Runnable action) {
    context.transport().flushScheduler.runBeforeFlush(action);
  }

  @Override
  public void confirmGeneration(Runnable action) {
    getServingPrimary().confirmGeneration(action);
  }

  @Override
  public boolean isFull() {
    Primary primary = replica.findPrimary();
    return primary == null || primary.isFull();
  }

  @Override
  public long estimateLimitBytes() {
    return log.getSpace().estimateLimitBytes();
  }

  @Override
  public long getDiskCapacityBytes() {
    return log.getSpace().getDiskCapacityBytes();
  }

  @Override
  public long getDiskReserveBytes(long checkpointBytes) {
    Primary primary = replica.findPrimary();
    return primary == null || primary.isCongested()
        ? 0
        : log.getSpace().getDiskReserveBytes(checkpointBytes);
  }

  @Override
  public boolean hasFreeSpace(long byteCount) {
    return log.getSpace().hasFreeSpace(byteCount);
  }

  @Override
  public boolean isOutOfSpace() {
    Primary primary = replica.findPrimary();
    return log.getSpace().isOutOfSpace() || (primary != null && primary.isQuorumOutOfSpace());
  }

  @Override
  public void read(long offset, int maxBytes, Consumer<List<byte[]>> callback) {
    if (offset >= getCommitOffset()) {
      throw new IllegalArgumentException(
          "Cannot read an uncommitted entry: logId=%d, offset=%d, commitOffset=%d"
              .formatted(getLogId(), offset, getCommitOffset()));
    }
    log.getReader()
        .readEntries(
            offset,
            getCommitOffset(),
            maxBytes,
            payloads -> {
              if (payloads.isEmpty()
                  && !replica.isRemoved()
                  && findUnreleasedOffset(offset) == offset) {
                context
                    .loop()
                    .schedule(
                        Repairer.RETRY_NANOS,
                        () -> {
                          if (offset < getCommitOffset()) {
                            read(offset, maxBytes, callback);
                          } else {
                            callback.accept(List.of());
                          }
                        });
              } else {
                callback.accept(payloads);
              }
            });
  }

  @Override
  public void releaseBefore(long offset) {
    Primary serving = getServingPrimary();
    if (offset > getCommitOffset()) {
      throw new IllegalArgumentException(
          "Cannot release uncommitted entries: logId=%d, offset=%d, commitOffset=%d"
              .formatted(getLogId(), offset, getCommitOffset()));
    }
    unpinIfOutOfSpace();
    if (pin.releaseBefore(offset)) {
      serving.announceOffsets();
    }
  }

  @Override
  public void releaseRanges(OffsetRanges ranges) {
    Primary serving = getServingPrimary();
    unpinIfOutOfSpace();
    pin.releaseRanges(ranges);
    serving.announceOffsets();
  }

  @Override
  public void setReplaying(boolean isReplaying) {
    replica.setReplaying(isReplaying);
  }

  @Override
  public void setLacksMemory(boolean lacksMemory) {
    replica.setLacksMemory(lacksMemory);
  }

  /** Returns the unreleased entries, and keeps them until {@link #unpinEntries}. */
  LogCut pinEntries() {
    pin.pinEntries();
    return new LogCut(
        getLogId(), getGeneration(), getReleaseOffset(), getEndOffset(), log.getReleasedRanges());
  }

  void unpinEntries() {
    Primary serving = pin.isPinned() ? replica.findServingPrimary() : null;
    pin.unpinEntries(serving != null);
    if (serving != null) {
      serving.announceOffsets();
    }
  }

  /** A backup fails rather than fill the log. */
  void unpinIfOutOfSpace() {
    if (pin.isPinned() && isOutOfSpace()) {
      unpinEntries();
    }
  }

  private Primary getServingPrimary() {
    Primary primary = replica.findServingPrimary();
    if (primary == null) {
      throw new IllegalStateException(
          "Not the serving primary: logId=%d, generation=%d, server=%s"
              .formatted(getLogId(), getGeneration(), context.name()));
    }
    return primary;
  }
}
