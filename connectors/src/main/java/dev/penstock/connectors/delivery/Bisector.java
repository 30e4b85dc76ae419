package dev.penstock.connectors.delivery;

/**
 * Limits the rows of a queue's requests until a rejected record is alone in one. Not thread-safe.
 */
public final class Bisector {
  private static final int UNLIMITED_ROW_COUNT = 1 << 24;

  private int maxRowCount = UNLIMITED_ROW_COUNT;

  /** The length of a prefix of the queue that is known to hold a rejected record, or 0. */
  private int suspectRowCount;

  /** Returns the number of rows that the next request may have. */
  public int getRowLimit() {
    return suspectRowCount > 0 ? Math.max(1, suspectRowCount / 2) : maxRowCount;
  }

  /** Returns whether a search is running, or requests have yet to grow back after one. */
  public boolean isActive() {
    return suspectRowCount > 0 || maxRowCount < UNLIMITED_ROW_COUNT;
  }

  /** Returns whether the search or the growth after it may have cut a request of this size. */
  public boolean isLimiting(int rowCount) {
    return suspectRowCount > 0 || rowCount >= maxRowCount;
  }

  public void recordSuccess(int rowCount) {
    suspectRowCount = Math.max(0, suspectRowCount - rowCount);
    maxRowCount = Math.min(2 * maxRowCount, UNLIMITED_ROW_COUNT);
  }

  /** Notes that the sink rejects one of the first rows, and returns whether that one is found. */
  public boolean recordRejection(int rowCount) {
    if (rowCount > 1) {
      suspectRowCount = rowCount;
      return false;
    }
    // Rejected records often come in runs, so requests grow again from one record.
    restartAt(1);
    return true;
  }

  /** Ends the search. Requests grow again from {@code rowCount} rows. */
  public void restartAt(int rowCount) {
    suspectRowCount = 0;
    maxRowCount = rowCount;
  }
}
