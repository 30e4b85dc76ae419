package dev.penstock.operator.state;

import java.util.Arrays;

/**
 * Allocates entries in byte pages that the garbage collector never scans. An entry is its key
 * length (4 bytes), value length (4), time (8), key and value. Its address is its page index and
 * its offset in units of 8 bytes, and is never 0. Freed entries are reused by size class.
 */
final class EntryPages {
  private static final int HEADER_BYTES = 16;
  private static final int OFFSET_BITS = 19;
  private static final int PREFETCH_BYTES = 32;

  /** With its array header a page fills whole G1 regions, so that no collection copies it. */
  private static final int MAX_PAGE_BYTES = (Long.BYTES << OFFSET_BITS) - 64;

  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int MAX_EXACT_BYTES = 512;

  private final int[] freeLists = new int[MAX_EXACT_BYTES / Long.BYTES + Integer.SIZE + 1];

  /** Page 0 holds no entry, but lets {@link #prefetchEntries} read address 0. */
  private byte[][] pages = {new byte[PREFETCH_BYTES], new byte[0]};

  private int pageCount = 1;
  private int usedBytes = PREFETCH_BYTES;

  /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
  @SuppressWarnings("unused")
  private int prefetchSum;

  private long allocatedBytes;

  /** Returns the address of a new entry, whose value and time are undefined. */
  int allocateEntry(byte[] key, int keyOffset, int keyLength, int valueLength) {
    int capacity = computeCapacity(keyLength, valueLength);
    int sizeClass = computeSizeClass(capacity);
    int address = freeLists[sizeClass];
    if (address != 0) {
      freeLists[sizeClass] = (int) ByteWriter.INTS.get(getPage(address), getOffset(address));
    } else {
      if (usedBytes + capacity > pages[pageCount - 1].length) {
        addPage(capacity);
      }
      address = (pageCount - 1) << OFFSET_BITS | usedBytes / Long.BYTES;
      usedBytes += capacity;
    }
    byte[] page = getPage(address);
    int offset = getOffset(address);
    ByteWriter.INTS.set(page, offset, keyLength);
    ByteWriter.INTS.set(page, offset + Integer.BYTES, valueLength);
    ShortBytes.copyBytes(key, keyOffset, page, offset + HEADER_BYTES, keyLength);
    return address;
  }

  void freeEntry(int address) {
    int sizeClass =
        computeSizeClass(computeCapacity(getKeyLength(address), getValueLength(address)));
    ByteWriter.INTS.set(getPage(address), getOffset(address), freeLists[sizeClass]);
    freeLists[sizeClass] = address;
  }

  /** Overwrites an entry with a value of the length that it was allocated for. */
  void writeValue(int address, long timeNanos, byte[] value, int offset, int length) {
    byte[] page = getPage(address);
    ByteWriter.LONGS.set(page, getOffset(address) + Long.BYTES, timeNanos);
    ShortBytes.copyBytes(value, offset, page, getValueOffset(address), length);
  }

  /** Loads the first bytes of entries, which may span two cache lines, with overlapping misses. */
  void prefetchEntries(int[] addresses, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      byte[] page = getPage(addresses[i]);
      int offset = getOffset(addresses[i]);
      sum += page[offset] + page[Math.min(offset + PREFETCH_BYTES, page.length - 1)];
    }
    prefetchSum = sum;
  }

  boolean hasKey(int address, byte[] key, int offset, int length) {
    return getKeyLength(address) == length
        && ShortBytes.areEqual(getPage(address), getKeyOffset(address), key, offset, length);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  byte[] getPage(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  int getKeyOffset(int address) {
    return getOffset(address) + HEADER_BYTES;
  }

  int getKeyLength(int address) {
    return (int) ByteWriter.INTS.get(getPage(address), getOffset(address));
  }

  int getValueOffset(int address) {
    return getKeyOffset(address) + getKeyLength(address);
  }

  int getValueLength(int address) {
    return (int) ByteWriter.INTS.get(getPage(address), getOffset(address) + Integer.BYTES);
  }

  long getTimeNanos(int address) {
    return ByteReader.readLong(getPage(address), getOffset(address) + Long.BYTES);
  }

  private static int getOffset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) * Long.BYTES;
  }

  private static int computeCapacity(int keyLength, int valueLength) {
    int size = HEADER_BYTES + keyLength + valueLength;
    return size <= MAX_EXACT_BYTES ? (size + 7) & -Long.BYTES : Integer.highestOneBit(size - 1) * 2;
  }

  private static int computeSizeClass(int capacity) {
    return capacity <= MAX_EXACT_BYTES
        ? capacity / Long.BYTES
        : MAX_EXACT_BYTES / Long.BYTES + Integer.numberOfTrailingZeros(capacity);
  }

  /** Pages start small, so that a table with few keys is small. */
  private void addPage(int minBytes) {
    if (pageCount == MAX_PAGE_COUNT) {
      throw new IllegalStateException("State table is full: allocatedBytes=" + allocatedBytes);
    }
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    int pageBytes = Math.max(minBytes, Math.clamp(allocatedBytes, 1024, MAX_PAGE_BYTES));
    pages[pageCount++] = new byte[pageBytes];
    allocatedBytes += pageBytes;
    usedBytes = 0;
  }
}
