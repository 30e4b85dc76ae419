package dev.penstock.operator.state;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What lies below a table's active generation: frozen generations, and a map on disk. A written
 * generation stays as a cache until its memory is needed. Confined to its store's thread.
 */
final class SpilledEntries {
  private static final int MAX_SCAN_COUNT = 512;
  private static final int MAX_SCAN_BYTES = 256 << 10;

  /** A step of a scan covers the hashes of about this many keys, which bounds skipped deletions. */
  private static final long SCAN_RANGE_KEY_COUNT = 4096;

  /** An entry that the active generation lacks, at the scan position of its hash. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(long position, byte[] key, byte[] encodedValue) {}

  private final StateDisk.SortedFileMap map;
  private final Runnable beforeRead;

  /** Newest first. Only the first can be unwritten. */
  private final List<Generation> frozen = new ArrayList<>();

  /** The buckets of {@link DiskKeys} in which the map may have entries, and open ones. */
  private final BitSet entryBuckets = new BitSet();

  private final BitSet openBuckets = new BitSet();
  private @Nullable Spill pendingSpill;
  private long oldestNanos = Long.MAX_VALUE;
  private long maxKeyCount = 1;
  private long memoryBytes;

  SpilledEntries(StateDisk disk, Runnable beforeRead) {
    this.beforeRead = beforeRead;
    map = disk.createMap();
  }

  /** Freezes {@code generation}. No earlier one may be unwritten. */
  Spill addGeneration(Generation generation, boolean isFirst, long keyCount) {
    Preconditions.checkState(findUnwritten() == null, "The previous spill is not written");
    frozen.addFirst(generation);
    memoryBytes += generation.getMemoryBytes();
    maxKeyCount = Math.max(maxKeyCount, keyCount);
    pendingSpill = new Spill(generation, map, isFirst);
    return pendingSpill;
  }

  @Nullable Generation findUnwritten() {
    if (pendingSpill != null && pendingSpill.isWritten()) {
      entryBuckets.or(pendingSpill.entryBuckets);
      openBuckets.or(pendingSpill.openBuckets);
      oldestNanos = Math.min(oldestNanos, pendingSpill.oldestNanos);
      pendingSpill = null;
    }
    return pendingSpill == null ? null : pendingSpill.generation;
  }

  /** Releases the oldest written generation, and returns whether there was one. */
  boolean releaseGeneration() {
    if (frozen.isEmpty() || frozen.getLast().equals(findUnwritten())) {
      return false;
    }
    memoryBytes -= frozen.getLast().getMemoryBytes();
    frozen.removeLast().releaseMemory();
    return true;
  }

  /** Copies the entries of {@code misses} into {@code active}, and stores their addresses. */
  void loadEntries(Generation active, KeyMisses misses, int[] addresses) {
    for (Generation generation : frozen) {
      misses.resolveInMemory(generation, active, addresses);
    }
    if (misses.getCount() > 0 && (findUnwritten() == null || !entryBuckets.isEmpty())) {
      beforeRead.run();
      misses.resolveOnDisk(map, active, addresses);
    }
  }

  /** Implements {@link StateTable#scanEntries} over {@code active} and everything below it. */
  long scanEntries(Generation active, boolean isOpenIndex, long position, IntPredicate visitor) {
    Generation unwritten = findUnwritten();
    long end = active.getDirectory(isOpenIndex).getSegmentEnd(position);
    if (unwritten != null) {
      end = Math.min(end, unwritten.getDirectory(isOpenIndex).getSegmentEnd(position));
    }
    List<Entry> entries = new ArrayList<>();
    end = readFromDisk(isOpenIndex, position, end, entries);
    if (unwritten != null) {
      entries.removeIf(entry -> unwritten.overridesKey((int) entry.position, entry.key));
      Page page = new Page(entries, end);
      for (long slot : unwritten.copySortedSlots(isOpenIndex, position)) {
        if (!page.tryAdd(
            slot >>> Integer.SIZE,
            unwritten.copyKey((int) slot),
            unwritten.encodeValue((int) slot))) {
          break;
        }
      }
      end = page.end;
      entries.sort(Comparator.comparingLong(Entry::position));
    }
    entries.removeIf(entry -> active.overridesKey((int) entry.position, entry.key));
    long[] slots = active.copySortedSlots(isOpenIndex, position);
    for (int slotIndex = 0, entryIndex = 0; ; ) {
      long slotPosition = slotIndex < slots.length ? slots[slotIndex] >>> Integer.SIZE : end;
      long next =
          Math.min(
              slotPosition, entryIndex < entries.size() ? entries.get(entryIndex).position : end);
      if (next >= end) {
        return end;
      }
      if (!(next == slotPosition
          ? visitor.test((int) slots[slotIndex++])
          : visitEntry(active, entries.get(entryIndex++), visitor))) {
        return next;
      }
    }
  }

  /** Returns a lower bound on the times of the entries on disk. */
  long getOldestNanos() {
    var _ = findUnwritten();
    return oldestNanos;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  void release() {
    Runnable action =
        () -> {
          frozen.forEach(Generation::releaseMemory);
          map.delete();
        };
    if (pendingSpill == null) {
      action.run();
    } else {
      pendingSpill.cancel(action);
    }
  }

  /** The entry stays in memory only if {@code visitor} writes it. */
  private static boolean visitEntry(Generation active, Entry entry, IntPredicate visitor) {
    int hash = (int) entry.position;
    boolean continues =
        visitor.test(active.loadEntry(hash, entry.key, 0, entry.key.length, entry.encodedValue));
    int address = active.findAddress(hash, entry.key, 0, entry.key.length);
    if (address != StateTable.ABSENT && !active.pages.isMarked(address)) {
      active.removeEntry(hash, address);
    }
    return continues;
  }

  /** Adds all entries from {@code position} up to the result, which is at most {@code end}. */
  private long readFromDisk(boolean isOpenIndex, long position, long end, List<Entry> entries) {
    BitSet buckets = isOpenIndex ? openBuckets : entryBuckets;
    int firstBucket = buckets.nextSetBit((int) (position >>> DiskKeys.BUCKET_BITS));
    long start = Math.max(position, (long) firstBucket << DiskKeys.BUCKET_BITS);
    if (firstBucket < 0 || start >= end) {
      return end;
    }
    beforeRead.run();
    long bucketCount =
        1 + (SCAN_RANGE_KEY_COUNT * (StateTable.END >>> DiskKeys.BUCKET_BITS)) / maxKeyCount;
    Page page =
        new Page(entries, Math.min(end, (firstBucket + bucketCount) << DiskKeys.BUCKET_BITS));
    map.scanEntries(
        DiskKeys.encodePosition(isOpenIndex, start),
        DiskKeys.encodePosition(isOpenIndex, page.end),
        (key, value) -> page.tryAdd(DiskKeys.getPosition(key), DiskKeys.decodeKey(key), value));
    int firstWholeBucket = (int) Math.ceilDiv(start, 1L << DiskKeys.BUCKET_BITS);
    buckets.clear(
        firstWholeBucket, Math.max(firstWholeBucket, (int) (page.end >>> DiskKeys.BUCKET_BITS)));
    entries.forEach(entry -> buckets.set((int) (entry.position >>> DiskKeys.BUCKET_BITS)));
    return page.end;
  }

  /** Collects a bounded number of ascending entries. It never ends between two with one hash. */
  private static final class Page {
    private final List<Entry> entries;
    private int count;
    private long sizeBytes;
    long end;

    Page(List<Entry> entries, long end) {
      this.entries = entries;
      this.end = end;
    }

    boolean tryAdd(long position, byte[] key, byte[] encodedValue) {
      if ((count >= MAX_SCAN_COUNT || sizeBytes >= MAX_SCAN_BYTES)
          && position != entries.getLast().position) {
        end = Math.min(end, position);
      }
      count++;
      sizeBytes += key.length + encodedValue.length;
      return position < end && entries.add(new Entry(position, key, encodedValue));
    }
  }
}
