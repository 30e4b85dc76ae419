package dev.penstock.operator.state;

import java.util.Arrays;

/** Consecutive puts and deletes of one delta, parsed ahead of their lookups. Not thread-safe. */
final class WriteRun {
  /** The value length of a delete. */
  static final int DELETED = -1;

  private static final int MAX_COUNT = TableLookup.CHUNK_SIZE;

  final byte[] data;
  final int[] hashes = new int[MAX_COUNT];
  final int[] keyOffsets = new int[MAX_COUNT];
  final int[] keyLengths = new int[MAX_COUNT];
  final int[] valueOffsets = new int[MAX_COUNT];
  final int[] valueLengths = new int[MAX_COUNT];
  final long[] timesNanos = new long[MAX_COUNT];
  final int[] scratch = new int[MAX_COUNT];
  final int[] loadedAddresses = new int[MAX_COUNT];
  int count;

  WriteRun(byte[] data) {
    this.data = data;
  }

  /** Returns whether write {@code index} would leave the entry at {@code address} as it is. */
  boolean hasSameValue(int index, StateTable table, int address) {
    int length = valueLengths[index];
    return length == table.getValueLength(address)
        && timesNanos[index] == table.getTimeNanos(address)
        && Arrays.equals(
            data,
            valueOffsets[index],
            valueOffsets[index] + length,
            table.readValue(address),
            0,
            length);
  }

  static boolean isWrite(int operation) {
    return operation == DeltaWriter.PUT || operation == DeltaWriter.DELETE;
  }

  /**
   * Reads the next run, whose first operation code {@code input} has passed, and returns the time
   * of its last put.
   */
  long readWrites(ByteReader input, long previousTimeNanos) {
    long timeNanos = previousTimeNanos;
    count = 0;
    while (true) {
      boolean isPut = data[input.getPosition() - 1] == DeltaWriter.PUT;
      keyLengths[count] = input.readLength();
      keyOffsets[count] = input.skipBytes(keyLengths[count]);
      hashes[count] = KeyIndex.hashBytes(data, keyOffsets[count], keyLengths[count]);
      if (isPut) {
        long zigzag = input.readVarint();
        timeNanos += (zigzag >>> 1) ^ -(zigzag & 1);
        timesNanos[count] = timeNanos;
        valueLengths[count] = input.readLength();
        valueOffsets[count] = input.skipBytes(valueLengths[count]);
      } else {
        valueLengths[count] = DELETED;
      }
      if (++count == MAX_COUNT
          || input.getPosition() == data.length
          || !isWrite(data[input.getPosition()])) {
        return timeNanos;
      }
      input.skipBytes(1);
    }
  }
}
