package dev.penstock.log.storage;

import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments that all logs of a server share, and the spare files. Used on the event loop. */
final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);

  /** Bounds the memory of the segment indexes. */
  private static final int MAX_RECORD_COUNT = 2 << 20;

  private static final int MAX_SEGMENT_COUNT = 1024;
  private static final int MAX_SPARE_COUNT = 2;

  private final LogStore store;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final ArrayDeque<SegmentFile> spareFiles = new ArrayDeque<>();
  private final Worker allocator;
  private @Nullable Segment current;
  private long nextSequence = 1;
  private long closedBytes;
  private long recordCount;
  private boolean isSpareRequested;
  private boolean isAllocating;

  WriteAheadLog(LogStore store) {
    this.store = store;
    this.allocator = store.loop.createWorker("log-allocator");
  }

  /** Adopts the files found at start-up. New records go to a new segment. Blocks. */
  void restoreFiles(List<Segment> recovered, List<SegmentFile> unused) throws IOException {
    for (Segment segment : recovered) {
      segments.add(segment);
      closedBytes += segment.getDiskBytes();
      recordCount += segment.recordCount;
      nextSequence = segment.sequence + 1;
    }
    store.committer.setWritingSequence(nextSequence);
    for (SegmentFile file : unused) {
      if (spareFiles.isEmpty() && file.getCapacity() >= store.config.minSegmentBytes()) {
        spareFiles.add(file);
      } else {
        file.delete();
      }
    }
    if (spareFiles.isEmpty() && store.disk.getUsableBytes() > 2L * store.config.minSegmentBytes()) {
      SegmentFile file = createFile(store.config.minSegmentBytes());
      try {
        file.preallocate();
        spareFiles.add(file);
      } catch (IOException failure) {
        discardSpare(file, failure);
      }
    }
  }

  /** Queues {@code record} as the last record of the returned segment. */
  Segment appendRecord(DiskRecord record) {
    Segment segment = current;
    if (segment == null
        || (segment.recordCount > 0 && record.getSize() > segment.file.getCapacity() - segment.size)
        || segment.recordCount >= MAX_RECORD_COUNT / 4) {
      segment = startSegment();
    }
    store.committer.addRecord(segment, segment.size, record);
    segment.size += record.getSize();
    segment.recordCount++;
    recordCount++;
    if (!isSpareRequested && segment.size > segment.file.getCapacity() / 2) {
      isSpareRequested = true;
      store.refreshBudget();
      allocateSpare();
    }
    return segment;
  }

  /** Like {@link #appendRecord}, and charges the entry to {@code pipeline} unless that is empty. */
  Segment appendEntry(DiskRecord entry, String pipeline) {
    Segment segment = appendRecord(entry);
    if (!pipeline.isEmpty()) {
      segment.byteCountsByPipeline.put(
          pipeline, segment.byteCountsByPipeline.getValue(pipeline) + entry.getSize());
      store.committer.chargePipeline(pipeline, entry.getSize());
    }
    return segment;
  }

  long countPipelineBytes(String pipeline) {
    return segments.stream()
        .mapToLong(segment -> segment.byteCountsByPipeline.getValue(pipeline))
        .sum();
  }

  long getDiskBytes() {
    long byteCount = getSegmentBytes();
    for (SegmentFile file : spareFiles) {
      byteCount += file.getCapacity();
    }
    return byteCount;
  }

  /** Returns whether reclamation has fallen so far behind that the largest writers must wait. */
  boolean isOversized() {
    return closedBytes > 2 * store.budget.getWalTargetBytes();
  }

  /** Returns whether reclamation is halfway to making writers wait. */
  boolean isReclamationLate() {
    return closedBytes > store.budget.getWalTargetBytes() * 3 / 2
        || recordCount > MAX_RECORD_COUNT * 3 / 2;
  }

  /** Returns whether all writers must wait. */
  boolean isOverloaded() {
    return closedBytes > 3 * store.budget.getWalTargetBytes() || recordCount > 2 * MAX_RECORD_COUNT;
  }

  /** Returns the oldest segment if the log is over its size and that segment is complete. */
  @Nullable Segment findReclaimable() {
    boolean isOverSize =
        getSegmentBytes() > store.budget.getWalTargetBytes()
            || recordCount > MAX_RECORD_COUNT
            || segments.size() > MAX_SEGMENT_COUNT;
    return isOverSize && store.committer.isComplete(segments.getFirst())
        ? segments.getFirst()
        : null;
  }

  /**
   * Removes the oldest segment, whose file has been invalidated, and reuses or deletes the file.
   */
  void recycleOldest() {
    Segment segment = segments.removeFirst();
    closedBytes -= segment.getDiskBytes();
    recordCount -= segment.recordCount;
    int maxBytes = store.budget.getMaxSegmentBytes();
    if (spareFiles.size() < MAX_SPARE_COUNT
        && segment.size <= segment.file.getCapacity()
        && segment.file.getCapacity() > maxBytes / 2
        && segment.file.getCapacity() <= 2L * maxBytes) {
      spareFiles.add(segment.file);
    } else {
      store.deleteInBackground(segment.file::delete);
    }
  }

  private long getSegmentBytes() {
    return closedBytes + (current == null ? 0 : current.getDiskBytes());
  }

  private Segment startSegment() {
    SegmentFile file = spareFiles.isEmpty() ? createFile(getNextCapacity()) : spareFiles.remove();
    closedBytes = getSegmentBytes();
    Segment segment = new Segment(file, nextSequence++, store.loop.getRandom().nextLong());
    segments.add(segment);
    current = segment;
    isSpareRequested = false;
    return segment;
  }

  private int getNextCapacity() {
    return current == null
        ? store.config.minSegmentBytes()
        : (int) Math.min(store.budget.getMaxSegmentBytes(), 2 * current.getDiskBytes());
  }

  private SegmentFile createFile(int capacity) {
    String name = SegmentFile.NAME_PREFIX + Long.toHexString(store.loop.getRandom().nextLong());
    return new SegmentFile(store.disk, name, capacity, null);
  }

  private void allocateSpare() {
    if (isAllocating || !spareFiles.isEmpty() || findReclaimable() != null) {
      return;
    }
    isAllocating = true;
    SegmentFile file = createFile(getNextCapacity());
    allocator.submit(
        () -> {
          file.preallocate();
          return file;
        },
        allocated -> {
          isAllocating = false;
          spareFiles.add(allocated);
        },
        failure -> {
          isAllocating = false;
          discardSpare(file, failure);
        });
  }

  private void discardSpare(SegmentFile file, Exception failure) {
    LOGGER.warn("Cannot preallocate file={}: {}", file.getName(), failure.toString());
    store.deleteInBackground(file::delete);
  }
}
