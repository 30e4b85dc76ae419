package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.Intervals;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Passes the outputs of the preceding {@code window} or {@code resample} to {@code listener}.
 *
 * @param lateIndex the column that marks a late record, or -1 after a {@code resample}
 */
record IntervalReportStep(
    int startIndex, int versionIndex, int lateIndex, Consumer<Intervals> listener) implements Step {
  /** Returns {@code steps} with a report after each that emits intervals. */
  static List<Step> insertReports(List<Step> steps, Consumer<Intervals> listener) {
    List<Step> result = new ArrayList<>();
    for (Step step : steps) {
      result.add(step);
      if (step instanceof WindowStep window && window.timing().kind() == WindowTiming.Kind.FIXED) {
        Schema schema = window.layout().outputSchema();
        result.add(
            new IntervalReportStep(
                schema.indexOf("windowStart"),
                window.timing().hasCorrections() ? schema.indexOf("version") : -1,
                schema.indexOf(WindowLayout.LATE_FIELD),
                listener));
      } else if (step instanceof ResampleStep resample) {
        Schema schema = resample.outputSchema();
        result.add(
            new IntervalReportStep(
                schema.indexOf("intervalStart"), schema.indexOf("version"), -1, listener));
      }
    }
    return result;
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    Records rows = attempt.restoreOriginRows(input);
    if (lateIndex < 0) {
      // A resample runs again if a later step fails a row.
      attempt.deferWrite(
          () -> listener.accept(new Intervals(rows, false, startIndex, versionIndex, false)));
    } else {
      long[] lateFlags = ((LongColumn) rows.batch().columns().get(lateIndex)).values();
      int[] windowRows =
          IntStream.range(0, rows.getRowCount()).filter(row -> lateFlags[row] == 0).toArray();
      listener.accept(
          new Intervals(
              rows.selectRows(windowRows, windowRows.length),
              true,
              startIndex,
              versionIndex,
              windowRows.length < rows.getRowCount()));
    }
    return input;
  }
}
