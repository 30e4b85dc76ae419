package dev.penstock.log.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the oldest segment: copies its unreleased and retained entries to spill files, writes the
 * state of its logs again, and invalidates it once both are durable. Used only on the event loop.
 */
final class Reclaimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reclaimer.class);
  private static final long RETRY_NANOS = 1_000_000_000;

  /** A spill file smaller than this fraction of a segment also takes the log's next entries. */
  static final int MIN_FILE_DIVISOR = 16;

  /** Twice the space that ext4 has for each inode by default. */
  private static final int SMALL_FILE_BYTES = 32 << 10;

  /** A best-effort log with less than this fraction of a segment does not make reclamation late. */
  private static final int QUIET_LOG_DIVISOR = 64;

  private record Spill(
      StoredLog log,
      boolean isRetained,
      List<ExtentMap.Extent> extents,
      SpillFile file,
      List<SpillFile.Input> inputs) {}

  private final LogStore store;
  private boolean isEnabled;
  private boolean isRunning;

  /** Whether the last attempt has failed. */
  private boolean hasFailed;

  Reclaimer(LogStore store) {
    this.store = store;
  }

  /** Returns whether reclamation was disabled. */
  boolean enable() {
    boolean wasEnabled = isEnabled;
    isEnabled = true;
    return !wasEnabled;
  }

  void reclaimIfNeeded() {
    Segment segment = isRunning || !isEnabled ? null : store.wal.findReclaimable();
    if (segment == null) {
      return;
    }
    isRunning = true;
    List<Spill> spills = new ArrayList<>();
    for (StoredLog log : List.copyOf(segment.logs)) {
      log.dropReleasedEntries(segment);
      if (!canRetain(log.getRetained(), segment)) {
        log.getRetained().dropSegment(segment);
        store.reportMissingEntries(log.getLogId());
      }
      planSpills(log, true, segment, spills);
      planSpills(log, false, segment, spills);
    }
    store.maintenance.submit(
        () -> writeSpills(spills),
        corruptOffsets -> {
          for (int index = 0; index < spills.size(); index++) {
            addFile(spills.get(index), corruptOffsets.get(index));
          }
          hasFailed = false;
          List.copyOf(segment.logs).forEach(StoredLog::writeState);
          store.flushThenRun(() -> invalidateSegment(segment));
        },
        failure -> {
          spills.forEach(spill -> store.deleteFile(spill.file.getName()));
          store.deleteFile(SpillFile.TEMPORARY_NAME);
          hasFailed = true;
          retryLater(segment, failure);
        });
  }

  /** Retained entries must not keep a segment, and best-effort ones must not slow any writer. */
  private boolean canRetain(RetainedEntries retained, Segment segment) {
    if (retained.getPolicy().retentionNanos() == 0) {
      return true;
    }
    if (store.budget.getRetentionLimitBytes() <= 0) {
      return false;
    }
    if (!retained.getPolicy().isBestEffort() || !(hasFailed || store.wal.isReclamationLate())) {
      return true;
    }
    long byteCount =
        retained.extents.getExtents().stream()
            .filter(extent -> extent.source instanceof SegmentRun run && run.segment == segment)
            .mapToLong(extent -> extent.source.getByteCount())
            .sum();
    return !hasFailed && !store.wal.isOversized() && byteCount < segment.size / QUIET_LOG_DIVISOR;
  }

  private void addFile(Spill spill, List<Long> corruptOffsets) {
    // The log can have released entries of any spill while it was written.
    RetainedEntries retained = spill.log.getRetained();
    retained.replaceExtents(spill.extents, spill.file, corruptOffsets);
    if (spill.isRetained) {
      retained.takeFile(spill.file);
      store.merger.mergeNeighbors(retained, spill.file);
    } else {
      spill.log.addSpillFile(spill.file);
      spill.log.dropReleasedFiles();
      corruptOffsets.forEach(spill.log::markCorrupt);
    }
    if (!corruptOffsets.isEmpty()) {
      store.reportMissingEntries(spill.log.getLogId());
    }
  }

  private void planSpills(StoredLog log, boolean isRetained, Segment segment, List<Spill> spills) {
    List<ExtentMap.Extent> group = new ArrayList<>();
    long groupBytes = 0;
    for (ExtentMap.Extent extent :
        (isRetained ? log.getRetained().extents : log.extents).getExtents()) {
      if (!(extent.source instanceof SegmentRun run)) {
        continue;
      }
      boolean continuesGroup =
          !group.isEmpty()
              && group.getLast().endOffset == extent.firstOffset
              && group.getLast().source.generation == run.generation;
      if (run.segment == segment && !continuesGroup) {
        addSpill(log, isRetained, group, spills);
        groupBytes = 0;
      }
      if (run.segment == segment
          || (continuesGroup
              && groupBytes + run.getByteCount()
                  < store.budget.getMaxSegmentBytes() / MIN_FILE_DIVISOR
              && store.committer.isComplete(run.segment))) {
        group.add(extent);
        groupBytes += run.getByteCount();
      }
    }
    addSpill(log, isRetained, group, spills);
  }

  private void addSpill(
      StoredLog log, boolean isRetained, List<ExtentMap.Extent> group, List<Spill> spills) {
    if (group.isEmpty()) {
      return;
    }
    if (!hasFailed) {
      addSmallPredecessors(log, isRetained, group);
    }
    // A bad sector must not stop reclamation, unless it has the only copy of its entries.
    boolean skipsReadErrors = hasFailed && !log.isEndMarked();
    spills.add(
        new Spill(
            log,
            isRetained,
            List.copyOf(group),
            store.createSpillFile(group, store.retention.getFileTimeNanos()),
            group.stream()
                .map(SpillFile.Input::of)
                .map(input -> skipsReadErrors ? input.skipReadErrors() : input)
                .toList()));
    group.clear();
  }

  /**
   * Prepends the small files before {@code group}, so that a quiet log does not gain a file with
   * each cycle. Each is at most twice as large as what follows, which bounds the copies of an
   * entry.
   */
  private void addSmallPredecessors(
      StoredLog log, boolean isRetained, List<ExtentMap.Extent> group) {
    RetainedEntries retained = log.getRetained();
    ExtentMap extents = isRetained ? retained.extents : log.extents;
    EntrySource newest = group.getLast().source;
    long groupBytes = group.stream().mapToLong(extent -> extent.source.getByteCount()).sum();
    for (ExtentMap.Extent previous;
        (previous = extents.findExtent(group.getFirst().firstOffset - 1)) != null
            && previous.source instanceof SpillFile file
            && file.isRetained == isRetained
            && file.generation == newest.generation
            && file.getSize() < SMALL_FILE_BYTES
            && file.getByteCount() <= 2 * groupBytes
            && groupBytes + file.getByteCount()
                < store.budget.getMaxSegmentBytes() / MIN_FILE_DIVISOR
            && (!isRetained || FileMerger.canShareTime(retained, file, newest)); ) {
      group.addFirst(previous);
      groupBytes += file.getByteCount();
    }
  }

  private List<List<Long>> writeSpills(List<Spill> spills) throws IOException {
    List<List<Long>> corruptOffsets = new ArrayList<>();
    for (Spill spill : spills) {
      corruptOffsets.add(spill.file.writeEntries(spill.inputs));
    }
    if (!spills.isEmpty()) {
      store.disk.syncDirectory();
    }
    return corruptOffsets;
  }

  private void invalidateSegment(Segment segment) {
    store.maintenance.submit(
        () -> {
          segment.file.invalidate();
          return segment;
        },
        _ -> {
          store.wal.recycleOldest();
          isRunning = false;
          store.refreshBudget();
        },
        failure -> retryLater(segment, failure));
  }

  private void retryLater(Segment segment, Exception failure) {
    LOGGER.error("Cannot reclaim file={}: {}", segment.file.getName(), failure.toString());
    store.refreshBudget();
    store.loop.schedule(
        RETRY_NANOS,
        () -> {
          isRunning = false;
          reclaimIfNeeded();
        });
  }
}
