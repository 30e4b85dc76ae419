package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.operator.state.KeyIndex;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Orders the rows of each key of a lookup table by the time from which they are valid. Immutable.
 */
final class ValidityIndex {
  static final int BYTES_PER_ROW = 2 * Integer.BYTES;

  private final KeyIndex keys;
  private final LongColumn validFrom;

  /** The rows of group g are {@code sortedRows[groupOffsets[g]..groupOffsets[g + 1])}. */
  private final int[] groupOffsets;

  private final int[] sortedRows;

  /** A row whose {@code validFrom} is null is valid before all others of its key. */
  ValidityIndex(KeyIndex keys, LongColumn validFrom, int rowCount) {
    this.keys = keys;
    this.validFrom = validFrom;
    groupOffsets = new int[keys.getGroupCount() + 1];
    for (int row = 0; row < rowCount; row++) {
      groupOffsets[keys.getGroup(row)]++;
    }
    for (int group = 1; group < groupOffsets.length; group++) {
      groupOffsets[group] += groupOffsets[group - 1];
    }
    sortedRows = new int[rowCount];
    for (int row = rowCount - 1; row >= 0; row--) {
      sortedRows[--groupOffsets[keys.getGroup(row)]] = row;
    }
    for (int group = 0; group < keys.getGroupCount(); group++) {
      sortRows(groupOffsets[group], groupOffsets[group + 1]);
    }
  }

  /** Returns two rows with the same key and time, or an empty list. */
  List<Integer> findAmbiguousRows() {
    for (int i = 1; i < sortedRows.length; i++) {
      int previous = sortedRows[i - 1];
      int row = sortedRows[i];
      if (keys.getGroup(previous) == keys.getGroup(row)
          && getValidFromNanos(previous) == getValidFromNanos(row)) {
        return List.of(previous, row);
      }
    }
    return List.of();
  }

  /**
   * Returns the newest row with the key of {@code keyRow} that is valid at {@code timeNanos}, or
   * -1.
   */
  int findValidRow(int keyRow, long timeNanos) {
    int group = keys.getGroup(keyRow);
    int low = groupOffsets[group];
    int high = groupOffsets[group + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getValidFromNanos(sortedRows[middle]) <= timeNanos) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == groupOffsets[group] ? -1 : sortedRows[low - 1];
  }

  private void sortRows(int from, int to) {
    if (to - from > 1) {
      int[] rows =
          Arrays.stream(sortedRows, from, to)
              .boxed()
              .sorted(Comparator.comparingLong(this::getValidFromNanos))
              .mapToInt(Integer::intValue)
              .toArray();
      System.arraycopy(rows, 0, sortedRows, from, rows.length);
    }
  }

  private long getValidFromNanos(int row) {
    return validFrom.isNull(row) ? Long.MIN_VALUE : validFrom.values()[row];
  }
}
