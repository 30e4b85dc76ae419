package dev.penstock.log.storage;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The released entries that one replica keeps for its owner. Each replica decides alone what to
 * keep, and no commit depends on them. Used only on the event loop.
 */
public final class RetainedEntries {
  /** The offsets {@code [minOffset, endOffset)}. */
  public record Range(long minOffset, long endOffset) {}

  private final LogStore store;
  private final StoredLog log;
  private final ExtentMap extents;
  private final TreeSet<Long> unreadableOffsets = new TreeSet<>();

  /** The unreadable offsets for which the peers have been asked in vain. */
  private final TreeSet<Long> abandonedOffsets = new TreeSet<>();

  private String group = "";
  private long retainOffset;
  private long evictedOffset;

  /** A start offset below which the peers had nothing. */
  private long abandonedStartOffset;

  private long sizeBytes;
  private int fileCount;

  RetainedEntries(LogStore store, StoredLog log, ExtentMap extents, LogState state) {
    this.store = store;
    this.log = log;
    this.extents = extents;
    retainOffset = state.retainOffset();
    evictedOffset = state.evictedOffset();
  }

  /** Returns the first offset to retain, or 0 if the log retains nothing. */
  public long getRetainOffset() {
    return retainOffset;
  }

  /** Returns the offset below which the budget has evicted entries to retain, or 0. */
  public long getEvictedOffset() {
    return evictedOffset;
  }

  /** Returns the size of the spill files that only retention keeps. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Keeps the entries from {@code offset}, or none if it is 0, and charges them to a group. */
  public void retainFrom(String newGroup, long offset) {
    group = newGroup;
    if (offset == retainOffset) {
      return;
    }
    retainOffset = offset;
    if (offset == 0 || offset >= evictedOffset) {
      evictedOffset = 0;
    }
    forgetBefore(getKeepOffset());
    log.dropExpiredFiles();
    log.writeState();
  }

  /** Returns entries to retain that a peer may have and this replica cannot read, or null. */
  public @Nullable Range findMissingRange() {
    if (retainOffset == 0) {
      return null;
    }
    if (!unreadableOffsets.isEmpty()) {
      return new Range(unreadableOffsets.first(), unreadableOffsets.first() + 1);
    }
    long minOffset = Math.max(retainOffset, evictedOffset);
    long startOffset = log.getStartOffset();
    return minOffset < startOffset && startOffset != abandonedStartOffset
        ? new Range(minOffset, startOffset)
        : null;
  }

  /** Stops reporting {@code range} as missing. */
  public void abandonRange(Range range) {
    if (unreadableOffsets.remove(range.minOffset())) {
      abandonedOffsets.add(range.minOffset());
    } else {
      abandonedStartOffset = range.endOffset();
    }
  }

  /** Lets the abandoned ranges count as missing again. */
  public void reconsiderRanges() {
    abandonedStartOffset = 0;
    abandonedOffsets.clear();
  }

  /** Stores a peer's copy of the end of a missing range, and then runs {@code onDone}. */
  public void storeEntries(
      long generation,
      long previousGeneration,
      long offset,
      List<byte[]> payloads,
      Runnable onDone) {
    if (offset < log.getStartOffset()) {
      log.prependEntries(generation, previousGeneration, offset, payloads, onDone);
    } else {
      unreadableOffsets.remove(offset);
      log.repairEntries(generation, offset, payloads, onDone);
    }
  }

  /**
   * Reads about {@code maxBytes} of the last entries of {@code range}, all of one generation. The
   * callback gets none unless the very last one is committed, retained and readable here.
   */
  public void readLastEntries(Range range, int maxBytes, Consumer<List<byte[]>> callback) {
    long endOffset = range.endOffset();
    ExtentMap.Extent extent = extents.findExtent(endOffset - 1);
    if (extent == null || endOffset > log.getCommitOffset()) {
      callback.accept(List.of());
      return;
    }
    EntrySource source = extent.source;
    long averageBytes = 1 + source.getByteCount() / (source.getEndOffset() - source.firstOffset);
    long minOffset =
        Math.max(
            Math.max(range.minOffset(), getKeepOffset()),
            log.getState().history().getGenerationStart(endOffset - 1));
    new SuffixReader(endOffset, maxBytes, callback)
        .readFrom(Math.max(minOffset, endOffset - Math.max(1, maxBytes / averageBytes)));
  }

  String getGroup() {
    return group;
  }

  int getFileCount() {
    return fileCount;
  }

  /** Returns the first offset that is needed or retained. */
  long getKeepOffset() {
    return retainOffset == 0
        ? log.getReleaseOffset()
        : Math.min(retainOffset, log.getReleaseOffset());
  }

  /** Counts the files that end between {@code previousOffset} and the release offset. */
  void addReleasedFiles(long previousOffset) {
    if (retainOffset == 0) {
      return;
    }
    for (ExtentMap.Extent extent : extents.getExtentsFrom(previousOffset)) {
      if (extent.endOffset > log.getReleaseOffset()) {
        break;
      }
      if (extent.source instanceof SpillFile file) {
        addFile(file);
      }
    }
  }

  void addFile(SpillFile file) {
    if (retainOffset != 0 && !file.isRetained) {
      file.isRetained = true;
      sizeBytes += file.getSize();
      fileCount++;
      store.retention.addFile(this, file);
    }
  }

  void removeFile(SpillFile file) {
    if (file.isRetained) {
      sizeBytes -= file.getSize();
      fileCount--;
      store.retention.removeFile(this, file);
    }
  }

  void evictOldestFile() {
    for (ExtentMap.Extent extent : extents.getExtents()) {
      if (extent.source instanceof SpillFile file && file.isRetained) {
        evictBefore(Math.min(extent.endOffset, log.getReleaseOffset()));
        log.writeState();
        return;
      }
    }
  }

  /** Drops released entries, and notes if some of them were to be retained. */
  void evictBefore(long offset) {
    if (offset > Math.max(log.getStartOffset(), getKeepOffset())) {
      evictedOffset = offset;
    }
    log.dropBefore(offset);
  }

  /** Returns whether {@code offset} is a retained entry that was not known to be unreadable. */
  boolean markUnreadable(long offset) {
    return offset >= Math.max(log.getStartOffset(), getKeepOffset())
        && offset < log.getReleaseOffset()
        && !abandonedOffsets.contains(offset)
        && unreadableOffsets.add(offset);
  }

  void forgetBefore(long offset) {
    unreadableOffsets.headSet(offset).clear();
    abandonedOffsets.headSet(offset).clear();
  }

  /** Reads forward, and keeps the last readable entries that fit twice the size limit. */
  private final class SuffixReader {
    private final long endOffset;
    private final int maxBytes;
    private final Consumer<List<byte[]>> callback;
    private final ArrayDeque<byte[]> suffix = new ArrayDeque<>();
    private long suffixBytes;

    SuffixReader(long endOffset, int maxBytes, Consumer<List<byte[]>> callback) {
      this.endOffset = endOffset;
      this.maxBytes = maxBytes;
      this.callback = callback;
    }

    void readFrom(long offset) {
      if (offset < log.getStartOffset()) {
        suffix.clear();
        suffixBytes = 0;
      }
      long readOffset = Math.max(offset, log.getStartOffset());
      if (readOffset >= endOffset) {
        callback.accept(List.copyOf(suffix));
        return;
      }
      log.readEntries(
          readOffset,
          endOffset,
          maxBytes,
          payloads -> {
            addPayloads(payloads);
            store.loop.execute(() -> readFrom(readOffset + Math.max(1, payloads.size())));
          });
    }

    private void addPayloads(List<byte[]> payloads) {
      for (byte[] payload : payloads) {
        suffix.add(payload);
        suffixBytes += payload.length;
      }
      while (payloads.isEmpty()
          ? !suffix.isEmpty()
          : suffix.size() > 1 && suffixBytes > 2L * maxBytes) {
        suffixBytes -= suffix.removeFirst().length;
      }
    }
  }
}
