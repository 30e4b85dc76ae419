package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;

/**
 * Assigns positions to the entries of a sweep or a flush. They lie below those of the records or
 * the barrier of the partition's entry. Such an entry leaves one position free for each of its
 * rows, so that a consumer can append its results for them in several entries.
 */
final class WindowPositions {
  /** A flush has a position for each row until it has used this many. */
  private static final int UNSHARED_POSITION_COUNT = Mark.POSITIONS_PER_ENTRY / 2;

  /** After that, the rows for each position double whenever it has used this many more. */
  private static final int POSITIONS_PER_DOUBLING = Mark.POSITIONS_PER_ENTRY / 64;

  private WindowPositions() {}

  /**
   * Returns the position just below all that belong to the same partition entry as {@code
   * position}.
   */
  static long getBasePosition(long position) {
    return position - position % Mark.POSITIONS_PER_ENTRY - 1;
  }

  /** Returns how many records of its partition entry follow those at {@code position}. */
  static long countLaterRecords(long position) {
    return getBasePosition(position) + Mark.POSITIONS_PER_ENTRY - position;
  }

  /**
   * Returns the position of a sweep's {@code rowCount} rows. It leaves half of the {@code
   * freeCount} positions after {@code previousPosition} to the sweeps of the junctions downstream.
   */
  static long getSweepPosition(long previousPosition, long freeCount, int rowCount) {
    return previousPosition + Math.clamp(rowCount, 1, Math.ceilDiv(freeCount, 2));
  }

  /** Returns the position of a flush step's {@code rowCount} rows. */
  static long getFlushPosition(long previousPosition, int rowCount) {
    long usedCount = previousPosition - getBasePosition(previousPosition + 1);
    long doublingCount = Math.max(0, usedCount - UNSHARED_POSITION_COUNT) / POSITIONS_PER_DOUBLING;
    return previousPosition
        + Math.max(1, (long) Math.min(rowCount, POSITIONS_PER_DOUBLING) >> doublingCount);
  }
}
