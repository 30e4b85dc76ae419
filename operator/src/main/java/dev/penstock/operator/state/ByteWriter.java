package dev.penstock.operator.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** A growable little-endian buffer. Not thread-safe. */
public final class ByteWriter {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] data;
  private int length;

  public ByteWriter(int capacity) {
    data = new byte[capacity];
  }

  public void writeByte(int value) {
    reserve(1);
    data[length++] = (byte) value;
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    LONGS.set(data, length, value);
    length += Long.BYTES;
  }

  /** Writes {@code value} as an unsigned LEB128 integer. */
  public void writeVarint(long value) {
    reserve(10);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      data[length++] = (byte) (value | 0x80);
    }
    data[length++] = (byte) value;
  }

  public void writeBytes(byte[] source, int offset, int count) {
    reserve(count);
    ShortBytes.copyBytes(source, offset, data, length, count);
    length += count;
  }

  void writeBytes(UnsafeBuffer page, int offset, int count) {
    reserve(count);
    ShortBytes.copyBytes(page, offset, data, length, count);
    length += count;
  }

  /** Writes {@code count} as a varint, and then the bytes. */
  public void writeSizedBytes(byte[] source, int offset, int count) {
    writeVarint(count);
    writeBytes(source, offset, count);
  }

  /** Returns the backing array, which the next write may replace. */
  public byte[] getData() {
    return data;
  }

  public int getLength() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(data, length);
  }

  /** Appends {@code count} undefined bytes, and returns their offset in {@link #getData}. */
  int skipBytes(int count) {
    reserve(count);
    length += count;
    return length - count;
  }

  private void reserve(int count) {
    if (count > data.length - length) {
      data = Arrays.copyOf(data, Math.max(2 * data.length, Math.addExact(length, count)));
    }
  }
}
