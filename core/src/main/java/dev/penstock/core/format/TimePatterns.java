package dev.penstock.core.format;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses times by the pattern in the option {@code timeFormat}. */
final class TimePatterns {
  private static final int MAX_PATTERN_LENGTH = 64;
  private static final Pattern DIGIT_RUN = Pattern.compile("[yuMdDHkmsS]+");

  /** A local time, and its offset or else its zone if the pattern has one. */
  record ParsedTime(LocalDateTime local, @Nullable ZoneId zone) {}

  private TimePatterns() {}

  /** Returns whether {@code pattern} determines a date, and a time if it has any part of one. */
  static boolean isValid(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      return false;
    }
    try {
      ZonedDateTime example = ZonedDateTime.of(2026, 3, 2, 17, 30, 0, 0, ZoneOffset.UTC);
      parseTime(createFormatter(pattern).format(example), pattern);
      return true;
    } catch (IllegalArgumentException | DateTimeException e) {
      return false;
    }
  }

  /** Returns whether {@code pattern} has only digits. */
  static boolean isDigitRun(String pattern) {
    return DIGIT_RUN.matcher(pattern).matches();
  }

  /**
   * Returns whether {@code pattern} applies to {@code text}. Beside an {@code order}, a pattern of
   * digits leaves other text to that.
   */
  static boolean appliesTo(String text, String pattern, DecodeOptions.@Nullable DateOrder order)
      throws InvalidValueException {
    if (order == null || !isDigitRun(pattern)) {
      return true;
    }
    boolean hasOnlyDigits = text.chars().allMatch(Character::isDigit);
    if (hasOnlyDigits
        && pattern.startsWith(order == DecodeOptions.DateOrder.MDY ? "d" : "M")
        && order != DecodeOptions.DateOrder.YMD) {
      throw new InvalidValueException(
          "the option dateOrder contradicts timeFormat=%s; give the input its own timeFormat"
              .formatted(pattern));
    }
    return hasOnlyDigits;
  }

  /** Throws {@link DateTimeException} if {@code text} does not match. */
  static ParsedTime parseTime(String text, String pattern) {
    DateTimeFormatter formatter = createFormatter(pattern);
    boolean isEndOfDay = hasHour24(formatter, text);
    // Only the smart style accepts 24:00, but it also moves a day such as 30 February.
    TemporalAccessor parsed =
        (isEndOfDay ? formatter.withResolverStyle(ResolverStyle.SMART) : formatter).parse(text);
    if (isEndOfDay) {
      checkDayOfMonth(formatter, text, LocalDate.from(parsed).minusDays(1));
    }
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (time == null
        && Stream.of(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field))) {
      throw new DateTimeException("the time of day is incomplete");
    }
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    return new ParsedTime(
        LocalDate.from(parsed).atTime(time == null ? LocalTime.MIDNIGHT : time),
        offset == null ? parsed.query(TemporalQueries.zoneId()) : offset);
  }

  private static boolean hasHour24(DateTimeFormatter formatter, String text) {
    return text.contains("24") && findField(formatter, text, ChronoField.HOUR_OF_DAY) == 24;
  }

  private static void checkDayOfMonth(DateTimeFormatter formatter, String text, LocalDate date) {
    if (findField(formatter, text, ChronoField.DAY_OF_MONTH) > date.getDayOfMonth()) {
      throw new DateTimeException("the month has no such day");
    }
  }

  /** Returns the value that {@code text} has for {@code field}, or -1. */
  private static long findField(DateTimeFormatter formatter, String text, ChronoField field) {
    TemporalAccessor fields = formatter.parseUnresolved(text, new ParsePosition(0));
    return fields != null && fields.isSupported(field) ? fields.getLong(field) : -1;
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
