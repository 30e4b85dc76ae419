package dev.penstock.log.storage;

/** What the logs of one pipeline use of a server's storage. Used only on the event loop. */
public final class PipelineUsage {
  /** A pipeline that holds less than this fraction of a queue's capacity is a small user. */
  private static final int SMALL_USER_DIVISOR = 64;

  private final String name;
  int logCount;

  /** The bytes of unreleased entries in spill files. */
  long spilledBytes;

  /** What it has written to the write-ahead log, with older writes counting less. */
  long recentBytes;

  private long unsyncedBytes;

  PipelineUsage(String name) {
    this.name = name;
  }

  /**
   * Returns whether a pipeline may add to a shared queue that is full. Small users may, up to twice
   * its capacity, so only those wait that have filled it.
   */
  public static boolean mayUseReserve(long ownBytes, long totalBytes, long capacityBytes) {
    return ownBytes < capacityBytes / SMALL_USER_DIVISOR && totalBytes < 2 * capacityBytes;
  }

  public String getName() {
    return name;
  }

  /** Counts bytes that this server has appended as a primary and not yet synced. */
  public void addUnsyncedBytes(long byteCount) {
    unsyncedBytes += byteCount;
  }

  long getUnsyncedBytes() {
    return unsyncedBytes;
  }
}
