package dev.penstock.core.format;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;
import tools.jackson.core.io.NumberInput;

/**
 * The fast path for the usual spellings of values: JSON numbers and RFC 3339 timestamps. A scan
 * returns the index after the value and leaves the value's stored form in {@link #getValue}, or
 * returns {@link #NO_MATCH} to defer to the general parser. It never reports an error. A scan may
 * read to the end of the array, so the caller checks the returned index. Not thread-safe.
 */
final class ValueScanner {
  static final int NO_MATCH = -1;

  private static final long ZEROS = 0x3030303030303030L;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long TRUE_WORD = Bytes.toWord("true");
  private static final long FALSE_WORD = Bytes.toWord("false");
  private static final long YEAR_MONTH_PATTERN = Bytes.toWord("0000-00-");
  private static final long DAY_MINUTE_PATTERN = Bytes.toWord("00T00:00");
  private static final long SPACED_DAY_MINUTE_PATTERN = Bytes.toWord("00 00:00");
  private static final int MAX_EXACT_DIGIT_COUNT = 15;
  private static final int MAX_LONG_DIGIT_COUNT = 18;
  private static final long[] POWERS_OF_TEN = new long[19];

  /** By the length of a fraction with its separator. */
  private static final double[] SHORT_DIVISORS = {1, 1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};

  static {
    Arrays.setAll(POWERS_OF_TEN, exponent -> Math.powExact(10L, exponent));
  }

  private final byte[] data;
  private long value;

  // The most recent valid "yyyy-MM-ddTHH:mm", as two words and in seconds since the epoch.
  private long cachedYearMonth = Bytes.EPOCH_YEAR_MONTH;
  private long cachedDayMinute = Bytes.EPOCH_DAY_MINUTE;
  private long cachedMinuteSeconds;

  ValueScanner(byte[] data) {
    this.data = data;
  }

  long getValue() {
    return value;
  }

  int scanBool(int start) {
    long word = Bytes.getPaddedLong(data, start);
    if ((word & 0xFFFFFFFFL) == TRUE_WORD) {
      value = 1;
      return start + 4;
    }
    value = 0;
    return (word & 0xFFFFFFFFFFL) == FALSE_WORD ? start + 5 : NO_MATCH;
  }

  int scanInt(int start) {
    long digits = Bytes.getPaddedLong(data, start) ^ ZEROS;
    int bitCount = Long.numberOfTrailingZeros(findNonDigits(digits)) & 0x38;
    if (bitCount == 0 || ((byte) digits == 0 && bitCount > 8)) {
      return scanAnyInt(start);
    }
    value = combineDigits(digits << -bitCount);
    return start + (bitCount >> 3);
  }

  /** Scans a number such as {@code -12.345} in one word if it has a fraction and under 8 bytes. */
  int scanDouble(int start, char decimalSeparator) {
    long word = Bytes.getPaddedLong(data, start);
    // Without a branch, because signs are unpredictable: a minus sign becomes a leading zero.
    long signCount = (((word ^ '-') & 0xFF) - 1) >>> 63;
    long digits = (word + signCount * ('0' - '-')) ^ ZEROS;
    long nonDigits = findNonDigits(digits);
    int firstBit = 8 * (int) signCount;
    int pointBit = Long.numberOfTrailingZeros(nonDigits) & 0x38;
    int endBit = Long.numberOfTrailingZeros(nonDigits & (nonDigits - 1)) & 0x38;
    int extraWholeBits = pointBit - firstBit - 8;
    int firstDigit = (int) (digits >>> firstBit) & 0xFF;
    if ((extraWholeBits | (endBit - pointBit - 16) | ((firstDigit - 1) & -extraWholeBits)) < 0
        || (byte) (word >>> pointBit) != decimalSeparator
        || ((byte) (word >>> endBit) | 0x20) == 'e') {
      return scanAnyDouble(start, decimalSeparator);
    }
    long joined = (digits & ~(-1L << pointBit)) << 8 | (digits & (-256L << pointBit));
    double magnitude =
        (int) combineDigits(joined << -endBit) / SHORT_DIVISORS[(endBit - pointBit) >> 3];
    value = Double.doubleToRawLongBits(magnitude) | signCount << 63;
    return start + (endBit >> 3);
  }

  private int scanAnyInt(int start) {
    boolean negative = Bytes.getPaddedByte(data, start) == '-';
    int digitsStart = negative ? start + 1 : start;
    int end = scanIntegerPart(digitsStart);
    // Nineteen digits fit in an unsigned long, so an overflow shows as a negative value.
    if (end == NO_MATCH || end - digitsStart > 19 || value < 0) {
      return NO_MATCH;
    }
    value = negative ? -value : value;
    return end;
  }

  private int scanAnyDouble(int start, char decimalSeparator) {
    boolean negative = Bytes.getPaddedByte(data, start) == '-';
    int digitsStart = negative ? start + 1 : start;
    int end = scanIntegerPart(digitsStart);
    if (end == NO_MATCH) {
      return NO_MATCH;
    }
    int digitCount = end - digitsStart;
    int fractionLength = 0;
    if (Bytes.getPaddedByte(data, end) == decimalSeparator) {
      fractionLength = scanDigits(end + 1, value) - (end + 1);
      if (fractionLength == 0) {
        return NO_MATCH;
      }
      end += 1 + fractionLength;
    }
    if (digitCount + fractionLength > MAX_LONG_DIGIT_COUNT
        || (Bytes.getPaddedByte(data, end) | 0x20) == 'e') {
      return scanLongDouble(start, end);
    }
    // With few digits both operands are exact, so the quotient is correctly rounded.
    double divisor = (double) POWERS_OF_TEN[fractionLength];
    double magnitude =
        digitCount + fractionLength <= MAX_EXACT_DIGIT_COUNT
            ? (double) value / divisor
            : divideRounded(value, divisor);
    if (Double.isNaN(magnitude)) {
      return scanLongDouble(start, end);
    }
    value = Double.doubleToRawLongBits(negative ? -magnitude : magnitude);
    return end;
  }

  /** Returns the correctly rounded quotient, or NaN if it is too close to a tie to be certain. */
  private static double divideRounded(long dividend, double divisor) {
    double high = (double) dividend;
    double quotient = high / divisor;
    // The remainder is exact, so the correction has a relative error far below the margin.
    double correction =
        (Math.fma(-quotient, divisor, high) + (double) (dividend - (long) high)) / divisor;
    double margin = correction * 0x1p-40;
    double rounded = quotient + (correction + margin);
    return rounded == quotient + (correction - margin) ? rounded : Double.NaN;
  }

  /** Scans a count of the unit in {@code units}, or of the unit that its magnitude implies. */
  int scanEpoch(int start, DecodeOptions.EpochUnits units) {
    int end = scanInt(start);
    long unitNanos = TimestampParser.getEpochUnitNanos(value, units);
    if (end == NO_MATCH
        || unitNanos == 0
        || Math.multiplyHigh(value, unitNanos) != (value * unitNanos) >> 63) {
      return NO_MATCH;
    }
    value *= unitNanos;
    return Bytes.getPaddedByte(data, end) == '.' && value > 0
        ? scanEpochFraction(end + 1, unitNanos)
        : end;
  }

  private int scanEpochFraction(int start, long unitNanos) {
    long wholeNanos = value;
    int end = scanDigits(start, 0);
    if (end == start || end - start > 9 || unitNanos % POWERS_OF_TEN[end - start] != 0) {
      return NO_MATCH;
    }
    value = wholeNanos + value * (unitNanos / POWERS_OF_TEN[end - start]);
    return value < 0 ? NO_MATCH : end;
  }

  int scanTimestamp(int start) {
    long yearMonth = Bytes.getPaddedLong(data, start);
    long dayMinute = Bytes.getPaddedLong(data, start + 8);
    if ((yearMonth != cachedYearMonth || dayMinute != cachedDayMinute)
        && !cacheMinute(yearMonth, dayMinute)) {
      return NO_MATCH;
    }
    int second = parseTwoDigits(start + 17, 59);
    if (second < 0 || data[start + 16] != ':') {
      return NO_MATCH;
    }
    int end = start + 19;
    long nanos = 0;
    if (Bytes.getPaddedByte(data, end) == '.') {
      long digits = Bytes.getPaddedLong(data, end + 1) ^ ZEROS;
      long nonDigits = findNonDigits(digits);
      int fractionLength = Long.numberOfTrailingZeros(nonDigits) >> 3;
      if (fractionLength == 0) {
        return NO_MATCH;
      }
      nanos = 10 * combineDigits(digits & ((Long.lowestOneBit(nonDigits) >>> 7) - 1));
      int ninthDigit = Bytes.getPaddedByte(data, end + 9) ^ '0';
      if (nonDigits == 0 && ninthDigit <= 9) {
        nanos += ninthDigit;
        fractionLength++;
      }
      end += 1 + fractionLength;
    }
    value = (cachedMinuteSeconds + second) * NANOS_PER_SECOND + nanos;
    return Bytes.getPaddedByte(data, end) == 'Z'
        ? end + 1
        : scanOffset(end, data[start + 10] == ' ');
  }

  private int scanOffset(int start, boolean followsSpace) {
    int sign = Bytes.getPaddedByte(data, start);
    int hours = parseTwoDigits(start + 1, 17);
    int minutes = parseTwoDigits(start + 4, 59);
    if ((sign != '+' && sign != '-') || hours < 0 || minutes < 0 || data[start + 3] != ':') {
      return NO_MATCH;
    }
    if (followsSpace && sign == '-' && !TimestampParser.isWesternOffset(hours, minutes)) {
      return NO_MATCH;
    }
    long offsetNanos = (hours * 60L + minutes) * 60 * NANOS_PER_SECOND;
    value += sign == '+' ? -offsetNanos : offsetNanos;
    return start + 6;
  }

  private boolean cacheMinute(long yearMonth, long dayMinute) {
    long first = yearMonth ^ YEAR_MONTH_PATTERN;
    long second =
        dayMinute
            ^ ((byte) (dayMinute >> 16) == ' ' ? SPACED_DAY_MINUTE_PATTERN : DAY_MINUTE_PATTERN);
    long wrongSeparators = (first & 0xFF0000FF00000000L) | (second & 0x0000FF0000FF0000L);
    if ((wrongSeparators | findNonDigits(first) | findNonDigits(second)) != 0) {
      return false;
    }
    int yearAndMonth = (int) combineDigits(first);
    int dayAndTime = (int) combineDigits(second);
    int year = yearAndMonth / 10_000;
    int month = yearAndMonth % 10_000 / 10;
    int day = dayAndTime / 1_000_000;
    int hour = dayAndTime / 1000 % 1000;
    int minute = dayAndTime % 1000;
    if (year < 1678
        || year > 2261
        || month < 1
        || month > 12
        || hour > 23
        || minute > 59
        || day < 1
        || day > Month.of(month).length(Year.isLeap(year))) {
      return false;
    }
    cachedYearMonth = yearMonth;
    cachedDayMinute = dayMinute;
    cachedMinuteSeconds =
        ((LocalDate.of(year, month, day).toEpochDay() * 24 + hour) * 60 + minute) * 60;
    return true;
  }

  /** Returns the number at {@code start}, or -1 if it is malformed or exceeds {@code maximum}. */
  private int parseTwoDigits(int start, int maximum) {
    int tens = Bytes.getPaddedByte(data, start) ^ '0';
    int ones = Bytes.getPaddedByte(data, start + 1) ^ '0';
    int number = tens * 10 + ones;
    return ones > 9 || number > maximum ? -1 : number;
  }

  /** Scans an optional exponent at {@code mantissaEnd} and converts the whole number. */
  private int scanLongDouble(int start, int mantissaEnd) {
    int end = mantissaEnd;
    if ((Bytes.getPaddedByte(data, end) | 0x20) == 'e') {
      int sign = Bytes.getPaddedByte(data, end + 1);
      int digitsStart = end + (sign == '+' || sign == '-' ? 2 : 1);
      end = scanDigits(digitsStart, 0);
      if (end == digitsStart) {
        return NO_MATCH;
      }
    }
    if (end - start > 64) {
      return NO_MATCH;
    }
    char[] text = new char[end - start];
    for (int i = 0; i < text.length; i++) {
      text[i] = data[start + i] == ',' ? '.' : (char) data[start + i];
    }
    double number = NumberInput.parseDouble(text, true);
    value = Double.doubleToRawLongBits(number);
    return Double.isInfinite(number) ? NO_MATCH : end;
  }

  /** Scans one or more digits without a leading zero. */
  private int scanIntegerPart(int start) {
    int end = scanDigits(start, 0);
    return end == start || (data[start] == '0' && end > start + 1) ? NO_MATCH : end;
  }

  /** Appends any digits at {@code start} to {@code prefix}, modulo 2^64, eight at a time. */
  private int scanDigits(int start, long prefix) {
    long number = prefix;
    int end = start;
    int count;
    do {
      long digits = Bytes.getPaddedLong(data, end) ^ ZEROS;
      count = Long.numberOfTrailingZeros(findNonDigits(digits)) >> 3;
      // Two shifts, because Java reduces a shift by 64 to a shift by 0.
      int halfShift = 32 - 4 * count;
      number = number * POWERS_OF_TEN[count] + combineDigits(digits << halfShift << halfShift);
      end += count;
    } while (count == Long.BYTES);
    value = number;
    return end;
  }

  /** Returns the high bit of each byte that exceeds 9. */
  private static long findNonDigits(long digits) {
    return (((digits & ~Bytes.HIGH_BITS) + 0x7676767676767676L) | digits) & Bytes.HIGH_BITS;
  }

  /** Returns the number whose eight digits are the bytes of {@code digits}, lowest byte first. */
  private static long combineDigits(long digits) {
    long pairs = (digits * (10 << 8 | 1)) >>> 8 & 0x00FF00FF00FF00FFL;
    long quads = (pairs * (100 << 16 | 1)) >>> 16 & 0x0000FFFF0000FFFFL;
    return (quads * (10_000L << 32 | 1)) >>> 32;
  }
}
