package dev.penstock.core.data;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of one field. Immutable, arrays included; arrays may be longer than the row count. */
public sealed interface Column permits LongColumn, BytesColumn {
  /** Returns one flag per row that is true for null, or null if no row is null. */
  boolean @Nullable [] nulls();

  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }

  /** Returns the rows {@code rows[0..count)}, in that order. */
  Column selectRows(int[] rows, int count);

  /** Returns the rows {@code [from, to)}. */
  Column selectRange(int from, int to);

  /** Returns the approximate size of the first {@code rowCount} values. */
  long getSizeBytes(int rowCount);

  /** Returns a column of {@code rowCount} nulls. */
  static Column createNulls(FieldType type, int rowCount) {
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    return type.isVariableLength()
        ? new BytesColumn(new int[rowCount + 1], new byte[0], nulls)
        : new LongColumn(new long[rowCount], nulls);
  }

  /** Concatenates columns of one type; {@code rowCounts[i]} is the length of part i. */
  static Column concatenate(List<Column> parts, int[] rowCounts) {
    int total = Arrays.stream(rowCounts).sum();
    boolean[] nulls = null;
    for (int i = 0, start = 0; i < rowCounts.length; start += rowCounts[i++]) {
      boolean[] partNulls = parts.get(i).nulls();
      if (partNulls != null) {
        nulls = nulls == null ? new boolean[total] : nulls;
        System.arraycopy(partNulls, 0, nulls, start, rowCounts[i]);
      }
    }
    return parts.getFirst() instanceof LongColumn
        ? LongColumn.concatenate(parts, rowCounts, total, nulls)
        : BytesColumn.concatenate(parts, rowCounts, total, nulls);
  }

  /** Returns the null flags of the rows {@code [from, to)}. */
  default boolean @Nullable [] selectNullRange(int from, int to) {
    boolean[] nulls = nulls();
    return nulls == null ? null : Arrays.copyOfRange(nulls, from, to);
  }

  /** Returns the null flags of the rows {@code rows[0..count)}. */
  default boolean @Nullable [] selectNulls(int[] rows, int count) {
    boolean[] nulls = nulls();
    if (nulls == null) {
      return null;
    }
    boolean[] selected = new boolean[count];
    for (int i = 0; i < count; i++) {
      selected[i] = nulls[rows[i]];
    }
    return selected;
  }
}
