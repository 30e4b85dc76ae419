package dev.penstock.engine.task;

/**
 * Spreads the {@code rowCount} rows of a step that covers no record, which are windows, evenly over
 * the positions {@code (startPosition, endPosition]}. The head of a consumer's log thus tells its
 * successor which of them are processed.
 */
record WindowRows(long startPosition, long endPosition, int rowCount) {
  /** Returns the number of rows at or below {@code position}. */
  int countRowsUntil(long position) {
    return (int) ((position - startPosition) * rowCount / (endPosition - startPosition));
  }

  /** Returns the position of the last of up to {@code count} rows that follow {@code position}. */
  long findPartEnd(long position, long count) {
    long endRow = Math.min(countRowsUntil(position) + count, rowCount);
    return startPosition + Math.ceilDiv(endRow * (endPosition - startPosition), rowCount);
  }
}
