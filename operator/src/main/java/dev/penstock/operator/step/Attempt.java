package dev.penstock.operator.step;

import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction;
import dev.penstock.operator.expression.Expression;
import dev.penstock.operator.expression.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One run of steps over some rows. Its writes are applied only if no row fails. */
final class Attempt {
  private final Junction.@Nullable StateContext state;
  private final Records stageInput;
  private final long evictionTimeNanos;
  private final NavigableMap<Integer, String> errors = new TreeMap<>();
  private final List<Runnable> writes = new ArrayList<>();

  Attempt(Junction.@Nullable StateContext state, long evictionTimeNanos, Records stageInput) {
    this.stageInput = stageInput;
    this.state = state;
    this.evictionTimeNanos = evictionTimeNanos;
  }

  Junction.StateContext getState() {
    return Objects.requireNonNull(state, "A stateful junction needs a StateContext");
  }

  long getEvictionTimeNanos() {
    return evictionTimeNanos;
  }

  /** Returns the record number of a row. Within a stage, origin rows index the stage's input. */
  long getRecordNumber(Records records, int row) {
    return stageInput.getRecordNumber(records.originRows()[row]);
  }

  /** Returns {@code records} with the origin rows that they have outside the stage. */
  Records restoreOriginRows(Records records) {
    int[] originRows = new int[records.getRowCount()];
    Arrays.setAll(originRows, row -> stageInput.originRows()[records.originRows()[row]]);
    return records.withOriginRows(originRows);
  }

  /** Returns the first error of each failed row, by its index in the stage's input. */
  NavigableMap<Integer, String> getErrors() {
    return errors;
  }

  void failRow(Records records, int row, String property, String error) {
    errors.putIfAbsent(records.originRows()[row], property + ": " + error);
  }

  /** Evaluates {@code expression}, and fails the rows on which it has an error. */
  Vector evaluateExpression(Expression expression, Records records, String property) {
    Vector result = expression.evaluateBatch(records.batch());
    for (int row = 0; result.hasErrors() && row < records.getRowCount(); row++) {
      String error = result.getError(row);
      if (error != null) {
        failRow(records, row, property, error);
      }
    }
    return result;
  }

  void deferWrite(Runnable write) {
    writes.add(write);
  }

  void commitWrites() {
    writes.forEach(Runnable::run);
  }
}
