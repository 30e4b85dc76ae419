package dev.penstock.log;

import dev.penstock.log.storage.LogPolicy;
import java.util.List;
import java.util.function.Consumer;

/** The entries that one replica keeps after their release. Used only on the event loop. */
public interface LogRetention {
  /**
   * The state of one replica's retention.
   *
   * @param sizeBytes the files that only retention keeps, without the write-ahead log
   * @param capacityBytes the server's space for all logs whose policy has a duration
   * @param storedRatio the bytes on disk for one byte of payload; 0 before the first file
   * @param isEvicted whether entries within the duration were dropped for lack of space
   * @param isBackfilling whether the replica is still copying entries from its peers
   */
  record Status(
      long sizeBytes,
      long capacityBytes,
      double storedRatio,
      boolean isEvicted,
      boolean isBackfilling) {}

  /** Sets the policy, which the replica also keeps across restarts. */
  void setPolicy(LogPolicy policy);

  /** Returns the offset from which this replica stores every entry. */
  long getContiguousOffset();

  /** Returns the end of the committed entries. */
  long getCommitOffset();

  /**
   * Reads like {@link ReplicatedLog#read}, retained entries included. The callback gets no entries
   * if the first is released and unreadable.
   */
  void readEntries(long offset, int maxBytes, Consumer<List<byte[]>> callback);

  Status getStatus();
}
