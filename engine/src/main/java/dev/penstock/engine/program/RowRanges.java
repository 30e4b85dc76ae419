package dev.penstock.engine.program;

import dev.penstock.core.data.Records;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.WindowOrder;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of several logs into consecutive ranges, by origin row, then by window, and then
 * by log.
 */
public final class RowRanges {
  private final int[] startRows;
  private final int[] endRows;
  private final PartSize size = new PartSize();
  private int rowCount;
  private boolean isLast;

  /** Starts with a fraction of {@code logs}, which have exceeded the {@link BatchLimit}. */
  public RowRanges(Junction.@Nullable Output[] logs) {
    startRows = new int[logs.length];
    endRows = new int[logs.length];
    size.shrinkFrom(countRows(logs));
  }

  public static int countRows(Junction.@Nullable Output[] logs) {
    int count = 0;
    for (Junction.Output log : logs) {
      count += log == null ? 0 : log.records().getRowCount();
    }
    return count;
  }

  /** Returns the current range of {@code logs}, which are the same in each call. */
  public Junction.@Nullable Output[] selectRange(Junction.@Nullable Output[] logs) {
    System.arraycopy(startRows, 0, endRows, 0, startRows.length);
    int logIndex = findNextLog(logs, endRows);
    for (rowCount = 0; rowCount < size.getMaxCount() && logIndex >= 0; rowCount++) {
      endRows[logIndex]++;
      logIndex = findNextLog(logs, endRows);
    }
    isLast = logIndex < 0;
    return sliceLogs(logs, startRows, endRows);
  }

  /** Returns the rows {@code [from, to)} of {@code logs}, in the order of the ranges. */
  public static Junction.@Nullable Output[] selectRows(
      Junction.@Nullable Output[] logs, int from, int to) {
    int[] startRows = new int[logs.length];
    int[] endRows = new int[logs.length];
    for (int row = 0; row < to; row++) {
      int logIndex = findNextLog(logs, endRows);
      endRows[logIndex]++;
      startRows[logIndex] += row < from ? 1 : 0;
    }
    return sliceLogs(logs, startRows, endRows);
  }

  private static Junction.@Nullable Output[] sliceLogs(
      Junction.@Nullable Output[] logs, int[] startRows, int[] endRows) {
    Junction.@Nullable Output[] range = new Junction.Output[logs.length];
    for (int i = 0; i < logs.length; i++) {
      Junction.Output log = logs[i];
      range[i] = log == null ? null : RecordMerger.selectRange(log, startRows[i], endRows[i], 0);
    }
    return range;
  }

  /** Returns whether no row follows the selected range. */
  public boolean isLast() {
    return isLast;
  }

  /** Makes the selected range smaller. */
  public void shrinkRange() {
    size.shrinkFrom(rowCount);
  }

  /** Moves past the selected range. */
  public void passRange() {
    System.arraycopy(endRows, 0, startRows, 0, startRows.length);
    size.countSuccess();
  }

  private static int findNextLog(Junction.@Nullable Output[] logs, int[] endRows) {
    int next = -1;
    Records lowest = null;
    for (int i = 0; i < logs.length; i++) {
      Junction.Output log = logs[i];
      if (log != null
          && endRows[i] < log.records().getRowCount()
          && (lowest == null || precedesRow(log.records(), endRows[i], lowest, endRows[next]))) {
        next = i;
        lowest = log.records();
      }
    }
    return next;
  }

  private static boolean precedesRow(Records records, int row, Records others, int otherRow) {
    int order = Integer.compare(records.originRows()[row], others.originRows()[otherRow]);
    return order < 0 || (order == 0 && WindowOrder.precedesRow(records, row, others, otherRow));
  }
}
