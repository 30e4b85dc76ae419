package dev.penstock.log;

import dev.penstock.log.storage.OffsetRanges;
import java.util.List;
import java.util.function.Consumer;

/**
 * One replica of a log of opaque entries. Used only on the event loop. Offsets count entries from
 * 0, and an end offset is exclusive. The log has no snapshots: its owner appends checkpoints as
 * entries.
 */
public interface ReplicatedLog {
  /** The largest payload of one entry. */
  int MAX_PAYLOAD_BYTES = 64 << 20;

  long getLogId();

  long getGeneration();

  /** Returns the first offset that {@link #read} can return. It is at most the release offset. */
  long getStartOffset();

  /** Returns the highest offset passed to {@link #releaseBefore} that this replica knows. */
  long getReleaseOffset();

  /** Returns the end of all released entries. The entries from there on hold the owner's state. */
  long getReplayOffset();

  /** Returns the first offset from {@code offset} on that is not released. */
  long findUnreleasedOffset(long offset);

  /** Returns the released offsets that this replica neither stores nor retains. */
  OffsetRanges findDeletedOffsets();

  LogRetention getRetention();

  /** Returns the end of the entries that this replica holds and knows to be committed. */
  long getCommitOffset();

  /** Returns the offset that the next entry gets. */
  long getEndOffset();

  /**
   * Appends a payload that is not empty and is never modified, and returns its offset. Only a
   * serving primary may call it. {@code urgent} bypasses the coalescing delay.
   */
  long append(byte[] payload, boolean urgent);

  /**
   * Runs {@code action} in a later task, just before the server next writes and sends its entries.
   * An owner that collects records until then adds no delay, and appends one entry for all of them.
   */
  void runBeforeFlush(Runnable action);

  /**
   * Runs {@code action} once a quorum has shown that no newer generation served at the time of this
   * call; never if deposed first. It writes nothing. Only a serving primary may call it.
   */
  void confirmGeneration(Runnable action);

  /**
   * Returns whether this primary should refuse new records, because the uncommitted bytes are at
   * their limit or too few replicas have disk space. Small bookkeeping entries are always accepted.
   */
  boolean isFull();

  /** Returns whether this primary is full for lack of disk space, here or on its followers. */
  boolean isOutOfSpace();

  /** Returns whether the file system can take {@code byteCount} more bytes, and still release. */
  boolean hasFreeSpace(long byteCount);

  /** Returns about how many unreleased bytes make this replica full, if no other log grows. */
  default long estimateLimitBytes() {
    return getDiskCapacityBytes();
  }

  /**
   * Returns this server's disk space for the unreleased entries of all logs, or 0 if all is used.
   */
  long getDiskCapacityBytes();

  /**
   * Returns how many bytes an owner may still add to a log that is out of space, if that lets other
   * logs release entries. It is 0 while replication or the disk is behind, and if the file system
   * has no room for a checkpoint of {@code checkpointBytes}.
   */
  long getDiskReserveBytes(long checkpointBytes);

  /**
   * Reads consecutive committed entries from {@code offset}, which is below the commit offset: at
   * least one, and about {@code maxBytes} at most. The log's own entries have empty payloads. The
   * callback runs once, on the event loop: before this method returns if the entry is cached. It
   * gets an empty list if the entry is no longer readable here.
   */
  void read(long offset, int maxBytes, Consumer<List<byte[]>> callback);

  /**
   * Declares that no entry below {@code offset} (at most the commit offset) is needed any more.
   * Each replica keeps them while it has space. Only a serving primary may call it.
   */
  void releaseBefore(long offset);

  /** Like {@link #releaseBefore}, for the committed entries in {@code ranges}. */
  void releaseRanges(OffsetRanges ranges);

  /**
   * Declares whether this replica's owner is far behind with applying the entries. A follower then
   * does not count as caught up, so that it becomes the primary only if no other replica can.
   */
  void setReplaying(boolean isReplaying);

  /** Declares whether this replica's owner could not load its state if it became the primary. */
  void setLacksMemory(boolean lacksMemory);
}
