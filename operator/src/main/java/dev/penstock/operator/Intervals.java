package dev.penstock.operator;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;

/**
 * The outputs of a {@code window} or a {@code resample}, before any later step. Their ids depend on
 * which records reached the step, but their keys and intervals do not.
 *
 * @param startIndex the column of the interval's start
 * @param versionIndex the column of {@code version}, or -1 if every row has the first one
 * @param omitsLateRows whether the step has also emitted late records, which are no intervals
 */
public record Intervals(
    Records records, boolean isWindow, int startIndex, int versionIndex, boolean omitsLateRows) {
  public long getStartNanos(int row) {
    return getValue(startIndex, row);
  }

  public long getVersion(int row) {
    return versionIndex < 0 ? 1 : getValue(versionIndex, row);
  }

  public Intervals withRecords(Records replacement) {
    return new Intervals(replacement, isWindow, startIndex, versionIndex, omitsLateRows);
  }

  private long getValue(int columnIndex, int row) {
    return ((LongColumn) records.batch().columns().get(columnIndex)).values()[row];
  }
}
