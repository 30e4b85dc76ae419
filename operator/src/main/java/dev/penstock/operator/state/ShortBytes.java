package dev.penstock.operator.state;

import java.util.Arrays;

/** Compares and copies byte ranges. Up to 16 bytes take two overlapping words instead of a call. */
final class ShortBytes {
  private ShortBytes() {}

  static boolean areEqual(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      int last = length - Long.BYTES;
      return ((ByteReader.readLong(left, leftOffset) ^ ByteReader.readLong(right, rightOffset))
              | (ByteReader.readLong(left, leftOffset + last)
                  ^ ByteReader.readLong(right, rightOffset + last)))
          == 0;
    }
    if (length >= Integer.BYTES && length < Long.BYTES) {
      int last = length - Integer.BYTES;
      return ((readInt(left, leftOffset) ^ readInt(right, rightOffset))
              | (readInt(left, leftOffset + last) ^ readInt(right, rightOffset + last)))
          == 0;
    }
    return Arrays.equals(
        left, leftOffset, leftOffset + length, right, rightOffset, rightOffset + length);
  }

  /** The ranges must not overlap. */
  static void copyBytes(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      int last = length - Long.BYTES;
      ByteWriter.LONGS.set(target, targetOffset, ByteReader.readLong(source, sourceOffset));
      ByteWriter.LONGS.set(
          target, targetOffset + last, ByteReader.readLong(source, sourceOffset + last));
    } else {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
    }
  }

  static int readInt(byte[] data, int offset) {
    return (int) ByteWriter.INTS.get(data, offset);
  }
}
