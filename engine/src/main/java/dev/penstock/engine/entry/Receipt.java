package dev.penstock.engine.entry;

/**
 * What a partition remembers about one request of a producer.
 *
 * @param verdictOffset for a share, the offset of its verdict in that partition's log; otherwise 0
 */
public record Receipt(
    long sequence,
    long contentHash,
    long firstRecordNumber,
    int rowCount,
    long revision,
    int schemaIndex,
    long verdictOffset) {
  public boolean belongsTo(long otherSequence, long otherContentHash) {
    return sequence == otherSequence && contentHash == otherContentHash;
  }

  /** Returns this receipt as another partition stores it. */
  public Receipt copyWithSchemaIndex(int index) {
    return new Receipt(sequence, contentHash, firstRecordNumber, rowCount, revision, index, 0);
  }
}
