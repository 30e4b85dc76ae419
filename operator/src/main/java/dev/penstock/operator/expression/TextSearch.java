package dev.penstock.operator.expression;

/**
 * Finds the occurrences of one substring in time linear in the text. The searches of the JDK and of
 * cel-java take the product of both lengths in the worst case.
 */
final class TextSearch {
  /** Up to this length of the substring, the simple search is faster and its worst case small. */
  static final int MAX_SIMPLE_LENGTH = 16;

  private final String part;

  /** For each prefix of a long substring, the length of its longest proper prefix and suffix. */
  private final int[] borders;

  TextSearch(String part) {
    this.part = part;
    borders = new int[part.length() > MAX_SIMPLE_LENGTH ? part.length() : 0];
    for (int i = 1; i < borders.length; i++) {
      borders[i] = extendMatch(borders[i - 1], part.charAt(i));
    }
  }

  /** Returns the first occurrence that starts at or after {@code fromIndex}, or -1. */
  int findFirst(String text, int fromIndex) {
    if (borders.length == 0) {
      return text.indexOf(part, fromIndex);
    }
    for (int i = fromIndex, length = 0; i < text.length(); i++) {
      length = extendMatch(length, text.charAt(i));
      if (length == part.length()) {
        return i + 1 - length;
      }
    }
    return -1;
  }

  /** Returns the last occurrence that starts at or before {@code maxIndex}, or -1. */
  int findLast(String text, int maxIndex) {
    if (borders.length == 0) {
      return text.lastIndexOf(part, maxIndex);
    }
    int start = -1;
    for (int i = 0, length = 0; i < Math.min(text.length(), maxIndex + part.length()); i++) {
      length = extendMatch(length, text.charAt(i));
      if (length == part.length()) {
        start = i + 1 - length;
        length = borders[length - 1];
      }
    }
    return start;
  }

  private int extendMatch(int matchedLength, char next) {
    int length = matchedLength;
    while (length > 0 && part.charAt(length) != next) {
      length = borders[length - 1];
    }
    return part.charAt(length) == next ? length + 1 : 0;
  }
}
