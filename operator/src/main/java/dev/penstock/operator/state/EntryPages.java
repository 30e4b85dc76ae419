package dev.penstock.operator.state;

import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Allocates entries in pages. An entry is its status and key length (4 bytes), value length (4),
 * time (8), key and value. Its address is its page index and its offset in units of 8 bytes, and is
 * never 0. Freed entries keep their lengths, link through their time, and are reused by size class.
 */
final class EntryPages {
  private static final int HEADER_BYTES = 16;
  private static final int OFFSET_BITS =
      Integer.numberOfTrailingZeros(PagePool.PAGE_BYTES / Long.BYTES);
  private static final int PREFETCH_BYTES = 32;
  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int MAX_EXACT_BYTES = 512;
  private static final int KEY_LENGTH_BITS = 30;
  private static final int KEY_LENGTH_MASK = (1 << KEY_LENGTH_BITS) - 1;

  // The status is 0 after the last entry of a page.
  private static final int FREE = 1;
  private static final int UNMARKED = 2;
  private static final int MARKED = 3;

  private final boolean isAlwaysReleased;
  private final int[] freeLists = new int[MAX_EXACT_BYTES / Long.BYTES + Integer.SIZE + 1];

  /** Page 0 holds no entry, but makes address 0 readable. */
  private UnsafeBuffer[] pages = {PagePool.allocatePage(PREFETCH_BYTES, false)};

  private int pageCount = 1;
  private int usedBytes = PREFETCH_BYTES;
  private int lastAddress;

  /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
  @SuppressWarnings("unused")
  private int prefetchSum;

  private long allocatedBytes;
  private long freeBytes;
  private long entryBytes;

  EntryPages(boolean isAlwaysReleased) {
    this.isAlwaysReleased = isAlwaysReleased;
  }

  /** Returns the address of a new entry, whose value and time are undefined. */
  int allocateEntry(byte[] key, int keyOffset, int keyLength, int valueLength) {
    int capacity = computeCapacity(keyLength, valueLength);
    int sizeClass = computeSizeClass(capacity);
    int address = freeLists[sizeClass];
    if (address != 0) {
      freeLists[sizeClass] = getNextFreeAddress(address);
      freeBytes -= capacity;
    } else {
      if (usedBytes + capacity > pages[pageCount - 1].capacity()) {
        addPage(capacity);
      }
      address = (pageCount - 1) << OFFSET_BITS | usedBytes / Long.BYTES;
      lastAddress = address;
      usedBytes += capacity;
      entryBytes += capacity;
    }
    UnsafeBuffer page = getPage(address);
    int offset = getOffset(address);
    page.putInt(offset, UNMARKED << KEY_LENGTH_BITS | keyLength);
    page.putInt(offset + Integer.BYTES, valueLength);
    ShortBytes.copyBytes(key, keyOffset, page, offset + HEADER_BYTES, keyLength);
    return address;
  }

  void freeEntry(int address) {
    freeBytes += getCapacity(address);
    linkFreeEntry(address);
  }

  private void linkFreeEntry(int address) {
    int sizeClass = computeSizeClass(getCapacity(address));
    setStatus(address, FREE);
    setNextFreeAddress(address, freeLists[sizeClass]);
    freeLists[sizeClass] = address;
  }

  /** Makes the next allocation of its size return {@code address}, which must be free. */
  void moveToFreeListHead(int address) {
    int previous = freeLists[computeSizeClass(getCapacity(address))];
    if (previous != address) {
      while (getNextFreeAddress(previous) != address) {
        previous = getNextFreeAddress(previous);
      }
      setNextFreeAddress(previous, getNextFreeAddress(address));
      linkFreeEntry(address);
    }
  }

  /** Overwrites an entry with a value of the length that it was allocated for, and marks it. */
  void writeValue(int address, long timeNanos, byte[] value, int valueOffset, int length) {
    UnsafeBuffer page = getPage(address);
    int offset = getOffset(address);
    int keyLength = page.getInt(offset) & KEY_LENGTH_MASK;
    page.putInt(offset, MARKED << KEY_LENGTH_BITS | keyLength);
    page.putLong(offset + Long.BYTES, timeNanos);
    ShortBytes.copyBytes(value, valueOffset, page, offset + HEADER_BYTES + keyLength, length);
  }

  /** Loads the first bytes of entries, which may span two cache lines, with overlapping misses. */
  void prefetchEntries(int[] addresses, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      UnsafeBuffer page = getPage(addresses[i]);
      int offset = getOffset(addresses[i]);
      sum +=
          page.getByte(offset)
              + page.getByte(Math.min(offset + PREFETCH_BYTES, page.capacity() - 1));
    }
    prefetchSum = sum;
  }

  boolean hasKey(int address, byte[] key, int keyOffset, int length) {
    UnsafeBuffer page = getPage(address);
    int offset = getOffset(address);
    return (page.getInt(offset) & KEY_LENGTH_MASK) == length
        && ShortBytes.areEqual(page, offset + HEADER_BYTES, key, keyOffset, length);
  }

  /** Returns the highest address that was ever allocated, or 0. */
  int getLastAddress() {
    return lastAddress;
  }

  /**
   * Returns the entry, free or not, after {@code address}, which is 0 or any entry but the last.
   */
  int getNextAddress(int address) {
    UnsafeBuffer page = getPage(address);
    int capacity = getCapacity(address);
    int offset = getOffset(address) + capacity;
    return offset + HEADER_BYTES <= page.capacity() && page.getInt(offset) != 0
        ? address + capacity / Long.BYTES
        : ((address >>> OFFSET_BITS) + 1) << OFFSET_BITS;
  }

  boolean isFree(int address) {
    return getStatus(address) == FREE;
  }

  boolean isMarked(int address) {
    return getStatus(address) == MARKED;
  }

  void setMarked(int address, boolean isMarked) {
    setStatus(address, isMarked ? MARKED : UNMARKED);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the size of the freed entries that have not been reused. */
  long getFreeBytes() {
    return freeBytes;
  }

  /** Returns the size of all entries, free or not. */
  long getEntryBytes() {
    return entryBytes;
  }

  UnsafeBuffer getPage(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  int getKeyOffset(int address) {
    return getOffset(address) + HEADER_BYTES;
  }

  int getKeyLength(int address) {
    return getPage(address).getInt(getOffset(address)) & KEY_LENGTH_MASK;
  }

  int getValueOffset(int address) {
    return getKeyOffset(address) + getKeyLength(address);
  }

  int getValueLength(int address) {
    return getPage(address).getInt(getOffset(address) + Integer.BYTES);
  }

  long getTimeNanos(int address) {
    return getPage(address).getLong(getOffset(address) + Long.BYTES);
  }

  boolean isReleased() {
    return pages[0].capacity() == 0;
  }

  void releasePages() {
    Arrays.stream(pages, 0, pageCount).forEach(PagePool::releasePage);
  }

  private int getStatus(int address) {
    return getPage(address).getInt(getOffset(address)) >>> KEY_LENGTH_BITS;
  }

  private void setStatus(int address, int status) {
    getPage(address).putInt(getOffset(address), status << KEY_LENGTH_BITS | getKeyLength(address));
  }

  private int getNextFreeAddress(int address) {
    return getPage(address).getInt(getOffset(address) + Long.BYTES);
  }

  private void setNextFreeAddress(int address, int nextAddress) {
    getPage(address).putInt(getOffset(address) + Long.BYTES, nextAddress);
  }

  private int getCapacity(int address) {
    return computeCapacity(getKeyLength(address), getValueLength(address));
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

  private void addPage(int minBytes) {
    if (pageCount == MAX_PAGE_COUNT) {
      throw new IllegalStateException("State table is full: allocatedBytes=" + allocatedBytes);
    }
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    int pageBytes = PagePool.getNextPageBytes(allocatedBytes, Math.max(minBytes, MAX_EXACT_BYTES));
    pages[pageCount++] = PagePool.allocatePage(pageBytes, isAlwaysReleased);
    allocatedBytes += pageBytes;
    usedBytes = 0;
  }
}
