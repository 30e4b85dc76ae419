package dev.penstock.core.format;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growable byte array that is reused between bodies. Not thread-safe. */
public final class OutputBuffer {
  private byte[] array;
  private int size;
  private @Nullable Consumer<OutputBuffer> drain;

  public OutputBuffer() {
    this(1024);
  }

  public OutputBuffer(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] getArray() {
    return array;
  }

  public int size() {
    return size;
  }

  /**
   * Lets an encoder pass the finished part of a body to {@code consumer} and then overwrite it,
   * which keeps the array in the processor's cache. Null keeps the whole body here.
   */
  public void setDrain(@Nullable Consumer<OutputBuffer> consumer) {
    drain = consumer;
  }

  /** Passes the content to the drain and discards it, if there is a drain. */
  public void drainContent() {
    if (drain != null) {
      drain.accept(this);
      size = 0;
    }
  }

  /** Discards the content and keeps the capacity. */
  public void reset() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  public void writeByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  /** Writes {@code value} in decimal digits. */
  public void writeDecimal(long value) {
    size = ValueWriter.writeInt(value, reserve(ValueWriter.MAX_LENGTH), size);
  }

  /** Returns the content as UTF-8 text. */
  @Override
  public String toString() {
    return new String(array, 0, size, StandardCharsets.UTF_8);
  }

  /** Returns the backing array with room for {@code byteCount} bytes after {@link #size}. */
  byte[] reserve(long byteCount) {
    if (size + byteCount > array.length) {
      int required = Math.toIntExact(size + byteCount);
      array = Arrays.copyOf(array, Math.max(required, 2 * array.length));
    }
    return array;
  }

  /** Publishes bytes that were written directly to the array that {@link #reserve} returned. */
  void setSize(int newSize) {
    size = newSize;
  }

  void writeUnsignedVarint(long value) {
    byte[] target = reserve(10);
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      target[size++] = (byte) (value | 0x80);
    }
    target[size++] = (byte) value;
  }

  /** Writes a zigzag-encoded varint. */
  void writeSignedVarint(long value) {
    writeUnsignedVarint((value << 1) ^ (value >> 63));
  }
}
