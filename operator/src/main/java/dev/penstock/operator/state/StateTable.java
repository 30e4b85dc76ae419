package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps key bytes to a time and value bytes. An entry is named by its address, which is valid until
 * that entry is written or deleted. Confined to its store's thread.
 */
public final class StateTable {
  /** The address of a key that has no entry. */
  public static final int ABSENT = 0;

  /** The scan position after the last entry. A scan starts at 0. */
  public static final long END = HashDirectory.END;

  /** Ends the name of a table whose values have the header of {@link OpenWindowCounts}. */
  public static final String WINDOW_LAYOUT = "windows";

  /** Ends the name of a table that records how far another has expired. */
  public static final String HORIZON_SUFFIX = "/horizon";

  /** Ends the name of a table that holds the earlier times of the keys of another. */
  public static final String HISTORY_SUFFIX = "/history";

  /** Ends the name of a table that holds the large records of the open windows of another. */
  public static final String FIELDS_SUFFIX = "/fields";

  private static final int DELTA_OVERHEAD_BYTES = 8;
  private static final int VALUE_BUFFER_BYTES = 256;
  private static final long MIN_COMPACTED_BYTES = 64 << 10;

  /** One delta evicts at most this much more than it writes, so eviction outpaces insertion. */
  private static final int MAX_EXCESS_EVICTION_BYTES = 2 << 20;

  private final String name;
  private final DeltaWriter delta;
  private final PagedStateStore store;
  private final UndoLog.Inverse entryInverse = this::restoreEntry;
  private final EntryPages pages = new EntryPages();
  private final HashDirectory directory = new HashDirectory();
  private final Sweep sweep = new Sweep(directory, pages);

  /** The entries that have open windows; always empty in a table of another step. */
  private final HashDirectory openDirectory = new HashDirectory();

  private final Sweep openSweep = new Sweep(openDirectory, pages);
  private final Sweep idleOpenSweep = new Sweep(openDirectory, pages);
  private final boolean holdsWindows;
  private final OpenWindowCounts windowCounts = new OpenWindowCounts();
  private final DeferredKeys deferredKeys = new DeferredKeys();
  private final byte[] valueBuffer = new byte[VALUE_BUFFER_BYTES];
  private @Nullable TableCompaction compaction;
  private long keyCount;
  private long sizeBytes;
  private long openKeyCount;
  private long openScanPosition;

  StateTable(String name, DeltaWriter delta, PagedStateStore store) {
    this.store = store;
    this.name = name;
    this.delta = delta;
    holdsWindows = name.endsWith("/" + WINDOW_LAYOUT);
  }

  /** Stores the addresses of the groups {@code [from, to)} of {@code keys}. */
  void findAddresses(KeyIndex keys, int[] addresses, int from, int to) {
    // The loops that miss the cache have no branch on loaded data, so their misses overlap.
    for (int group = from; group < to; group++) {
      addresses[group] = directory.getHomeAddress(keys.getHash(group));
    }
    for (int group = from; group < to; group++) {
      addresses[group] = directory.findCandidate(keys.getHash(group));
    }
    pages.prefetchEntries(addresses, from, to);
    for (int group = from; group < to; group++) {
      int offset = keys.getKeyOffset(group);
      int length = keys.getKeyLength(group);
      if (addresses[group] != ABSENT
          && !pages.hasKey(addresses[group], keys.getKeyData(), offset, length)) {
        addresses[group] = findAddress(keys.getHash(group), keys.getKeyData(), offset, length);
      }
    }
  }

  void prefetchEntries(int[] addresses, int from, int to) {
    pages.prefetchEntries(addresses, from, to);
  }

  /** Writes the entry of {@code group}, whose current address is {@code address}. */
  void putEntry(int address, KeyIndex keys, int group, long timeNanos, ByteWriter value) {
    addInverse(address, keys.getKeyData(), keys.getKeyOffset(group), keys.getKeyLength(group));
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
    putEntry(address, copyKey(address), getTimeNanos(address), value);
  }

  /** Writes the entry of {@code key}, whose current address is {@code address}. */
  public void putEntry(int address, byte[] key, long timeNanos, ByteWriter value) {
    addInverse(address, key, 0, key.length);
    int hash = KeyIndex.hashBytes(key, 0, key.length);
    int target = reserveEntry(address, hash, key, 0, key.length, value.getLength());
    writeValue(target, hash, timeNanos, value.getData(), 0, value.getLength());
    delta.writePut(name, pages, target);
  }

  public void deleteEntry(int address) {
    byte[] key = copyKey(address);
    addInverse(address, key, 0, key.length);
    delta.writeDelete(name, pages, address);
    removeEntry(KeyIndex.hashBytes(key, 0, key.length), address);
  }

  public long getTimeNanos(int address) {
    return pages.getTimeNanos(address);
  }

  /** Returns an array that starts with the entry's value, and that the next call may overwrite. */
  public byte[] readValue(int address) {
    int length = getValueLength(address);
    byte[] value = length <= valueBuffer.length ? valueBuffer : new byte[length];
    ShortBytes.copyBytes(pages.getPage(address), pages.getValueOffset(address), value, 0, length);
    return value;
  }

  public int getValueLength(int address) {
    return pages.getValueLength(address);
  }

  public byte[] copyKey(int address) {
    byte[] key = new byte[pages.getKeyLength(address)];
    ShortBytes.copyBytes(pages.getPage(address), pages.getKeyOffset(address), key, 0, key.length);
    return key;
  }

  /** Returns the address of {@code key}, or {@link #ABSENT}. */
  public int findAddress(byte[] key) {
    return findAddress(KeyIndex.hashBytes(key, 0, key.length), key, 0, key.length);
  }

  public String getName() {
    return name;
  }

  public OpenWindowCounts getWindowCounts() {
    return windowCounts;
  }

  public DeferredKeys getDeferredKeys() {
    return deferredKeys;
  }

  /** Removes and returns the partition's first due key, or null. A rollback defers it again. */
  public byte @Nullable [] pollDeferredKey(long partitionId, long nowNanos) {
    return deferredKeys.pollKey(partitionId, nowNanos, store.getUndoLog());
  }

  /** Returns the number of entries that have open windows. */
  public long getOpenKeyCount() {
    return openKeyCount;
  }

  /**
   * Continues a cyclic scan of the entries with open windows. {@code visitor} may write its entry,
   * or return false to leave it to the next call. Calls without input have their own position, so
   * that the batches of a lagging partition cannot make them skip entries.
   */
  public void sweepOpenEntries(int inputRowCount, boolean hasInput, IntPredicate visitor) {
    (hasInput ? openSweep : idleOpenSweep).visitEntries(inputRowCount, store.getUndoLog(), visitor);
  }

  /**
   * Continues a cyclic scan, and deletes the entries before {@code cutoffNanos} that have no open
   * window. Returns how many it has deleted.
   */
  public long evictEntries(int inputRowCount, long cutoffNanos) {
    long previousKeyCount = keyCount;
    sweep.visitEntries(
        inputRowCount,
        store.getUndoLog(),
        address -> {
          if (delta.getDeleteBytes() > delta.getPutBytes() + MAX_EXCESS_EVICTION_BYTES) {
            return false;
          }
          if (getTimeNanos(address) < cutoffNanos && !hasOpenWindows(address)) {
            deleteEntry(address);
          }
          return true;
        });
    return previousKeyCount - keyCount;
  }

  /**
   * Continues a cyclic {@link #scanEntries} of the entries with open windows. Its position is not
   * replicated.
   */
  public void scanOpenEntries(IntPredicate visitor) {
    UndoLog undoLog = store.getUndoLog();
    if (undoLog != null) {
      long previous = openScanPosition;
      undoLog.addInverse(_ -> openScanPosition = previous);
    }
    openScanPosition = scanDirectory(openDirectory, openScanPosition, visitor) % END;
  }

  /**
   * Visits a bounded number of entries from {@code position} on, in hash order, which no write
   * changes. Returns the position to continue from. If {@code visitor} returns false, the scan
   * stops, and the next call visits that entry again.
   */
  long scanEntries(long position, IntPredicate visitor) {
    return scanDirectory(directory, position, visitor);
  }

  private long scanDirectory(HashDirectory scanned, long position, IntPredicate visitor) {
    long end = scanned.getSegmentEnd(position);
    long[] slots = scanned.copySlots(position);
    int[] addresses = new int[slots.length];
    Arrays.setAll(addresses, i -> (int) slots[i]);
    pages.prefetchEntries(addresses, 0, addresses.length);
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

  public boolean holdsWindows() {
    return holdsWindows;
  }

  void writeEntry(int address, DeltaWriter output) {
    output.writePut(name, pages, address);
  }

  void writeEntry(int address, ByteWriter value, DeltaWriter output) {
    output.writePut(name, pages, address, value);
  }

  TableCheckpoint startCheckpoint(boolean isIncremental) {
    return new TableCheckpoint(name, pages, isIncremental);
  }

  /** Applies a run of a delta's puts and deletes, in order. */
  void applyWrites(WriteRun run) {
    int count = run.count;
    int[] addresses = run.scratch;
    // As in findAddresses, these loops overlap the cache misses. Their results are only hints.
    for (int i = 0; i < count; i++) {
      addresses[i] = directory.getHomeAddress(run.hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      addresses[i] = directory.findCandidate(run.hashes[i]);
    }
    pages.prefetchEntries(addresses, 0, count);
    for (int i = 0; i < count; i++) {
      int hash = run.hashes[i];
      int keyOffset = run.keyOffsets[i];
      int keyLength = run.keyLengths[i];
      int valueLength = run.valueLengths[i];
      int address = addresses[i];
      if (address == ABSENT
          || pages.isFree(address)
          || !pages.hasKey(address, run.data, keyOffset, keyLength)) {
        address = findAddress(hash, run.data, keyOffset, keyLength);
      }
      if (valueLength != WriteRun.DELETED) {
        address = reserveEntry(address, hash, run.data, keyOffset, keyLength, valueLength);
        writeValue(address, hash, run.timesNanos[i], run.data, run.valueOffsets[i], valueLength);
      } else if (address != ABSENT) {
        removeEntry(hash, address);
      }
    }
  }

  /** Returns whether three quarters of the entries are free, or a compaction is under way. */
  boolean needsCompaction() {
    return compaction != null
        || (pages.getFreeBytes() >= MIN_COMPACTED_BYTES
            && 4 * pages.getFreeBytes() >= 3 * pages.getEntryBytes());
  }

  /** Runs one step of a compaction. Returns the copy that replaces this table once it is whole. */
  @Nullable StateTable compactEntries() {
    if (compaction == null) {
      compaction = new TableCompaction(this, new StateTable(name, delta, store));
    }
    if (!compaction.runStep()) {
      return null;
    }
    StateTable copy = compaction.getCopy();
    compaction = null;
    return copy;
  }

  /** Writes an entry that the log does not get, so the next checkpoint must copy it. */
  void loadEntry(byte[] key, long timeNanos, byte[] value, int valueLength) {
    int hash = KeyIndex.hashBytes(key, 0, key.length);
    int address =
        reserveEntry(findAddress(hash, key, 0, key.length), hash, key, 0, key.length, valueLength);
    writeValue(address, hash, timeNanos, value, 0, valueLength);
    pages.setMarked(address, false);
  }

  /** Removes the entry of {@code key}, if there is one, and records no delta. */
  void unloadEntry(byte[] key) {
    int hash = KeyIndex.hashBytes(key, 0, key.length);
    int address = findAddress(hash, key, 0, key.length);
    if (address != ABSENT) {
      removeEntry(hash, address);
    }
  }

  void releaseMemory() {
    if (compaction != null) {
      compaction.getCopy().releaseMemory();
    }
    pages.releasePages();
    directory.releaseSlabs();
    openDirectory.releaseSlabs();
  }

  long getKeyCount() {
    return keyCount;
  }

  StateStore.TableUsage getUsage() {
    return new StateStore.TableUsage(name, keyCount, windowCounts.copyCounts());
  }

  /** Returns the part of {@link #getMemoryBytes} that new entries can take. */
  long getReusableBytes() {
    return pages.getFreeBytes();
  }

  long getMemoryBytes() {
    TableCompaction current = compaction;
    return (current == null ? 0 : current.getCopy().getMemoryBytes())
        + pages.getAllocatedBytes()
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
      pages.getPage(allocated).putByte(pages.getValueOffset(allocated) + 1, (byte) 0);
    }
    keyCount++;
    sizeBytes += DELTA_OVERHEAD_BYTES + keyLength + valueLength;
    return allocated;
  }

  private void addInverse(int address, byte[] key, int keyOffset, int keyLength) {
    UndoLog undoLog = store.getUndoLog();
    if (undoLog == null) {
      return;
    }
    ByteWriter arguments = undoLog.addInverse(entryInverse);
    arguments.writeSizedBytes(key, keyOffset, keyLength);
    arguments.writeLong(address);
    if (address != ABSENT) {
      int valueLength = getValueLength(address);
      arguments.writeLong(getTimeNanos(address));
      arguments.writeVarint(valueLength);
      arguments.writeBytes(
          pages.getPage(address), pages.getKeyOffset(address) + keyLength, valueLength);
    }
  }

  private void restoreEntry(ByteReader arguments) {
    byte[] key = arguments.readSizedBytes();
    unloadEntry(key);
    int address = (int) arguments.readLong();
    if (address != ABSENT) {
      long timeNanos = arguments.readLong();
      byte[] value = arguments.readSizedBytes();
      // The log does not get this write, so a checkpoint must find the entry unmoved and unmarked.
      pages.moveToFreeListHead(address);
      loadEntry(key, timeNanos, value, value.length);
    }
  }

  private void writeValue(
      int address, int hash, long timeNanos, byte[] value, int offset, int length) {
    boolean wasOpen = hasOpenWindows(address);
    countWindows(address, -1);
    pages.writeValue(address, timeNanos, value, offset, length);
    countWindows(address, 1);
    if (hasOpenWindows(address) != wasOpen) {
      setOpen(address, hash, !wasOpen);
    }
    if (compaction != null) {
      compaction.copyEntry(address);
    }
  }

  private void countWindows(int address, int sign) {
    if (hasOpenWindows(address)) {
      windowCounts.addWindows(pages.getPage(address), pages.getValueOffset(address), sign);
    }
  }

  private boolean hasOpenWindows(int address) {
    return holdsWindows && pages.getPage(address).getByte(pages.getValueOffset(address) + 1) != 0;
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
    if (compaction != null) {
      compaction.removeEntry(address);
    }
    if (hasOpenWindows(address)) {
      countWindows(address, -1);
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
}
