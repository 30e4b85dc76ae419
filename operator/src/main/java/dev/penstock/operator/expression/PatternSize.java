package dev.penstock.operator.expression;

import java.util.ArrayDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Estimates the size of a regular expression from its text. RE2/J expands counted repetitions
 * without a limit, so a pattern of 40 characters can need gigabytes before its size can be read.
 */
final class PatternSize {
  private static final int MAX_INSTRUCTION_COUNT = 400_000;
  private static final int MAX_NESTING_DEPTH = 1000;

  /** The ranges of a Unicode class take as much memory as this many instructions. */
  private static final int UNICODE_CLASS_COUNT = 64;

  private static final Pattern REPETITION = Pattern.compile("\\{([0-9]{1,8})(?:,([0-9]{0,8}))?}");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:\\^?[a-z]{1,8}:]");
  private static final Pattern FLAGS = Pattern.compile("\\(\\?[a-zA-Z-]*+\\)");

  private final String text;
  private final ArrayDeque<Long> countsBeforeGroups = new ArrayDeque<>();
  private int index;
  private long totalCount;
  private long unicodeClassCount;

  /** The size of the operand of a repetition at {@link #index}. */
  private long operandCount;

  private PatternSize(String text) {
    this.text = text;
  }

  /**
   * Returns an upper bound on the instructions of {@code pattern}, up to a small factor.
   *
   * @throws InvalidExpressionException if it is too large
   */
  static long checkInstructionCount(String pattern) {
    PatternSize size = new PatternSize(pattern);
    while (size.index < pattern.length()) {
      size.readToken();
      if (size.totalCount + size.unicodeClassCount * UNICODE_CLASS_COUNT > MAX_INSTRUCTION_COUNT) {
        throw new InvalidExpressionException(
            "the regular expression expands beyond maxInstructionCount="
                + MAX_INSTRUCTION_COUNT
                + ", because nested counted repetitions multiply; use + or * for one of them");
      }
      if (size.countsBeforeGroups.size() > MAX_NESTING_DEPTH) {
        throw new InvalidExpressionException(
            "the groups of the regular expression exceed maxNestingDepth=" + MAX_NESTING_DEPTH);
      }
    }
    return size.totalCount;
  }

  private void readToken() {
    switch (text.charAt(index)) {
      case '(' -> {
        Matcher flags = FLAGS.matcher(text).region(index, text.length());
        if (flags.lookingAt()) {
          index = flags.end();
        } else {
          countsBeforeGroups.push(totalCount);
          addOperand(1);
        }
      }
      case ')' -> {
        addOperand(1);
        operandCount = totalCount - (countsBeforeGroups.isEmpty() ? 0 : countsBeforeGroups.pop());
      }
      case '*', '+', '?' -> {
        index++;
        totalCount++;
        operandCount++;
      }
      case '{' -> readRepetition();
      case '[' -> readClass();
      case '\\' -> readEscape();
      default -> addOperand(1);
    }
  }

  private void readRepetition() {
    Matcher repetition = REPETITION.matcher(text).region(index, text.length());
    if (!repetition.lookingAt()) {
      addOperand(1);
      return;
    }
    long minimum = Long.parseLong(repetition.group(1));
    String upperBound = repetition.group(2);
    long maximum =
        upperBound == null || upperBound.isEmpty() ? minimum : Long.parseLong(upperBound);
    long repeatedCount = operandCount * Math.max(1, maximum) + Math.abs(maximum - minimum);
    totalCount += repeatedCount - operandCount;
    operandCount = repeatedCount;
    index = repetition.end();
  }

  private void readClass() {
    index += text.startsWith("[^", index) ? 2 : 1;
    Matcher namedClass = NAMED_CLASS.matcher(text);
    for (int start = index;
        index < text.length() && (index == start || text.charAt(index) != ']'); ) {
      if (text.charAt(index) == '\\') {
        index += measureEscape();
      } else {
        index = namedClass.region(index, text.length()).lookingAt() ? namedClass.end() : index + 1;
      }
    }
    addOperand(1);
  }

  private void readEscape() {
    if (!text.startsWith("\\Q", index)) {
      addOperand(measureEscape());
      return;
    }
    int end = text.indexOf("\\E", index);
    int literalCount = (end < 0 ? text.length() : end) - index - 2;
    totalCount += literalCount;
    operandCount = literalCount > 0 ? 1 : operandCount;
    index += literalCount + 4;
  }

  /** Returns the length of the escape sequence at {@link #index}. */
  private int measureEscape() {
    boolean isUnicodeClass = text.regionMatches(true, index, "\\p", 0, 2);
    unicodeClassCount += isUnicodeClass ? 1 : 0;
    if ((isUnicodeClass || text.startsWith("\\x", index)) && text.startsWith("{", index + 2)) {
      int end = text.indexOf('}', index);
      return (end < 0 ? text.length() : end + 1) - index;
    }
    return 2;
  }

  private void addOperand(int length) {
    index += length;
    totalCount++;
    operandCount = 1;
  }
}
