package dev.penstock.engine.program;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.ColumnBuilder;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Records;
import java.nio.charset.StandardCharsets;

/**
 * The live stream that a junction on scratch state stands for.
 *
 * @param revision that of the stream's latest barrier
 * @param nodeKey with {@code logCount}, the junction's logs at that revision
 */
public record ScratchStream(long revision, long nodeKey, int logCount) {
  /** Scratch state is one store, whose windows name the log 0. */
  private static final String SCRATCH_NAME = Records.WINDOW_SEPARATOR + "0";

  /** Gives each window the id that it has in the log of its key. */
  Records restoreWindowIds(Records records) {
    ColumnBuilder suffixes = new ColumnBuilder(FieldType.STRING, records.getRowCount());
    for (int row = 0; row < records.getRowCount(); row++) {
      long logId = nodeKey + Keys.selectPartition(records.keys(), row, logCount);
      byte[] suffix =
          records
              .getSuffix(row)
              .replace(
                  SCRATCH_NAME,
                  Records.WINDOW_SEPARATOR + Long.toString(logId, Character.MAX_RADIX))
              .getBytes(StandardCharsets.UTF_8);
      suffixes.appendBytes(suffix, 0, suffix.length);
    }
    return records.withSuffixes((BytesColumn) suffixes.build());
  }
}
