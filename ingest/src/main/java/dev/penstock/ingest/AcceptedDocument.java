package dev.penstock.ingest;

import dev.penstock.client.protocol.Share;
import dev.penstock.core.data.Origin;
import dev.penstock.core.format.OutputBuffer;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.SchemaFit;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/** The JSON body of a 200 response. Receipts are written from constant parts, without Jackson. */
final class AcceptedDocument {
  private static final int ESTIMATED_RECEIPT_BYTES = 48;

  private final HttpSubmission.Appended appended;
  private final int[] shareByRow;

  /** For each row of the body, its record number minus that of its share's first record. */
  private final int[] offsetByRow;

  private final Map<Integer, String> errorsByRow = new TreeMap<>();

  AcceptedDocument(HttpSubmission.Appended appended) {
    this.appended = appended;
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
  }

  byte[] encode(boolean includeReceipts) {
    OutputBuffer output =
        new OutputBuffer(128 + (includeReceipts ? ESTIMATED_RECEIPT_BYTES * shareByRow.length : 0));
    output.writeBytes(toBytes("{\"accepted\":" + shareByRow.length));
    if (includeReceipts) {
      writeReceipts(output);
    }
    if (!errorsByRow.isEmpty()) {
      writeDeadLetters(output);
    }
    output.writeByte('}');
    return output.toByteArray();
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

  private void writeReceipts(OutputBuffer output) {
    byte[][] prefixes = new byte[appended.shares().size()][];
    byte[][] suffixes = new byte[prefixes.length][];
    for (int share = 0; share < prefixes.length; share++) {
      prefixes[share] = toBytes("{\"id\":\"" + getIdPrefix(share));
      suffixes[share] =
          toBytes("\",\"revision\":" + appended.results().get(share).revision() + "}");
    }
    output.writeBytes(toBytes(",\"receipts\":["));
    for (int row = 0; row < shareByRow.length; row++) {
      if (row > 0) {
        output.writeByte(',');
      }
      output.writeBytes(prefixes[shareByRow[row]]);
      output.writeDecimal(getRecordNumber(row));
      output.writeBytes(suffixes[shareByRow[row]]);
    }
    output.writeByte(']');
  }

  private void writeDeadLetters(OutputBuffer output) {
    var letters = JsonMapper.shared().createArrayNode();
    errorsByRow.forEach((row, error) ->
        letters
            .addObject()
            .put("index", row)
            .put("id", getIdPrefix(shareByRow[row]) + getRecordNumber(row))
            .put("error", error));
    output.writeBytes(toBytes(",\"deadLetters\":" + letters));
  }

  private String getIdPrefix(int share) {
    return Origin.getIdPrefix(appended.results().get(share).partitionId());
  }

  private long getRecordNumber(int row) {
    return appended.results().get(shareByRow[row]).firstRecordNumber() + offsetByRow[row];
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
