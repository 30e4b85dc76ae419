package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StateTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Numbered pages of one key that only a correction reads. Each batch writes a key's whole entry to
 * the log, so the entry has only this directory, and the pages are entries of the step's history
 * table. Changes stay in memory until {@link #flushPages}.
 */
final class KeyArchive {
  /** Bounds the keys that one flush deletes. Later flushes of the key delete the rest. */
  private static final int MAX_DELETION_BYTES = 16 << 10;

  private static final byte[] EXPIRED_PAGE = {};

  private final IndexRuns indexes = new IndexRuns();

  /** The removed pages that the table may still have. */
  private final IndexRuns removedIndexes = new IndexRuns();

  /** The pages that the table lacks. A stored entry has some only after a transfer. */
  private final NavigableMap<Long, byte[]> inlinePages = new TreeMap<>();

  static KeyArchive readArchive(ByteReader input) {
    KeyArchive archive = new KeyArchive();
    archive.indexes.readRuns(input);
    archive.removedIndexes.readRuns(input);
    for (int count = input.readLength(); count > 0; count--) {
      archive.inlinePages.put(input.readVarint(), input.readSizedBytes());
    }
    return archive;
  }

  void writeArchive(ByteWriter output) {
    indexes.writeRuns(output);
    removedIndexes.writeRuns(output);
    output.writeVarint(inlinePages.size());
    inlinePages.forEach((index, page) -> {
      output.writeVarint(index);
      output.writeSizedBytes(page, 0, page.length);
    });
  }

  /** Returns the indexes of the pages, which the caller must not modify. */
  IndexRuns getIndexes() {
    return indexes;
  }

  /** Returns whether the table has no page of the key. */
  boolean isEmpty() {
    return indexes.isEmpty() && removedIndexes.isEmpty();
  }

  /**
   * Returns a page of {@link #getIndexes}, or null if it was last written at or before {@code
   * expiredUntilNanos}, and so may have been evicted.
   */
  byte @Nullable [] readPage(StateTable table, byte[] key, long index, long expiredUntilNanos) {
    byte[] page = inlinePages.get(index);
    if (page == null) {
      int address = table.findAddress(createKey(key, index));
      if (address == StateTable.ABSENT || table.getTimeNanos(address) <= expiredUntilNanos) {
        return null;
      }
      page = Arrays.copyOf(table.readValue(address), table.getValueLength(address));
    }
    return page.length == 0 ? null : page;
  }

  /** Adds or replaces a page, which must not be empty. */
  void putPage(long index, byte[] page) {
    indexes.addIndex(index);
    inlinePages.put(index, page);
  }

  void removePagesBefore(long endIndex) {
    while (indexes.findLower(endIndex) != IndexRuns.NONE) {
      long index = indexes.removeFirst();
      inlinePages.remove(index);
      removedIndexes.addIndex(index);
    }
  }

  boolean needsFlush() {
    return !inlinePages.isEmpty() || !removedIndexes.isEmpty();
  }

  /**
   * Applies the changes to {@code table}, and returns their size. Call it before the entry is
   * written.
   */
  int flushPages(StateTable table, byte[] key, long nowNanos) {
    int writtenBytes = 0;
    for (;
        !removedIndexes.isEmpty() && writtenBytes < MAX_DELETION_BYTES;
        writtenBytes += key.length + Long.BYTES) {
      long index = removedIndexes.removeFirst();
      int address =
          indexes.containsIndex(index)
              ? StateTable.ABSENT
              : table.findAddress(createKey(key, index));
      if (address != StateTable.ABSENT) {
        table.deleteEntry(address);
      }
    }
    for (Map.Entry<Long, byte[]> page; (page = inlinePages.pollFirstEntry()) != null; ) {
      byte[] pageKey = createKey(key, page.getKey());
      ByteWriter value = new ByteWriter(page.getValue().length);
      value.writeBytes(page.getValue(), 0, page.getValue().length);
      table.putEntry(table.findAddress(pageKey), pageKey, nowNanos, value);
      writtenBytes += pageKey.length + value.getLength();
    }
    return writtenBytes;
  }

  /** Copies all pages into the entry, for another store. */
  void inlineAllPages(StateTable table, byte[] key) {
    for (long index = IndexRuns.NONE; (index = indexes.findHigher(index)) != IndexRuns.NONE; ) {
      byte[] page = readPage(table, key, index, Long.MIN_VALUE);
      inlinePages.put(index, page == null ? EXPIRED_PAGE : page);
    }
  }

  /** Converts the pages that {@link #inlineAllPages} has copied. */
  void replaceInlinePages(UnaryOperator<byte[]> conversion) {
    inlinePages.replaceAll((_, page) -> page.length == 0 ? page : conversion.apply(page));
  }

  private static byte[] createKey(byte[] key, long index) {
    return ByteBuffer.allocate(key.length + Long.BYTES).put(key).putLong(index).array();
  }
}
