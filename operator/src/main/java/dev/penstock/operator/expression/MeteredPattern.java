package dev.penstock.operator.expression;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.penstock.operator.WorkMeter;
import java.util.stream.IntStream;

/** A regular expression whose size is checked before it is compiled, and whose search can stop. */
final class MeteredPattern {
  /** The memory of a compiled instruction and of its share of the matcher. */
  private static final int BYTES_PER_INSTRUCTION = 80;

  private static final int COMPILATION_COST_PER_INSTRUCTION = 200;
  private static final int COMPILATION_COST_PER_CHARACTER = 500;

  /** In the worst case every instruction is active at every character. */
  private static final int SEARCH_COST_PER_INSTRUCTION = 2;

  private static final int SEARCH_COST_PER_CHARACTER = 20;

  /** Ignoring case, the compiler visits each of up to 66,000 characters in a range. */
  private static final int COMPILATION_COST_PER_FOLDED_RANGE = 1_000_000;

  static {
    CaseOrbits.closeOrbits();
  }

  private final Pattern pattern;
  private final long characterCost;

  /**
   * Compiles {@code text}.
   *
   * @throws InvalidExpressionException if it is invalid or too large
   */
  MeteredPattern(String text) {
    long instructionCount = PatternSize.checkInstructionCount(text);
    WorkMeter.chargeCost(
        instructionCount * COMPILATION_COST_PER_INSTRUCTION
            + (long) text.length() * COMPILATION_COST_PER_CHARACTER
            + countWideRanges(text) * COMPILATION_COST_PER_FOLDED_RANGE);
    try {
      pattern = Pattern.compile(text);
    } catch (PatternSyntaxException e) {
      throw new InvalidExpressionException(e.getMessage());
    }
    characterCost =
        SEARCH_COST_PER_CHARACTER + (long) SEARCH_COST_PER_INSTRUCTION * pattern.programSize();
  }

  /** Returns an upper bound on the case-insensitive ranges that end beyond U+00FF. */
  private static long countWideRanges(String text) {
    if (!text.contains("(?")) {
      return 0;
    }
    return IntStream.range(1, text.length())
        .filter(
            i -> text.charAt(i - 1) == '-' && (text.charAt(i) > 0xFF || text.startsWith("\\x{", i)))
        .count();
  }

  /** Returns the size that {@code text} will have when it is compiled, up to a small factor. */
  static long estimateSizeBytes(String text) {
    return BYTES_PER_INSTRUCTION * PatternSize.checkInstructionCount(text);
  }

  int getInstructionCount() {
    return pattern.programSize();
  }

  long getSizeBytes() {
    return (long) BYTES_PER_INSTRUCTION * pattern.programSize();
  }

  boolean containsMatch(String text, WorkMeter meter) {
    long cost = (text.length() + 1) * characterCost;
    if (cost > WorkMeter.CHECK_INTERVAL_COST) {
      return pattern.matcher(new MeteredText(text, meter, characterCost)).find();
    }
    meter.addCost(cost);
    return pattern.matcher(text).find();
  }

  /** Charges for each character as the matcher reads it. */
  private record MeteredText(String text, WorkMeter meter, long characterCost)
      implements CharSequence {
    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      meter.addCost(characterCost);
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
