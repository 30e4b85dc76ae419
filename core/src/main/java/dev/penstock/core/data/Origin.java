package dev.penstock.core.data;

/**
 * What the records of one entry of an ingestor's partition have in common.
 *
 * @param partitionId the partition's log id
 * @param firstRecordNumber the number of the entry's row 0 within the partition
 * @param ingestTimeNanos the wall clock at the append; it never decreases within a partition
 * @param clockStepNanos how much of the ingest time just before the entry a forward step of a clock
 *     has skipped
 */
public record Origin(
    long partitionId,
    long firstRecordNumber,
    long revision,
    long ingestTimeNanos,
    long clockStepNanos) {
  public Origin(long partitionId, long firstRecordNumber, long revision, long ingestTimeNanos) {
    this(partitionId, firstRecordNumber, revision, ingestTimeNanos, 0);
  }

  public Origin withClockStep(long stepNanos) {
    return stepNanos == clockStepNanos
        ? this
        : new Origin(partitionId, firstRecordNumber, revision, ingestTimeNanos, stepNanos);
  }

  /** Returns the ingest time that the entry would have had without {@link #clockStepNanos}. */
  public long getStepStartNanos() {
    return ingestTimeNanos - clockStepNanos;
  }

  /** Returns the text that precedes the decimal record number in a record id. */
  public static String getIdPrefix(long partitionId) {
    return Long.toString(partitionId, Character.MAX_RADIX) + "-";
  }

  /** Returns the id of the entry's row {@code originRow}. */
  public String getRecordId(int originRow) {
    return getIdPrefix(partitionId) + (firstRecordNumber + originRow);
  }
}
