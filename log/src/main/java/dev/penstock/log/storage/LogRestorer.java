package dev.penstock.log.storage;

import java.util.List;

/** Rebuilds a log from the copies of its entries that a {@link StorageScan} has found. */
final class LogRestorer {
  private LogRestorer() {}

  static StoredLog restoreLog(LogStore store, long logId, StorageScan.FoundLog found) {
    StoredLog log = new StoredLog(store, logId, found.state);
    List<EntryRange> retainedRanges = found.state.getRetention().ranges();
    found.runs.forEach(run -> log.getRetained().restoreSource(run, retainedRanges));
    found.files.forEach(file -> log.getRetained().restoreSource(file, retainedRanges));
    for (SegmentRun run : found.runs) {
      run.segment.logs.add(log);
      log.addSource(run);
    }
    found.files.forEach(log::addSpillFile);
    resolveGaps(log);
    log.dropReleasedFiles();
    log.writeState();
    // The scan has synced the state, so these can be evicted even if the disk takes no write.
    found.files.forEach(file -> file.isReleaseDurable = file.isRetained);
    return log;
  }

  /** Drops missing released entries, marks committed ones for repair and truncates at others. */
  private static void resolveGaps(StoredLog log) {
    long offset = log.getStartOffset();
    for (ExtentMap.Extent extent : List.copyOf(log.extents.getExtents())) {
      resolveGap(log, offset, extent.firstOffset);
      offset = extent.endOffset;
    }
    resolveGap(log, offset, log.getEndOffset());
  }

  private static void resolveGap(StoredLog log, long gapStart, long gapEnd) {
    if (gapStart >= gapEnd) {
      return;
    }
    if (gapEnd > log.getCommitOffset()) {
      log.truncateFrom(Math.max(gapStart, log.getCommitOffset()));
    }
    if (gapStart < log.getReleaseOffset()) {
      log.dropBefore(Math.min(gapEnd, log.getReleaseOffset()));
    }
    log.markIfMissing(Math.max(gapStart, log.getReleaseOffset()));
  }
}
