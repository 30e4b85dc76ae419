package dev.penstock.operator.step;

import dev.penstock.core.data.Schema;
import dev.penstock.operator.StateLineage;
import dev.penstock.operator.expression.ExpressionCompiler;
import dev.penstock.operator.expression.ExpressionVersion;
import tools.jackson.databind.JsonNode;

/** How long a {@code window} or a {@code sort} holds a record that no later one releases. */
public record HoldTimeouts(long idleNanos, long maxHoldNanos) {
  private static final ExpressionCompiler EXPRESSIONS = new ExpressionCompiler();

  /** Reads the valid {@code properties} of a step, with their defaults. */
  public static HoldTimeouts parseStep(JsonNode properties, boolean isSort) {
    Property step = new Property("", properties);
    Compilation compilation =
        new Compilation(EXPRESSIONS, Schema.of(), StateLineage.NONE, ExpressionVersion.INITIAL, "");
    WindowTiming timing =
        isSort
            ? WindowTiming.parseSort(step, compilation)
            : WindowTiming.parseWindow(step, compilation);
    return new HoldTimeouts(timing.idleNanos(), timing.maxHoldNanos());
  }

  public boolean covers(HoldTimeouts other) {
    return idleNanos >= other.idleNanos && maxHoldNanos >= other.maxHoldNanos;
  }

  /** Also covers a key that is idle here while {@code other} receives and holds its records. */
  public boolean coversMaxHoldTime(HoldTimeouts other) {
    return Math.min(idleNanos, maxHoldNanos) >= other.maxHoldNanos;
  }
}
