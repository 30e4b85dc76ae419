package dev.penstock.log;

/**
 * Keeps one replica's released entries readable. They yield their disk space to unreleased entries,
 * and a replica that lacks some copies them from its peers. Used only on the event loop.
 */
public interface LogRetention {
  /** Retains every entry that any replica has. Offset 0 is always an empty entry. */
  long ALL_ENTRIES = 1;

  long NO_ENTRIES = 0;

  /**
   * The state of one replica's retention.
   *
   * @param sizeBytes the files that only retention keeps, without the write-ahead log
   * @param limitBytes the disk space that the retained entries of all logs may use now
   * @param evicted whether that limit has dropped entries that should be retained
   */
  record Status(long sizeBytes, long limitBytes, boolean evicted) {}

  /**
   * Keeps the entries from {@code offset}, also across restarts. When space is short, the {@code
   * group} that uses the most loses its oldest entries first.
   */
  void retainFrom(String group, long offset);

  /** Returns the offset last passed to {@link #retainFrom}. */
  long getRetainOffset();

  /** Returns whether the replica is still copying retained entries from its peers. */
  boolean isBackfilling();

  Status getRetentionStatus();
}
