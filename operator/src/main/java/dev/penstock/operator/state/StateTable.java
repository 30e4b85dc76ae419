package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Maps key bytes to a time and value bytes. An entry is named by its address, which is valid until
 * that entry is written or deleted. Confined to its store's thread.
 */
public final class StateTable {
  /** The address of a key that has no entry. */
  public static final int ABSENT = 0;

  /** The scan position after the last entry. A scan starts at 0. */
  public static final long END = HashDirectory.END;

  /** Ends the name of a table whose values have their count of open windows in the second byte. */
  public static final String WINDOW_LAYOUT = "windows";

  private static final int DELTA_OVERHEAD_BYTES = 8;

  private final String name;
  private final DeltaWriter delta;
  private final UndoLog undoLog;
  private final EntryPages pages = new EntryPages();
  private final HashDirectory directory = new HashDirectory();
  private final Sweep sweep = new Sweep(directory);

  /** The entries that have open windows; always empty in a table of another step. */
  private final HashDirectory openDirectory = new HashDirectory();

  private final Sweep openSweep = new Sweep(openDirectory);
  private final boolean holdsWindows;
  private final Map<String, Long> scanPositions = new HashMap<>();
  private long keyCount;
  private long sizeBytes;
  private long openKeyCount;

  StateTable(String name, DeltaWriter delta, UndoLog undoLog) {
    this.undoLog = undoLog;
    this.name = name;
    this.delta = delta;
    holdsWindows = name.endsWith("/" + WINDOW_LAYOUT);
  }

  /** Returns the address of each group of {@code keys}. */
  public int[] findAddresses(KeyIndex keys) {
    int[] addresses = new int[keys.getGroupCount()];
    // The loops that miss the cache have no branch on loaded data, so their misses overlap.
    for (int group = 0; group < addresses.length; group++) {
      addresses[group] = directory.getHomeAddress(keys.getHash(group));
    }
    for (int group = 0; group < addresses.length; group++) {
      addresses[group] = directory.findCandidate(keys.getHash(group));
    }
    pages.prefetchEntries(addresses, addresses.length);
    for (int group = 0; group < addresses.length; group++) {
      int offset = keys.getKeyOffset(group);
      int length = keys.getKeyLength(group);
      if (addresses[group] != ABSENT
          && !pages.hasKey(addresses[group], keys.getKeyData(), offset, length)) {
        addresses[group] = findAddress(keys.getHash(group), keys.getKeyData(), offset, length);
      }
    }
    return addresses;
  }

  /** Writes the entry of {@code group}, whose current address is {@code address}. */
  public void putEntry(int address, KeyIndex keys, int group, long timeNanos, ByteWriter value) {
    if (undoLog.isEnabled()) {
      addInverse(address, keys.copyKey(group));
    }
    int hash = keys.getHash(group);
    int target =
        reserveEntry(
            address,
            hash,
            keys.getKeyData(),
            keys.getKeyOffset(group),
            keys.getKeyLength(group),
            value.getLength());
    writeValue(target, hash, timeNanos, value.getData(), 0, value.getLength());
    delta.writePut(name, pages, target);
  }

  /** Replaces the value of an existing entry, and keeps its time. */
  public void replaceValue(int address, ByteWriter value) {
    byte[] key = copyKey(address);
    if (undoLog.isEnabled()) {
      addInverse(address, key);
    }
    long timeNanos = getTimeNanos(address);
    int hash = hashKey(address);
    int target = reserveEntry(address, hash, key, 0, key.length, value.getLength());
    writeValue(target, hash, timeNanos, value.getData(), 0, value.getLength());
    delta.writePut(name, pages, target);
  }

  public void deleteEntry(int address) {
    if (undoLog.isEnabled()) {
      addInverse(address, copyKey(address));
    }
    delta.writeDelete(name, pages, address);
    removeEntry(hashKey(address), address);
  }

  public long getTimeNanos(int address) {
    return pages.getTimeNanos(address);
  }

  /** Returns the array that holds the entry's value. */
  public byte[] getPage(int address) {
    return pages.getPage(address);
  }

  public int getValueOffset(int address) {
    return pages.getValueOffset(address);
  }

  public int getValueLength(int address) {
    return pages.getValueLength(address);
  }

  public byte[] copyKey(int address) {
    int offset = pages.getKeyOffset(address);
    return Arrays.copyOfRange(getPage(address), offset, offset + pages.getKeyLength(address));
  }

  /** Returns the number of entries that have open windows. */
  public long getOpenKeyCount() {
    return openKeyCount;
  }

  /**
   * Continues a cyclic scan of the entries with open windows. {@code visitor} may write its entry.
   */
  public void sweepOpenEntries(int inputRowCount, IntConsumer visitor) {
    openSweep.visitEntries(inputRowCount, visitor);
  }

  /**
   * Continues a cyclic scan, and deletes the entries before {@code cutoffNanos} that have no open
   * window.
   */
  public void evictEntries(int inputRowCount, long cutoffNanos) {
    sweep.visitEntries(
        inputRowCount,
        address -> {
          if (getTimeNanos(address) < cutoffNanos && !hasOpenWindows(address)) {
            deleteEntry(address);
          }
        });
  }

  /**
   * Visits a bounded number of entries with open windows from {@code position} on, in hash order,
   * which no write changes. Returns the position to continue from. If {@code visitor} returns
   * false, the scan stops, and the next call visits that entry again.
   */
  public long scanOpenEntries(long position, IntPredicate visitor) {
    return scanEntries(openDirectory, position, visitor);
  }

  private static long scanEntries(HashDirectory directory, long position, IntPredicate visitor) {
    long end = directory.getSegmentEnd(position);
    long[] slots = directory.copySlots(position);
    // Flipping the sign bit makes the signed sort an unsigned one.
    Arrays.setAll(slots, i -> slots[i] ^ Long.MIN_VALUE);
    Arrays.sort(slots);
    for (long slot : slots) {
      if (!visitor.test((int) slot)) {
        return (slot ^ Long.MIN_VALUE) >>> Integer.SIZE;
      }
    }
    return end;
  }

  /** Returns the position of an unfinished scan, or 0. Positions are not replicated. */
  public long getScanPosition(String scanName) {
    return scanPositions.getOrDefault(scanName, 0L);
  }

  public void setScanPosition(String scanName, long position) {
    if (undoLog.isEnabled()) {
      long previous = getScanPosition(scanName);
      undoLog.addInverse(() -> scanPositions.put(scanName, previous));
    }
    scanPositions.compute(scanName, (_, _) -> position == 0 ? null : position);
  }

  /** Writes entries until {@code output} has {@code maxBytes}, and returns the next position. */
  long writeCheckpoint(long position, DeltaWriter output, int maxBytes) {
    long[] slots = directory.copySlots(position);
    int[] addresses = new int[slots.length];
    Arrays.setAll(addresses, i -> (int) slots[i]);
    pages.prefetchEntries(addresses, addresses.length);
    long segmentBytes = 0;
    for (int address : addresses) {
      segmentBytes += getEntryBytes(address);
    }
    if (segmentBytes <= maxBytes) {
      // A whole segment needs no sorting.
      for (int address : addresses) {
        output.writePut(name, pages, address);
      }
      return directory.getSegmentEnd(position);
    }
    // Entries with the starting hash are always written, so that the position advances.
    return scanEntries(
        directory,
        position,
        address -> {
          if (output.getLength() >= maxBytes
              && Integer.toUnsignedLong(hashKey(address)) != position) {
            return false;
          }
          output.writePut(name, pages, address);
          return true;
        });
  }

  /** Applies a run of a delta's puts, in order. */
  void applyPuts(PutRun puts) {
    int count = puts.count;
    int[] addresses = puts.scratch;
    // As in findAddresses, these loops overlap the cache misses. Their results are only hints.
    for (int i = 0; i < count; i++) {
      addresses[i] = directory.getHomeAddress(puts.hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      addresses[i] = directory.findCandidate(puts.hashes[i]);
    }
    pages.prefetchEntries(addresses, count);
    for (int i = 0; i < count; i++) {
      int hash = puts.hashes[i];
      int keyOffset = puts.keyOffsets[i];
      int keyLength = puts.keyLengths[i];
      int address = findAddress(hash, puts.data, keyOffset, keyLength);
      address = reserveEntry(address, hash, puts.data, keyOffset, keyLength, puts.valueLengths[i]);
      writeValue(
          address, hash, puts.timesNanos[i], puts.data, puts.valueOffsets[i], puts.valueLengths[i]);
    }
  }

  void applyDelete(ByteReader input) {
    int keyLength = input.readLength();
    int keyOffset = input.skipBytes(keyLength);
    int hash = KeyIndex.hashBytes(input.getData(), keyOffset, keyLength);
    int address = findAddress(hash, input.getData(), keyOffset, keyLength);
    if (address != ABSENT) {
      removeEntry(hash, address);
    }
  }

  long getKeyCount() {
    return keyCount;
  }

  long getHeapBytes() {
    return pages.getAllocatedBytes()
        + directory.getAllocatedBytes()
        + openDirectory.getAllocatedBytes();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private int findAddress(int hash, byte[] key, int offset, int length) {
    return directory.findAddress(hash, pages, key, offset, length);
  }

  private int reserveEntry(
      int address, int hash, byte[] key, int keyOffset, int keyLength, int valueLength) {
    if (address == ABSENT) {
      sweep.onInsert();
    } else if (pages.getValueLength(address) == valueLength) {
      return address;
    } else {
      removeEntry(hash, address);
    }
    int allocated = pages.allocateEntry(key, keyOffset, keyLength, valueLength);
    directory.insertAddress(hash, allocated);
    if (holdsWindows) {
      pages.getPage(allocated)[pages.getValueOffset(allocated) + 1] = 0;
    }
    keyCount++;
    sizeBytes += DELTA_OVERHEAD_BYTES + keyLength + valueLength;
    return allocated;
  }

  private void addInverse(int address, byte[] key) {
    int hash = KeyIndex.hashBytes(key, 0, key.length);
    if (address == ABSENT) {
      undoLog.addInverse(() -> removeEntry(hash, findAddress(hash, key, 0, key.length)));
      return;
    }
    long timeNanos = getTimeNanos(address);
    int offset = getValueOffset(address);
    byte[] value = Arrays.copyOfRange(getPage(address), offset, offset + getValueLength(address));
    undoLog.addInverse(() -> {
      int target =
          reserveEntry(
              findAddress(hash, key, 0, key.length), hash, key, 0, key.length, value.length);
      writeValue(target, hash, timeNanos, value, 0, value.length);
    });
  }

  private void writeValue(
      int address, int hash, long timeNanos, byte[] value, int offset, int length) {
    boolean wasOpen = hasOpenWindows(address);
    pages.writeValue(address, timeNanos, value, offset, length);
    if (hasOpenWindows(address) != wasOpen) {
      setOpen(address, hash, !wasOpen);
    }
  }

  private boolean hasOpenWindows(int address) {
    return holdsWindows && pages.getPage(address)[pages.getValueOffset(address) + 1] != 0;
  }

  private void setOpen(int address, int hash, boolean isOpen) {
    if (isOpen) {
      openDirectory.insertAddress(hash, address);
      openSweep.onInsert();
      openKeyCount++;
    } else {
      openDirectory.removeAddress(hash, address);
      openKeyCount--;
    }
  }

  private void removeEntry(int hash, int address) {
    if (hasOpenWindows(address)) {
      setOpen(address, hash, false);
    }
    keyCount--;
    sizeBytes -= getEntryBytes(address);
    directory.removeAddress(hash, address);
    pages.freeEntry(address);
  }

  private int getEntryBytes(int address) {
    return DELTA_OVERHEAD_BYTES + pages.getKeyLength(address) + pages.getValueLength(address);
  }

  private int hashKey(int address) {
    return KeyIndex.hashBytes(
        getPage(address), pages.getKeyOffset(address), pages.getKeyLength(address));
  }
}
