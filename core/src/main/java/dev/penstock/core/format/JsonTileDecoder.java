package dev.penstock.core.format;

import dev.penstock.core.format.JsonFastPath.Token;

/**
 * Decodes consecutive objects that have the same fields in the same order, one field at a time. No
 * iteration of its loops waits for the previous one's length. It guesses where the objects start,
 * and keeps those up to the first that differs or does not end where the next one starts. One
 * instance serves one buffer on one thread.
 */
final class JsonTileDecoder {
  private static final int NO_MATCH = ValueScanner.NO_MATCH;
  private static final int MIN_ROW_COUNT = 8;
  private static final int MAX_ROW_COUNT = 128;

  private final JsonFastPath values;
  private final byte[] data;
  private final BatchBuilder builder;
  private final int[] starts = new int[MAX_ROW_COUNT];
  private final int[] positions = new int[MAX_ROW_COUNT];
  private int maxRowCount = MAX_ROW_COUNT;

  /** Input that varies from object to object is left to the caller for ever longer. */
  private int backoffRowCount;

  private int skippedRowCount;

  JsonTileDecoder(JsonFastPath values, byte[] data, BatchBuilder builder) {
    this.values = values;
    this.data = data;
    this.builder = builder;
  }

  /**
   * Appends the rows of the objects from {@code start} on that are separated by the same bytes as
   * the first is from {@code previousEnd}. Returns the index after the last, or -1 if there is none.
   */
  int decodeObjects(int previousEnd, int start, int limit) {
    if (skippedRowCount++ < backoffRowCount) {
      return NO_MATCH;
    }
    Token[] tokens = values.predictObject();
    int guessedCount = tokens == null || start - previousEnd > Long.BYTES ? 0 : guessStarts(tokens, start, limit);
    int count = guessedCount;
    for (int i = 0; tokens != null && i < tokens.length; i++) {
      count = values.decodeValues(tokens[i], positions, count);
    }
    count = countAdjacent(previousEnd, count, limit);
    builder.endRows(count, guessedCount);
    skippedRowCount = 0;
    backoffRowCount = count < MIN_ROW_COUNT ? 4 * backoffRowCount + 2 : 0;
    maxRowCount = Math.clamp(2L * count, MIN_ROW_COUNT, MAX_ROW_COUNT);
    return count == 0 ? NO_MATCH : positions[count - 1];
  }

  private int guessStarts(Token[] tokens, int firstStart, int limit) {
    int minLength = 0;
    for (Token token : tokens) {
      minLength += token.getLength();
    }
    int maxCount = Math.min(maxRowCount, builder.getFreeRowCount());
    int count = 0;
    for (int start = firstStart; start < limit && count < maxCount; count++) {
      starts[count] = start;
      positions[count] = start;
      start = findBrace(start + minLength, limit);
    }
    return count;
  }

  private int findBrace(int start, int limit) {
    for (int position = start; position < limit; position += Long.BYTES) {
      long matches = Bytes.matchByte(Bytes.getPaddedLong(data, position), '{');
      if (matches != 0) {
        return position + (Long.numberOfTrailingZeros(matches) >> 3);
      }
    }
    return limit;
  }

  private int countAdjacent(int previousEnd, int count, int limit) {
    int separatorLength = starts[0] - previousEnd;
    long mask = Bytes.createMask(separatorLength);
    long separator = Bytes.getPaddedLong(data, previousEnd) & mask;
    for (int i = 0, end = previousEnd; i < count; end = positions[i++]) {
      if (positions[i] > limit || end + separatorLength != starts[i] || (Bytes.getPaddedLong(data, end) & mask) != separator) {
        return i;
      }
    }
    return count;
  }
}
