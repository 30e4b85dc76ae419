package dev.penstock.operator.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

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

  static boolean areEqual(UnsafeBuffer page, int pageOffset, byte[] data, int offset, int length) {
    long difference = 0;
    if (length >= Long.BYTES) {
      int last = length - Long.BYTES;
      for (int i = 0; i < last; i += Long.BYTES) {
        difference |=
            page.getLong(pageOffset + i, LITTLE_ENDIAN) ^ ByteReader.readLong(data, offset + i);
      }
      difference |=
          page.getLong(pageOffset + last, LITTLE_ENDIAN) ^ ByteReader.readLong(data, offset + last);
    } else {
      for (int i = 0; i < length; i++) {
        difference |= page.getByte(pageOffset + i) ^ data[offset + i];
      }
    }
    return difference == 0;
  }

  static void copyBytes(
      byte[] source, int sourceOffset, UnsafeBuffer page, int pageOffset, int length) {
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      int last = length - Long.BYTES;
      page.putLong(pageOffset, ByteReader.readLong(source, sourceOffset), LITTLE_ENDIAN);
      page.putLong(
          pageOffset + last, ByteReader.readLong(source, sourceOffset + last), LITTLE_ENDIAN);
    } else {
      page.putBytes(pageOffset, source, sourceOffset, length);
    }
  }

  static void copyBytes(
      UnsafeBuffer page, int pageOffset, byte[] target, int targetOffset, int length) {
    if (length >= Long.BYTES && length <= 2 * Long.BYTES) {
      int last = length - Long.BYTES;
      ByteWriter.LONGS.set(target, targetOffset, page.getLong(pageOffset, LITTLE_ENDIAN));
      ByteWriter.LONGS.set(
          target, targetOffset + last, page.getLong(pageOffset + last, LITTLE_ENDIAN));
    } else {
      page.getBytes(pageOffset, target, targetOffset, length);
    }
  }

  static int readInt(byte[] data, int offset) {
    return (int) ByteWriter.INTS.get(data, offset);
  }
}
