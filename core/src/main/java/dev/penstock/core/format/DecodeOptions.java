package dev.penstock.core.format;

import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MICROS;
import static java.time.temporal.ChronoUnit.MILLIS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static java.time.temporal.ChronoUnit.NANOS;
import static java.time.temporal.ChronoUnit.SECONDS;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a file cannot say about itself. A null component is undecided, and a value whose meaning
 * depends on it is an error. {@code docs/formats.md} describes each option.
 *
 * @param timeFormat a {@link java.time.format.DateTimeFormatter} pattern for every timestamp
 * @param series the fields that identify a series, separated by commas, for {@link
 *     RepeatedHour#ORDERED}
 * @param headerLine the 1-based line of a CSV header, or 0 to search for it
 * @param columns for a field's name, the CSV column, JSON path or other input name that holds it
 * @param constants for a field's name, its value in every record
 * @param defaultedFields the fields whose constant gives way to a CSV column
 * @param hasFieldNameFallback whether a field of {@code columns} matches its own name in a record
 *     that lacks its column, except in CSV
 * @param isDecimalInherited whether the ingestor has declared {@code decimalSeparator}, and not the
 *     input
 */
public record DecodeOptions(
    @Nullable Character delimiter,
    @Nullable Character decimalSeparator,
    @Nullable ZoneId timeZone,
    @Nullable DateOrder dateOrder,
    EpochUnits epochUnits,
    @Nullable String timeFormat,
    @Nullable RepeatedHour repeatedHour,
    @Nullable String series,
    @Nullable List<String> nullValues,
    int headerLine,
    boolean ignoreUnknown,
    boolean allowNonFinite,
    boolean numbersAsStrings,
    ArrayOptions arrays,
    Map<String, String> columns,
    Map<String, String> constants,
    Set<String> defaultedFields,
    boolean hasFieldNameFallback,
    boolean isDecimalInherited,
    Rules rules) {
  private static final String COLUMN_PREFIX = "column.";
  private static final String CONSTANT_PREFIX = "constant.";
  private static final List<String> NAMES =
      List.of(
          "delimiter",
          "decimal",
          "timeZone",
          "dateOrder",
          "epochUnit",
          "precision",
          "timeFormat",
          "repeatedHour",
          "series",
          "nullValues",
          "headerLine",
          "ignoreUnknown",
          "allowNonFinite",
          "numbersAsStrings",
          "nestedAsStrings",
          "recordsPath",
          "ignoreElements");

  public static final DecodeOptions DEFAULT = parse(Map.of());

  /**
   * What is known about the unit of epoch numbers.
   *
   * @param precision in line protocol the unit of a line's timestamp, and otherwise a synonym
   */
  public record EpochUnits(
      @Nullable ChronoUnit epochUnit, @Nullable ChronoUnit precision, NanosDefault nanosDefault) {
    @Nullable ChronoUnit getUnit() {
      return precision == null ? epochUnit : precision;
    }
  }

  /**
   * How JSON arrays are read, besides by index.
   *
   * @param recordsPath the array whose elements are the records
   * @param nestedAsStrings whether an array or an object fills a string field with its text
   * @param ignoredPaths the arrays whose elements may fill no field
   */
  public record ArrayOptions(
      @Nullable String recordsPath, boolean nestedAsStrings, List<String> ignoredPaths) {}

  /** How strictly input is read. A stored lookup table must stay readable. */
  public enum Rules {
    CURRENT,
    /** Text that may be an interval is a time with an offset. */
    WITHOUT_INTERVALS,
    /** Also reads CSV as release 0.2.0 did, which refused less and matched names differently. */
    INITIAL
  }

  /** When an epoch number without a configured unit is in nanoseconds, besides recent times. */
  public enum NanosDefault {
    NONE,
    /** If it is a recent time in no other unit. */
    FALLBACK,
    /** Also if it is a whole second. Other recent milliseconds and microseconds are ambiguous. */
    PREFERRED,
    /** Always, so a recent time in another unit is refused. */
    EXCLUSIVE
  }

  /** The order of the parts of a numeric date. */
  public enum DateOrder {
    DMY,
    MDY,
    YMD
  }

  /** The instant that a local time denotes in the hour that repeats when daylight saving ends. */
  public enum RepeatedHour {
    FIRST,
    SECOND,
    /** The rows of each series are in chronological order, which decides. */
    ORDERED
  }

  /** Returns whether {@link #parse} accepts a parameter named {@code name}. */
  public static boolean isOptionName(String name) {
    return NAMES.contains(name)
        || name.startsWith(COLUMN_PREFIX)
        || name.startsWith(CONSTANT_PREFIX);
  }

  /**
   * Parses options as query parameters spell them. The caller first removes its own parameters.
   *
   * @throws FormatException if a name is unknown or a value is invalid
   */
  public static DecodeOptions parse(Map<String, String> parameters) {
    return parse(parameters, Set.of());
  }

  /** Parses options in which the constants of {@code defaultedFields} give way to a CSV column. */
  public static DecodeOptions parse(Map<String, String> parameters, Set<String> defaultedFields) {
    for (String name : new TreeSet<>(parameters.keySet())) {
      if (!isOptionName(name)) {
        throw new FormatException(
            "Unknown option %s: expected one of %s, column.FIELD or constant.FIELD"
                .formatted(FormatException.quote(name), String.join(", ", NAMES)));
      }
    }
    String nullValues = parameters.get("nullValues");
    return new DecodeOptions(
        parseChoice(
            parameters,
            "delimiter",
            "comma semicolon tab pipe , ; |",
            ',',
            ';',
            '\t',
            '|',
            ',',
            ';',
            '|'),
        parseChoice(parameters, "decimal", "point comma . ,", '.', ',', '.', ','),
        parseTimeZone(parameters.get("timeZone")),
        parseChoice(parameters, "dateOrder", "dmy mdy ymd", DateOrder.values()),
        parseEpochUnits(parameters),
        parseTimeFormat(parameters.get("timeFormat")),
        parseChoice(parameters, "repeatedHour", "first second ordered", RepeatedHour.values()),
        parameters.get("series"),
        nullValues == null ? null : List.of(nullValues.split(",", -1)),
        parseHeaderLine(parameters.get("headerLine")),
        parseFlag(parameters, "ignoreUnknown"),
        parseFlag(parameters, "allowNonFinite"),
        parseFlag(parameters, "numbersAsStrings"),
        new ArrayOptions(
            parameters.get("recordsPath"),
            parseFlag(parameters, "nestedAsStrings"),
            List.of(parameters.getOrDefault("ignoreElements", "").split(",", -1))),
        selectByPrefix(parameters, COLUMN_PREFIX),
        selectByPrefix(parameters, CONSTANT_PREFIX),
        Set.copyOf(defaultedFields),
        false,
        false,
        Rules.CURRENT);
  }

  /** Returns these options for a source whose protocol defines nanoseconds as its default. */
  public DecodeOptions withDefaultNanos() {
    return withEpochUnits(
        new EpochUnits(epochUnits.epochUnit, epochUnits.precision, NanosDefault.FALLBACK));
  }

  /** Returns these options for a writer that is known to use nanoseconds. */
  DecodeOptions withPreferredNanos() {
    return withEpochUnits(
        new EpochUnits(epochUnits.epochUnit, epochUnits.precision, NanosDefault.PREFERRED));
  }

  /** Returns these options for a timestamp whose protocol allows no other default unit. */
  DecodeOptions withExclusiveNanos() {
    return withEpochUnits(
        new EpochUnits(epochUnits.epochUnit, epochUnits.precision, NanosDefault.EXCLUSIVE));
  }

  public DecodeOptions withFieldNameFallback() {
    return copyOptions(epochUnits, true, isDecimalInherited, rules);
  }

  DecodeOptions withInheritedDecimal() {
    return copyOptions(epochUnits, hasFieldNameFallback, true, rules);
  }

  public DecodeOptions withRules(Rules newRules) {
    return copyOptions(epochUnits, hasFieldNameFallback, isDecimalInherited, newRules);
  }

  boolean usesInitialRules() {
    return rules == Rules.INITIAL;
  }

  /** Returns these options with {@code unit} as all that is known about epoch numbers. */
  DecodeOptions withEpochUnit(@Nullable ChronoUnit unit) {
    return withEpochUnits(new EpochUnits(unit, null, NanosDefault.NONE));
  }

  private DecodeOptions withEpochUnits(EpochUnits units) {
    return copyOptions(units, hasFieldNameFallback, isDecimalInherited, rules);
  }

  private DecodeOptions copyOptions(
      EpochUnits units, boolean hasFallback, boolean isInherited, Rules newRules) {
    return new DecodeOptions(
        delimiter,
        decimalSeparator,
        timeZone,
        dateOrder,
        units,
        timeFormat,
        repeatedHour,
        series,
        nullValues,
        headerLine,
        ignoreUnknown,
        allowNonFinite,
        numbersAsStrings,
        arrays,
        columns,
        constants,
        defaultedFields,
        hasFallback,
        isInherited,
        newRules);
  }

  /** Returns the value whose index is that of the parameter among the space-separated spellings. */
  @SafeVarargs
  private static <T> @Nullable T parseChoice(
      Map<String, String> parameters, String name, String spellings, T... values) {
    String text = parameters.get(name);
    if (text == null) {
      return null;
    }
    int index = List.of(spellings.split(" ", -1)).indexOf(text.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw createError(name, text, "one of: " + spellings);
    }
    return values[index];
  }

  private static EpochUnits parseEpochUnits(Map<String, String> parameters) {
    ChronoUnit unit =
        parseChoice(parameters, "epochUnit", "s ms us ns", SECONDS, MILLIS, MICROS, NANOS);
    ChronoUnit precision =
        parseChoice(
            parameters,
            "precision",
            "h m s ms us u ns n",
            HOURS,
            MINUTES,
            SECONDS,
            MILLIS,
            MICROS,
            MICROS,
            NANOS,
            NANOS);
    return new EpochUnits(unit, precision, NanosDefault.NONE);
  }

  private static @Nullable String parseTimeFormat(@Nullable String pattern) {
    if (pattern != null && !TimePatterns.isValid(pattern)) {
      throw createError(
          "timeFormat",
          pattern,
          "a pattern with a whole date, such as yyyyMMddHH or dd/MM/yyyy HH:mm");
    }
    return pattern;
  }

  private static boolean parseFlag(Map<String, String> parameters, String name) {
    return Objects.equals(parseChoice(parameters, name, "true false", true, false), true);
  }

  private static @Nullable ZoneId parseTimeZone(@Nullable String text) {
    try {
      return text == null ? null : ZoneId.of(text);
    } catch (DateTimeException e) {
      throw createError(
          "timeZone", Objects.requireNonNull(text), "a zone such as Europe/Paris, UTC or -05:00");
    }
  }

  private static int parseHeaderLine(@Nullable String text) {
    if (text != null && !text.matches("[1-9][0-9]{0,8}")) {
      throw createError("headerLine", text, "a positive integer");
    }
    return text == null ? 0 : Integer.parseInt(text);
  }

  private static Map<String, String> selectByPrefix(Map<String, String> parameters, String prefix) {
    Map<String, String> selected = new TreeMap<>();
    parameters.forEach((name, value) -> {
      if (name.startsWith(prefix)) {
        selected.put(name.substring(prefix.length()), value);
      }
    });
    return Collections.unmodifiableMap(selected);
  }

  private static FormatException createError(String name, String value, String expected) {
    return new FormatException(
        "Invalid option %s=%s: expected %s"
            .formatted(name, FormatException.quote(value), expected));
  }
}
