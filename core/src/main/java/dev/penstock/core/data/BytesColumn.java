package dev.penstock.core.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** UTF-8 strings or bytes. Row i is {@code data[offsets[i]..offsets[i + 1])}; offsets[0] is 0. */
public record BytesColumn(int[] offsets, byte[] data, boolean @Nullable [] nulls)
    implements Column {
  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  public String getString(int row) {
    return new String(data, offsets[row], getLength(row), StandardCharsets.UTF_8);
  }

  @Override
  public BytesColumn selectRows(int[] rows, int count) {
    int[] selectedOffsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      selectedOffsets[i + 1] = selectedOffsets[i] + getLength(rows[i]);
    }
    byte[] selected = new byte[selectedOffsets[count]];
    for (int start = 0, end; start < count; start = end) {
      end = start + 1;
      while (end < count && rows[end] == rows[end - 1] + 1) {
        end++;
      }
      int length = selectedOffsets[end] - selectedOffsets[start];
      System.arraycopy(data, offsets[rows[start]], selected, selectedOffsets[start], length);
    }
    return new BytesColumn(selectedOffsets, selected, selectNulls(rows, count));
  }

  @Override
  public BytesColumn selectRange(int from, int to) {
    int start = offsets[from];
    int[] selectedOffsets = new int[to - from + 1];
    for (int i = 0; i < selectedOffsets.length; i++) {
      selectedOffsets[i] = offsets[from + i] - start;
    }
    return new BytesColumn(
        selectedOffsets, Arrays.copyOfRange(data, start, offsets[to]), selectNullRange(from, to));
  }

  @Override
  public long getSizeBytes(int rowCount) {
    return (long) Integer.BYTES * rowCount + offsets[rowCount];
  }

  static BytesColumn concatenate(
      List<Column> parts, int[] rowCounts, int total, boolean @Nullable [] nulls) {
    int[] offsets = new int[total + 1];
    for (int i = 0, start = 0; i < rowCounts.length; start += rowCounts[i++]) {
      int[] partOffsets = ((BytesColumn) parts.get(i)).offsets;
      for (int row = 1; row <= rowCounts[i]; row++) {
        offsets[start + row] = offsets[start] + partOffsets[row];
      }
    }
    byte[] data = new byte[offsets[total]];
    for (int i = 0, start = 0; i < rowCounts.length; start += rowCounts[i++]) {
      BytesColumn part = (BytesColumn) parts.get(i);
      System.arraycopy(part.data, 0, data, offsets[start], part.offsets[rowCounts[i]]);
    }
    return new BytesColumn(offsets, data, nulls);
  }
}
