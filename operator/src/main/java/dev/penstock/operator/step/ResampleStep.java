package dev.penstock.operator.step;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Turns the reads of a counter into its increase in each interval. An entry is a {@link KeyReads}.
 *
 * @param correctionNanos {@code correctFor}, or 0
 * @param outputIndexes the fields {@code intervalStart}, {@code intervalEnd}, {@code as}, {@code
 *     estimated}, {@code version} and {@code change}
 */
record ResampleStep(
    String property,
    StateDeclaration declaration,
    int timeIndex,
    int counterIndex,
    long intervalNanos,
    long correctionNanos,
    long maxSkewNanos,
    CounterArithmetic arithmetic,
    Schema outputSchema,
    int[] outputIndexes)
    implements Step {
  // Indexes of outputIndexes.
  static final int START = 0;
  static final int VERSION = 4;
  static final int CHANGE = 5;

  /** Bounds the reads of one key, which a transfer copies as one entry. */
  private static final int MAX_CORRECTED_COUNT = 300_000;

  /** Bounds the inner reads of one interval, because each batch writes the newest intervals. */
  private static final int MAX_INNER_COUNT = 64;

  static @Nullable Step parseStep(Property step, Compilation compilation) {
    compilation.checkNames(
        step,
        "time",
        "every",
        "counter",
        "rollover",
        "as",
        "correctFor",
        "maxClockSkew",
        "expireAfter");
    int timeIndex = findField(step.getChild("time"), compilation, FieldType.TIMESTAMP);
    int counterIndex =
        findField(step.getChild("counter"), compilation, FieldType.INT, FieldType.DOUBLE);
    long interval = compilation.parseDuration(step.getChild("every")::getDurationNanos);
    long correction =
        compilation.parseDuration(() -> step.getChild("correctFor").getDurationNanos(0));
    long skew =
        compilation.parseDuration(
            () -> step.getChild("maxClockSkew").getDurationNanos(TimeUnit.MINUTES.toNanos(10)));
    long expiry =
        compilation.parseDuration(
            () -> step.getChild("expireAfter").getDurationNanos(Long.MAX_VALUE));
    // An invalid duration is 1, and has its own problem.
    if (interval > 1 && correction / interval > MAX_CORRECTED_COUNT) {
      compilation.addProblem(
          step.getChild("correctFor"),
          "Expected at most " + MAX_CORRECTED_COUNT + " times 'every'");
    }
    FieldType type =
        counterIndex < 0 ? FieldType.INT : compilation.getSchema().getField(counterIndex).type();
    int[] outputIndexes = putOutputFields(step.getChild("as"), type, compilation);
    if (timeIndex < 0 || counterIndex < 0) {
      return null;
    }
    Property rollover = step.getChild("rollover");
    CounterArithmetic arithmetic =
        new CounterArithmetic(type == FieldType.DOUBLE, parseRollover(rollover, type));
    // A correction computes the previous version again, so these must not change.
    String layout =
        "%s every %dms%s"
            .formatted(
                type.getName(),
                TimeUnit.NANOSECONDS.toMillis(interval),
                rollover.isPresent()
                    ? " with rollover "
                        + rollover.value().asDecimal().stripTrailingZeros().toPlainString()
                    : "");
    return new ResampleStep(
        step.path(),
        compilation.declareState("resample", layout, Math.max(expiry, correction)),
        timeIndex,
        counterIndex,
        interval,
        correction,
        skew,
        arithmetic,
        compilation.getSchema(),
        outputIndexes);
  }

  /**
   * Returns the index of a field that has one of {@code types}, or records a problem and returns
   * -1.
   */
  private static int findField(Property property, Compilation compilation, FieldType... types) {
    int index = compilation.findField(property);
    if (index < 0 || List.of(types).contains(compilation.getSchema().getField(index).type())) {
      return index;
    }
    compilation.addProblem(
        property,
        "Expected a field of type %s, found type %s"
            .formatted(
                Arrays.stream(types).map(FieldType::getName).collect(Collectors.joining(" or ")),
                compilation.getSchema().getField(index).getTypeName()));
    return -1;
  }

  private static int[] putOutputFields(Property name, FieldType type, Compilation compilation) {
    List<Field> fields =
        List.of(
            new Field("intervalStart", FieldType.TIMESTAMP, false),
            new Field("intervalEnd", FieldType.TIMESTAMP, false),
            new Field(name.getText(), type, false),
            new Field("estimated", FieldType.BOOL, false),
            new Field("version", FieldType.INT, false),
            new Field("change", type, false));
    if (fields.stream().map(Field::name).distinct().count() < fields.size()) {
      compilation.addProblem(name, "The field name '" + name.getText() + "' is reserved");
    }
    return fields.stream().mapToInt(field -> compilation.putField(name, field)).toArray();
  }

  private static long parseRollover(Property property, FieldType type) {
    JsonNode value = property.value();
    if (!property.isPresent()) {
      return 0;
    }
    boolean isValid =
        type == FieldType.INT
            ? value.canConvertToLong()
            : value.isNumber() && Double.isFinite(value.asDouble(Double.NaN));
    if (!isValid || value.asDouble() <= 0) {
      throw property.createError(
          "Expected a positive %s, like the counter, found %s".formatted(type.getName(), value));
    }
    return type == FieldType.INT ? value.asLong() : Double.doubleToRawLongBits(value.asDouble());
  }

  /** Only the correction of a counter with a {@code rollover} needs inner reads. */
  InnerReads createInnerReads() {
    long maxCount =
        arithmetic.rollover() == 0 || correctionNanos == 0
            ? 0
            : 2L * MAX_CORRECTED_COUNT / Math.ceilDiv(correctionNanos, intervalNanos);
    return new InnerReads(arithmetic, (int) Math.min(MAX_INNER_COUNT, maxCount));
  }

  @Override
  public List<StateDeclaration> getStateDeclarations() {
    return List.of(declaration);
  }

  @Override
  public long getTimeoutNanos() {
    return declaration.expiryNanos();
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    return new ResampleBatch(this, RestoreTags.tagUnorderedRows(input, attempt), attempt)
        .processRows();
  }
}
