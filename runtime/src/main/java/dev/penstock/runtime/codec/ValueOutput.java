package dev.penstock.runtime.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Buffers small values and references large arrays, so that those are copied only once. */
public final class ValueOutput {
  private static final int MIN_REFERENCED_BYTES = 256;
  private static final int MAX_INTEGER_BYTES = 10;

  private record Reference(int position, byte[] bytes) {}

  private final List<Reference> references = new ArrayList<>();
  private byte[] buffer = new byte[128];
  private int size;
  private int referencedBytes;

  public void writeBoolean(boolean value) {
    reserveBytes(1);
    buffer[size++] = (byte) (value ? 1 : 0);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeLong(long value) {
    reserveBytes(MAX_INTEGER_BYTES);
    long zigzag = (value << 1) ^ (value >> 63);
    for (; (zigzag & ~0x7FL) != 0; zigzag >>>= 7) {
      buffer[size++] = (byte) (zigzag | 0x80);
    }
    buffer[size++] = (byte) zigzag;
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  public byte[] toByteArray() {
    ByteBuffer result = ByteBuffer.allocate(size + referencedBytes);
    int position = 0;
    for (Reference reference : references) {
      result.put(buffer, position, reference.position - position).put(reference.bytes);
      position = reference.position;
    }
    return result.put(buffer, position, size - position).array();
  }

  void writeTag(short tag) {
    reserveBytes(Short.BYTES);
    buffer[size++] = (byte) (tag >> 8);
    buffer[size++] = (byte) tag;
  }

  void writeBytes(byte[] bytes) {
    writeLong(bytes.length);
    if (bytes.length >= MIN_REFERENCED_BYTES) {
      references.add(new Reference(size, bytes));
      referencedBytes += bytes.length;
    } else {
      reserveBytes(bytes.length);
      System.arraycopy(bytes, 0, buffer, size, bytes.length);
      size += bytes.length;
    }
  }

  void writeString(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  void writeLongs(long[] values) {
    writeLong(values.length);
    for (long value : values) {
      writeLong(value);
    }
  }

  private void reserveBytes(int byteCount) {
    if (size + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * (size + byteCount));
    }
  }
}
