package dev.penstock.core.data;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fixed-width values: an int, a timestamp, a bool as 0 or 1, or a double's IEEE 754 bits. */
public record LongColumn(long[] values, boolean @Nullable [] nulls) implements Column {
  public double getDouble(int row) {
    return Double.longBitsToDouble(values[row]);
  }

  @Override
  public LongColumn selectRows(int[] rows, int count) {
    long[] selected = new long[count];
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return new LongColumn(selected, selectNulls(rows, count));
  }

  @Override
  public LongColumn selectRange(int from, int to) {
    return new LongColumn(Arrays.copyOfRange(values, from, to), selectNullRange(from, to));
  }

  @Override
  public long getSizeBytes(int rowCount) {
    return (long) Long.BYTES * rowCount;
  }

  static LongColumn concatenate(
      List<Column> parts, int[] rowCounts, int total, boolean @Nullable [] nulls) {
    long[] values = new long[total];
    for (int i = 0, start = 0; i < rowCounts.length; start += rowCounts[i++]) {
      System.arraycopy(((LongColumn) parts.get(i)).values, 0, values, start, rowCounts[i]);
    }
    return new LongColumn(values, nulls);
  }
}
