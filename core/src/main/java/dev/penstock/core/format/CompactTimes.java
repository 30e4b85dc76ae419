package dev.penstock.core.format;

import java.time.YearMonth;
import org.jspecify.annotations.Nullable;

/** Recognizes a date and time without separators, such as 202603020815, in a run of digits. */
final class CompactTimes {
  private CompactTimes() {}

  /**
   * Returns {@code digits} as an ISO 8601 local time, if they are a date from 1990 to 2099 followed
   * by any prefix of the hour, the minute, the second and its fraction. Otherwise returns null.
   */
  static @Nullable String expandDigits(String digits) {
    int length = digits.length();
    if (length < 8 || length > 23 || (length < 14 && length % 2 != 0) || !isNumeral(digits)) {
      return null;
    }
    String padded = length < 14 ? digits + "0".repeat(14 - length) : digits;
    int year = Integer.parseInt(padded, 0, 4, 10);
    int month = Integer.parseInt(padded, 4, 6, 10);
    boolean isValid =
        year >= 1990
            && year <= 2099
            && month >= 1
            && month <= 12
            && YearMonth.of(year, month).isValidDay(Integer.parseInt(padded, 6, 8, 10))
            && (Integer.parseInt(padded, 8, 10, 10) < 24 || padded.startsWith("240000", 8))
            && padded.charAt(10) < '6'
            && padded.charAt(12) < '6';
    return isValid
        ? padded.substring(0, 14).replaceFirst("(....)(..)(..)(..)(..)(..)", "$1-$2-$3T$4:$5:$6")
            + (length > 14 ? "." + digits.substring(14) : "")
        : null;
  }

  /** Returns whether {@code digits} are also a date and time whose year has two digits. */
  static boolean hasShortYearReading(String digits) {
    return (digits.length() == 10 || digits.length() == 12) && expandDigits("20" + digits) != null;
  }

  private static boolean isNumeral(String text) {
    return text.chars().allMatch(next -> next >= '0' && next <= '9');
  }
}
