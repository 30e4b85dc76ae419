package dev.penstock.operator.step;

import dev.penstock.core.data.Records;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.state.PagedStateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Passes the rows that one call of a window or sort emits to the later steps. If the caller cannot
 * divide the call, each record of a sort has its own size limits, and those after a full output
 * become {@link ReleasedRecords}. Used once.
 */
final class ReleaseEvaluation {
  private static final int MAX_DELTA_BYTES = 4 << 20;

  private final WindowStep step;
  private final Junction.StateContext state;
  private final long evictionTimeNanos;
  private final List<FailedRecords.Chunk> failures;
  private final int initialWrittenBytes;
  private final List<Records> remainingRows = new ArrayList<>(0);
  private long outputRowCount;
  private long outputBytes;

  ReleaseEvaluation(
      WindowStep step,
      Junction.StateContext state,
      long evictionTimeNanos,
      List<FailedRecords.Chunk> failures) {
    this.step = step;
    this.state = state;
    this.evictionTimeNanos = evictionTimeNanos;
    this.failures = failures;
    initialWrittenBytes = getWrittenBytes();
  }

  /** {@code decoded} has the same rows as {@code emitted}, which are of {@link EmittedWindows}. */
  Junction.Output createOutput(Records emitted, Records decoded, OutputStage outputStage) {
    int rowCount = decoded.getRowCount();
    if (!step.timing().isSort() || BatchLimit.findCurrent() != null || rowCount == 0) {
      return outputStage.createOutput(decoded, state, evictionTimeNanos, failures);
    }
    List<Records> outputs = new ArrayList<>();
    int row = 0;
    for (; row < rowCount && !isFull(); row++) {
      outputs.add(runSteps(outputStage, decoded.selectRows(new int[] {row}, 1)));
    }
    if (row == 0) {
      outputs.add(runSteps(outputStage, decoded.selectRows(new int[0], 0)));
    }
    if (row < rowCount) {
      remainingRows.add(
          emitted.selectRows(IntStream.range(row, rowCount).toArray(), rowCount - row));
    }
    return outputStage.finishOutput(RecordMerger.merge(outputs));
  }

  List<Records> getRemainingRows() {
    return remainingRows;
  }

  /** Stores the records that {@link #createOutput} has left out. Call it last. */
  void storeRemainingRows() {
    if (!remainingRows.isEmpty()) {
      ReleasedRecords.storeRows(RecordMerger.concatenate(remainingRows), step, state);
    }
  }

  private Records runSteps(OutputStage outputStage, Records input) {
    Records output = outputStage.stage().runSteps(input, state, evictionTimeNanos, failures);
    outputRowCount += output.getRowCount();
    outputBytes += output.getSizeBytes();
    return output;
  }

  private boolean isFull() {
    return outputRowCount > BatchLimit.DEFAULT.maxRowCount()
        || outputBytes > 2 * BatchLimit.DEFAULT.maxBytes()
        || getWrittenBytes() - initialWrittenBytes > MAX_DELTA_BYTES;
  }

  private int getWrittenBytes() {
    return ((PagedStateStore) state.store()).getWrittenBytes();
  }
}
