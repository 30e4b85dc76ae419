package dev.penstock.log.storage;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the committed entries of one replica, retained ones included. Used on the event loop. */
public final class RetainedReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedReader.class);

  /** Bounds one search for the end of a corrupt range. */
  private static final int MAX_CORRUPT_COUNT = 256;

  /** Entries, or the end of the corrupt ones if there are none. */
  private record Result(List<byte[]> payloads, long corruptEndOffset) {}

  private final LogStore store;
  private final StoredLog log;
  private final RetainedEntries retained;

  public RetainedReader(LogStore store, StoredLog log) {
    this.store = store;
    this.log = log;
    retained = log.getRetained();
  }

  /** Reads like {@link StoredLogReader#readEntries}. */
  public void readEntries(
      long offset, long limitOffset, int maxBytes, Consumer<List<byte[]>> callback) {
    ExtentMap.Extent extent = retained.extents.findExtent(offset);
    if (extent == null) {
      log.getReader()
          .readEntries(
              offset,
              limitOffset,
              maxBytes,
              payloads -> {
                if (payloads.isEmpty()) {
                  log.retainReleasedEntries();
                }
                if (payloads.isEmpty() && retained.extents.findExtent(offset) != null) {
                  readEntries(offset, limitOffset, maxBytes, callback);
                } else {
                  callback.accept(payloads);
                }
              });
      return;
    }
    EntrySource.Reader reader = extent.source.createReader();
    long endOffset = Math.min(limitOffset, extent.endOffset);
    Runnable read =
        () ->
            store.reader.submit(
                () -> readOrSkip(reader, offset, endOffset, maxBytes),
                result -> {
                  ExtentMap.Extent current = retained.extents.findExtent(offset);
                  if (!result.payloads.isEmpty() || current == null) {
                    callback.accept(result.payloads);
                  } else if (current.source != extent.source) {
                    readEntries(offset, limitOffset, maxBytes, callback);
                  } else {
                    retained.dropCorruptEntries(
                        offset, Math.min(result.corruptEndOffset, current.endOffset));
                    callback.accept(List.of());
                  }
                },
                failure -> {
                  LOGGER.warn(
                      "Cannot read logId={}, offset={}: {}",
                      log.getLogId(),
                      offset,
                      failure.toString());
                  callback.accept(List.of());
                });
    if (extent.source instanceof SegmentRun run && !store.committer.isComplete(run.segment)) {
      // A follower can release an entry before it has written it.
      store.flushThenRun(read);
    } else {
      read.run();
    }
  }

  /** Passes about {@code maxBytes} of the newest stored entries in {@code offsets}, or null. */
  public void readNewestChunk(
      OffsetRanges offsets, int maxBytes, Consumer<@Nullable RetainedChunk> callback) {
    OffsetRanges stored =
        offsets
            .removeAll(log.findStoredOffsets().getComplement())
            .retainRange(0, log.getCommitOffset());
    if (stored.isEmpty()) {
      callback.accept(null);
      return;
    }
    OffsetRanges.Range last = stored.ranges().getLast();
    EntrySource source = Objects.requireNonNull(findExtent(last.end() - 1)).source;
    long ageNanos = store.retention.getAgeNanos(retained.getTimeNanos(source));
    long offset = findChunkStart(last, maxBytes);
    readEntries(
        offset,
        last.end(),
        2 * maxBytes,
        payloads -> {
          if (payloads.isEmpty()) {
            OffsetRanges rest = stored.removeAll(OffsetRanges.of(offset, offset + 1));
            store.loop.execute(() -> readNewestChunk(rest, maxBytes, callback));
          } else {
            callback.accept(new RetainedChunk(source.generation, offset, payloads, ageNanos));
          }
        });
  }

  private long findChunkStart(OffsetRanges.Range range, int maxBytes) {
    ExtentMap.Extent extent = Objects.requireNonNull(findExtent(range.end() - 1));
    EntrySource source = extent.source;
    long entryBytes =
        DiskRecord.HEADER_BYTES
            + source.getByteCount() / (source.getEndOffset() - source.firstOffset);
    return Math.max(
        Math.max(range.start(), extent.firstOffset),
        range.end() - Math.max(1, maxBytes / entryBytes));
  }

  private ExtentMap.@Nullable Extent findExtent(long offset) {
    ExtentMap.Extent extent = retained.extents.findExtent(offset);
    return extent == null ? log.extents.findExtent(offset) : extent;
  }

  private static Result readOrSkip(
      EntrySource.Reader reader, long offset, long endOffset, int maxBytes) throws IOException {
    List<byte[]> payloads = reader.readEntries(offset, endOffset, maxBytes);
    long nextOffset = offset + 1;
    while (payloads.isEmpty()
        && nextOffset < Math.min(endOffset, offset + MAX_CORRUPT_COUNT)
        && reader.readEntries(nextOffset, endOffset, 1).isEmpty()) {
      nextOffset++;
    }
    return new Result(payloads, nextOffset);
  }
}
