package dev.penstock.core.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds a column row by row. Not thread-safe, and not reusable after {@link #build}. */
public final class ColumnBuilder {
  private final FieldType type;
  private long[] values;
  private int[] offsets;
  private byte[] data;
  private boolean @Nullable [] nulls;
  private int capacity;
  private int rowCount;

  public ColumnBuilder(FieldType type, int expectedRowCount) {
    this.type = type;
    capacity = Math.max(expectedRowCount, 4);
    boolean variableLength = type.isVariableLength();
    values = new long[variableLength ? 0 : capacity];
    offsets = new int[variableLength ? capacity + 1 : 0];
    data = new byte[variableLength ? capacity * 8 : 0];
  }

  /** Returns whether {@code text} has no encoding in UTF-8. */
  public static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }

  public void appendLong(long value) {
    reserveRow();
    values[rowCount++] = value;
  }

  public void appendBytes(byte[] source, int offset, int length) {
    reserveRow();
    int start = offsets[rowCount];
    if (start + length > data.length) {
      data = Arrays.copyOf(data, Math.max(2 * data.length, start + length));
    }
    System.arraycopy(source, offset, data, start, length);
    offsets[++rowCount] = start + length;
  }

  public void appendNull() {
    reserveRow();
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    nulls[rowCount++] = true;
    if (type.isVariableLength()) {
      offsets[rowCount] = offsets[rowCount - 1];
    }
  }

  /** Appends a value of the class that {@link Batch#getValue} returns for this type. */
  public void appendValue(@Nullable Object value) {
    switch (value) {
      case null -> appendNull();
      case String text when hasUnpairedSurrogate(text) ->
          throw new IllegalArgumentException(
              "The string has an unpaired surrogate: row=" + rowCount);
      case String text -> appendValue(text.getBytes(StandardCharsets.UTF_8));
      case byte[] bytes -> appendBytes(bytes, 0, bytes.length);
      case Boolean flag -> appendLong(flag ? 1 : 0);
      case Number number when type == FieldType.DOUBLE ->
          appendLong(Double.doubleToRawLongBits(number.doubleValue()));
      case Long number -> appendLong(number);
      case Integer number -> appendLong(number);
      default ->
          throw new IllegalArgumentException("Invalid value=" + value + " for " + type.getName());
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public Column build() {
    return type.isVariableLength()
        ? new BytesColumn(offsets, data, nulls)
        : new LongColumn(values, nulls);
  }

  private void reserveRow() {
    if (rowCount < capacity) {
      return;
    }
    capacity *= 2;
    if (type.isVariableLength()) {
      offsets = Arrays.copyOf(offsets, capacity + 1);
    } else {
      values = Arrays.copyOf(values, capacity);
    }
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
  }
}
