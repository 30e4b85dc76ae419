package dev.penstock.core.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Little-endian word access to byte arrays, and tests on the eight bytes of a word at once. */
final class Bytes {
  static final String NUL_PADDING_ERROR =
      "the line has NUL bytes, such as a writer's power loss leaves in a file; remove them";

  static final long LOW_BITS = 0x0101010101010101L;
  static final long HIGH_BITS = 0x8080808080808080L;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // The first minute of the epoch in RFC 3339, with which timestamp caches start.
  static final long EPOCH_YEAR_MONTH = toWord("1970-01-");
  static final long EPOCH_DAY_MINUTE = toWord("01T00:00");

  private Bytes() {}

  static long getLong(byte[] array, int index) {
    return (long) LONG.get(array, index);
  }

  /** Returns the word at {@code index}, with zeros for bytes past the end of the array. */
  static long getPaddedLong(byte[] array, int index) {
    return index >= 0 && index < array.length - 7
        ? getLong(array, index)
        : getPartialLong(array, index);
  }

  private static long getPartialLong(byte[] array, int index) {
    long word = 0;
    for (int i = array.length - 1; i >= index; i--) {
      word = word << 8 | (array[i] & 0xFF);
    }
    return word;
  }

  /** Returns the unsigned byte at {@code index}, or 0 past the end of the array. */
  static int getPaddedByte(byte[] array, int index) {
    return index >= 0 && index < array.length ? array[index] & 0xFF : 0;
  }

  /** Returns the word that holds at most eight ASCII characters. */
  static long toWord(String text) {
    return getPaddedLong(text.getBytes(StandardCharsets.US_ASCII), 0);
  }

  static boolean startsWith(byte[] array, int start, int limit, byte[] prefix) {
    return prefix.length <= limit - start
        && Arrays.equals(array, start, start + prefix.length, prefix, 0, prefix.length);
  }

  static int skipByteOrderMark(byte[] array, int start, int limit) {
    return limit - start >= 3 && (getPaddedLong(array, start) & 0xFFFFFF) == 0xBFBBEF
        ? start + 3
        : start;
  }

  /**
   * Throws if the text at {@code start} has a UTF-16 byte-order mark, or a zero byte as UTF-16 has.
   */
  static void refuseUtf16(byte[] array, int start, int limit) {
    if (limit - start >= 2 && array[start] == 0 && array[start + 1] == 0) {
      throw FormatException.forLine(1, NUL_PADDING_ERROR + ", or save UTF-32 text as UTF-8");
    }
    if (limit - start >= 2
        && (array[start] == 0
            || array[start + 1] == 0
            || ((array[start] ^ array[start + 1]) == 1 && (array[start] | 1) == -1))) {
      throw FormatException.forLine(
          1, "the text is UTF-16; save it as UTF-8, for example with 'iconv -f UTF-16 -t UTF-8'");
    }
  }

  static int countNewlines(byte[] array, int start, int end) {
    int count = 0;
    for (int index = start; index < end; index++) {
      count += array[index] == '\n' ? 1 : 0;
    }
    return count;
  }

  /** Like {@link #matchByte}, for a quote, a backslash or a control character. */
  static long matchJsonSpecial(long word) {
    // Flipping bit 1 maps the quote to 0x20 and the control characters onto themselves.
    long flipped = word ^ (LOW_BITS * 2);
    return ((flipped - LOW_BITS * 0x21) & ~flipped & HIGH_BITS) | matchByte(word, '\\');
  }

  static void putLong(byte[] array, int index, long value) {
    LONG.set(array, index, value);
  }

  /** Returns a word whose lowest set bit is in the first byte of {@code word} equal to value. */
  static long matchByte(long word, char value) {
    long difference = word ^ (LOW_BITS * value);
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  static boolean isAscii(byte[] array, int start, int end) {
    long union = 0;
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      union |= getLong(array, index);
    }
    for (; index < end; index++) {
      union |= array[index];
    }
    return (union & HIGH_BITS) == 0;
  }

  static boolean isUtf8(byte[] array, int start, int end) {
    if (isAscii(array, start, end)) {
      return true;
    }
    for (int index = start; index < end; ) {
      index = array[index] >= 0 ? index + 1 : skipSequence(array, index, end);
      if (index < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index after the multi-byte UTF-8 sequence at {@code start}, or -1. */
  private static int skipSequence(byte[] array, int start, int limit) {
    int length = Integer.numberOfLeadingZeros(~array[start] << 24);
    if (length < 2 || length > 4 || length > limit - start) {
      return -1;
    }
    int codePoint = array[start] & (0x7F >> length);
    for (int i = 1; i < length; i++) {
      if ((array[start + i] & 0xC0) != 0x80) {
        return -1;
      }
      codePoint = codePoint << 6 | (array[start + i] & 0x3F);
    }
    int minimum = length == 2 ? 0x80 : length == 3 ? 0x800 : 0x10000;
    boolean isSurrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    return codePoint < minimum || codePoint > Character.MAX_CODE_POINT || isSurrogate
        ? -1
        : start + length;
  }
}
