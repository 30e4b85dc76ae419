package dev.penstock.core.format;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the zone in a time. {@link DateTimeFormatter} maps a name to any one region that uses
 * it, and forgets whether it named standard or daylight time.
 */
public final class ZoneNames {
  private static final Pattern NON_LETTERS = Pattern.compile("[^A-Z]+");
  private static final List<DateTimeFormatter> NAME_FORMATTERS =
      List.of(
          DateTimeFormatter.ofPattern("z", Locale.ENGLISH),
          DateTimeFormatter.ofPattern("zzzz", Locale.ENGLISH));

  /** The abbreviations with one usual meaning, unlike CST, IST and BST. */
  private static final Map<String, Integer> OFFSET_HOURS_BY_NAME =
      Map.ofEntries(
          Map.entry("UTC", 0),
          Map.entry("GMT", 0),
          Map.entry("WET", 0),
          Map.entry("WEST", 1),
          Map.entry("CET", 1),
          Map.entry("CEST", 2),
          Map.entry("EET", 2),
          Map.entry("EEST", 3),
          Map.entry("EDT", -4),
          Map.entry("EST", -5),
          Map.entry("CDT", -5),
          Map.entry("MDT", -6),
          Map.entry("MST", -7),
          Map.entry("PDT", -7),
          Map.entry("PST", -8));

  private ZoneNames() {}

  /** Returns the zone or offset that {@code text} names, which was parsed as {@code parsedZone}. */
  static ZoneId resolveZone(
      String text, LocalDateTime local, ZoneId parsedZone, @Nullable ZoneId timeZone)
      throws InvalidValueException {
    String id = parsedZone.getId();
    if (parsedZone instanceof ZoneOffset || (NON_LETTERS.matcher(id).find() && text.contains(id))) {
      return parsedZone;
    }
    String words = normalizeWords(text);
    List<ZoneOffset> configuredOffsets =
        timeZone == null ? List.of() : timeZone.getRules().getValidOffsets(local);
    for (ZoneOffset offset : configuredOffsets) {
      ZonedDateTime time = ZonedDateTime.ofStrict(local, offset, timeZone);
      if (!(timeZone instanceof ZoneOffset)
          && NAME_FORMATTERS.stream()
              .map(formatter -> formatter.format(time))
              // A zone without a name is formatted as an offset, such as GMT+03:00.
              .filter(name -> name.chars().noneMatch(Character::isDigit))
              .anyMatch(name -> words.contains(normalizeWords(name)))) {
        return offset;
      }
    }
    for (String word : words.split(" ", -1)) {
      Integer hours = OFFSET_HOURS_BY_NAME.get(word);
      if (hours != null) {
        ZoneOffset offset = ZoneOffset.ofHours(hours);
        if (configuredOffsets.contains(offset)
            || parsedZone.getRules().isValidOffset(local, offset)) {
          return offset;
        }
      }
    }
    throw new InvalidValueException(
        "the zone name has several meanings, or is not in use on this date; set the option timeZone to the zone that it means");
  }

  /**
   * Returns whether {@code timeZone} gives a common abbreviation another offset than its usual one,
   * in a month from 1990 to 2040. Only then does that option change a time that is accepted without
   * it.
   */
  public static boolean redefinesName(ZoneId timeZone) {
    return Stream.iterate(
            ZonedDateTime.of(1990, 1, 15, 12, 0, 0, 0, timeZone),
            time -> time.getYear() <= 2040,
            time -> time.plusMonths(1))
        .anyMatch(time -> {
          Integer hours = OFFSET_HOURS_BY_NAME.get(NAME_FORMATTERS.getFirst().format(time));
          return hours != null && !time.getOffset().equals(ZoneOffset.ofHours(hours));
        });
  }

  /** Returns the words of {@code text} in upper case, each between spaces. */
  private static String normalizeWords(String text) {
    return NON_LETTERS.matcher(" " + text.toUpperCase(Locale.ROOT) + " ").replaceAll(" ");
  }
}
