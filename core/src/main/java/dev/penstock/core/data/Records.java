package dev.penstock.core.data;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that derive from one partition entry, with their identities. Immutable.
 *
 * @param originRows for each row, its row in the entry; never decreasing
 * @param keys for each row, the ingestor's key, whatever steps have done to the key field
 * @param suffixes for each row, the text appended to its id: empty, or starting with {@code /}
 */
public record Records(
    Origin origin, Batch batch, int[] originRows, Column keys, @Nullable BytesColumn suffixes) {
  /** Returns the records of a partition entry. */
  public static Records of(Origin origin, Batch batch, Column keys) {
    int[] originRows = new int[batch.rowCount()];
    Arrays.setAll(originRows, row -> row);
    return new Records(origin, batch, originRows, keys, null);
  }

  /** Returns the approximate size of the fields, the suffixes and a key that is not a field. */
  public long getSizeBytes() {
    return batch.getSizeBytes()
        + (batch.columns().contains(keys) ? 0 : keys.getSizeBytes(getRowCount()))
        + (suffixes == null ? 0 : suffixes.getSizeBytes(getRowCount()));
  }

  public int getRowCount() {
    return batch.rowCount();
  }

  /** Returns the {@code _id} of {@code row}. */
  public String getId(int row) {
    return origin.getRecordId(originRows[row]) + (suffixes == null ? "" : suffixes.getString(row));
  }

  /** Returns the same rows with other fields. */
  public Records withBatch(Batch replacement) {
    return new Records(origin, replacement, originRows, keys, suffixes);
  }

  /** Returns the rows {@code rows[0..count)}, in that order. */
  public Records selectRows(int[] rows, int count) {
    int[] selectedOriginRows = new int[count];
    for (int i = 0; i < count; i++) {
      selectedOriginRows[i] = originRows[rows[i]];
    }
    Batch selected = batch.selectRows(rows, count);
    // The key is usually still a field, and then its values are selected only once.
    int keyIndex = batch.columns().indexOf(keys);
    return new Records(
        origin,
        selected,
        selectedOriginRows,
        keyIndex < 0 ? keys.selectRows(rows, count) : selected.columns().get(keyIndex),
        suffixes == null ? null : suffixes.selectRows(rows, count));
  }
}
