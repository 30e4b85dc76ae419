package dev.penstock.engine.entry;

/**
 * The point just after one entry of one partition's stream in one log.
 *
 * @param position the entry's position, which is the same in every log; -1 before the first entry
 * @param nextOffset a log offset at or before the stream's next entry
 * @param nextRecordNumber the ingestor's record number that follows the entry
 * @param byteCount the size of the stream's entries in this log up to here
 * @param skippedNumberCount how many numbers below {@code nextRecordNumber} belong to no record of
 *     the stream in this log
 */
public record Mark(
    long position,
    long nextOffset,
    long nextRecordNumber,
    long byteCount,
    long ingestTimeNanos,
    long skippedNumberCount) {
  /** The point before a stream's first entry. */
  public static final Mark START = new Mark(-1, 0, 0, 0, 0, 0);

  /** Each entry leaves this many positions below its own for the windows that a barrier flushes. */
  public static final int POSITIONS_PER_ENTRY = 1 << 20;

  /** Returns the position of the partition entry with the unique offset {@code offset}. */
  public static long getPosition(long offset) {
    return (offset + 1) * POSITIONS_PER_ENTRY - 1;
  }

  /** Returns the lowest position above this one that a whole partition entry can have. */
  public long getNextEntryPosition() {
    return getPosition((position + 1) / POSITIONS_PER_ENTRY);
  }

  /** Returns the number of the ingestor's records that the stream has covered up to here. */
  public long getRecordCount() {
    return nextRecordNumber - skippedNumberCount;
  }
}
