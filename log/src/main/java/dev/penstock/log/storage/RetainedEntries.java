package dev.penstock.log.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The released entries that one replica keeps for replays. They have an index of their own, which
 * no commit, failover or standby reads, so each replica can drop them alone and at any time. Used
 * only on the event loop.
 */
public final class RetainedEntries {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedEntries.class);

  final ExtentMap extents = new ExtentMap(this::discardSource);

  private final LogStore store;
  private final StoredLog log;
  private final ReleaseTimes releaseTimes;
  private LogPolicy policy;
  private long expiredOffset;
  private long evictedOffset;
  private long evictedNanos;

  /** The content of {@link #extents}, or null if that has changed. */
  private @Nullable List<EntryRange> ranges;

  // These count the files that the log itself no longer refers to.
  private long sizeBytes;
  private long payloadBytes;
  private int fileCount;

  RetainedEntries(LogStore store, StoredLog log, RetentionState state) {
    this.store = store;
    this.log = log;
    releaseTimes = new ReleaseTimes(state.releasePeriods());
    policy = state.policy();
    expiredOffset = state.expiredOffset();
    evictedOffset = state.evictedOffset();
    evictedNanos = state.evictedNanos();
  }

  public LogPolicy getPolicy() {
    return policy;
  }

  /** Returns the size of the files that only retention keeps. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether entries within the policy's duration are missing for lack of space. */
  public boolean isEvicted() {
    return policy.retentionNanos() > 0 && evictedOffset > expiredOffset && !isExpired(evictedNanos);
  }

  /** Returns whether more entries may count as missing once there is space. */
  public boolean awaitsSpace() {
    return isEvicted()
        || (policy.retentionNanos() != 0 && store.budget.getRetentionLimitBytes() <= 0);
  }

  /** Returns the released offsets that this replica should copy from its peers. */
  public OffsetRanges findMissingOffsets() {
    if (policy.retentionNanos() == 0 || store.budget.getRetentionLimitBytes() <= 0) {
      return OffsetRanges.EMPTY;
    }
    OffsetRanges deleted = log.findDeletedOffsets();
    long startOffset =
        policy.isBestEffort()
            ? deleted.findNextAbsent(0)
            : Math.max(
                expiredOffset, evictedOffset == 0 || store.retention.hasRoom() ? 0 : evictedOffset);
    return deleted.retainRange(startOffset, log.getCommitOffset());
  }

  /** Notes that no peer has any of the {@code requested} offsets. */
  public void finishBackfill(OffsetRanges requested) {
    if (evictedOffset > 0
        && store.retention.hasRoom()
        && !requested.contains(evictedOffset - 1)
        && extents.findExtent(evictedOffset - 1) != null) {
      // The peers have made up for the eviction, unless they have evicted entries too.
      ExtentMap.Extent first = extents.getExtents().iterator().next();
      evictedOffset = first.firstOffset;
      evictedNanos = getTimeNanos(first.source);
    }
  }

  /**
   * Drops the entries for which a peer has one of a later generation. Only a declared loss reuses
   * committed offsets.
   */
  public void dropConflicts(List<EntryRange> peerRanges) {
    for (EntryRange own : getRanges()) {
      for (EntryRange other : peerRanges) {
        if (other.generation() > own.generation() && other.firstOffset() < own.endOffset()) {
          removeRange(Math.max(own.firstOffset(), other.firstOffset()), own.endOffset());
        }
      }
    }
  }

  /** Stores a peer's copy of released entries, and then passes whether that has succeeded. */
  public void storeChunk(RetainedChunk chunk, Consumer<Boolean> onDone) {
    long endOffset = chunk.offset() + chunk.payloads().size();
    SpillFile file =
        store.createSpillFile(
            log.getLogId(),
            new EntryRange(chunk.generation(), chunk.offset(), endOffset),
            Math.max(1, store.retention.getFileTimeNanos() - chunk.ageNanos()));
    store.writeSpillFile(
        file,
        List.of(SpillFile.Input.of(chunk.offset(), chunk.payloads())),
        _ -> {
          adoptFile(file, log.findDeletedOffsets().retainRange(chunk.offset(), endOffset));
          log.writeState();
          store.committer.scheduleFlush();
          onDone.accept(true);
        },
        () -> onDone.accept(false));
  }

  RetentionState getState() {
    return new RetentionState(
        policy,
        getRanges(),
        expiredOffset,
        evictedOffset,
        evictedNanos,
        releaseTimes.copyPeriods());
  }

  public List<EntryRange> getRanges() {
    if (ranges == null) {
      List<EntryRange> merged = new ArrayList<>();
      for (ExtentMap.Extent extent : extents.getExtents()) {
        boolean continuesLast =
            !merged.isEmpty()
                && merged.getLast().endOffset() == extent.firstOffset
                && merged.getLast().generation() == extent.source.generation;
        long firstOffset = continuesLast ? merged.removeLast().firstOffset() : extent.firstOffset;
        merged.add(new EntryRange(extent.source.generation, firstOffset, extent.endOffset));
      }
      ranges = merged;
    }
    return ranges;
  }

  OffsetRanges getOffsets() {
    return OffsetRanges.of(
        getRanges().stream()
            .map(range -> new OffsetRanges.Range(range.firstOffset(), range.endOffset()))
            .toList());
  }

  /** Returns the start of the retained entries that directly precede {@code endOffset}. */
  long findContiguousOffset(long endOffset) {
    long offset = endOffset;
    for (EntryRange range : getRanges().reversed()) {
      offset = range.endOffset() >= offset ? Math.min(offset, range.firstOffset()) : offset;
    }
    return offset;
  }

  long getPayloadBytes() {
    return payloadBytes;
  }

  int getFileCount() {
    return fileCount;
  }

  void setPolicy(LogPolicy newPolicy) {
    policy = newPolicy;
    expiredOffset = 0;
    if (policy.retentionNanos() == 0) {
      removeRange(0, Long.MAX_VALUE);
    }
  }

  /** Indexes the entries of {@code source} that the stored state retains. */
  void restoreSource(EntrySource source, List<EntryRange> storedRanges) {
    for (EntryRange range : storedRanges) {
      if (range.generation() == source.generation) {
        putRange(
            Math.max(range.firstOffset(), source.firstOffset),
            Math.min(range.endOffset(), source.getEndOffset()),
            source);
      }
    }
  }

  /** Retains the committed {@code offsets} that {@code logExtents} hold, unless it has them. */
  void addEntries(ExtentMap logExtents, OffsetRanges offsets) {
    if (policy.retentionNanos() == 0 || offsets.isEmpty()) {
      return;
    }
    for (OffsetRanges.Range range : offsets.removeAll(getOffsets()).ranges()) {
      for (ExtentMap.Extent extent : logExtents.listExtents(range.start(), range.end())) {
        long firstOffset = Math.max(extent.firstOffset, range.start());
        long endOffset = Math.min(extent.endOffset, range.end());
        putRange(firstOffset, endOffset, extent.source);
        if (extent.source instanceof SpillFile) {
          releaseTimes.addRelease(
              firstOffset, endOffset, store.retention.getFileTimeNanos(), policy);
        }
      }
    }
  }

  /** Replaces what is left of {@code copied} with {@code file}, but for {@code corruptOffsets}. */
  void replaceExtents(List<ExtentMap.Extent> copied, SpillFile file, List<Long> corruptOffsets) {
    corruptOffsets.forEach(offset -> removeRange(offset, offset + 1));
    Set<EntrySource> sources =
        copied.stream().map(extent -> extent.source).collect(Collectors.toSet());
    OffsetRanges remaining =
        OffsetRanges.of(
            extents.listExtents(file.firstOffset, file.getEndOffset()).stream()
                .filter(extent -> sources.contains(extent.source))
                .map(extent -> new OffsetRanges.Range(extent.firstOffset, extent.endOffset))
                .toList());
    putRanges(remaining.retainRange(file.firstOffset, file.getEndOffset()), file);
  }

  /** Counts a file that the log does not refer to, and deletes it once it retains nothing. */
  void takeFile(SpillFile file) {
    file.isRetained = true;
    countFile(file, 1);
    store.budget.addRetainedBytes(file.getSize());
    store.flushThenRun(() -> file.isReleaseDurable = true);
    if (!extents.containsSource(file)) {
      discardSource(file);
    }
  }

  /** Drops the entries in {@code segment}, because they cannot be copied. */
  void dropSegment(Segment segment) {
    for (ExtentMap.Extent extent : List.copyOf(extents.getExtents())) {
      if (extent.source instanceof SegmentRun run && run.segment == segment) {
        removeRange(extent.firstOffset, extent.endOffset);
        if (!policy.isBestEffort()) {
          markEvicted(extent);
        }
      }
    }
  }

  /** Drops unreadable entries, which a backfill then replaces. */
  void dropCorruptEntries(long firstOffset, long endOffset) {
    LOGGER.error(
        "Unreadable retained entries; copying them from a peer: logId={}, offset={}, endOffset={}",
        log.getLogId(),
        firstOffset,
        endOffset);
    removeRange(firstOffset, endOffset);
    log.extents.removeRange(firstOffset, endOffset);
    log.writeState();
    store.reportMissingEntries(log.getLogId());
  }

  /** Returns the time of the oldest file. There is one. */
  long getOldestFileNanos() {
    return getTimeNanos(getOldestFileExtent().source);
  }

  void evictOldestFile() {
    ExtentMap.Extent oldest = getOldestFileExtent();
    markEvicted(oldest);
    removeRange(0, oldest.endOffset);
    store.reportMissingEntries(log.getLogId());
    log.writeState();
  }

  /** The newest expired file stays, so that a replay can prove that it misses no later entry. */
  void dropExpiredFiles() {
    long offset = 0;
    int expiredCount = 0;
    for (ExtentMap.Extent extent : extents.getExtents()) {
      if (!isExpired(getTimeNanos(extent.source)) || expiredCount > RetentionPool.MAX_DROP_COUNT) {
        break;
      }
      offset = extent.firstOffset;
      expiredCount++;
    }
    if (expiredCount > 1) {
      removeRange(0, offset);
      releaseTimes.removeBefore(offset);
    }
    if (offset > expiredOffset) {
      expiredOffset = offset;
      log.writeState();
    }
  }

  /** Returns the time from which the retention of the entries of {@code source} counts. */
  long getTimeNanos(EntrySource source) {
    if (source instanceof SpillFile file) {
      return Math.max(
          file.timeNanos == 0 ? store.retention.startEpochNanos : file.timeNanos,
          releaseTimes.findTimeNanos(file));
    }
    return store.retention.getFileTimeNanos();
  }

  void removeRange(long firstOffset, long endOffset) {
    extents.removeRange(firstOffset, endOffset);
    ranges = null;
  }

  private void adoptFile(SpillFile file, OffsetRanges offsets) {
    if (policy.retentionNanos() != 0) {
      putRanges(offsets, file);
    }
    takeFile(file);
    dropExpiredFiles();
    store.retention.evictExcess();
    store.merger.mergeNeighbors(this, file);
  }

  private void putRanges(OffsetRanges offsets, SpillFile file) {
    offsets.ranges().forEach(range -> putRange(range.start(), range.end(), file));
  }

  private void putRange(long firstOffset, long endOffset, EntrySource source) {
    if (firstOffset < endOffset) {
      extents.putRange(firstOffset, endOffset, source);
      ranges = null;
    }
  }

  private void markEvicted(ExtentMap.Extent extent) {
    evictedOffset = Math.max(evictedOffset, extent.endOffset);
    evictedNanos = Math.max(evictedNanos, getTimeNanos(extent.source));
  }

  private boolean isExpired(long timeNanos) {
    return policy.retentionNanos() > 0
        && store.retention.getAgeNanos(timeNanos) > policy.retentionNanos();
  }

  private ExtentMap.Extent getOldestFileExtent() {
    return extents.getExtents().stream()
        .filter(extent -> extent.source instanceof SpillFile file && file.isRetained)
        .findFirst()
        .orElseThrow();
  }

  private void discardSource(EntrySource source) {
    if (source instanceof SpillFile file && file.isRetained) {
      countFile(file, -1);
      store.deleteSpillFile(file);
    }
  }

  private void countFile(SpillFile file, int sign) {
    sizeBytes += sign * file.getSize();
    payloadBytes += sign * file.getByteCount();
    fileCount += sign;
    store.retention.updateLog(this);
  }
}
