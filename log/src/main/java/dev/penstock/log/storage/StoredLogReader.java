package dev.penstock.log.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a log's entries from the tail cache or the disk. Used only on the event loop. */
public final class StoredLogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredLogReader.class);

  private final LogStore store;
  private final StoredLog log;

  StoredLogReader(LogStore store, StoredLog log) {
    this.store = store;
    this.log = log;
  }

  /** Returns the cached entries from {@code offset}, up to about {@code maxBytes}. */
  public List<byte[]> readCached(long offset, long limitOffset, int maxBytes) {
    List<byte[]> payloads = new ArrayList<>();
    for (long bytes = 0; offset + payloads.size() < limitOffset; ) {
      long next = offset + payloads.size();
      ExtentMap.Extent extent = log.extents.findExtent(next);
      // The cache can hold a truncated entry at an offset that was skipped later.
      byte[] payload =
          extent == null
                  || (next < log.getDeferredEndOffset() && extent.source instanceof SpillFile)
              ? null
              : store.cache.getPayload(log.getLogId(), next);
      if (payload == null || (bytes > 0 && bytes + payload.length > maxBytes)) {
        break;
      }
      payloads.add(payload);
      bytes += DiskRecord.HEADER_BYTES + payload.length;
    }
    return payloads;
  }

  /**
   * Reads entries from {@code offset} and below {@code limitOffset}, which is at most the end
   * offset. The callback runs at once for a cached entry, and gets no entries if the first one is
   * dropped or corrupt.
   */
  public void readEntries(
      long offset, long limitOffset, int maxBytes, Consumer<List<byte[]>> callback) {
    ExtentMap.Extent extent = log.extents.findExtent(offset);
    if (extent == null) {
      log.markCorrupt(offset);
      callback.accept(List.of());
      return;
    }
    List<byte[]> cached = readCached(offset, limitOffset, maxBytes);
    if (!cached.isEmpty()) {
      callback.accept(cached);
      return;
    }
    // The end of the extent may be unwritten. It is cached, and a read stops where it starts.
    long readLimit = Math.min(limitOffset, extent.endOffset);
    EntrySource.Reader reader = extent.source.createReader();
    Consumer<List<byte[]>> onRead =
        payloads -> {
          ExtentMap.Extent current = log.extents.findExtent(offset);
          if (!payloads.isEmpty()) {
            callback.accept(payloads);
          } else if (current != null
              && current.source != extent.source
              && current.source.generation == extent.source.generation) {
            long newLimit = Math.min(limitOffset, log.getEndOf(extent.source.generation));
            readEntries(offset, newLimit, maxBytes, callback);
          } else {
            // An entry that has replaced the unreadable one is intact.
            if (current == null || current.source == extent.source) {
              log.markCorrupt(offset);
            }
            callback.accept(payloads);
          }
        };
    store.reader.submit(
        () -> reader.readEntries(offset, readLimit, maxBytes),
        onRead,
        failure -> {
          LOGGER.warn(
              "Cannot read logId={}, offset={}: {}", log.getLogId(), offset, failure.toString());
          onRead.accept(List.of());
        });
  }
}
