package dev.penstock.operator.state;

import java.nio.charset.StandardCharsets;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a delta: a version byte, and then operations. {@code SELECT name} names the table of the
 * operations that follow it: {@code PUT key time value} and {@code DELETE key}. {@code DROP name}
 * removes a table. Names, keys and values have a varint length. A time is the zigzag varint of its
 * difference from the previous time in the delta.
 */
final class DeltaWriter {
  static final int VERSION = 1;
  static final int SELECT = 1;
  static final int PUT = 2;
  static final int DELETE = 3;
  static final int DROP = 4;

  private static final int MAX_RETAINED_BYTES = 256 << 10;

  private ByteWriter output = new ByteWriter(64);
  private @Nullable String selectedTable;
  private long previousTimeNanos;
  private int deleteBytes;

  void writePut(String tableName, EntryPages pages, int address) {
    selectTable(tableName);
    UnsafeBuffer page = pages.getPage(address);
    int keyOffset = pages.getKeyOffset(address);
    int keyLength = pages.getKeyLength(address);
    int valueLength = pages.getValueLength(address);
    long difference = pages.getTimeNanos(address) - previousTimeNanos;
    previousTimeNanos += difference;
    if (difference == 0 && (keyLength | valueLength) < 0x80) {
      // The usual case, in which each varint is one byte.
      int offset = output.skipBytes(keyLength + valueLength + 4);
      byte[] data = output.getData();
      data[offset] = PUT;
      data[offset + 1] = (byte) keyLength;
      ShortBytes.copyBytes(page, keyOffset, data, offset + 2, keyLength);
      data[offset + keyLength + 2] = 0;
      data[offset + keyLength + 3] = (byte) valueLength;
      ShortBytes.copyBytes(page, keyOffset + keyLength, data, offset + keyLength + 4, valueLength);
    } else {
      writeKey(tableName, PUT, pages, address);
      output.writeVarint(difference << 1 ^ difference >> 63);
      output.writeVarint(valueLength);
      output.writeBytes(page, keyOffset + keyLength, valueLength);
    }
  }

  /** Writes the entry at {@code address} with another value. */
  void writePut(String tableName, EntryPages pages, int address, ByteWriter value) {
    long difference = pages.getTimeNanos(address) - previousTimeNanos;
    previousTimeNanos += difference;
    writeKey(tableName, PUT, pages, address);
    output.writeVarint(difference << 1 ^ difference >> 63);
    output.writeSizedBytes(value.getData(), 0, value.getLength());
  }

  void writeDelete(String tableName, EntryPages pages, int address) {
    int start = output.getLength();
    writeKey(tableName, DELETE, pages, address);
    deleteBytes += output.getLength() - start;
  }

  void writeDrop(String tableName) {
    writeName(DROP, tableName);
    selectedTable = null;
  }

  int getLength() {
    return output.getLength();
  }

  /** Returns the part of {@link #getLength} that deletes keys. */
  int getDeleteBytes() {
    return deleteBytes;
  }

  /** Returns the rest of {@link #getLength}. */
  int getPutBytes() {
    return output.getLength() - deleteBytes;
  }

  byte[] drainBytes() {
    byte[] delta = output.toByteArray();
    output.clear();
    if (delta.length > MAX_RETAINED_BYTES) {
      output = new ByteWriter(MAX_RETAINED_BYTES);
    }
    selectedTable = null;
    previousTimeNanos = 0;
    deleteBytes = 0;
    return delta;
  }

  private void selectTable(String tableName) {
    if (!tableName.equals(selectedTable)) {
      writeName(SELECT, tableName);
      selectedTable = tableName;
    }
  }

  private void writeKey(String tableName, int operation, EntryPages pages, int address) {
    selectTable(tableName);
    output.writeByte(operation);
    output.writeVarint(pages.getKeyLength(address));
    output.writeBytes(
        pages.getPage(address), pages.getKeyOffset(address), pages.getKeyLength(address));
  }

  private void writeName(int operation, String tableName) {
    if (output.getLength() == 0) {
      output.writeByte(VERSION);
    }
    byte[] name = tableName.getBytes(StandardCharsets.UTF_8);
    output.writeByte(operation);
    output.writeSizedBytes(name, 0, name.length);
  }
}
