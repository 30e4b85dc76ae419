package dev.penstock.log.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Merges small retained files, which quiet logs and backfills create. A merge at least triples a
 * file's size, so an entry is copied only a few times. Used only on the event loop.
 */
final class FileMerger {
  private static final int MIN_FILE_COUNT = 8;
  private static final int MAX_FILE_COUNT = 32;
  private static final int MIN_GROWTH_FACTOR = 3;

  /** A file expires with its newest entry, so a merge spans only this fraction of the duration. */
  private static final int SPAN_DIVISOR = 8;

  private final LogStore store;
  private final LinkedHashMap<RetainedEntries, Long> offsetsByWaitingLog = new LinkedHashMap<>();
  private boolean isRunning;

  FileMerger(LogStore store) {
    this.store = store;
  }

  /** Merges a new {@code file} with its neighbors, if there are enough of a similar size. */
  void mergeNeighbors(RetainedEntries log, SpillFile file) {
    offsetsByWaitingLog.put(log, file.firstOffset);
    startNext();
  }

  private void startNext() {
    while (!isRunning && !offsetsByWaitingLog.isEmpty() && store.canWriteRetainedFiles()) {
      Map.Entry<RetainedEntries, Long> next = offsetsByWaitingLog.pollFirstEntry();
      List<ExtentMap.Extent> group = selectGroup(next.getKey(), next.getValue());
      if (!group.isEmpty()) {
        mergeGroup(next.getKey(), group);
      }
    }
  }

  /** Extends the group towards its smaller neighbor, and returns the largest valid one. */
  private List<ExtentMap.Extent> selectGroup(RetainedEntries log, long offset) {
    List<ExtentMap.Extent> selected = List.of();
    List<ExtentMap.Extent> group = new ArrayList<>();
    long totalBytes = 0;
    long largestBytes = 0;
    ExtentMap.Extent origin = log.extents.findExtent(offset);
    ExtentMap.Extent next = origin != null && isMergeable(log, origin, origin) ? origin : null;
    while (origin != null && next != null && group.size() < MAX_FILE_COUNT) {
      totalBytes += next.source.getByteCount();
      largestBytes = Math.max(largestBytes, next.source.getByteCount());
      if (totalBytes > store.budget.getMaxSegmentBytes()) {
        break;
      }
      group.add(next.firstOffset < origin.firstOffset ? 0 : group.size(), next);
      if (group.size() >= MIN_FILE_COUNT && totalBytes >= MIN_GROWTH_FACTOR * largestBytes) {
        selected = List.copyOf(group);
      }
      next =
          Stream.of(group.getFirst().firstOffset - 1, group.getLast().endOffset)
              .flatMap(neighbor -> Stream.ofNullable(log.extents.findExtent(neighbor)))
              .filter(neighbor -> isMergeable(log, origin, neighbor))
              .min(Comparator.comparingLong(neighbor -> neighbor.source.getByteCount()))
              .orElse(null);
    }
    return selected;
  }

  /** Files of the size that reclamation aims at are not worth a second compression. */
  private boolean isMergeable(
      RetainedEntries log, ExtentMap.Extent origin, ExtentMap.Extent other) {
    return other.source instanceof SpillFile file
        && file.isRetained
        && file.generation == origin.source.generation
        && file.getByteCount()
            < store.budget.getMaxSegmentBytes() / Reclaimer.MIN_FILE_DIVISOR * 3L / 4
        && canShareTime(log, file, origin.source);
  }

  /** Returns whether the entries of two retained sources may expire together. */
  static boolean canShareTime(RetainedEntries log, EntrySource first, EntrySource second) {
    return log.getPolicy().isBestEffort()
        || Math.abs(log.getTimeNanos(first) - log.getTimeNanos(second))
            <= log.getPolicy().retentionNanos() / SPAN_DIVISOR;
  }

  private void mergeGroup(RetainedEntries log, List<ExtentMap.Extent> group) {
    isRunning = true;
    SpillFile file =
        store.createSpillFile(
            group,
            group.stream()
                .mapToLong(extent -> log.getTimeNanos(extent.source))
                .max()
                .orElseThrow());
    store.writeSpillFile(
        file,
        group.stream().map(SpillFile.Input::of).toList(),
        corruptOffsets -> {
          log.replaceExtents(group, file, corruptOffsets);
          log.takeFile(file);
          if (!corruptOffsets.isEmpty()) {
            store.reportMissingEntries(file.logId);
          }
          isRunning = false;
          mergeNeighbors(log, file);
        },
        () -> isRunning = false);
  }
}
