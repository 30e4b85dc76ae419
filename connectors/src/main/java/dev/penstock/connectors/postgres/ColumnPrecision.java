package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Schema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that PostgreSQL would round or truncate without an error, because their column's
 * type is narrower than their field's.
 */
final class ColumnPrecision {
  private static final Pattern NUMERIC = Pattern.compile("numeric\\([0-9]+,(-?[0-9]+)\\)");
  private static final Pattern TIMESTAMP = Pattern.compile("timestamp\\(([0-5])\\).*");
  private static final Pattern CHARACTERS = Pattern.compile("character(?: varying)?\\(([0-9]+)\\)");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?=\\.?[0-9])[0-9]{0,400}(\\.[0-9]{0,400})?([eE][+-]?[0-9]{1,3})?");
  private static final Pattern FRACTION_OF_CENT = Pattern.compile("\\.[0-9]{2}0*+[1-9]");
  private static final int MAX_NAME_BYTES = 63;

  /** The test of one field's values, as {@link Batch#getValue} returns them. */
  private record Check(int fieldIndex, String columnType, Predicate<Object> isPreserved) {}

  private final List<Check> checks = new ArrayList<>();

  ColumnPrecision(TargetTable table, Schema schema) {
    for (int i = 0; i < schema.size(); i++) {
      Field field = schema.getField(i);
      String type = Objects.requireNonNull(table.columns().get(field.name())).baseType();
      Predicate<Object> test = createTest(field.type(), type);
      if (test != null) {
        checks.add(new Check(i, type, test));
      }
    }
  }

  /** Describes the first value of {@code batch} that would change, or returns null. */
  @Nullable String findChangedValue(Batch batch) {
    for (Check check : checks) {
      for (int row = 0; row < batch.rowCount(); row++) {
        Object value = batch.getValue(row, check.fieldIndex);
        if (value != null && !check.isPreserved.test(value)) {
          Field field = batch.schema().getField(check.fieldIndex);
          boolean isTime = field.type() == FieldType.TIMESTAMP;
          return describeChange(
              field.name(),
              check.columnType,
              isTime ? Instant.EPOCH.plusNanos((Long) value) : value);
        }
      }
    }
    return null;
  }

  static String describeChange(String columnName, String columnType, Object value) {
    return "Column \"%s\" has type %s, which would change the value; widen it, or set allowRounding. value=%s"
        .formatted(columnName, columnType, value);
  }

  /** Returns whether a timestamp has digits that none of PostgreSQL's timestamp types can hold. */
  static boolean hasNanoseconds(TargetTable table, Batch batch) {
    for (int i = 0; i < batch.schema().size(); i++) {
      Field field = batch.schema().getField(i);
      if (field.type() == FieldType.TIMESTAMP
          && batch.columns().get(i) instanceof LongColumn times
          && Objects.requireNonNull(table.columns().get(field.name()))
              .baseType()
              .startsWith("timestamp")
          && IntStream.range(0, batch.rowCount())
              .anyMatch(row -> !times.isNull(row) && times.values()[row] % 1000 != 0)) {
        return true;
      }
      int fieldIndex = i;
      if (field.type() == FieldType.STRING
          && TimeText.isTimeType(
              Objects.requireNonNull(table.columns().get(field.name())).baseType())
          && IntStream.range(0, batch.rowCount())
              .anyMatch(row ->
                  batch.getValue(row, fieldIndex) instanceof String text
                      && TimeText.countFractionDigits(text) > 6)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns null if {@code columnType} keeps every value of {@code fieldType} or raises an error.
   */
  private static @Nullable Predicate<Object> createTest(FieldType fieldType, String columnType) {
    if (columnType.endsWith("[]")) {
      Predicate<Object> elementTest = createTest(fieldType, columnType.replace("[]", ""));
      return elementTest == null
          ? null
          : value -> ArrayText.splitElements(value.toString()).allMatch(elementTest);
    }
    Matcher numeric = NUMERIC.matcher(columnType);
    Matcher timestamp = TIMESTAMP.matcher(columnType);
    Matcher characters = CHARACTERS.matcher(columnType);
    if (numeric.matches()) {
      int scale = Integer.parseInt(numeric.group(1));
      return fieldType == FieldType.INT && scale >= 0
          ? null
          : testNumber(
              number -> number.signum() == 0 || number.stripTrailingZeros().scale() <= scale);
    } else if (timestamp.matches()) {
      long unitNanos = Math.powExact(10L, 9 - Integer.parseInt(timestamp.group(1)));
      return value -> !(value instanceof Long epochNanos) || epochNanos % unitNanos == 0;
    } else if (characters.matches()) {
      // PostgreSQL refuses a longer text, unless the excess is spaces.
      int length = Integer.parseInt(characters.group(1));
      return value ->
          !(value instanceof String text)
              || !text.endsWith(" ")
              || text.codePointCount(0, text.length()) <= length;
    }
    return switch (columnType) {
      case "real" ->
          testNumber(number ->
              isSameNumber(number, number.floatValue(), Float.toString(number.floatValue())));
      case "double precision" ->
          fieldType == FieldType.DOUBLE
              ? null
              : testNumber(number ->
                  isSameNumber(
                      number, number.doubleValue(), Double.toString(number.doubleValue())));
      case "money" -> value -> !FRACTION_OF_CENT.matcher(value.toString()).find();
      case "name" ->
          value -> value.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES;
      case "\"char\"" -> value -> value.toString().getBytes(StandardCharsets.UTF_8).length <= 1;
      default -> null;
    };
  }

  /** Other values, such as NaN, are either kept or refused by the server. */
  private static Predicate<Object> testNumber(Predicate<BigDecimal> test) {
    return value ->
        switch (value) {
          case Long number -> test.test(BigDecimal.valueOf(number));
          case Double number when Double.isFinite(number) -> test.test(BigDecimal.valueOf(number));
          case String text when DECIMAL.matcher(text.strip()).matches() ->
              test.test(new BigDecimal(text.strip()));
          default -> true;
        };
  }

  /**
   * A number is kept if it reads back the same, either as the column's text or as its exact value.
   */
  private static boolean isSameNumber(BigDecimal number, double stored, String storedText) {
    return Double.isFinite(stored)
        && (number.compareTo(new BigDecimal(storedText)) == 0
            || number.compareTo(new BigDecimal(stored)) == 0
            || (number.scale() > 0 && number.compareTo(BigDecimal.valueOf(stored)) == 0));
  }
}
