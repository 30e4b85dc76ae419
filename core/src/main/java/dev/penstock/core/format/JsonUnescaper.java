package dev.penstock.core.format;

/** Converts JSON strings with escapes to UTF-8 in a reused buffer. Not thread-safe. */
final class JsonUnescaper {
  private static final int NO_MATCH = ValueScanner.NO_MATCH;
  private static final int UNICODE_ESCAPE_LENGTH = 6;

  private final byte[] data;
  private final OutputBuffer text = new OutputBuffer(256);

  JsonUnescaper(byte[] data) {
    this.data = data;
  }

  /** Returns the content of the string that {@link #scanString} last matched. */
  OutputBuffer getText() {
    return text;
  }

  /** Returns the index after the string at {@code start}, or -1 if it is not valid. */
  int scanString(int start, int limit) {
    if (Bytes.getPaddedByte(data, start) != '"') {
      return NO_MATCH;
    }
    text.reset();
    int position = start + 1;
    while (position != NO_MATCH && position < limit) {
      long word = Bytes.getPaddedLong(data, position);
      int plainCount = Long.numberOfTrailingZeros(Bytes.matchJsonSpecial(word)) >> 3;
      Bytes.putLong(text.reserve(Long.BYTES), text.size(), word);
      text.setSize(text.size() + plainCount);
      position += plainCount;
      if (plainCount < Long.BYTES) {
        int special = Bytes.getPaddedByte(data, position);
        if (special == '"') {
          return Bytes.isUtf8(data, start, position) ? position + 1 : NO_MATCH;
        }
        position = special == '\\' ? scanEscape(position) : NO_MATCH;
      }
    }
    return NO_MATCH;
  }

  private int scanEscape(int start) {
    int letter = Bytes.getPaddedByte(data, start + 1);
    if (letter == 'u') {
      return scanCodePoint(start);
    }
    int index = "\"\\/nrtbf".indexOf(letter);
    if (index < 0) {
      return NO_MATCH;
    }
    text.writeByte("\"\\/\n\r\t\b\f".charAt(index));
    return start + 2;
  }

  private int scanCodePoint(int start) {
    int codePoint = parseCodeUnit(start);
    int end = start + UNICODE_ESCAPE_LENGTH;
    if (codePoint < 0) {
      return NO_MATCH;
    }
    if (Character.isSurrogate((char) codePoint)) {
      int low = parseCodeUnit(end);
      if (low < 0 || !Character.isSurrogatePair((char) codePoint, (char) low)) {
        return NO_MATCH;
      }
      codePoint = Character.toCodePoint((char) codePoint, (char) low);
      end += UNICODE_ESCAPE_LENGTH;
    }
    int continuationCount =
        codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    int leadingBits = continuationCount == 0 ? 0 : 0xFF80 >> continuationCount;
    text.writeByte(leadingBits | codePoint >> (6 * continuationCount));
    for (int i = continuationCount - 1; i >= 0; i--) {
      text.writeByte(0x80 | (codePoint >> (6 * i) & 0x3F));
    }
    return end;
  }

  /** Returns the value of the Unicode escape at {@code start}, or a negative number. */
  private int parseCodeUnit(int start) {
    if (Bytes.getPaddedByte(data, start) != '\\' || Bytes.getPaddedByte(data, start + 1) != 'u') {
      return NO_MATCH;
    }
    int unit = 0;
    for (int i = 2; i < UNICODE_ESCAPE_LENGTH; i++) {
      unit = unit << 4 | Character.digit(Bytes.getPaddedByte(data, start + i), 16);
    }
    return unit;
  }
}
