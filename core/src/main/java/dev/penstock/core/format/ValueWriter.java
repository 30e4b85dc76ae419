package dev.penstock.core.format;

import java.time.LocalDate;
import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/**
 * Writes numbers and timestamps as text. A method returns the index after the value, and may
 * overwrite {@link #MAX_LENGTH} bytes from {@code start}. Not thread-safe.
 */
final class ValueWriter {
  static final int MAX_LENGTH = 40;

  private static final long ZEROS = 0x3030303030303030L;
  private static final long DAY_MINUTE_PATTERN = Bytes.toWord("00T00:00");
  private static final long SECOND_PATTERN = Bytes.toWord(":00.0000");
  private static final long FRACTION_PATTERN = Bytes.toWord(".0000");
  private static final long YEAR_MONTH_PATTERN = Bytes.toWord("0000-00-");
  private static final long TRUE_WORD = Bytes.toWord("true");
  private static final long FALSE_WORD = Bytes.toWord("false");
  private static final int TEN_POWER_8 = 100_000_000;
  private static final long NANOS_PER_MINUTE = 60_000_000_000L;

  /** The four digits of each index, one per byte, the first in the lowest byte. */
  private static final int[] DIGITS = new int[10_000];

  static {
    Arrays.setAll(DIGITS, n -> n / 1000 | n / 100 % 10 << 8 | n / 10 % 10 << 16 | n % 10 << 24);
  }

  // The minute of the most recent timestamp, and its "yyyy-MM-ddTHH:mm" as two words.
  private long minuteStartNanos;
  private long yearMonth = Bytes.EPOCH_YEAR_MONTH;
  private long dayMinute = Bytes.EPOCH_DAY_MINUTE;

  static int writeBool(long value, byte[] target, int start) {
    Bytes.putLong(target, start, value != 0 ? TRUE_WORD : FALSE_WORD);
    return start + (value != 0 ? 4 : 5);
  }

  static int writeInt(long value, byte[] target, int start) {
    if (value >= 0 && value < TEN_POWER_8) {
      return writeShortInt((int) value, target, start);
    }
    if (value == Long.MIN_VALUE) {
      return NumberOutput.outputLong(value, target, start);
    }
    target[start] = '-';
    int position = value < 0 ? start + 1 : start;
    long magnitude = Math.abs(value);
    if (magnitude < TEN_POWER_8) {
      return writeShortInt((int) magnitude, target, position);
    }
    long high = magnitude / TEN_POWER_8;
    if (high < TEN_POWER_8) {
      position = writeShortInt((int) high, target, position);
    } else {
      position = writeShortInt((int) (high / TEN_POWER_8), target, position);
      Bytes.putLong(target, position, splitDigits((int) (high % TEN_POWER_8)) | ZEROS);
      position += Long.BYTES;
    }
    Bytes.putLong(target, position, splitDigits((int) (magnitude % TEN_POWER_8)) | ZEROS);
    return position + Long.BYTES;
  }

  /** Writes the shortest decimal that parses to the double, or NaN, Infinity or -Infinity. */
  static int writeDouble(long bits, byte[] target, int start) {
    double magnitude = Double.longBitsToDouble(bits & Long.MAX_VALUE);
    // The sum is rounded to an integer, which its low bits then hold.
    double biased = magnitude * 1e4 + 0x1p52;
    double rounded = biased - 0x1p52;
    // At most one decimal of up to 15 digits parses to a given double, so it is the shortest.
    if (!(rounded < 1e12) || rounded / 1e4 != magnitude) {
      return NumberOutput.outputDouble(Double.longBitsToDouble(bits), target, start);
    }
    long units = Double.doubleToRawLongBits(biased) & ((1L << 52) - 1);
    int whole = (int) (units / 10_000);
    target[start] = '-';
    int position = writeShortInt(whole, target, start + (int) (bits >>> 63));
    int fraction = DIGITS[(int) units - whole * 10_000];
    Bytes.putLong(target, position, (long) fraction << 8 | FRACTION_PATTERN);
    return position + 5 - (Integer.numberOfLeadingZeros(fraction | 1) >> 3);
  }

  /** Writes RFC 3339 in UTC, with 0, 3, 6 or 9 fraction digits. */
  int writeTimestamp(long epochNanos, byte[] target, int start) {
    // In the first and the last minute of the range a bound overflows, and the cache always misses.
    if (epochNanos < minuteStartNanos || epochNanos >= minuteStartNanos + NANOS_PER_MINUTE) {
      cacheMinute(epochNanos);
    }
    long nanoOfMinute = epochNanos - minuteStartNanos;
    int millis = (int) (nanoOfMinute / 1_000_000);
    int nanoOfMilli = (int) (nanoOfMinute - millis * 1_000_000L);
    int second = millis / 1000;
    int milli = millis - second * 1000;
    Bytes.putLong(target, start, yearMonth);
    Bytes.putLong(target, start + 8, dayMinute);
    Bytes.putLong(
        target, start + 16, DIGITS[second] >> 8 | (long) DIGITS[milli] << 24 | SECOND_PATTERN);
    int position = start + (milli == 0 ? 19 : 23);
    if (nanoOfMilli != 0) {
      long digits = splitDigits(nanoOfMilli) >>> 16;
      Bytes.putLong(target, start + 23, digits | ZEROS);
      position = start + (digits >>> 24 == 0 ? 26 : 29);
    }
    target[position] = 'Z';
    return position + 1;
  }

  private void cacheMinute(long epochNanos) {
    long epochMinute = Math.floorDiv(epochNanos, NANOS_PER_MINUTE);
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(epochMinute, 24 * 60));
    int minute = Math.floorMod(epochMinute, 24 * 60);
    yearMonth =
        splitDigits(date.getYear() * 10_000 + date.getMonthValue() * 10) | YEAR_MONTH_PATTERN;
    dayMinute =
        splitDigits(date.getDayOfMonth() * 1_000_000 + minute / 60 * 1000 + minute % 60)
            | DAY_MINUTE_PATTERN;

    minuteStartNanos = epochMinute * NANOS_PER_MINUTE;
  }

  private static int writeShortInt(int value, byte[] target, int start) {
    long digits = value < DIGITS.length ? (long) DIGITS[value] << 32 : splitDigits(value);
    int leadingZeroCount = Long.numberOfTrailingZeros(digits | 1L << 56) >> 3;
    Bytes.putLong(target, start, (digits | ZEROS) >>> (8 * leadingZeroCount));
    return start + Long.BYTES - leadingZeroCount;
  }

  /** Returns the eight digits of {@code value}, one per byte, the first in the lowest byte. */
  private static long splitDigits(int value) {
    int high = (int) ((value * 109_951_163L) >>> 40); // value / 10_000
    return DIGITS[high] | (long) DIGITS[value - high * 10_000] << 32;
  }
}
