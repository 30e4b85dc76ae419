package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;

/**
 * Follows a sort, and fails the records that it releases after a newer one. That happens when a
 * lagging input's barrier releases its records while older ones of the next revision are held.
 */
record SortOrderStep(String property) implements Step {
  static final String REASON =
      "before that of a record which the sort has already released for this key";

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    int index = input.batch().schema().indexOf(WindowLayout.LATE_FIELD);
    long[] lateFlags = ((LongColumn) input.batch().columns().get(index)).values();
    for (int row = 0; row < input.getRowCount(); row++) {
      if (lateFlags[row] != 0) {
        attempt.failRow(input, row, property, "the event time is " + REASON);
      }
    }
    return input;
  }
}
