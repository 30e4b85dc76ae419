package dev.penstock.log.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the oldest segment: copies its unreleased entries to spill files, writes the state of its
 * logs again, and invalidates it once both are durable. Used only on the event loop.
 */
final class Reclaimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reclaimer.class);
  private static final long RETRY_NANOS = 1_000_000_000;

  /** A spill file smaller than this fraction of a segment also takes the log's next entries. */
  private static final int MIN_FILE_DIVISOR = 16;

  private record Spill(StoredLog log, SpillFile file, List<SpillFile.Input> inputs) {}

  private final LogStore store;
  private boolean isRunning;

  Reclaimer(LogStore store) {
    this.store = store;
  }

  void reclaimIfNeeded() {
    Segment segment = isRunning ? null : store.wal.findReclaimable();
    if (segment == null) {
      return;
    }
    isRunning = true;
    List<Spill> spills = new ArrayList<>();
    for (StoredLog log : List.copyOf(segment.logs)) {
      log.dropReleasedEntries(segment);
      planSpills(log, segment, spills);
    }
    store.maintenance.submit(
        () -> writeSpills(spills),
        corruptOffsets -> {
          for (int index = 0; index < spills.size(); index++) {
            Spill spill = spills.get(index);
            spill.log.addSpillFile(spill.file);
            spill.log.dropReleasedFiles();
            corruptOffsets.get(index).forEach(spill.log::markCorrupt);
          }
          List.copyOf(segment.logs).forEach(StoredLog::writeState);
          store.flushThenRun(() -> invalidateSegment(segment));
        },
        failure -> {
          spills.forEach(spill -> store.deleteFile(spill.file.getName()));
          store.deleteFile(SpillFile.TEMPORARY_NAME);
          retryLater(segment, failure);
        });
  }

  private void planSpills(StoredLog log, Segment segment, List<Spill> spills) {
    List<ExtentMap.Extent> group = new ArrayList<>();
    long groupBytes = 0;
    for (ExtentMap.Extent extent : log.getExtents()) {
      if (!(extent.source instanceof SegmentRun run)) {
        continue;
      }
      boolean continuesGroup =
          !group.isEmpty()
              && group.getLast().endOffset == extent.firstOffset
              && group.getLast().source.generation == run.generation;
      if (run.segment == segment && !continuesGroup) {
        addSpill(log, group, spills);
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
    addSpill(log, group, spills);
  }

  private void addSpill(StoredLog log, List<ExtentMap.Extent> group, List<Spill> spills) {
    if (group.isEmpty()) {
      return;
    }
    ExtentMap.Extent first = group.getFirst();
    SpillFile file =
        store.createSpillFile(
            log.getLogId(), first.source.generation, first.firstOffset, group.getLast().endOffset);
    List<SpillFile.Input> inputs = new ArrayList<>();
    for (ExtentMap.Extent extent : group) {
      inputs.add(
          new SpillFile.Input(extent.source.createReader(), extent.firstOffset, extent.endOffset));
    }
    spills.add(new Spill(log, file, inputs));
    group.clear();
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
