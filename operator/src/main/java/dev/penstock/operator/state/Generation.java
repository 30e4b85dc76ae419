package dev.penstock.operator.state;

import com.google.common.primitives.UnsignedLongs;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a table has read or written since it last spilled; all of them if it never has.
 * Once frozen, it is immutable and any thread may read it.
 */
final class Generation {
  final EntryPages pages;
  final HashDirectory directory;

  /** The entries that have open windows; always empty in a table of another step. */
  final HashDirectory openDirectory;

  private final boolean holdsWindows;
  private final boolean isAlwaysReleased;

  /** The keys that are deleted from older generations, unless this one has an entry for them. */
  private @Nullable Generation deletedKeys;

  /** The keys that older generations may wrongly list as open. */
  private @Nullable Generation closedKeys;

  private long entryCount;

  Generation(boolean holdsWindows, boolean isAlwaysReleased) {
    this.isAlwaysReleased = isAlwaysReleased;
    pages = new EntryPages(isAlwaysReleased);
    directory = new HashDirectory(isAlwaysReleased);
    openDirectory = new HashDirectory(isAlwaysReleased);
    this.holdsWindows = holdsWindows;
  }

  int findAddress(int hash, byte[] key, int offset, int length) {
    return directory.findAddress(hash, pages, key, offset, length);
  }

  /** Returns whether this generation overrides what older ones have for {@code key}. */
  boolean overridesKey(int hash, byte[] key) {
    return findAddress(hash, key, 0, key.length) != StateTable.ABSENT
        || isDeleted(hash, key, 0, key.length);
  }

  boolean isDeleted(int hash, byte[] key, int offset, int length) {
    return deletedKeys != null
        && deletedKeys.findAddress(hash, key, offset, length) != StateTable.ABSENT;
  }

  /** Adds an entry without open windows, whose value is otherwise undefined. */
  int allocateEntry(int hash, byte[] key, int keyOffset, int keyLength, int valueLength) {
    int address = pages.allocateEntry(key, keyOffset, keyLength, valueLength);
    directory.insertAddress(hash, address);
    if (holdsWindows) {
      pages.getPage(address).putByte(pages.getValueOffset(address) + 1, (byte) 0);
    }
    entryCount++;
    return address;
  }

  void writeValue(int address, int hash, long timeNanos, byte[] value, int offset, int length) {
    boolean wasOpen = hasOpenWindows(address);
    pages.writeValue(address, timeNanos, value, offset, length);
    if (wasOpen && !hasOpenWindows(address)) {
      openDirectory.removeAddress(hash, address);
    } else if (!wasOpen && hasOpenWindows(address)) {
      openDirectory.insertAddress(hash, address);
    }
  }

  /** Adds an unmarked copy of an entry, given its {@link #encodeValue}. */
  int loadEntry(int hash, byte[] key, int keyOffset, int keyLength, byte[] encodedValue) {
    int valueLength = encodedValue.length - Long.BYTES;
    int address = allocateEntry(hash, key, keyOffset, keyLength, valueLength);
    writeValue(
        address, hash, ByteReader.readLong(encodedValue, 0), encodedValue, Long.BYTES, valueLength);
    pages.setMarked(address, false);
    return address;
  }

  void removeEntry(int hash, int address) {
    if (hasOpenWindows(address)) {
      openDirectory.removeAddress(hash, address);
    }
    directory.removeAddress(hash, address);
    pages.freeEntry(address);
    entryCount--;
  }

  void addDeletedKey(int hash, byte[] key) {
    deletedKeys = addKey(deletedKeys, hash, key);
  }

  void addClosedKey(int hash, byte[] key) {
    closedKeys = addKey(closedKeys, hash, key);
  }

  /** Returns the keys to remove from the older entries, or from the older open entries. */
  @Nullable Generation getRemovedKeys(boolean isOpenIndex) {
    return isOpenIndex ? closedKeys : deletedKeys;
  }

  HashDirectory getDirectory(boolean isOpenIndex) {
    return isOpenIndex ? openDirectory : directory;
  }

  boolean hasOpenWindows(int address) {
    return holdsWindows && pages.getPage(address).getByte(pages.getValueOffset(address) + 1) != 0;
  }

  byte[] copyKey(int address) {
    byte[] key = new byte[pages.getKeyLength(address)];
    ShortBytes.copyBytes(pages.getPage(address), pages.getKeyOffset(address), key, 0, key.length);
    return key;
  }

  /** Returns the entry's time, followed by its value. */
  byte[] encodeValue(int address) {
    int length = pages.getValueLength(address);
    byte[] encoded = new byte[Long.BYTES + length];
    ByteWriter.LONGS.set(encoded, 0, pages.getTimeNanos(address));
    ShortBytes.copyBytes(
        pages.getPage(address), pages.getValueOffset(address), encoded, Long.BYTES, length);
    return encoded;
  }

  /** Returns the slots of one segment from {@code position} on, in hash order. */
  long[] copySortedSlots(boolean isOpenIndex, long position) {
    long[] slots = getDirectory(isOpenIndex).copySlots(position);
    int[] addresses = new int[slots.length];
    Arrays.setAll(addresses, i -> (int) slots[i]);
    pages.prefetchEntries(addresses, 0, addresses.length);
    UnsignedLongs.sort(slots);
    return slots;
  }

  long getEntryCount() {
    return entryCount;
  }

  long getMemoryBytes() {
    Generation deleted = deletedKeys;
    Generation closed = closedKeys;
    return pages.getAllocatedBytes()
        + directory.getAllocatedBytes()
        + openDirectory.getAllocatedBytes()
        + (deleted == null ? 0 : deleted.getMemoryBytes())
        + (closed == null ? 0 : closed.getMemoryBytes());
  }

  void releaseRemovedKeys() {
    Stream.of(deletedKeys, closedKeys).filter(Objects::nonNull).forEach(Generation::releaseMemory);
    deletedKeys = null;
    closedKeys = null;
  }

  void releaseMemory() {
    releaseRemovedKeys();
    pages.releasePages();
    directory.releaseSlabs();
    openDirectory.releaseSlabs();
  }

  private Generation addKey(@Nullable Generation keys, int hash, byte[] key) {
    Generation target = keys == null ? new Generation(false, isAlwaysReleased) : keys;
    if (target.findAddress(hash, key, 0, key.length) == StateTable.ABSENT) {
      var _ = target.allocateEntry(hash, key, 0, key.length, 0);
    }
    return target;
  }
}
