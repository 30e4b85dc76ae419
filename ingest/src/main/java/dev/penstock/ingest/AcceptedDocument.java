package dev.penstock.ingest;

import dev.penstock.client.protocol.Share;
import dev.penstock.core.data.Origin;
import dev.penstock.core.format.OutputBuffer;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.SchemaFit;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/**
 * The JSON body of a 200 response, encoded in pieces of bounded size. It does not refer to the
 * request's records. Receipts are written from constant parts, without Jackson.
 */
final class AcceptedDocument implements Iterator<byte[]> {
  /** A piece ends with the first array element that reaches this size. */
  static final int PIECE_BYTES = 64 << 10;

  private static final int ESTIMATED_RECEIPT_BYTES = 48;
  private static final int ESTIMATED_ENTRY_BYTES = 128;

  private final List<AppendResult.Accepted> results;
  private final int receiptCount;
  private final boolean includeReceipts;
  private final byte[][] prefixes;
  private final byte[][] suffixes;
  private final int[] shareByRow;

  /** For each row of the body, its record number minus that of its share's first record. */
  private final int[] offsetByRow;

  private final NavigableMap<Integer, String> errorsByRow = new TreeMap<>();
  private int nextReceiptRow;
  private boolean isStarted;
  private boolean hasDeadLetters;
  private boolean isFinished;

  AcceptedDocument(HttpSubmission.Appended appended, boolean includeReceipts) {
    this.includeReceipts = includeReceipts;
    results = appended.results();
    int rowCount = 0;
    for (AppendResult.Accepted result : appended.results()) {
      rowCount += result.rowCount();
    }
    shareByRow = new int[rowCount];
    offsetByRow = new int[rowCount];
    for (int share = 0; share < appended.shares().size(); share++) {
      int[] rows = listAppendedRows(appended.shares().get(share), appended.results().get(share));
      for (int offset = 0; offset < rows.length; offset++) {
        shareByRow[rows[offset]] = share;
        offsetByRow[rows[offset]] = offset;
      }
    }
    receiptCount = includeReceipts ? rowCount : 0;
    prefixes = new byte[includeReceipts ? results.size() : 0][];
    suffixes = new byte[prefixes.length][];
    for (int share = 0; share < prefixes.length; share++) {
      prefixes[share] = toBytes("{\"id\":\"" + getIdPrefix(share));
      suffixes[share] = toBytes("\",\"revision\":" + results.get(share).revision() + "}");
    }
  }

  /** Estimates the memory that the document and one of its pieces occupy. */
  long getRetainedBytes() {
    long sizeBytes =
        2L * Integer.BYTES * shareByRow.length
            + (long) ESTIMATED_ENTRY_BYTES * results.size()
            + getPieceCapacity();
    for (String error : errorsByRow.values()) {
      sizeBytes += ESTIMATED_ENTRY_BYTES + error.length();
    }
    return sizeBytes;
  }

  @Override
  public boolean hasNext() {
    return !isFinished;
  }

  @Override
  public byte[] next() {
    if (isFinished) {
      throw new NoSuchElementException();
    }
    OutputBuffer output = new OutputBuffer(getPieceCapacity());
    if (!isStarted) {
      isStarted = true;
      output.writeBytes(toBytes("{\"accepted\":" + shareByRow.length));
      if (includeReceipts) {
        output.writeBytes(toBytes(receiptCount == 0 ? ",\"receipts\":[]" : ",\"receipts\":["));
      }
    }
    while (!isFinished && output.size() < PIECE_BYTES) {
      if (nextReceiptRow < receiptCount) {
        writeReceipt(nextReceiptRow++, output);
      } else if (!errorsByRow.isEmpty()) {
        writeDeadLetter(errorsByRow.pollFirstEntry(), output);
      } else {
        output.writeByte('}');
        isFinished = true;
      }
    }
    return output.toByteArray();
  }

  private int getPieceCapacity() {
    return ESTIMATED_ENTRY_BYTES
        + (int) Math.min(PIECE_BYTES, (long) ESTIMATED_RECEIPT_BYTES * receiptCount);
  }

  /**
   * Returns the share's rows in the order of their ids, and records why any became dead letters.
   */
  private int[] listAppendedRows(Share share, AppendResult.Accepted result) {
    if (result.schema().equals(share.batch().schema())) {
      return share.sourceRows();
    }
    SchemaFit fit = SchemaFit.splitBatch(share.batch(), result.schema());
    for (int i = 0; i < fit.errors().size(); i++) {
      errorsByRow.put(share.sourceRows()[fit.getInvalidRow(i)], fit.errors().get(i));
    }
    return Arrays.stream(fit.sourceRows()).map(row -> share.sourceRows()[row]).toArray();
  }

  private void writeReceipt(int row, OutputBuffer output) {
    output.writeBytes(prefixes[shareByRow[row]]);
    output.writeDecimal(getRecordNumber(row));
    output.writeBytes(suffixes[shareByRow[row]]);
    output.writeByte(row + 1 < receiptCount ? ',' : ']');
  }

  private void writeDeadLetter(Map.Entry<Integer, String> error, OutputBuffer output) {
    int row = error.getKey();
    var letter =
        JsonMapper.shared()
            .createObjectNode()
            .put("index", row)
            .put("id", getIdPrefix(shareByRow[row]) + getRecordNumber(row))
            .put("error", error.getValue());
    output.writeBytes(toBytes((hasDeadLetters ? "" : ",\"deadLetters\":[") + letter));
    output.writeByte(errorsByRow.isEmpty() ? ']' : ',');
    hasDeadLetters = true;
  }

  private String getIdPrefix(int share) {
    return Origin.getIdPrefix(results.get(share).partitionId());
  }

  private long getRecordNumber(int row) {
    return results.get(shareByRow[row]).firstRecordNumber() + offsetByRow[row];
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
