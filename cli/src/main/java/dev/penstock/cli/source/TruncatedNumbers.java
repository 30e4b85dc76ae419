package dev.penstock.cli.source;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Detects a last line that ends inside a number which its writer formats with a fixed length. */
final class TruncatedNumbers {
  private static final int SAMPLE_LINE_COUNT = 8;

  /** Decimals after a point, those after a comma that is no delimiter, or epoch nanoseconds. */
  private static final Pattern LAST_DIGITS =
      Pattern.compile("(?:\\d\\.|[;\\t|]-?\\d{1,19},| (?=\\d{19}$))(\\d{1,19})$");

  /** An empty or textual last value is a null of a finished file. */
  private static final Pattern NUMBER_END = Pattern.compile("\\d\\.?$");

  private TruncatedNumbers() {}

  /** {@code tail} is the end of a file whose last line has no line end. */
  static boolean endsInsideNumber(String tail) {
    List<String> lines = tail.lines().toList();
    if (lines.size() <= SAMPLE_LINE_COUNT || !NUMBER_END.matcher(lines.getLast()).find()) {
      return false;
    }
    List<String> samples =
        lines.subList(lines.size() - 1 - SAMPLE_LINE_COUNT, lines.size() - 1).stream()
            .map(TruncatedNumbers::findLastDigits)
            .toList();
    int length = samples.getFirst().length();
    // Only a fixed format writes a trailing zero.
    return samples.stream().allMatch(digits -> digits.length() == length)
        && samples.stream().anyMatch(digits -> digits.endsWith("0"))
        && findLastDigits(lines.getLast()).length() < length;
  }

  private static String findLastDigits(String line) {
    Matcher matcher = LAST_DIGITS.matcher(line);
    return matcher.find() ? matcher.group(1) : "";
  }
}
