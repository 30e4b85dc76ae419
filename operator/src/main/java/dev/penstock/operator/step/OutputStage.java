package dev.penstock.operator.step;

import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Records;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps after a junction's window, or all of them if it has none, and its routes.
 *
 * @param stage if there is more than one route, its last step appends the route column
 */
record OutputStage(Stage stage, List<String> routeNames, DropStep projection) {
  /** Returns the output for {@code input}, and adds the rows that fail to {@code failures}. */
  Junction.Output createOutput(
      Records input,
      Junction.@Nullable StateContext state,
      long evictionTimeNanos,
      List<FailedRecords.Chunk> failures) {
    return finishOutput(stage.runSteps(input, state, evictionTimeNanos, failures));
  }

  /** Returns the output for a result of {@link #stage}. */
  Junction.Output finishOutput(Records records) {
    byte[] routes = null;
    if (routeNames.size() > 1) {
      long[] indexes = ((LongColumn) records.batch().columns().getLast()).values();
      routes = new byte[records.getRowCount()];
      for (int row = 0; row < routes.length; row++) {
        routes[row] = (byte) indexes[row];
      }
    }
    return new Junction.Output(projection.projectRecords(records), routes, List.of());
  }
}
