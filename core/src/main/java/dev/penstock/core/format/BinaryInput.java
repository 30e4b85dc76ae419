package dev.penstock.core.format;

import java.util.Arrays;

/** Bounds-checked reads from untrusted bytes. Not thread-safe. */
final class BinaryInput {
  private final byte[] array;
  private final int end;
  private int position;
  private long remainingRowCount = Long.MAX_VALUE;
  private boolean truncated;

  BinaryInput(byte[] array, int offset, int length) {
    this.array = array;
    position = offset;
    end = offset + length;
  }

  static FormatException createError(String cause) {
    return new FormatException("Invalid binary data: " + cause);
  }

  byte[] getArray() {
    return array;
  }

  /** Returns whether a read has failed for lack of bytes. */
  boolean isTruncated() {
    return truncated;
  }

  int getRemaining() {
    return end - position;
  }

  /** Consumes {@code byteCount} bytes and returns the index of the first in {@link #getArray}. */
  int skip(long byteCount) {
    if (byteCount < 0 || byteCount > getRemaining()) {
      truncated = byteCount > 0;
      throw createError(
          "truncated: expected %d bytes, found %d".formatted(byteCount, getRemaining()));
    }
    int start = position;
    position += (int) byteCount;
    return start;
  }

  /** Consumes {@code expected} if it comes next. */
  boolean skipIfNext(byte[] expected) {
    if (!Bytes.startsWith(array, position, end, expected)) {
      return false;
    }
    position += expected.length;
    return true;
  }

  int readByte() {
    return array[skip(1)] & 0xFF;
  }

  byte[] readBytes(long length) {
    int start = skip(length);
    return Arrays.copyOfRange(array, start, position);
  }

  long readUnsignedVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw createError("a varint exceeds 10 bytes");
  }

  long readSignedVarint() {
    long zigzag = readUnsignedVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads an unsigned varint that must not exceed {@code maximum}. */
  int readBounded(String name, int maximum) {
    long value = readUnsignedVarint();
    if (value < 0 || value > maximum) {
      throw createError("%s=%s exceeds %d".formatted(name, Long.toUnsignedString(value), maximum));
    }
    return (int) value;
  }

  void expectVersion(int expected) {
    int version = readByte();
    if (version != expected) {
      throw createError("unsupported version=%d, expected %d".formatted(version, expected));
    }
  }

  void expectEnd() {
    if (position != end) {
      throw createError(getRemaining() + " bytes follow the end");
    }
  }

  /** Sets the number of further rows that the {@link DecodeLimit} allows. */
  void setRowLimit(long rowCount) {
    remainingRowCount = rowCount;
  }

  /** Counts rows against the row limit, before they are allocated. */
  void countRows(int rowCount) {
    remainingRowCount -= rowCount;
    if (remainingRowCount < 0) {
      throw new DecodeLimit.ExceededException();
    }
  }
}
