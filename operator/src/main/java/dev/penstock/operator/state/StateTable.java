package dev.penstock.operator.state;

import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps key bytes to a time and value bytes. An entry is named by its address, which is valid until
 * that entry is written or deleted, and at most for one call of the junction. Confined to its
 * store's thread.
 *
 * <p>All addresses are in the active {@link Generation}. Once the table has spilled, a lookup or a
 * scan first copies an entry there from the {@link SpilledEntries}. The counts cover all of them.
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
  private final Sweep sweep = new Sweep(false);
  private final Sweep openSweep = new Sweep(true);
  private final Sweep idleOpenSweep = new Sweep(true);
  private final boolean holdsWindows;
  private final OpenWindowCounts windowCounts = new OpenWindowCounts();
  private final DeferredKeys deferredKeys = new DeferredKeys();
  private final byte[] valueBuffer = new byte[VALUE_BUFFER_BYTES];
  private Generation active;
  private @Nullable SpilledEntries spilled;

  /** Whether the marks have meant "not on disk" since the last checkpoint started. */
  private boolean hasSpillMarks;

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
    active = new Generation(holdsWindows, store.isAlwaysClosed);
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
    delta.writePut(name, active.pages, target);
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
    delta.writePut(name, active.pages, target);
  }

  public void deleteEntry(int address) {
    byte[] key = copyKey(address);
    addInverse(address, key, 0, key.length);
    delta.writeDelete(name, active.pages, address);
    removeEntry(KeyIndex.hashBytes(key, 0, key.length), address);
  }

  public long getTimeNanos(int address) {
    return active.pages.getTimeNanos(address);
  }

  /** Returns an array that starts with the entry's value, and that the next call may overwrite. */
  public byte[] readValue(int address) {
    int length = getValueLength(address);
    byte[] value = length <= valueBuffer.length ? valueBuffer : new byte[length];
    ShortBytes.copyBytes(
        active.pages.getPage(address), active.pages.getValueOffset(address), value, 0, length);
    return value;
  }

  public int getValueLength(int address) {
    return active.pages.getValueLength(address);
  }

  public byte[] copyKey(int address) {
    return active.copyKey(address);
  }

  /** Returns the address of {@code key}, or {@link #ABSENT}. */
  public int findAddress(byte[] key) {
    int hash = KeyIndex.hashBytes(key, 0, key.length);
    int address = active.findAddress(hash, key, 0, key.length);
    if (address != ABSENT || spilled == null) {
      return address;
    }
    int[] addresses = {ABSENT};
    KeyMisses misses = new KeyMisses(key, 1);
    misses.addKey(active, 0, hash, 0, key.length);
    spilled.loadEntries(active, misses, addresses);
    return addresses[0];
  }

  /** Returns whether the active generation has an entry for {@code key}. */
  boolean isLoaded(byte[] key) {
    return active.findAddress(KeyIndex.hashBytes(key, 0, key.length), key, 0, key.length) != ABSENT;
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

  /**
   * Runs {@link DeferredKeys#finishBatch}. Without open windows no key is due, and no heartbeat
   * would poll the keys whose windows have left before their due time.
   */
  public void finishBatch(Set<Long> partitionIds) {
    if (openKeyCount == 0) {
      deferredKeys.clearKeys(store.getUndoLog());
    }
    deferredKeys.finishBatch(partitionIds);
  }

  /**
   * Continues the rescan of {@link DeferredKeys}, for about {@code maxKeyCount} entries with open
   * windows. {@code visitor} is as for {@link #sweepOpenEntries}.
   */
  public void rescanOpenEntries(long overdueNanos, int maxKeyCount, IntPredicate visitor) {
    deferredKeys.continueRescan(
        overdueNanos,
        store.getUndoLog(),
        start -> {
          int[] remainingCount = {maxKeyCount};
          long position = start;
          while (position != END && remainingCount[0]-- > 0) {
            position =
                scanIndex(
                    true,
                    position,
                    address -> {
                      boolean isVisited = visitor.test(address);
                      remainingCount[0] = isVisited ? remainingCount[0] - 1 : 0;
                      return isVisited;
                    });
          }
          return position;
        });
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
    (hasInput ? openSweep : idleOpenSweep)
        .visitEntries(active, spilled, inputRowCount, store.getUndoLog(), visitor);
  }

  /**
   * Continues a cyclic scan, and deletes the entries before {@code cutoffNanos} that have no open
   * window. Returns how many it has deleted.
   */
  public long evictEntries(int inputRowCount, long cutoffNanos) {
    long previousKeyCount = keyCount;
    sweep.visitEntries(
        active,
        spilled != null && spilled.getOldestNanos() < cutoffNanos ? spilled : null,
        inputRowCount,
        store.getUndoLog(),
        address -> {
          if (delta.getDeleteBytes() > delta.getPutBytes() + MAX_EXCESS_EVICTION_BYTES) {
            return false;
          }
          if (getTimeNanos(address) < cutoffNanos && !active.hasOpenWindows(address)) {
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
    openScanPosition = scanIndex(true, openScanPosition, visitor) % END;
  }

  /**
   * Visits a bounded number of entries from {@code position} on, in hash order, which no write
   * changes. Returns the position to continue from. If {@code visitor} returns false, the scan
   * stops, and the next call visits that entry again.
   */
  long scanEntries(long position, IntPredicate visitor) {
    return scanIndex(false, position, visitor);
  }

  private long scanIndex(boolean isOpenIndex, long position, IntPredicate visitor) {
    if (spilled != null) {
      return spilled.scanEntries(active, isOpenIndex, position, visitor);
    }
    long end = active.getDirectory(isOpenIndex).getSegmentEnd(position);
    for (long slot : active.copySortedSlots(isOpenIndex, position)) {
      if (!visitor.test((int) slot)) {
        return slot >>> Integer.SIZE;
      }
    }
    return end;
  }

  public boolean holdsWindows() {
    return holdsWindows;
  }

  /** Returns whether the table has emitted windows, each under its key and an 8-byte index. */
  public static boolean hasWindowPages(String tableName) {
    return tableName.endsWith("/" + WINDOW_LAYOUT + HISTORY_SUFFIX);
  }

  void writeEntry(int address, DeltaWriter output) {
    output.writePut(name, active.pages, address);
  }

  void writeEntry(int address, ByteWriter value, DeltaWriter output) {
    output.writePut(name, active.pages, address, value);
  }

  TableCheckpoint startCheckpoint(boolean isIncremental) {
    TableCheckpoint checkpoint =
        new TableCheckpoint(this, active.pages, isIncremental && !hasSpillMarks);
    hasSpillMarks = spilled != null;
    return checkpoint;
  }

  /** Freezes the active generation. The previous spill must be written. */
  Spill startSpill(StateDisk disk, Runnable beforeRead) {
    cancelCompaction();
    boolean isFirst = spilled == null;
    SpilledEntries target = spilled == null ? new SpilledEntries(disk, beforeRead) : spilled;
    Spill spill = target.addGeneration(active, isFirst, keyCount);
    spilled = target;
    active = new Generation(holdsWindows, store.isAlwaysClosed);
    hasSpillMarks = true;
    return spill;
  }

  /** Deletes the spilled entries if the active generation has every key. */
  void dropRedundantSpills() {
    if (spilled != null && active.getEntryCount() == keyCount) {
      spilled.release();
      spilled = null;
      active.releaseRemovedKeys();
    }
  }

  Generation getActive() {
    return active;
  }

  @Nullable SpilledEntries getSpilled() {
    return spilled;
  }

  /** Returns whether the entries belong to no key. Such a table is small, and never spills. */
  boolean isShared() {
    return name.endsWith(HORIZON_SUFFIX) || name.equals(StreamHistory.TABLE_NAME);
  }

  /** Returns whether three quarters of the entries are free, or a compaction is under way. */
  boolean needsCompaction() {
    EntryPages pages = active.pages;
    return compaction != null
        || (spilled == null
            && pages.getFreeBytes() >= MIN_COMPACTED_BYTES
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
    int address = reserveEntry(findAddress(key), hash, key, 0, key.length, valueLength);
    writeValue(address, hash, timeNanos, value, 0, valueLength);
    active.pages.setMarked(address, spilled != null);
  }

  /** Removes the entry of {@code key}, if there is one, and records no delta. */
  void unloadEntry(byte[] key) {
    int hash = KeyIndex.hashBytes(key, 0, key.length);
    int address = findAddress(key);
    if (address != ABSENT) {
      removeEntry(hash, address);
    }
  }

  void releaseMemory() {
    cancelCompaction();
    active.releaseMemory();
    if (spilled != null) {
      spilled.release();
    }
  }

  long getKeyCount() {
    return keyCount;
  }

  StateStore.TableUsage getUsage() {
    return new StateStore.TableUsage(name, keyCount, windowCounts.copyCounts());
  }

  /** Returns the part of {@link #getMemoryBytes} that new entries can take. */
  long getReusableBytes() {
    return active.pages.getFreeBytes();
  }

  long getMemoryBytes() {
    TableCompaction current = compaction;
    SpilledEntries frozen = spilled;
    return (current == null ? 0 : current.getCopy().getMemoryBytes())
        + active.getMemoryBytes()
        + (frozen == null ? 0 : frozen.getMemoryBytes());
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private void cancelCompaction() {
    if (compaction != null) {
      compaction.getCopy().releaseMemory();
      compaction = null;
    }
  }

  int reserveEntry(
      int address, int hash, byte[] key, int keyOffset, int keyLength, int valueLength) {
    if (address == ABSENT) {
      sweep.onInsert();
    } else if (getValueLength(address) == valueLength) {
      return address;
    } else {
      removeVersion(hash, address);
    }
    keyCount++;
    sizeBytes += DELTA_OVERHEAD_BYTES + keyLength + valueLength;
    return active.allocateEntry(hash, key, keyOffset, keyLength, valueLength);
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
          active.pages.getPage(address), active.pages.getValueOffset(address), valueLength);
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
      if (spilled == null) {
        active.pages.moveToFreeListHead(address);
      }
      loadEntry(key, timeNanos, value, value.length);
    }
  }

  void writeValue(int address, int hash, long timeNanos, byte[] value, int offset, int length) {
    boolean wasOpen = countWindows(address, -1);
    active.writeValue(address, hash, timeNanos, value, offset, length);
    boolean isOpen = countWindows(address, 1);
    if (isOpen && !wasOpen) {
      openSweep.onInsert();
    } else if (wasOpen && !isOpen && spilled != null) {
      active.addClosedKey(hash, copyKey(address));
    }
    if (compaction != null) {
      compaction.copyEntry(address);
    }
  }

  /** Adds the entry's open windows to the counts, or subtracts them. Returns whether it has any. */
  private boolean countWindows(int address, int sign) {
    boolean isOpen = active.hasOpenWindows(address);
    if (isOpen) {
      windowCounts.addWindows(
          active.pages.getPage(address), active.pages.getValueOffset(address), sign);
      openKeyCount += sign;
    }
    return isOpen;
  }

  void removeEntry(int hash, int address) {
    if (spilled != null) {
      active.addDeletedKey(hash, copyKey(address));
    }
    removeVersion(hash, address);
  }

  /** Removes the entry from the counts and the active generation, but hides no older version. */
  private void removeVersion(int hash, int address) {
    if (compaction != null) {
      compaction.removeEntry(address);
    }
    if (countWindows(address, -1) && spilled != null) {
      active.addClosedKey(hash, copyKey(address));
    }
    keyCount--;
    sizeBytes -=
        DELTA_OVERHEAD_BYTES + active.pages.getKeyLength(address) + getValueLength(address);
    active.removeEntry(hash, address);
  }
}
