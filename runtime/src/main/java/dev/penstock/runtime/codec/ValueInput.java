package dev.penstock.runtime.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Reads what {@link ValueOutput} writes, and advances a buffer. */
public final class ValueInput {
  private final ByteBuffer buffer;

  public ValueInput(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public boolean readBoolean() {
    return buffer.get() != 0;
  }

  public int readInt() {
    return (int) readLong();
  }

  public long readLong() {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = buffer.get();
      zigzag |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new IllegalArgumentException("Integer is longer than 10 bytes");
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  short readTag() {
    return (short) ((buffer.get() << 8) | (buffer.get() & 0xFF));
  }

  /** Reads an element count. Each element takes at least a byte, which bounds allocation. */
  int readCount() {
    long count = readLong();
    if (count < 0 || count > buffer.remaining()) {
      throw new IllegalArgumentException(
          "Invalid count=" + count + " with remainingBytes=" + buffer.remaining());
    }
    return (int) count;
  }

  byte[] readBytes() {
    byte[] bytes = new byte[readCount()];
    buffer.get(bytes);
    return bytes;
  }

  String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  long[] readLongs() {
    long[] values = new long[readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = readLong();
    }
    return values;
  }
}
