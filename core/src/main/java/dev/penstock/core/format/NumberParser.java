package dev.penstock.core.format;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses numbers with a decimal point or comma and with digit grouping. */
final class NumberParser {
  private static final int MAX_LENGTH = 400;
  private static final Pattern WITH_POINT = createPattern("\\.", ",");
  private static final Pattern WITH_COMMA = createPattern(",", "\\.");
  private static final Pattern NON_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

  private NumberParser() {}

  private static Pattern createPattern(String separator, String grouping) {
    return Pattern.compile(
        "[+\\-\\u2212]?(?:(?:\\d+|[1-9]\\d{0,2}([%2$s'\\u2019\\h])\\d{3}(?:\\1\\d{3})*)(?:%1$s\\d*)?|%1$s\\d+)(?:[eE][+-]?\\d{1,4})?"
            .formatted(separator, grouping));
  }

  /** Returns {@code text} in Java's syntax, or null if it is no number with this separator. */
  static @Nullable String normalize(String text, char decimalSeparator) {
    Pattern pattern = decimalSeparator == '.' ? WITH_POINT : WITH_COMMA;
    if (text.length() > MAX_LENGTH || !pattern.matcher(text).matches()) {
      return null;
    }
    StringBuilder normalized = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == decimalSeparator) {
        normalized.append('.');
      } else if (next == '-' || next == '\u2212') {
        normalized.append('-');
      } else if (Character.isLetterOrDigit(next)) {
        normalized.append(next);
      }
    }
    return normalized.toString();
  }

  /** Returns the only decimal separator with which {@code text} is a number, or null. */
  static @Nullable Character findDecimalSeparator(String text) {
    boolean withPoint = normalize(text, '.') != null;
    boolean withComma = normalize(text, ',') != null;
    if (withPoint == withComma) {
      return null;
    }
    return withPoint ? '.' : ',';
  }

  static boolean isNonFinite(String text) {
    return NON_FINITE.matcher(text).matches();
  }

  /** Returns the bits of {@code number}, which is in Java's syntax or {@link #isNonFinite}. */
  static long parseDoubleBits(String number, DecodeOptions options) throws InvalidValueException {
    if (!isNonFinite(number)) {
      double value = Double.parseDouble(number);
      if (Double.isInfinite(value)) {
        throw new InvalidValueException("outside the range of a double");
      }
      return Double.doubleToRawLongBits(value);
    }
    checkNonFiniteAllowed(options);
    double infinity = number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    return Double.doubleToRawLongBits(
        number.toLowerCase(Locale.ROOT).endsWith("nan") ? Double.NaN : infinity);
  }

  static void checkNonFiniteAllowed(DecodeOptions options) throws InvalidValueException {
    if (!options.allowNonFinite()) {
      throw new InvalidValueException(
          "not a finite number; set the option allowNonFinite to keep it, or in CSV list it in"
              + " the option nullValues");
    }
  }

  /** Returns {@code number}, which is in Java's syntax and may have a fraction of zeros. */
  static long parseInt(String number) throws InvalidValueException {
    if (number.contains("e") || number.contains("E")) {
      throw new InvalidValueException("expected an int; exponent notation may have lost digits");
    }
    try {
      BigDecimal value = new BigDecimal(number);
      if (value.scale() > 0 && value.stripTrailingZeros().scale() > 0) {
        throw new InvalidValueException("expected type int, found a number with a fraction");
      }
      return value.longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidValueException("expected an int, a whole number that fits in 64 bits");
    }
  }
}
