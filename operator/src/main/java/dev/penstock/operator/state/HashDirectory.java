package dev.penstock.operator.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Maps hashes to entry addresses by extendible hashing. The high bits of a hash select a segment,
 * and the low bits a slot in it, with linear probing. A full segment splits alone, so growth never
 * rehashes more than one segment. A slot is {@code hash << 32 | address}, or 0 if empty.
 *
 * <p>Segments are ranges of slabs from the {@link PagePool}. The directory is dense arrays, so that
 * a probe has only one cache miss.
 */
final class HashDirectory {
  /** The position after the last hash. */
  static final long END = 1L << Integer.SIZE;

  private static final int MIN_SLOT_BITS = 4;
  private static final int MAX_SLOT_BITS = 10;
  private static final int MAX_DEPTH = 22;

  private static final int FIELD_BITS = 5;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  // These have an element for each hash prefix of length depth. A segment may span several.
  private UnsafeBuffer[] slabs = {PagePool.allocatePage(Long.BYTES << MIN_SLOT_BITS, false)};

  /** A segment's offset in its slab, its own depth, and the logarithm of its size. */
  private int[] layouts = {MIN_SLOT_BITS};

  /** A segment's number of entries, at its first prefix. */
  private int[] counts = {0};

  private final boolean isAlwaysReleased;
  private int depth;
  private final List<UnsafeBuffer> allocatedSlabs = new ArrayList<>(List.of(slabs));
  private int usedSlotCount = 1 << MIN_SLOT_BITS;
  private long allocatedSlotCount = usedSlotCount;

  HashDirectory(boolean isAlwaysReleased) {
    this.isAlwaysReleased = isAlwaysReleased;
  }

  void releaseSlabs() {
    allocatedSlabs.forEach(PagePool::releasePage);
  }

  long getAllocatedBytes() {
    return Long.BYTES * allocatedSlotCount;
  }

  /**
   * Returns the address in the first slot that {@code hash} probes. It has no branch on that slot.
   */
  int getHomeAddress(int hash) {
    int prefix = getPrefix(hash);
    return (int)
        getSlot(slabs[prefix], getOffset(layouts[prefix]) + (hash & getMask(layouts[prefix])));
  }

  /** Returns the first address with {@code hash}, or 0. */
  int findCandidate(int hash) {
    int prefix = getPrefix(hash);
    UnsafeBuffer slab = slabs[prefix];
    int offset = getOffset(layouts[prefix]);
    int mask = getMask(layouts[prefix]);
    for (int index = hash; ; index++) {
      long slot = getSlot(slab, offset + (index & mask));
      if (getHash(slot) == hash || slot == 0) {
        return (int) slot;
      }
    }
  }

  /** Returns the address of a key in {@code pages}, or 0. */
  int findAddress(int hash, EntryPages pages, byte[] key, int keyOffset, int keyLength) {
    int prefix = getPrefix(hash);
    UnsafeBuffer slab = slabs[prefix];
    int offset = getOffset(layouts[prefix]);
    int mask = getMask(layouts[prefix]);
    for (int index = hash; ; index++) {
      long slot = getSlot(slab, offset + (index & mask));
      if (slot == 0
          || (getHash(slot) == hash && pages.hasKey((int) slot, key, keyOffset, keyLength))) {
        return (int) slot;
      }
    }
  }

  void insertAddress(int hash, int address) {
    int prefix = getFirstPrefix(hash);
    while (counts[prefix] > getMask(layouts[prefix]) / 4 * 3) {
      growSegment(hash);
      prefix = getFirstPrefix(hash);
    }
    insertSlot(prefix, (long) hash << Integer.SIZE | Integer.toUnsignedLong(address));
  }

  /** Removes an address that is present, and shifts the rest of its probe sequence back. */
  void removeAddress(int hash, int address) {
    int prefix = getFirstPrefix(hash);
    UnsafeBuffer slab = slabs[prefix];
    int offset = getOffset(layouts[prefix]);
    int mask = getMask(layouts[prefix]);
    int gap = hash & mask;
    while ((int) getSlot(slab, offset + gap) != address) {
      gap = (gap + 1) & mask;
    }
    for (int index = (gap + 1) & mask;
        getSlot(slab, offset + index) != 0;
        index = (index + 1) & mask) {
      if (((index - getHash(getSlot(slab, offset + index))) & mask) >= ((index - gap) & mask)) {
        setSlot(slab, offset + gap, getSlot(slab, offset + index));
        gap = index;
      }
    }
    setSlot(slab, offset + gap, 0);
    counts[prefix]--;
  }

  /** Returns the position after the last hash of the segment that contains {@code position}. */
  long getSegmentEnd(long position) {
    long span = END >>> getDepth(layouts[getPrefix((int) position)]);
    return (position & -span) + span;
  }

  /** Returns the slots of one segment whose unsigned hash is at least {@code position}. */
  long[] copySlots(long position) {
    int prefix = getFirstPrefix((int) position);
    UnsafeBuffer slab = slabs[prefix];
    int offset = getOffset(layouts[prefix]);
    int end = counts[prefix] == 0 ? offset : offset + getMask(layouts[prefix]) + 1;
    long[] copy = new long[counts[prefix] + 1];
    int count = 0;
    for (int index = offset; index < end; index++) {
      long slot = getSlot(slab, index);
      copy[count] = slot;
      // Half of the slots are empty at random, so this avoids a branch. An address is not 0.
      count += (int) ((-(slot & (END - 1)) & (position - 1 - (slot >>> Integer.SIZE))) >>> 63);
    }
    return Arrays.copyOf(copy, count);
  }

  private static long getSlot(UnsafeBuffer slab, int index) {
    return slab.getLong(index * Long.BYTES);
  }

  private static void setSlot(UnsafeBuffer slab, int index, long slot) {
    slab.putLong(index * Long.BYTES, slot);
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int getOffset(int layout) {
    return layout >>> (2 * FIELD_BITS);
  }

  private static int getDepth(int layout) {
    return layout >>> FIELD_BITS & FIELD_MASK;
  }

  private static int getMask(int layout) {
    return (1 << (layout & FIELD_MASK)) - 1;
  }

  private int getPrefix(int hash) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - depth));
  }

  private int getFirstPrefix(int hash) {
    int prefix = getPrefix(hash);
    return prefix & -(1 << (depth - getDepth(layouts[prefix])));
  }

  private void insertSlot(int firstPrefix, long slot) {
    UnsafeBuffer slab = slabs[firstPrefix];
    int offset = getOffset(layouts[firstPrefix]);
    int mask = getMask(layouts[firstPrefix]);
    int index = getHash(slot) & mask;
    while (getSlot(slab, offset + index) != 0) {
      index = (index + 1) & mask;
    }
    setSlot(slab, offset + index, slot);
    counts[firstPrefix]++;
  }

  /** Splits the segment of {@code hash}, or doubles it if it is small or cannot split. */
  private void growSegment(int hash) {
    int layout = layouts[getPrefix(hash)];
    int slotBits = layout & FIELD_MASK;
    boolean splits = slotBits >= MAX_SLOT_BITS && getDepth(layout) < MAX_DEPTH;
    if (splits && getDepth(layout) == depth) {
      doubleDirectory();
    }
    int first = getFirstPrefix(hash);
    int span = 1 << (depth - getDepth(layout));
    long[] slots = copySlots((long) first << (Integer.SIZE - depth));
    if (splits) {
      slabs[first].setMemory(getOffset(layout) * Long.BYTES, Long.BYTES << slotBits, (byte) 0);
      Arrays.fill(layouts, first, first + span / 2, layout + (1 << FIELD_BITS));
      counts[first] = 0;
      allocateSegment(first + span / 2, getDepth(layout) + 1, slotBits);
    } else {
      allocateSegment(first, getDepth(layout), slotBits + 1);
    }
    for (long slot : slots) {
      insertSlot(getFirstPrefix(getHash(slot)), slot);
    }
  }

  private void doubleDirectory() {
    UnsafeBuffer[] previousSlabs = slabs;
    int[] previousLayouts = layouts;
    int[] previousCounts = counts;
    depth++;
    slabs = new UnsafeBuffer[1 << depth];
    layouts = new int[1 << depth];
    counts = new int[1 << depth];
    for (int prefix = 0; prefix < slabs.length; prefix++) {
      slabs[prefix] = previousSlabs[prefix / 2];
      layouts[prefix] = previousLayouts[prefix / 2];
      counts[prefix] = previousCounts[prefix / 2];
    }
  }

  private void allocateSegment(int firstPrefix, int segmentDepth, int slotBits) {
    int slotCount = 1 << slotBits;
    if (slotCount > allocatedSlabs.getLast().capacity() / Long.BYTES - usedSlotCount) {
      int slabBytes = PagePool.getNextPageBytes(getAllocatedBytes(), slotCount * Long.BYTES);
      allocatedSlabs.add(PagePool.allocatePage(slabBytes, isAlwaysReleased));
      allocatedSlotCount += slabBytes / Long.BYTES;
      usedSlotCount = 0;
    }
    int end = firstPrefix + (1 << (depth - segmentDepth));
    Arrays.fill(slabs, firstPrefix, end, allocatedSlabs.getLast());
    Arrays.fill(
        layouts,
        firstPrefix,
        end,
        (usedSlotCount << FIELD_BITS | segmentDepth) << FIELD_BITS | slotBits);
    counts[firstPrefix] = 0;
    usedSlotCount += slotCount;
  }
}
