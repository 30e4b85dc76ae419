package dev.penstock.core.data;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows that derive from one partition entry, with their identities. Immutable.
 *
 * @param originRows for each row, its row in the entry; never decreasing
 * @param keys for each row, the key of the ingestor or of the last keyed relay, whatever steps have
 *     done to the key field
 * @param suffixes for each row, the text appended to its id: empty, or starting with {@code /}. A
 *     replayed row, which has a new record number, has {@link #ID_MARKER} and its whole id instead
 * @param sinkKeys for each row, its key before the first keyed relay; null if it has passed none
 */
public record Records(
    Origin origin,
    Batch batch,
    int[] originRows,
    Column keys,
    @Nullable BytesColumn suffixes,
    @Nullable Column sinkKeys) {
  public static final String ID_MARKER = "=";

  /** Creates records that have passed no keyed relay. */
  public Records(
      Origin origin, Batch batch, int[] originRows, Column keys, @Nullable BytesColumn suffixes) {
    this(origin, batch, originRows, keys, suffixes, null);
  }

  /** Returns the records of a partition entry. */
  public static Records of(Origin origin, Batch batch, Column keys) {
    int[] originRows = new int[batch.rowCount()];
    Arrays.setAll(originRows, row -> row);
    return new Records(origin, batch, originRows, keys, null);
  }

  /** Returns the approximate size of the fields, the suffixes and the keys that are not fields. */
  public long getSizeBytes() {
    return batch.getSizeBytes()
        + getKeyBytes(keys)
        + (sinkKeys == null ? 0 : getKeyBytes(sinkKeys))
        + (suffixes == null ? 0 : suffixes.getSizeBytes(getRowCount()));
  }

  public int getRowCount() {
    return batch.rowCount();
  }

  /** Returns the {@code _id} of {@code row}. */
  public String getId(int row) {
    String suffix = suffixes == null ? "" : suffixes.getString(row);
    return suffix.startsWith(ID_MARKER)
        ? suffix.substring(ID_MARKER.length())
        : origin.getRecordId(originRows[row]) + suffix;
  }

  /** Returns the part of the {@code _id} of {@code row} from its first {@code /}. */
  public String getSuffix(int row) {
    String suffix = suffixes == null ? "" : suffixes.getString(row);
    int start = suffix.indexOf('/');
    return start < 0 ? "" : suffix.substring(start);
  }

  /** Returns the keys by which sinks order and partition the rows. */
  public Column getSinkKeys() {
    return sinkKeys == null ? keys : sinkKeys;
  }

  /** Returns the rows as a sink gets them. */
  public Records restoreSinkKeys() {
    return sinkKeys == null ? this : withKeys(sinkKeys, null);
  }

  public Records withKeys(Column newKeys, @Nullable Column newSinkKeys) {
    return new Records(origin, batch, originRows, newKeys, suffixes, newSinkKeys);
  }

  public Records withOriginRows(int[] newOriginRows) {
    return new Records(origin, batch, newOriginRows, keys, suffixes, sinkKeys);
  }

  public Records withSuffixes(BytesColumn newSuffixes) {
    return new Records(origin, batch, originRows, keys, newSuffixes, sinkKeys);
  }

  /** Returns the same rows with other fields. */
  public Records withBatch(Batch replacement) {
    return new Records(origin, replacement, originRows, keys, suffixes, sinkKeys);
  }

  /** Returns the rows {@code rows[0..count)}, in that order. */
  public Records selectRows(int[] rows, int count) {
    int[] selectedOriginRows = new int[count];
    for (int i = 0; i < count; i++) {
      selectedOriginRows[i] = originRows[rows[i]];
    }
    Batch selected = batch.selectRows(rows, count);

    return new Records(
        origin,
        selected,
        selectedOriginRows,
        selectKeys(keys, selected, rows),
        suffixes == null ? null : suffixes.selectRows(rows, count),
        sinkKeys == null ? null : selectKeys(sinkKeys, selected, rows));
  }

  /** A key is usually still a field, and then its values are selected only once. */
  private Column selectKeys(Column column, Batch selected, int[] rows) {
    int index = batch.columns().indexOf(column);
    return index < 0 ? column.selectRows(rows, selected.rowCount()) : selected.columns().get(index);
  }

  private long getKeyBytes(Column column) {
    return batch.columns().contains(column) ? 0 : column.getSizeBytes(getRowCount());
  }
}
