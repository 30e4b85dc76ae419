package dev.penstock.operator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The keys of a chunk that the active generation lacks, until each is resolved. */
final class KeyMisses {
  private final byte[] data;
  private final int[] indexes;
  private final int[] hashes;
  private final int[] offsets;
  private final int[] lengths;
  private final int[] candidates;
  private final LongConsumer loadCheck;
  private int count;
  private long loadedBytes;

  KeyMisses(byte[] data, int capacity) {
    this(data, capacity, _ -> {});
  }

  /** {@code loadCheck} gets the total size of these keys' values before each is loaded. */
  KeyMisses(byte[] data, int capacity, LongConsumer loadCheck) {
    this.loadCheck = loadCheck;
    this.data = data;
    indexes = new int[capacity];
    hashes = new int[capacity];
    offsets = new int[capacity];
    lengths = new int[capacity];
    candidates = new int[capacity];
  }

  /** Adds a key whose address belongs at {@code index}, unless {@code newer} has deleted it. */
  void addKey(Generation newer, int index, int hash, int offset, int length) {
    if (!newer.isDeleted(hash, data, offset, length)) {
      indexes[count] = index;
      hashes[count] = hash;
      offsets[count] = offset;
      lengths[count++] = length;
    }
  }

  int getCount() {
    return count;
  }

  /** Removes the keys that {@code frozen} has an entry or a deletion for. */
  void resolveInMemory(Generation frozen, Generation active, int[] addresses) {
    // These loops overlap the cache misses. Their results are only hints.
    for (int i = 0; i < count; i++) {
      candidates[i] = frozen.directory.getHomeAddress(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      candidates[i] = frozen.directory.findCandidate(hashes[i]);
    }
    frozen.pages.prefetchEntries(candidates, 0, count);
    int previousCount = count;
    count = 0;
    for (int i = 0; i < previousCount; i++) {
      int address =
          candidates[i] == StateTable.ABSENT
              ? StateTable.ABSENT
              : frozen.findAddress(hashes[i], data, offsets[i], lengths[i]);
      if (address == StateTable.ABSENT) {
        addKey(frozen, indexes[i], hashes[i], offsets[i], lengths[i]);
      } else {
        addresses[indexes[i]] = loadEntry(active, i, frozen.encodeValue(address));
      }
    }
  }

  void resolveOnDisk(StateDisk.SortedFileMap map, Generation active, int[] addresses) {
    List<byte[]> keys = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      keys.add(DiskKeys.encodeKey(false, hashes[i], data, offsets[i], lengths[i]));
    }
    map.readValues(keys, (value, i) -> addresses[indexes[i]] = loadEntry(active, i, value));
  }

  /** A delta can name a key twice. */
  private int loadEntry(Generation active, int i, byte[] encodedValue) {
    loadedBytes += encodedValue.length;
    loadCheck.accept(loadedBytes);
    int address = active.findAddress(hashes[i], data, offsets[i], lengths[i]);
    return address != StateTable.ABSENT
        ? address
        : active.loadEntry(hashes[i], data, offsets[i], lengths[i], encodedValue);
  }
}
