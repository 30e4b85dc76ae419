package dev.penstock.log.storage;

import java.util.Arrays;

/**
 * The offset at which each generation's entries start in one log, in ascending order. Immutable.
 *
 * <p>One process writes all entries of a generation, so two logs that hold an entry with the same
 * generation and offset are equal up to and including that entry.
 */
public record GenerationHistory(long[] generations, long[] startOffsets) {
  static final GenerationHistory EMPTY = new GenerationHistory(new long[0], new long[0]);

  /** The generation of an offset that the history does not cover. */
  public static final long NO_GENERATION = -1;

  public long getGenerationAt(long offset) {
    int index = countStartsBelow(offset + 1) - 1;
    return index < 0 ? NO_GENERATION : generations[index];
  }

  public long getLastGeneration() {
    return generations.length == 0 ? NO_GENERATION : generations[generations.length - 1];
  }

  /** Returns the end of the entries of {@code generation}, or 0 if the log has none. */
  public long getEndOf(long generation, long logEndOffset) {
    int index = Arrays.binarySearch(generations, generation);
    if (index < 0) {
      return 0;
    }
    return index + 1 < generations.length ? startOffsets[index + 1] : logEndOffset;
  }

  GenerationHistory addGeneration(long generation, long startOffset) {
    long[] newGenerations = Arrays.copyOf(generations, generations.length + 1);
    long[] newStartOffsets = Arrays.copyOf(startOffsets, generations.length + 1);
    newGenerations[generations.length] = generation;
    newStartOffsets[generations.length] = startOffset;
    return new GenerationHistory(newGenerations, newStartOffsets);
  }

  /** Keeps the generations of the entries from {@code startOffset - 1} to {@code endOffset}. */
  GenerationHistory retainRange(long startOffset, long endOffset) {
    int from = Math.max(0, countStartsBelow(startOffset) - 1);
    int to = Math.max(from, countStartsBelow(endOffset));
    return new GenerationHistory(
        Arrays.copyOfRange(generations, from, to), Arrays.copyOfRange(startOffsets, from, to));
  }

  private int countStartsBelow(long offset) {
    int index = Arrays.binarySearch(startOffsets, offset);
    return index < 0 ? -index - 1 : index;
  }
}
