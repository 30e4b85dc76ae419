package dev.penstock.operator.state;

import java.util.Arrays;

/**
 * Maps hashes to entry addresses by extendible hashing. The high bits of a hash select a segment,
 * and the low bits a slot in it, with linear probing. A full segment splits alone, so growth never
 * rehashes more than one segment. A slot is {@code hash << 32 | address}, or 0 if empty.
 */
final class HashDirectory {
  /** The position after the last hash. */
  static final long END = 1L << Integer.SIZE;

  private static final int MAX_SEGMENT_SLOTS = 1024;
  private static final int MAX_DEPTH = 22;

  private Segment[] segments = {new Segment(0, 16)};
  // The segments' slots again, which saves a dependent load in every probe.
  private long[][] slotArrays = {segments[0].slots};
  private int depth;
  private long allocatedBytes;

  private static final class Segment {
    final int depth;
    final long[] slots;
    int count;

    Segment(int depth, int slotCount) {
      this.depth = depth;
      slots = new long[slotCount];
    }

    void insertSlot(long slot) {
      int mask = slots.length - 1;
      int index = getHash(slot) & mask;
      while (slots[index] != 0) {
        index = (index + 1) & mask;
      }
      slots[index] = slot;
      count++;
    }
  }

  static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  long[] getSlots(int hash) {
    return slotArrays[selectSegment(hash)];
  }

  void insertAddress(int hash, int address) {
    Segment segment = segments[selectSegment(hash)];
    while (segment.count >= segment.slots.length / 4 * 3) {
      growSegment(segment, hash);
      segment = segments[selectSegment(hash)];
    }
    segment.insertSlot((long) hash << Integer.SIZE | Integer.toUnsignedLong(address));
  }

  /** Removes an address that is present, and shifts the rest of its probe sequence back. */
  void removeAddress(int hash, int address) {
    Segment segment = segments[selectSegment(hash)];
    long[] slots = segment.slots;
    int mask = slots.length - 1;
    int gap = hash & mask;
    while ((int) slots[gap] != address) {
      gap = (gap + 1) & mask;
    }
    for (int index = (gap + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
      if (((index - getHash(slots[index])) & mask) >= ((index - gap) & mask)) {
        slots[gap] = slots[index];
        gap = index;
      }
    }
    slots[gap] = 0;
    segment.count--;
  }

  /** Returns the position after the last hash of the segment that contains {@code position}. */
  long getSegmentEnd(long position) {
    long span = END >>> segments[selectSegment((int) position)].depth;
    return (position & -span) + span;
  }

  /** Returns the slots of one segment whose unsigned hash is at least {@code position}. */
  long[] copySlots(long position) {
    Segment segment = segments[selectSegment((int) position)];
    long[] copy = new long[segment.count];
    if (copy.length == 0) {
      return copy;
    }
    int count = 0;
    for (long slot : segment.slots) {
      if (slot != 0 && slot >>> Integer.SIZE >= position) {
        copy[count++] = slot;
      }
    }
    return count == copy.length ? copy : Arrays.copyOf(copy, count);
  }

  private int selectSegment(int hash) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - depth));
  }

  private void growSegment(Segment full, int hash) {
    boolean splits = full.slots.length >= MAX_SEGMENT_SLOTS && full.depth < MAX_DEPTH;
    if (splits && full.depth == depth) {
      Segment[] previous = segments;
      segments = new Segment[2 * previous.length];
      Arrays.setAll(segments, i -> previous[i / 2]);
      slotArrays = new long[segments.length][];
      Arrays.setAll(slotArrays, i -> segments[i].slots);
      depth++;
    }
    Segment low =
        splits
            ? new Segment(full.depth + 1, full.slots.length)
            : new Segment(full.depth, 2 * full.slots.length);
    Segment high = splits ? new Segment(full.depth + 1, full.slots.length) : low;
    allocatedBytes += (long) Long.BYTES * full.slots.length;
    int span = 1 << (depth - full.depth);
    int first = selectSegment(hash) & -span;
    for (int i = 0; i < span; i++) {
      segments[first + i] = i < span / 2 ? low : high;
      slotArrays[first + i] = segments[first + i].slots;
    }
    for (long slot : full.slots) {
      if (slot != 0) {
        segments[selectSegment(getHash(slot))].insertSlot(slot);
      }
    }
  }
}
