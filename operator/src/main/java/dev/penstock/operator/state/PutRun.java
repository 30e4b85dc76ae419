package dev.penstock.operator.state;

/** Consecutive puts of one delta, parsed ahead of their lookups. Not thread-safe. */
final class PutRun {
  private static final int MAX_COUNT = 64;

  final byte[] data;
  final int[] hashes = new int[MAX_COUNT];
  final int[] keyOffsets = new int[MAX_COUNT];
  final int[] keyLengths = new int[MAX_COUNT];
  final int[] valueOffsets = new int[MAX_COUNT];
  final int[] valueLengths = new int[MAX_COUNT];
  final long[] timesNanos = new long[MAX_COUNT];
  final int[] scratch = new int[MAX_COUNT];
  int count;

  PutRun(byte[] data) {
    this.data = data;
  }

  /**
   * Reads the next run, whose first operation code {@code input} has passed, and returns the time
   * of its last put.
   */
  long readPuts(ByteReader input, long previousTimeNanos) {
    long timeNanos = previousTimeNanos;
    count = 0;
    while (true) {
      keyLengths[count] = input.readLength();
      keyOffsets[count] = input.skipBytes(keyLengths[count]);
      hashes[count] = KeyIndex.hashBytes(data, keyOffsets[count], keyLengths[count]);
      long zigzag = input.readVarint();
      timeNanos += (zigzag >>> 1) ^ -(zigzag & 1);
      timesNanos[count] = timeNanos;
      valueLengths[count] = input.readLength();
      valueOffsets[count] = input.skipBytes(valueLengths[count]);
      if (++count == MAX_COUNT
          || input.getPosition() == data.length
          || data[input.getPosition()] != DeltaWriter.PUT) {
        return timeNanos;
      }
      input.skipBytes(1);
    }
  }
}
