package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the strings of which a date or time column would discard a part without an error. The
 * server reads many forms, so it compares each string's cast with that to the widest type.
 */
final class TimeText {
  private static final Pattern TYPE =
      Pattern.compile(
          "(timestamp|time|date|interval)(?:(?: \\w+ to)? (year|month|day|hour|minute|second))?(?:\\([0-6]\\))?(?: with(?:out)? time zone)?");
  private static final Pattern FRACTION =
      Pattern.compile("(?i)(?:(?<=:\\d\\d|T\\d{6})\\.|\\.(?=\\d++ ?s))(\\d*[1-9])");
  private static final String HAS_DATE =
      "v ~ '[[:alnum:]][-/.][[:alnum:]]+[-/.][0-9]+[ Tt]+[0-9]|[0-9]{6}[ Tt]+[0-9]'";

  /** {@code condition} is true for a text {@code v} that the column would change. */
  private record Check(int fieldIndex, String fieldName, String columnType, String condition) {}

  private final List<Check> checks = new ArrayList<>();

  TimeText(TargetTable table, Schema schema) {
    for (int i = 0; i < schema.size(); i++) {
      Field field = schema.getField(i);
      String type = Objects.requireNonNull(table.columns().get(field.name())).baseType();
      String condition = formatCondition(type.replace("[]", ""));
      if (field.type() == FieldType.STRING && condition != null) {
        checks.add(new Check(i, field.name(), type, condition));
      }
    }
  }

  static boolean isTimeType(String columnType) {
    return TYPE.matcher(columnType).matches();
  }

  /** Returns the digits of the fraction of a second, without trailing zeros. */
  static int countFractionDigits(String text) {
    Matcher fraction = FRACTION.matcher(text);
    return fraction.find() ? fraction.group(1).length() : 0;
  }

  boolean hasChecks() {
    return !checks.isEmpty();
  }

  /** Describes a value that would change. If there is none, it ends its transaction. */
  Optional<String> findChangedValue(Connection connection, List<Batch> batches)
      throws SQLException {
    for (Check check : checks) {
      try (PreparedStatement query =
          connection.prepareStatement(
              "SELECT v FROM pg_catalog.unnest(?::text[]) v WHERE "
                  + check.condition
                  + " LIMIT 1")) {
        query.setObject(1, collectTexts(check, batches));
        ResultSet row = query.executeQuery();
        if (row.next()) {
          return Optional.of(
              ColumnPrecision.describeChange(check.fieldName, check.columnType, row.getString(1)));
        }
      }
    }
    connection.rollback();
    return Optional.empty();
  }

  private static String[] collectTexts(Check check, List<Batch> batches) {
    return batches.stream()
        .flatMap(batch ->
            IntStream.range(0, batch.rowCount())
                .filter(row -> !batch.columns().get(check.fieldIndex).isNull(row))
                .mapToObj(row -> String.valueOf(batch.getValue(row, check.fieldIndex))))
        .flatMap(text ->
            check.columnType.endsWith("[]") ? ArrayText.splitElements(text) : Stream.of(text))
        .distinct()
        .toArray(String[]::new);
  }

  /** Returns null if {@code columnType} is no date or time type, or keeps every part. */
  private static @Nullable String formatCondition(String columnType) {
    Matcher type = TYPE.matcher(columnType);
    if (!type.matches()
        || columnType.equals("interval")
        || columnType.equals("timestamp with time zone")) {
      return null;
    }
    String cast = "v::" + columnType;
    return switch (type.group(1)) {
      case "timestamp" -> cast + " <> v::timestamptz";
      case "date" -> "v::date <> v::timestamptz OR v::date <> v::timestamp";
      case "time" -> cast + " <> v::timetz OR " + HAS_DATE;
      default -> {
        // COPY reads a final number without a unit in the column's last unit, and a cast in
        // seconds.
        String text =
            "pg_catalog.regexp_replace(v, '(?<=(^| )[-+]?[0-9.]+) *$', ' %s')"
                .formatted(Objects.requireNonNullElse(type.group(2), "second"));
        yield "%1$s::%2$s <> %1$s::interval".formatted(text, columnType);
      }
    };
  }
}
