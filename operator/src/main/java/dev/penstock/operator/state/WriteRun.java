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
  private boolean hasSameValue(int index, StateTable table, int address) {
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

  /** Copies the spilled entries of the keys of this run into memory, with one read. */
  void loadEntries(StateTable table) {
    Generation active = table.getActive();
    SpilledEntries spilled = table.getSpilled();
    if (spilled != null) {
      KeyMisses misses = new KeyMisses(data, count);
      for (int i = 0; i < count; i++) {
        if (active.findAddress(hashes[i], data, keyOffsets[i], keyLengths[i])
            == StateTable.ABSENT) {
          misses.addKey(active, i, hashes[i], keyOffsets[i], keyLengths[i]);
        }
      }
      Arrays.fill(loadedAddresses, StateTable.ABSENT);
      spilled.loadEntries(active, misses, loadedAddresses);
    }
  }

  /** Applies the puts and deletes to {@code table}, in order. */
  void applyWrites(StateTable table) {
    Generation active = table.getActive();
    SpilledEntries spilled = table.getSpilled();
    int[] addresses = scratch;
    HashDirectory directory = active.directory;
    EntryPages pages = active.pages;
    // As in TableLookup, these loops overlap the cache misses. Their results are only hints.
    for (int i = 0; i < count; i++) {
      addresses[i] = directory.getHomeAddress(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      addresses[i] = directory.findCandidate(hashes[i]);
    }
    pages.prefetchEntries(addresses, 0, count);
    loadEntries(table);
    for (int i = 0; i < count; i++) {
      int hash = hashes[i];
      int keyOffset = keyOffsets[i];
      int keyLength = keyLengths[i];
      int valueLength = valueLengths[i];
      int address = addresses[i];
      if (address == StateTable.ABSENT
          || pages.isFree(address)
          || !pages.hasKey(address, data, keyOffset, keyLength)) {
        address = active.findAddress(hash, data, keyOffset, keyLength);
      }
      if (address == StateTable.ABSENT
          && spilled != null
          && loadedAddresses[i] != StateTable.ABSENT) {
        // An earlier write of the same key in this run has unloaded or deleted it.
        address = table.findAddress(Arrays.copyOfRange(data, keyOffset, keyOffset + keyLength));
      }
      if (spilled != null
          && address != StateTable.ABSENT
          && address == loadedAddresses[i]
          && !pages.isMarked(address)
          && hasSameValue(i, table, address)) {
        // A checkpoint repeats every spilled entry, which must not displace the busy ones.
        active.removeEntry(hash, address);
      } else if (valueLength != DELETED) {
        address = table.reserveEntry(address, hash, data, keyOffset, keyLength, valueLength);
        table.writeValue(address, hash, timesNanos[i], data, valueOffsets[i], valueLength);
      } else if (address != StateTable.ABSENT) {
        table.removeEntry(hash, address);
      }
    }
  }
}
