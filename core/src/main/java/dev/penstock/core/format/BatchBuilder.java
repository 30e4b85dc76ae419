package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a batch row by row. The fields of the current row are set in any order, and may be set
 * again with equal values, so a fast path can abandon a row. Not thread-safe.
 */
final class BatchBuilder {
  /** The argument of {@link #startRow} if progress through the input cannot be measured. */
  static final int UNKNOWN_LENGTH = Integer.MAX_VALUE;

  private static final long[] NO_VALUES = {};
  private static final int[] NO_OFFSETS = {};
  private static final byte[] NO_DATA = {};

  private final Schema schema;
  private final MutableColumn[] columns;
  private final int inputLength;
  private final long maxBytes = DecodeLimit.getMaxBytes();
  private final long minRowBytes;

  /** An upper bound on the batch's size, because a value that is set again counts again. */
  private long sizeBytes;

  private int capacity = 1;
  private int row;

  private static final class MutableColumn {
    long[] values = NO_VALUES;
    int[] offsets = NO_OFFSETS;
    byte[] data = NO_DATA;
    boolean @Nullable [] nulls;
  }

  /** Creates a builder for the rows in {@code inputLength} bytes of input. */
  BatchBuilder(Schema schema, int inputLength) {
    this.schema = schema;
    this.inputLength = inputLength;
    minRowBytes = DecodeLimit.getMinRowBytes(schema);
    columns = new MutableColumn[schema.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = new MutableColumn();
      if (schema.getField(i).type().isVariableLength()) {
        columns[i].offsets = new int[capacity + 1];
      } else {
        columns[i].values = new long[capacity];
      }
    }
  }

  /** Makes room for a row, estimating the final size from the input consumed so far. */
  void startRow(int consumedLength) {
    if (row == capacity) {
      grow(consumedLength);
    }
  }

  void endRow() {
    row++;
    sizeBytes += minRowBytes;
    if (sizeBytes > maxBytes) {
      checkSize();
    }
  }

  /** Clears the current row, so that other values may be set. */
  void discardRow() {
    for (MutableColumn column : columns) {
      if (column.values.length > 0) {
        column.values[row] = 0;
      }
      if (column.nulls != null) {
        column.nulls[row] = false;
      }
    }
  }

  void setLong(int field, long value) {
    columns[field].values[row] = value;
  }

  void setBytes(int field, byte[] source, int offset, int length) {
    MutableColumn column = columns[field];
    int start = column.offsets[row];
    int required = start + length + 2 * Long.BYTES;
    if (required > column.data.length) {
      column.data = Arrays.copyOf(column.data, Math.max(required, 2 * column.data.length));
    }
    if (length <= 2 * Long.BYTES && offset <= source.length - 2 * Long.BYTES) {
      Bytes.putLong(column.data, start, Bytes.getLong(source, offset));
      Bytes.putLong(column.data, start + Long.BYTES, Bytes.getLong(source, offset + Long.BYTES));
    } else {
      System.arraycopy(source, offset, column.data, start, length);
    }
    column.offsets[row + 1] = start + length;
    sizeBytes += length;
  }

  void setNull(int field) {
    MutableColumn column = columns[field];
    if (column.nulls == null) {
      column.nulls = new boolean[capacity];
    }
    column.nulls[row] = true;
    if (column.offsets.length > 0) {
      column.offsets[row + 1] = column.offsets[row];
    }
  }

  /** Sets a value in its stored form: a Long, a byte[] or null. */
  void setStoredValue(int field, @Nullable Object value) {
    switch (value) {
      case null -> setNull(field);
      case byte[] bytes -> setBytes(field, bytes, 0, bytes.length);
      default -> setLong(field, (Long) value);
    }
  }

  Batch build() {
    List<Column> built = new ArrayList<>(columns.length);
    for (MutableColumn column : columns) {
      built.add(
          column.offsets.length > 0
              ? new BytesColumn(column.offsets, column.data, column.nulls)
              : new LongColumn(column.values, column.nulls));
    }
    return new Batch(schema, row, built);
  }

  private void checkSize() {
    sizeBytes = row * minRowBytes;
    for (MutableColumn column : columns) {
      sizeBytes += column.offsets.length > 0 ? column.offsets[row] : 0;
    }
    if (sizeBytes > maxBytes) {
      throw new DecodeLimit.ExceededException();
    }
  }

  private void grow(int consumedLength) {
    int maxRowCount = Decoder.MAX_VALUE_COUNT / Math.max(1, columns.length);
    if (row >= maxRowCount) {
      throw new FormatException(
          "Too many records in one body: the limit for %d fields is %d"
              .formatted(columns.length, maxRowCount));
    }
    double expectedGrowth = 1.1 * inputLength / Math.max(1, consumedLength);
    double growth = Math.max(1.25, Math.min(expectedGrowth, (double) maxBytes / sizeBytes));
    capacity = (int) Math.min(row * growth + 1, maxRowCount);
    for (MutableColumn column : columns) {
      if (column.offsets.length > 0) {
        column.offsets = Arrays.copyOf(column.offsets, capacity + 1);
        int dataLength = (int) Math.min(column.offsets[row] * growth, inputLength) + 2 * Long.BYTES;
        if (dataLength > column.data.length) {
          column.data = Arrays.copyOf(column.data, dataLength);
        }
      } else {
        column.values = Arrays.copyOf(column.values, capacity);
      }
      if (column.nulls != null) {
        column.nulls = Arrays.copyOf(column.nulls, capacity);
      }
    }
  }
}
