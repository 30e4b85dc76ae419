package dev.penstock.core.format;

import dev.penstock.core.format.DecodeOptions.DateOrder;
import dev.penstock.core.format.DecodeOptions.EpochUnits;
import dev.penstock.core.format.DecodeOptions.NanosDefault;
import dev.penstock.core.format.DecodeOptions.RepeatedHour;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses dates, times and epoch numbers as exports spell them, and refuses ambiguous ones. */
final class TimestampParser {
  private static final long SECONDS_AT_1990 = 631_152_000;
  private static final long SECONDS_AT_2100 = 4_102_444_800L;

  /**
   * The least number of 10 digits that {@link CompactTimes} recognizes; as seconds, it is in 2033.
   */
  private static final long FIRST_COMPACT_TIME = 1_990_010_100;

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long NANOS_PER_MICROSECOND = 1000;
  private static final String OUT_OF_RANGE =
      "expected whole nanoseconds between 1677-09-22 and 2262-04-11";
  private static final Pattern RFC_3339 =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,9})?(Z|[+-]\\d\\d:\\d\\d)");

  /** The form in which a typed time of a schema registry's message arrives. */
  private static final Pattern TYPED_TIME =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d\\.\\d{9}Z?");

  private static final Pattern EPOCH = Pattern.compile("-?\\d{1,19}([.,]\\d{1,9})?");
  private static final Pattern BASIC =
      Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d)[T ]?(\\d\\d):?(\\d\\d):?(\\d\\d)(\\D.*)?");
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?<first>\\d{1,4}|[a-z]{3,9})(?<separator>[-/. ])(?<second>\\d{1,2}|[a-z]{3,9})"
              + "(?:\\k<separator>|, )(?<third>\\d{1,4})"
              + "(?:(?:T|,? +)(?<hour>\\d{1,2}):(?<minute>\\d\\d)"
              + "(?::(?<seconds>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
              + "(?:\\h?(?<half>[AP]M))? ?(?<offset>Z|UTC|GMT|[+-]\\d\\d(?::?\\d\\d)?)?)?",
          Pattern.CASE_INSENSITIVE);

  private static final EpochUnits PREFERRED_NANOS =
      DecodeOptions.DEFAULT.withPreferredNanos().epochUnits();

  private TimestampParser() {}

  /** Returns the nanoseconds in the unit of {@code count}, or 0 if that is ambiguous. */
  static long getEpochUnitNanos(long count, EpochUnits units) {
    ChronoUnit unit = units.getUnit();
    if (unit != null) {
      return unit.getDuration().toNanos();
    }
    long unitNanos = inferUnitNanos(count);
    if (units.nanosDefault() == NanosDefault.NONE || unitNanos == 1) {
      return unitNanos;
    }
    if (unitNanos == 0) {
      return isCompactTime(count) ? 0 : 1;
    }
    if (units.nanosDefault() == NanosDefault.FALLBACK) {
      return unitNanos;
    }
    if (units.nanosDefault() == NanosDefault.EXCLUSIVE) {
      return 0;
    }
    // Recent microseconds end in nine zeros every 1,000 s, so those show no unit.
    if (count % NANOS_PER_SECOND == 0 && unitNanos != NANOS_PER_MICROSECOND) {
      return 1;
    }
    // A clock that restarts at 1970 counts through the recent milliseconds for an hour and the
    // microseconds for weeks, but has passed the seconds after 4.1 s.
    return unitNanos == NANOS_PER_SECOND ? unitNanos : 0;
  }

  /** Returns whether {@code count} is refused or misread where nanoseconds are preferred. */
  static boolean isAmbiguousAsNanos(long count) {
    return count > 0 && getEpochUnitNanos(count, PREFERRED_NANOS) != 1;
  }

  /**
   * Returns the value of {@code epochUnit} that is inferred for {@code text}, or an empty string.
   */
  static String inferEpochUnit(String text) {
    if (!EPOCH.matcher(text).matches()
        || (CompactTimes.expandDigits(text) != null && !hasSecondReading(text))) {
      return "";
    }
    return switch ((int) inferUnitNanos(new BigDecimal(text.replace(',', '.')).longValue())) {
      case 1 -> "ns";
      case 1000 -> "us";
      case 1_000_000 -> "ms";
      case 1_000_000_000 -> "s";
      default -> "";
    };
  }

  /** Returns whether {@code text} is a number without a single reading as a recent time. */
  static boolean needsEpochUnit(String text) {
    if (!EPOCH.matcher(text).matches()) {
      return false;
    }
    long count = new BigDecimal(text.replace(',', '.')).longValue();
    return inferUnitNanos(count) == 0
        && (CompactTimes.expandDigits(text) == null || hasSecondReading(text));
  }

  /**
   * Returns the nanoseconds of the one unit in which {@code count} is a date from 1990 to 2099 (or
   * later, for nanoseconds). Returns 0 if there is none, or if the digits are also a date and time.
   */
  private static long inferUnitNanos(long count) {
    if (count >= SECONDS_AT_1990 * NANOS_PER_SECOND) {
      return 1;
    }
    for (long perSecond = 1, nanos = NANOS_PER_SECOND;
        nanos > 1;
        perSecond *= 1000, nanos /= 1000) {
      if (count >= SECONDS_AT_1990 * perSecond && count < SECONDS_AT_2100 * perSecond) {
        return count >= FIRST_COMPACT_TIME * perSecond && isCompactTime(count) ? 0 : nanos;
      }
    }
    return 0;
  }

  /**
   * Returns {@code text} in nanoseconds since the epoch.
   *
   * @param clock the earlier times of the series, for {@link RepeatedHour#ORDERED}
   */
  static long parse(String text, DecodeOptions options, @Nullable SeriesClock clock)
      throws InvalidValueException {
    try {
      if (options.timeFormat() != null
          && (options.rules() != DecodeOptions.Rules.CURRENT
              || TimePatterns.appliesTo(text, options.timeFormat(), options.dateOrder()))) {
        return parseWithPattern(text, options.timeFormat(), options, clock);
      }
      boolean numeric = EPOCH.matcher(text).matches();
      if (numeric && options.epochUnits().getUnit() != null) {
        return parseEpoch(text, options);
      }
      Matcher basic = BASIC.matcher(text);
      if (basic.matches()) {
        return parseDateTime(basic.replaceFirst("$1-$2-$3T$4:$5:$6$7"), options, clock);
      }
      String compact = CompactTimes.expandDigits(text);
      if (compact != null && !hasSecondReading(text)) {
        return parseDateTime(compact, options, clock);
      }
      return numeric ? parseEpoch(text, options) : parseDateTime(text, options, clock);
    } catch (DateTimeException e) {
      throw new InvalidValueException("not a valid date and time: " + e.getMessage());
    } catch (ArithmeticException e) {
      throw new InvalidValueException(OUT_OF_RANGE);
    }
  }

  /** Returns {@code count} of {@code unit} in nanoseconds. */
  static long convertEpoch(long count, ChronoUnit unit) throws InvalidValueException {
    try {
      return Math.multiplyExact(count, unit.getDuration().toNanos());
    } catch (ArithmeticException e) {
      throw new InvalidValueException(OUT_OF_RANGE);
    }
  }

  /** Returns the instant of the local time that is {@code count} of {@code unit} after 1970. */
  static long convertLocalEpoch(long count, ChronoUnit unit, DecodeOptions options)
      throws InvalidValueException {
    LocalDateTime local = LocalDate.EPOCH.atStartOfDay().plusNanos(convertEpoch(count, unit));
    try {
      return resolveLocalTime(local, options.timeZone(), options, null);
    } catch (ArithmeticException e) {
      throw new InvalidValueException(OUT_OF_RANGE);
    }
  }

  private static long requireUnitNanos(long count, EpochUnits units) throws InvalidValueException {
    long unitNanos = getEpochUnitNanos(count, units);
    if (unitNanos == 0 && inferUnitNanos(count) != 0) {
      throw new InvalidValueException(
          "this number is %s in nanoseconds, the default unit, but a recent time in another; set the option epochUnit, or precision for a line's timestamp, to s, ms, us or ns"
              .formatted(Instant.EPOCH.plusNanos(count)));
    }
    if (unitNanos == 0) {
      throw new InvalidValueException(
          isCompactTime(count)
              ? "this number has several readings; for a date and time set the option timeFormat, such as"
                  + " yyyyMMddHH or yyMMddHHmmss, and for an epoch number the option epochUnit"
              : "the unit of this epoch number is unclear; set the option epochUnit to s, ms, us or ns,"
                  + " or timeFormat if it is a date such as ddMMyyyy");
    }
    return unitNanos;
  }

  private static boolean isCompactTime(long count) {
    String digits = Long.toString(count);
    return CompactTimes.expandDigits(digits) != null || CompactTimes.hasShortYearReading(digits);
  }

  /** Compact times of 10, 16 and 19 digits are plausible epoch numbers. */
  private static boolean hasSecondReading(String digits) {
    return List.of(10, 16, 19).contains(digits.length())
        || CompactTimes.hasShortYearReading(digits);
  }

  /** Complete RFC 3339 text, which the clients write for a typed time, needs no pattern. */
  private static long parseWithPattern(
      String text, String pattern, DecodeOptions options, @Nullable SeriesClock clock)
      throws InvalidValueException {
    TimePatterns.ParsedTime time;
    try {
      time = TimePatterns.parseTime(text, pattern);
    } catch (DateTimeException e) {
      if (RFC_3339.matcher(text).matches() || TYPED_TIME.matcher(text).matches()) {
        return parseDateTime(text, options, clock);
      }
      throw e;
    }
    ZoneId zone =
        time.zone() == null || (options.usesInitialRules() && !(time.zone() instanceof ZoneOffset))
            ? options.timeZone()
            : ZoneNames.resolveZone(text, time.local(), time.zone(), options.timeZone());
    return resolveLocalTime(time.local(), zone, options, clock);
  }

  private static long parseEpoch(String text, DecodeOptions options) throws InvalidValueException {
    BigDecimal count = new BigDecimal(text.replace(',', '.'));
    long unitNanos = requireUnitNanos(count.toBigInteger().longValueExact(), options.epochUnits());
    return count.multiply(BigDecimal.valueOf(unitNanos)).longValueExact();
  }

  private static long parseDateTime(String text, DecodeOptions options, @Nullable SeriesClock clock)
      throws InvalidValueException {
    Matcher parts = DATE_TIME.matcher(text);
    if (!parts.matches()) {
      throw new InvalidValueException(
          "expected a timestamp, such as 2026-03-01T12:00:00Z or an epoch number in full; the option timeFormat reads other forms");
    }
    LocalDateTime local = addTime(parseDate(parts, options.dateOrder()), parts);
    String offset = parts.group("offset");
    if (offset != null) {
      if (options.rules() == DecodeOptions.Rules.CURRENT
          && mayBeInterval(text, parts, local, options.timeZone())) {
        throw new InvalidValueException(
            ("%s may be the end of an interval or a UTC offset; keep one time of an interval, or for an offset set the"
                    + " option timeZone to its zone or timeFormat to a pattern such as yyyy-MM-dd HH:mmXXX")
                .formatted(offset));
      }
      return toNanos(
          local, Character.isLetter(offset.charAt(0)) ? ZoneOffset.UTC : ZoneOffset.of(offset));
    }
    return resolveLocalTime(local, options.timeZone(), options, clock);
  }

  /** Returns whether an inhabited zone is {@code hours} and {@code minutes} behind UTC. */
  static boolean isWesternOffset(int hours, int minutes) {
    return minutes == 0 ? hours <= 11 : minutes == 30 && ((hours >= 2 && hours <= 4) || hours == 9);
  }

  /** Returns whether a time and its apparent offset may be a label such as 08:00-08:15. */
  private static boolean mayBeInterval(
      String text, Matcher parts, LocalDateTime local, @Nullable ZoneId zone) {
    String offset = parts.group("offset");
    boolean hasSeconds = parts.group("seconds") != null;
    boolean followsSpace = text.charAt(parts.start("hour") - 1) == ' ';
    if (!offset.startsWith("-") || (hasSeconds && !followsSpace)) {
      return false;
    }
    int endHour = Integer.parseInt(offset, 1, 3, 10);
    int endMinute =
        offset.length() == 3 ? 0 : Integer.parseInt(offset.substring(offset.length() - 2));
    int endSeconds = 3600 * endHour + 60 * endMinute;
    // With the zone's own offset, an interval would start at the same instant.
    if (zone != null
        && zone.getRules().getValidOffsets(local).stream()
            .anyMatch(valid -> valid.getTotalSeconds() == -endSeconds)) {
      return false;
    }
    return !isWesternOffset(endHour, endMinute) || (!hasSeconds && parts.group("half") == null);
  }

  private static long resolveLocalTime(
      LocalDateTime local,
      @Nullable ZoneId zone,
      DecodeOptions options,
      @Nullable SeriesClock clock)
      throws InvalidValueException {
    if (zone == null) {
      throw new InvalidValueException(
          "the time has no UTC offset; set the option timeZone, such as UTC or Europe/Paris");
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.isEmpty()) {
      throw new InvalidValueException(
          ("this local time does not exist in %s, whose clocks skip it; if the source ignores"
                  + " daylight saving, set the option timeZone to a fixed offset such as +01:00")
              .formatted(zone));
    }
    long first = toNanos(local, offsets.getFirst());
    return offsets.size() == 1
        ? first
        : selectOccurrence(first, toNanos(local, offsets.getLast()), zone, options, clock);
  }

  private static long selectOccurrence(
      long first, long second, ZoneId zone, DecodeOptions options, @Nullable SeriesClock clock)
      throws InvalidValueException {
    String repeats = "this local time occurs twice in " + zone;
    return switch (options.repeatedHour()) {
      case null ->
          throw new InvalidValueException(
              repeats + "; set the option repeatedHour to first, second or ordered");
      case FIRST -> first;
      case SECOND -> second;
      case ORDERED -> {
        try {
          yield Objects.requireNonNullElseGet(clock, SeriesClock::new)
              .selectOccurrence(first, second);
        } catch (InvalidValueException e) {
          throw new InvalidValueException(repeats + ", and " + e.getReason());
        }
      }
    };
  }

  private static LocalDate parseDate(Matcher parts, @Nullable DateOrder configured)
      throws InvalidValueException {
    String first = parts.group("first");
    String second = parts.group("second");
    String third = parts.group("third");
    DateOrder order = configured;
    if (first.length() == 4 && !isName(first)) {
      order = DateOrder.YMD;
    } else if (third.length() == 4 && (isName(first) || isName(second))) {
      order = isName(first) ? DateOrder.MDY : DateOrder.DMY;
    } else if (order == null && third.length() == 4) {
      // Dates with dots are day-first wherever they are in use.
      if (parts.group("separator").equals(".")
          || parseNumber(first) > 12
          || parseNumber(first) == parseNumber(second)) {
        order = DateOrder.DMY;
      } else if (parseNumber(second) > 12) {
        order = DateOrder.MDY;
      }
    }
    return switch (order) {
      case null ->
          throw new InvalidValueException(
              "the order of day, month and year is ambiguous; set the option dateOrder to dmy, mdy or ymd");
      case DMY -> LocalDate.of(parseYear(third), parseMonth(second), parseNumber(first));
      case MDY -> LocalDate.of(parseYear(third), parseMonth(first), parseNumber(second));
      case YMD -> LocalDate.of(parseYear(first), parseMonth(second), parseNumber(third));
    };
  }

  private static LocalDateTime addTime(LocalDate date, Matcher parts) {
    if (parts.group("hour") == null) {
      return date.atStartOfDay();
    }
    int hour = parseNumber(parts.group("hour"));
    String half = parts.group("half");
    if (half != null) {
      if (hour < 1 || hour > 12) {
        throw new DateTimeException("hour=" + hour + " with " + half);
      }
      hour = hour % 12 + (half.equalsIgnoreCase("PM") ? 12 : 0);
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "");
    int minute = parseNumber(parts.group("minute"));
    int second = parseNumber(Objects.requireNonNullElse(parts.group("seconds"), "0"));
    int nanos = parseNumber(fraction + "0".repeat(9 - fraction.length()));
    // Interval data labels the end of a day's last interval 24:00.
    return hour == 24 && (minute | second | nanos) == 0
        ? date.plusDays(1).atStartOfDay()
        : date.atTime(LocalTime.of(hour, minute, second, nanos));
  }

  private static int parseYear(String text) {
    int year = parseNumber(text);
    return text.length() == 2 ? year + (year < 69 ? 2000 : 1900) : year;
  }

  private static int parseMonth(String text) {
    if (isName(text)) {
      for (Month month : Month.values()) {
        if (month.name().startsWith(text.toUpperCase(Locale.ROOT))) {
          return month.getValue();
        }
      }
    }
    return parseNumber(text);
  }

  private static int parseNumber(String text) {
    if (isName(text)) {
      throw new DateTimeException("unexpected word " + text);
    }
    return Integer.parseInt(text);
  }

  private static boolean isName(String text) {
    return Character.isLetter(text.charAt(0));
  }

  private static long toNanos(LocalDateTime local, ZoneOffset offset) {
    long seconds = local.toEpochSecond(offset);
    // The earliest timestamps are in range although their whole seconds are not.
    long borrow = seconds < 0 ? 1 : 0;
    return Math.addExact(
        Math.multiplyExact(seconds + borrow, NANOS_PER_SECOND),
        local.toLocalTime().toNanoOfDay() % NANOS_PER_SECOND - borrow * NANOS_PER_SECOND);
  }
}
