package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Consecutive entries of one log and one generation, in one file. Used on the event loop. */
abstract sealed class EntrySource permits SegmentRun, SpillFile {
  /** Records that are at most this far apart are read with one call. */
  private static final int MAX_GAP_BYTES = 4096;

  private static final int MAX_SPAN_BYTES = 1 << 20;

  final long logId;
  final long generation;
  final long firstOffset;

  EntrySource(long logId, long generation, long firstOffset) {
    this.logId = logId;
    this.generation = generation;
    this.firstOffset = firstOffset;
  }

  abstract long getEndOffset();

  /** Returns the uncompressed size of the entries. */
  abstract long getByteCount();

  /** Returns a reader of the entries that this source holds now. */
  abstract Reader createReader();

  /** Blocking reads, for a worker. */
  interface Reader {
    /** Returns about {@code maxBytes} of payloads, stopping before the first corrupt entry. */
    List<byte[]> readEntries(long offset, long endOffset, int maxBytes) throws IOException;
  }

  /** Gives the location in the file of the entry {@code index} places after the first one read. */
  interface Locations {
    int getPosition(int index);

    int getSize(int index);
  }

  /** Reads and verifies up to {@code maxCount} entries from {@code offset}. Runs on a worker. */
  final List<byte[]> readRecords(
      Disk.File file, byte[] seed, Locations locations, long offset, int maxCount, int maxBytes)
      throws IOException {
    int count = 0;
    for (long bytes = 0; count < maxCount && (count == 0 || bytes < maxBytes); count++) {
      int size = locations.getSize(count);
      if (locations.getPosition(count) < 0
          || size < DiskRecord.HEADER_BYTES
          || size > DiskRecord.MAX_BYTES) {
        break;
      }
      bytes += size;
    }
    List<byte[]> payloads = new ArrayList<>(count);
    while (payloads.size() < count) {
      int last = findSpanEnd(locations, payloads.size(), count) - 1;
      int start = locations.getPosition(payloads.size());
      ByteBuffer span =
          ByteBuffer.allocate(locations.getPosition(last) - start + locations.getSize(last));
      file.read(start, span);
      span.flip();
      for (int index = payloads.size(); index <= last; index++) {
        DiskRecord record =
            DiskRecord.decode(span, locations.getPosition(index) - start, seed, true);
        if (record == null
            || record.logId() != logId
            || record.generation() != generation
            || record.offset() != offset + index) {
          return payloads;
        }
        payloads.add(record.payload());
      }
    }
    return payloads;
  }

  private static int findSpanEnd(Locations locations, int first, int count) {
    int end = first + 1;
    for (; end < count; end++) {
      long position = locations.getPosition(end);
      long gap = position - locations.getPosition(end - 1) - locations.getSize(end - 1);
      if (gap > MAX_GAP_BYTES || position - locations.getPosition(first) > MAX_SPAN_BYTES) {
        break;
      }
    }
    return end;
  }
}
