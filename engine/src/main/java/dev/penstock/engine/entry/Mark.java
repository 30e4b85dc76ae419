package dev.penstock.engine.entry;

import dev.penstock.core.data.HeldTimes;
import org.jspecify.annotations.Nullable;

/**
 * The point just after one entry of one partition's stream in one log.
 *
 * @param position the entry's position, which is the same in every log; -1 before the first entry
 * @param nextOffset a log offset at or before the stream's next entry
 * @param nextRecordNumber the record number that follows the entry
 * @param byteCount the size of the stream's entries in this log up to here
 * @param skippedNumberCount how many numbers below {@code nextRecordNumber} belong to no record of
 *     the stream in this log
 * @param revisions null in the stream of an ingestor, which holds no rows
 * @param heldTimes null if they are empty; see {@link #getHeldTimes}
 */
public record Mark(
    long position,
    long nextOffset,
    long nextRecordNumber,
    long byteCount,
    long ingestTimeNanos,
    long skippedNumberCount,
    @Nullable RevisionRange revisions,
    @Nullable HeldTimes heldTimes) {
  /** The point before a stream's first entry. */
  public static final Mark START = new Mark(-1, 0, 0, 0, 0, 0);

  /** Each entry leaves this many positions below its own for its records. */
  public static final int POSITIONS_PER_ENTRY = 1 << 20;

  public Mark {
    heldTimes = heldTimes == null || heldTimes.isEmpty() ? null : heldTimes;
  }

  /** Creates a mark in the stream of an ingestor. */
  public Mark(
      long position,
      long nextOffset,
      long nextRecordNumber,
      long byteCount,
      long ingestTimeNanos,
      long skippedNumberCount) {
    this(
        position,
        nextOffset,
        nextRecordNumber,
        byteCount,
        ingestTimeNanos,
        skippedNumberCount,
        null,
        null);
  }

  public HeldTimes getHeldTimes() {
    return heldTimes == null ? HeldTimes.NONE : heldTimes;
  }

  /** Returns the unique offset of the partition entry that {@code position} belongs to. */
  public static long getEntryOffset(long position) {
    return position / POSITIONS_PER_ENTRY;
  }

  /** Returns whether a row of a revision below {@code revision} can follow a barrier of it. */
  public boolean holdsRowsBefore(long revision) {
    return revisions != null && revisions.oldestHeldRevision() < revision;
  }

  /** Returns the position of the partition entry with the unique offset {@code offset}. */
  public static long getPosition(long offset) {
    return (offset + 1) * POSITIONS_PER_ENTRY - 1;
  }

  /** Returns the lowest position above this one that a whole partition entry can have. */
  public long getNextEntryPosition() {
    return getPosition((position + 1) / POSITIONS_PER_ENTRY);
  }

  /**
   * Returns {@link #skippedNumberCount} after an entry that starts at {@code firstRecordNumber}.
   */
  public long countSkippedNumbers(long firstRecordNumber) {
    return skippedNumberCount + Math.max(0, firstRecordNumber - nextRecordNumber);
  }

  /** Returns the number of records that the stream has covered up to here. */
  public long getRecordCount() {
    return nextRecordNumber - skippedNumberCount;
  }
}
