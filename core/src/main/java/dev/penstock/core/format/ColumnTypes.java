package dev.penstock.core.format;

import dev.penstock.core.data.FieldType;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Infers the type of a column, and adds the decode options that it needs. Where the values leave a
 * doubt, it chooses the type that keeps them unchanged.
 */
final class ColumnTypes {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern PLAIN_NUMBER = Pattern.compile("-?\\d+([.,]\\d+)?");
  private static final Pattern FULL_DATE =
      Pattern.compile("\\d{4}\\D.*|.*\\D(19|2\\d)\\d\\d(\\D.*)?|.*\\d:\\d\\d.*|\\d{8}T.*");
  private static final Pattern SIGNED_EXPONENT = Pattern.compile(".*[eE][+-].*");

  /** A leading zero, a telephone number, or more digits than an int or a double can keep. */
  private static final Pattern IDENTIFIER = Pattern.compile("0\\d.*|\\+\\d{7,}|[+-]?\\d{19,}");

  private static final Pattern LONG_INTEGER = Pattern.compile("[+-]?\\d{16,}");
  private static final Pattern DATE_NAME = Pattern.compile("(?i).*(time|dat[eu]|day|zeit).*|ts?");

  /** The names under which a number is an instant. Others, such as uptime_ms, may be durations. */
  private static final Pattern INSTANT_NAME =
      Pattern.compile(
          "(((unix|utc|event|reading|sample|measurement|start|end|created|updated|received)_?)*"
              + "(date_?time|time|date|t)|(.*_)?(time_?stamp|epoch|ts|at))"
              + "(_(unix|utc|epoch|s|ms|us|ns|secs?|seconds|millis|micros|nanos))*");

  private final Map<String, String> options;

  /** The units of all numeric times; an empty one for digits that are a date. */
  private final Set<String> epochUnits = new HashSet<>();

  ColumnTypes(Map<String, String> options) {
    this.options = options;
  }

  static boolean isInstantName(String name) {
    return INSTANT_NAME
        .matcher(name.replaceAll("(?<=[a-z])(?=[A-Z])|[^A-Za-z0-9]+", "_").toLowerCase(Locale.ROOT))
        .matches();
  }

  /** Returns the type of the cells {@code values}, of which none is a missing value. */
  FieldType inferCsvType(String name, List<String> values, char delimiter) {
    if (inferTimestamp(name, values)) {
      return FieldType.TIMESTAMP;
    } else if (values.isEmpty() || values.stream().anyMatch(IDENTIFIER.asMatchPredicate())) {
      return FieldType.STRING;
    } else if (values.stream()
        .allMatch(value -> value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false"))) {
      return FieldType.BOOL;
    } else if (values.stream().allMatch(INTEGER.asMatchPredicate())) {
      return FieldType.INT;
    }
    List<String> finite =
        values.stream().filter(value -> !NumberParser.isNonFinite(value)).toList();
    if (values.stream().anyMatch(LONG_INTEGER.asMatchPredicate())
        || !inferDecimal(finite, delimiter)) {
      return FieldType.STRING;
    }
    if (finite.size() < values.size()) {
      options.put("allowNonFinite", "true");
    }
    return FieldType.DOUBLE;
  }

  /** Returns the type of {@code values}, of which none is null. */
  FieldType inferJsonType(String name, List<JsonNode> values) {
    if (values.isEmpty()) {
      return FieldType.STRING;
    } else if (inferTimestamp(name, values.stream().map(ColumnTypes::getText).toList())) {
      return FieldType.TIMESTAMP;
    } else if (values.stream().allMatch(JsonNode::isBoolean)) {
      return FieldType.BOOL;
    } else if (values.stream()
        .allMatch(value -> value.isIntegralNumber() && value.canConvertToLong())) {
      return FieldType.INT;
    } else if (values.stream()
        .allMatch(value -> value.isNumber() && !LONG_INTEGER.matcher(value.asString()).matches())) {
      if (values.stream().map(JsonNode::asString).anyMatch(NumberParser::isNonFinite)) {
        options.put("allowNonFinite", "true");
      }
      return FieldType.DOUBLE;
    }
    if (values.stream().anyMatch(value -> value.isNumber() || value.isBoolean())) {
      options.put("numbersAsStrings", "true");
    }
    return FieldType.STRING;
  }

  boolean inferTimestamp(String name, List<String> values) {
    boolean isPlausible =
        values.stream().anyMatch(PLAIN_NUMBER.asMatchPredicate())
            ? isInstantName(name)
            : DATE_NAME.matcher(name).matches()
                || values.stream().allMatch(FULL_DATE.asMatchPredicate());
    if (values.isEmpty() || !isPlausible) {
      return false;
    }
    List<String> orders =
        Stream.of("dmy", "mdy")
            .filter(order -> areTimestamps(values, Map.of("dateOrder", order, "timeZone", "UTC")))
            .toList();
    if (orders.isEmpty()) {
      return false;
    }
    if (!areTimestamps(values, Map.of("dateOrder", orders.getFirst()))) {
      options.put("timeZone", "ZONE");
    }
    // Later rows may be ambiguous even if these are not. A year of two digits may also come first.
    if (!values.stream().allMatch(value -> value.matches(".*\\d{4}.*"))) {
      options.put("dateOrder", "DMY_MDY_OR_YMD");
    } else if (orders.size() == 1 || !areTimestamps(values, Map.of("timeZone", "UTC"))) {
      options.put("dateOrder", orders.size() == 1 ? orders.getFirst() : "DMY_OR_MDY");
    }
    values.stream()
        .filter(PLAIN_NUMBER.asMatchPredicate())
        .map(TimestampParser::inferEpochUnit)
        .forEach(epochUnits::add);
    options.remove("epochUnit");
    if (epochUnits.size() == 1 && !epochUnits.contains("")) {
      options.put("epochUnit", epochUnits.iterator().next());
    }
    return true;
  }

  private static String getText(JsonNode value) {
    return value.isBigDecimal() && Math.abs(value.decimalValue().scale()) < 20
        ? value.decimalValue().toPlainString()
        : value.asString();
  }

  private boolean inferDecimal(List<String> values, char delimiter) {
    boolean point = values.stream().allMatch(value -> NumberParser.normalize(value, '.') != null);
    boolean comma = values.stream().allMatch(value -> NumberParser.normalize(value, ',') != null);
    boolean hasComma = values.stream().anyMatch(value -> value.contains(","));
    // Without a fraction, 192.168.100.101, 555 010 999 and 12E345 are more likely identifiers.
    if (!(comma && hasComma)
        && !(point && values.stream().anyMatch(value -> value.contains(".")))
        && !((point || comma) && values.stream().anyMatch(SIGNED_EXPONENT.asMatchPredicate()))) {
      return false;
    }
    if (point && comma) {
      if (delimiter != ',' || hasComma) {
        options.putIfAbsent("decimal", "POINT_OR_COMMA");
      }
    } else if (comma || delimiter != ',' || hasComma) {
      options.put("decimal", comma ? "comma" : "point");
    }
    return true;
  }

  private static boolean areTimestamps(List<String> values, Map<String, String> parameters) {
    DecodeOptions candidate = DecodeOptions.parse(parameters);
    try {
      for (String value : values) {
        TimestampParser.parse(value, candidate, null);
      }
      return true;
    } catch (InvalidValueException e) {
      return false;
    }
  }
}
