package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.Objects;

/** Reads what a {@link ByteWriter} wrote. Not thread-safe. */
public final class ByteReader {
  private static final byte[] NO_BYTES = {};

  private final byte[] data;
  private int position;

  public ByteReader(byte[] data, int position) {
    this.data = data;
    this.position = position;
  }

  public static long readLong(byte[] data, int offset) {
    return (long) ByteWriter.LONGS.get(data, offset);
  }

  public long readLong() {
    return readLong(data, skipBytes(Long.BYTES));
  }

  public int readByte() {
    return data[position++];
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = data[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int readLength() {
    return Math.toIntExact(readVarint());
  }

  public byte[] readSizedBytes() {
    int length = readLength();
    int offset = skipBytes(length);
    return length == 0 ? NO_BYTES : Arrays.copyOfRange(data, offset, offset + length);
  }

  /** Returns the offset of the first skipped byte. */
  public int skipBytes(int count) {
    Objects.checkFromIndexSize(position, count, data.length);
    position += count;
    return position - count;
  }

  public byte[] getData() {
    return data;
  }

  public int getPosition() {
    return position;
  }
}
