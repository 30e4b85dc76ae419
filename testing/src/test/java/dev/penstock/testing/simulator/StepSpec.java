package dev.penstock.testing.simulator;

import java.util.stream.IntStream;

/**
 * A generated junction step.
 *
 * @param variant selects the parameters. Variants 0 and 1 of a stateful step share one table, and 2
 *     and 3 another
 */
record StepSpec(StepType type, int variant) {
  enum StepType {
    FAIL,
    FILTER,
    LOOKUP,
    EXPLODE,
    COUNTER,
    DEDUPLICATE,
    WINDOW
  }

  /** {@link StepType#FAIL} fails on the values that this number divides. */
  static final int FAILING_DIVISOR = 23;

  static final long WINDOW_SECONDS = 8;

  /** An {@link StepType#EXPLODE} from this variant on emits that many copies. */
  private static final int MIN_WIDE_VARIANT = 4;

  /** A {@link StepType#WINDOW} from this variant on is a {@code sort}. */
  static final int MIN_SORT_VARIANT = 4;

  /** The outputs of a {@code sort} get the fields of a partial window of one record. */
  boolean isSort() {
    return type == StepType.WINDOW && variant >= MIN_SORT_VARIANT;
  }

  boolean hasTable() {
    return type == StepType.COUNTER || type == StepType.DEDUPLICATE;
  }

  /** Returns a name that is unique within a junction, and names the table of a stateful step. */
  String getName() {
    if (isSort()) {
      return "SORT";
    }
    return hasTable() ? (type == StepType.COUNTER ? "n" : "d") + variant / 2 : type.name();
  }

  int getCopyCount() {
    return type != StepType.EXPLODE ? 1 : variant < MIN_WIDE_VARIANT ? 2 : variant;
  }

  /** Returns whether the step drops or fails every record with {@code value}. */
  boolean dropsValue(long value) {
    return switch (type) {
      case FAIL -> value % FAILING_DIVISOR == 0;
      case FILTER -> value % 7 == variant;
      case LOOKUP -> value % LookupTables.ID_COUNT == variant;
      case EXPLODE, COUNTER, DEDUPLICATE, WINDOW -> false;
    };
  }

  /** Returns what a counter adds for each record, and the factor of a window's values. */
  int getFactor() {
    return 1 + variant % 2;
  }

  /** Returns whether a window's keys become idle within a run. */
  boolean hasShortIdleTimeout() {
    return variant % MIN_SORT_VARIANT == 3;
  }

  /** Returns the expression for the text that this step adds to the path, or an empty string. */
  String getTagExpression() {
    return switch (type) {
      case LOOKUP -> " + label";
      case EXPLODE -> " + 'c' + string(copy)";
      case COUNTER -> " + 'n' + string(state." + getName() + ")";
      case FAIL, FILTER, DEDUPLICATE, WINDOW -> "";
    };
  }

  /** Returns JSON with backticks for quotes. A window's outputs carry {@code nodeIndex}. */
  String formatDefinition(int nodeIndex) {
    String idleTimeout = hasShortIdleTimeout() ? "100ms" : 20 + variant + "d";
    if (isSort()) {
      return ("{`sort`: {`time`: `time`, `lateness`: `%ds`, `idleTimeout`: `%s`}}, {`set`:"
              + " {`windowStart`: `time`, `windowEnd`: `time`, `recordCount`: `0 + 1`,"
              + " `partial`: `value > 0`, `total`: `value * %d`, `windowIndex`: `%d + 0`}}")
          .formatted(WINDOW_SECONDS, idleTimeout, getFactor(), nodeIndex);
    }
    return switch (type) {
      case FAIL -> "{`filter`: `1 / (value % " + FAILING_DIVISOR + ") >= 0`}";
      case FILTER -> "{`filter`: `value % 7 != " + variant + "`}";
      case LOOKUP ->
          ("{`lookup`: {`table`: `sha256:%s`, `key`: `value %% %d`, `keyColumn`: `id`,"
                  + " `fields`: {`label`: `string`}, `onMissing`: `drop`}}")
              .formatted(LookupTables.storeTable(variant), LookupTables.ID_COUNT);
      case EXPLODE ->
          "{`explode`: {`values`: `%s`, `as`: `copy`}}"
              .formatted(IntStream.range(0, getCopyCount()).boxed().toList());
      case COUNTER ->
          "{`state`: {`%s`: {`initial`: 0, `update`: `state.%s + %d`}}}"
              .formatted(getName(), getName(), getFactor());
      case DEDUPLICATE ->
          "{`deduplicate`: {`name`: `%s`, `fields`: [`key`, `value`], `within`: `%dd`}}"
              .formatted(getName(), 30 * getFactor());
      case WINDOW ->
          ("{`window`: {`time`: `time`, `size`: `%ds`, `idleTimeout`: `%s`, `aggregates`:"
                  + " {`total`: {`sum`: `value * %d`}, `windowIndex`: {`min`: `%d + 0`}}}}")
              .formatted(WINDOW_SECONDS, idleTimeout, getFactor(), nodeIndex);
    };
  }

  @Override
  public String toString() {
    return type.name().substring(0, 2) + variant;
  }
}
