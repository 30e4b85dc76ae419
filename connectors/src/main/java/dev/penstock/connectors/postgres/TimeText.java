package dev.penstock.connectors.postgres;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the parts of a string that PostgreSQL's date and time types discard without an error. */
final class TimeText {
  private static final Pattern TYPE =
      Pattern.compile("(timestamp|time|date|interval)(?:\\(([0-6])\\))?( with(?:out)? time zone)?");
  private static final Pattern FRACTION =
      Pattern.compile("(?i)(?:(?<=:\\d\\d|T\\d{6})\\.|\\.(?=\\d++ ?s))(\\d*[1-9])");
  private static final Pattern NONZERO_ZONE =
      Pattern.compile(
          "(?i)(?::\\d\\d|T\\d{6})(?:\\.\\d++)?+ ?+(?:[ap]m ?+)?+(?:utc|gmt|z)?+(?:[+-][0:]*+[1-9]|[a-z])");
  private static final Pattern NONZERO_TIME =
      Pattern.compile("[T ](?=\\d\\d?:|\\d{6})[0:.]*+[1-9]");
  private static final Pattern DATE = Pattern.compile("\\d[-/]\\d\\d?[-/]\\d");

  private TimeText() {}

  static boolean isTimeType(String columnType) {
    return TYPE.matcher(columnType).matches();
  }

  /** Returns a test of whether the column keeps a text, or null if it has no date or time type. */
  static @Nullable Predicate<String> createTest(String columnType) {
    Matcher type = TYPE.matcher(columnType);
    if (!type.matches()) {
      return null;
    }
    String name = type.group(1);
    int precision = type.group(2) == null ? 6 : Integer.parseInt(type.group(2));
    boolean dropsZone = name.equals("date") || columnType.endsWith("without time zone");
    return text ->
        (precision == 6 || countFractionDigits(text) <= precision)
            && !(dropsZone && NONZERO_ZONE.matcher(text).find())
            && !(name.equals("date") && NONZERO_TIME.matcher(text).find())
            && !(name.equals("time") && DATE.matcher(text).find());
  }

  /** Returns the digits of the fraction of a second, without trailing zeros. */
  static int countFractionDigits(String text) {
    Matcher fraction = FRACTION.matcher(text);
    return fraction.find() ? fraction.group(1).length() : 0;
  }
}
