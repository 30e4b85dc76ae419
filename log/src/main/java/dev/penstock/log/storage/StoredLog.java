package dev.penstock.log.storage;

import dev.penstock.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local copy of one log. Changes take effect in memory at once and are durable after {@link
 * LogStore#runAfterSync}. Used only on the event loop.
 *
 * <p>Any stored copy of an entry whose generation and offset match the history is valid, so
 * truncation never has to erase anything, and a repair is just another copy.
 */
public final class StoredLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredLog.class);

  private final LogStore store;
  private final long logId;
  final ExtentMap extents = new ExtentMap(this::discardSource);

  /** The offsets at which an unreadable range is known to start. */
  private final TreeSet<Long> corruptOffsets = new TreeSet<>();

  private final List<SpillFile> discardedFiles = new ArrayList<>();
  private final RetainedEntries retained;
  private final LogSpace space;
  private final StoredLogReader reader;
  private long sealedGeneration;
  private long startOffset;
  private long releaseOffset;

  /** The released entries above the release offset, which are committed and may be missing. */
  private OffsetRanges releasedRanges;

  private long commitOffset;
  private long endOffset;
  private long deferredEndOffset;
  private GenerationHistory history;
  private boolean isRemoved;

  StoredLog(LogStore store, long logId, LogState state) {
    this.store = store;
    this.logId = logId;
    this.sealedGeneration = state.sealedGeneration();
    this.startOffset = state.startOffset();
    this.releaseOffset = state.releaseOffset();
    this.releasedRanges = Objects.requireNonNullElse(state.releasedRanges(), OffsetRanges.EMPTY);
    this.commitOffset = state.commitOffset();
    this.endOffset = state.endOffset();
    this.deferredEndOffset = state.deferredEndOffset();
    this.history = state.history().retainRange(startOffset, endOffset);
    this.reader = new StoredLogReader(store, this);
    this.space = new LogSpace(store, this);
    this.retained = new RetainedEntries(store, this, state.getRetention());
    store.shares.countLog(retained.getPolicy(), 0, 1);
  }

  public long getLogId() {
    return logId;
  }

  public long getSealedGeneration() {
    return sealedGeneration;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getReleaseOffset() {
    return releaseOffset;
  }

  public OffsetRanges getReleasedRanges() {
    return releasedRanges;
  }

  /** Returns the first offset from {@code offset} on that is not released. */
  public long findUnreleasedOffset(long offset) {
    return releasedRanges.findNextAbsent(Math.max(offset, releaseOffset));
  }

  /** Returns the released offsets that are no longer stored. */
  public OffsetRanges findDeletedOffsets() {
    return getReleasedOffsets().removeAll(findStoredOffsets());
  }

  /** Returns the end of the last range of {@link #findDeletedOffsets}, or 0. */
  public long findContiguousOffset() {
    if (!releasedRanges.isEmpty()) {
      OffsetRanges deleted = findDeletedOffsets();
      return deleted.isEmpty() ? 0 : deleted.ranges().getLast().end();
    }
    long offset = retained.findContiguousOffset(releaseOffset);
    for (ExtentMap.Extent extent; (extent = extents.findExtent(offset - 1)) != null; ) {
      offset = retained.findContiguousOffset(extent.firstOffset);
    }
    return offset;
  }

  public StoredLogReader getReader() {
    return reader;
  }

  public LogSpace getSpace() {
    return space;
  }

  public RetainedEntries getRetained() {
    return retained;
  }

  public void setPolicy(LogPolicy policy) {
    space.moveShare(policy);
    retained.setPolicy(policy);
    writeState();
  }

  /**
   * Returns how many entries of one generation, from {@code offset} on, are in a released range.
   */
  public long countReleasedEntries(long offset) {
    return Math.max(
        0,
        Math.min(releasedRanges.findNextAbsent(offset), getEndOf(getGenerationAt(offset)))
            - offset);
  }

  public long getCommitOffset() {
    return commitOffset;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getGenerationAt(long offset) {
    return history.getGenerationAt(offset);
  }

  /** Returns the end of the entries of {@code generation}, or 0 if there are none. */
  public long getEndOf(long generation) {
    return history.getEndOf(generation, endOffset);
  }

  public LogState getState() {
    return createState(null);
  }

  private LogState createState(@Nullable RetentionState retention) {
    return new LogState(
        sealedGeneration,
        startOffset,
        releaseOffset,
        commitOffset,
        endOffset,
        history,
        releasedRanges.isEmpty() ? null : releasedRanges,
        deferredEndOffset,
        retention);
  }

  public void sealGeneration(long generation) {
    sealedGeneration = generation;
    writeState();
  }

  public void appendEntry(long generation, byte[] payload) {
    startGeneration(generation);
    DiskRecord entry =
        new DiskRecord(DiskRecord.ENTRY, logId, generation, endOffset, commitOffset, payload);
    Segment segment = store.wal.appendEntry(entry, retained.getPolicy().pipeline());
    ExtentMap.Extent last = extents.findExtent(endOffset - 1);
    SegmentRun run;
    if (last != null
        && last.source instanceof SegmentRun lastRun
        && lastRun.isContinuedBy(segment, entry)) {
      run = lastRun;
      last.endOffset++;
    } else {
      run = new SegmentRun(segment, logId, generation, endOffset);
      extents.putRange(endOffset, endOffset + 1, run);
      segment.logs.add(this);
    }
    run.addEntry(segment.size - entry.getSize(), entry.getSize());
    store.cache.putPayload(logId, endOffset++, payload, store.committer.getOpenGroupNumber());
  }

  /** Records the current end with the next sync, for {@link #hasLostMarkedEntries}. */
  public void markEnd() {
    store.marks.putMark(logId, getEnd());
  }

  /** Returns whether the last entry was appended while this was the log's only replica. */
  boolean isEndMarked() {
    return store.marks.hasMark(logId, getEnd());
  }

  /** Returns whether the log ends before an end that has been marked and synced. */
  public boolean hasLostMarkedEntries() {
    return store.marks.isAheadOf(logId, getEnd());
  }

  private SyncMarks.Mark getEnd() {
    return new SyncMarks.Mark(history.getLastGeneration(), endOffset);
  }

  /** Moves the end past {@code count} entries of {@code generation} that a peer has released. */
  public void skipReleasedEntries(long generation, long count) {
    startGeneration(generation);
    commitOffset = endOffset += count;
    releaseRanges(OffsetRanges.of(endOffset - count, endOffset));
  }

  /** Moves the end past {@code count} committed entries, which a repair will copy later. */
  public void deferEntries(long generation, long count) {
    startGeneration(generation);
    deferredEndOffset = commitOffset = endOffset += count;
    markCorrupt(endOffset - count);
    writeState();
  }

  long getDeferredEndOffset() {
    return deferredEndOffset;
  }

  public boolean isDeferred(long offset) {
    return offset < deferredEndOffset
        && findUnreleasedOffset(offset) == offset
        && extents.findExtent(offset) == null;
  }

  public boolean hasDeferredEntries() {
    return !corruptOffsets.isEmpty() && corruptOffsets.first() < deferredEndOffset;
  }

  /** Ends the log before its first deferred entry, as if it had never got any later one. */
  public void truncateAtDeferredEntry() {
    commitOffset = corruptOffsets.first();
    deferredEndOffset = 0;
    releasedRanges = releasedRanges.retainRange(releaseOffset, commitOffset);
    truncateFrom(commitOffset);
  }

  private void startGeneration(long generation) {
    if (generation != history.getLastGeneration()) {
      history = history.addGeneration(generation, endOffset);
      writeState();
    }
  }

  /** Removes the entries from {@code offset}, which are not committed. */
  public void truncateFrom(long offset) {
    if (offset < commitOffset) {
      throw new IllegalStateException(
          "Cannot truncate committed entries: logId=%d, offset=%d, commitOffset=%d"
              .formatted(logId, offset, commitOffset));
    }
    if (offset < endOffset) {
      extents.removeRange(offset, Long.MAX_VALUE);
      corruptOffsets.tailSet(offset).clear();
      endOffset = offset;
      history = history.retainRange(startOffset, endOffset);
      writeState();
    }
  }

  /** Removes all entries and continues at a released offset that follows a known generation. */
  public void restartAt(long offset, long previousGeneration) {
    retained.addEntries(extents, OffsetRanges.of(0, commitOffset));
    retained.removeRange(offset, Long.MAX_VALUE);
    extents.removeRange(0, Long.MAX_VALUE);
    corruptOffsets.clear();
    startOffset = releaseOffset = commitOffset = endOffset = offset;
    releasedRanges = OffsetRanges.EMPTY;
    history = GenerationHistory.EMPTY.addGeneration(previousGeneration, offset - 1);
    writeState();
  }

  /** Raises the commit offset, at most to the end offset. */
  public void advanceCommit(long offset) {
    commitOffset = Math.max(commitOffset, Math.min(offset, endOffset));
  }

  /** Raises the release offset, at most to the commit offset, and deletes released spill files. */
  public void advanceRelease(long offset) {
    if (Math.min(offset, commitOffset) <= releaseOffset) {
      return;
    }
    releaseOffset = Math.min(offset, commitOffset);
    releasedRanges = releasedRanges.retainRange(releaseOffset, commitOffset);
    forgetCorruptOffsets(corruptOffsets.headSet(releaseOffset));
    long droppedOffset = startOffset;
    for (ExtentMap.Extent extent : extents.getExtents()) {
      if (extent.endOffset > releaseOffset || !(extent.source instanceof SpillFile)) {
        break;
      }
      droppedOffset = extent.endOffset;
    }
    dropBefore(droppedOffset);
    markIfMissing(releaseOffset);
    writeState();
  }

  /** Releases the committed entries in {@code ranges}, and deletes released spill files. */
  public void releaseRanges(OffsetRanges ranges) {
    if (ranges.isEmpty()) {
      return;
    }
    OffsetRanges merged = releasedRanges.addAll(ranges.retainRange(releaseOffset, commitOffset));
    if (merged.equals(releasedRanges)) {
      return;
    }
    releasedRanges = merged;
    for (OffsetRanges.Range range : merged.ranges()) {
      forgetCorruptOffsets(corruptOffsets.subSet(range.start(), range.end()));
      markIfMissing(range.end());
    }
    dropReleasedFiles();
    writeState();
  }

  /** Returns the first unreleased offset that is known to be unreadable, or -1. */
  public long findCorruptOffset() {
    return findCorruptOffset(0);
  }

  /** Returns the first offset from {@code fromOffset} that is known to be unreadable, or -1. */
  public long findCorruptOffset(long fromOffset) {
    return Objects.requireNonNullElse(corruptOffsets.ceiling(fromOffset), -1L);
  }

  /** Stores another replica's copy of entries of {@code generation}, then runs {@code onDone}. */
  public void repairEntries(long generation, long offset, List<byte[]> copies, Runnable onDone) {
    long repairedEnd = Math.min(offset + copies.size(), releasedRanges.findNextStart(offset));
    List<byte[]> payloads = copies.subList(0, (int) (repairedEnd - offset));
    SpillFile file =
        store.createSpillFile(
            logId,
            new EntryRange(generation, offset, repairedEnd),
            store.retention.getFileTimeNanos());
    store.writeSpillFile(
        file,
        List.of(SpillFile.Input.of(offset, payloads)),
        _ -> {
          addSpillFile(file);
          if (getGenerationAt(offset) == generation) {
            corruptOffsets.subSet(offset, repairedEnd).clear();
            markIfMissing(repairedEnd);
          }
          writeState();
          if (hasDeferredEntries()) {
            store.refreshBudget();
          }
          onDone.run();
        },
        onDone);
  }

  void retainReleasedEntries() {
    retained.addEntries(extents, getReleasedOffsets());
  }

  /** Returns the offsets that have a copy here, retained ones included. */
  OffsetRanges findStoredOffsets() {
    return OffsetRanges.of(
            extents.getExtents().stream()
                .map(extent -> new OffsetRanges.Range(extent.firstOffset, extent.endOffset))
                .toList())
        .addAll(retained.getOffsets());
  }

  private OffsetRanges getReleasedOffsets() {
    return releasedRanges.addAll(OffsetRanges.of(0, releaseOffset));
  }

  /** Queues a state record, and then retains or deletes the files that it makes unnecessary. */
  void writeState() {
    if (!isRemoved) {
      RetentionState retention =
          retained.getPolicy().equals(LogPolicy.NONE) ? null : retained.getState();
      byte[] state = RecordCodec.of(LogState.class).encode(createState(retention));
      DiskRecord record = new DiskRecord(DiskRecord.STATE, logId, 0, 0, 0, state);
      store.wal.appendRecord(record).logs.add(this);
    }
    for (SpillFile file : discardedFiles) {
      if (retained.extents.containsSource(file)) {
        store.budget.addSpilledBytes(-file.getSize());
        retained.takeFile(file);
        store.scheduleSpacePoll();
      } else {
        store.deleteSpillFile(file);
      }
    }
    discardedFiles.clear();
  }

  void markRemoved() {
    isRemoved = true;
    extents.removeRange(0, Long.MAX_VALUE);
    corruptOffsets.clear();
    startOffset = endOffset;
    store.shares.countLog(retained.getPolicy(), 0, -1);
    retained.setPolicy(LogPolicy.NONE);
    writeState();
  }

  void markCorrupt(long offset) {
    if (!isRemoved
        && findUnreleasedOffset(offset) == offset
        && offset < endOffset
        && corruptOffsets.add(offset)) {
      if (offset >= deferredEndOffset || extents.findExtent(offset) != null) {
        LOGGER.error(
            "Unreadable entry; repairing it from a peer: logId={}, offset={}", logId, offset);
      }
      store.reportMissingEntries(logId);
    }
  }

  void addSpillFile(SpillFile file) {
    space.countFile(file, 1);
    store.budget.addSpilledBytes(file.getSize());
    if (!addSource(file)) {
      discardSource(file);
    }
  }

  /** Drops the spill files that hold only entries of a released range. */
  void dropReleasedFiles() {
    for (OffsetRanges.Range range : releasedRanges.ranges()) {
      for (ExtentMap.Extent extent : extents.listExtents(range.start(), range.end())) {
        if (extent.source instanceof SpillFile
            && extent.firstOffset >= range.start()
            && extent.endOffset <= range.end()) {
          retained.addEntries(extents, OffsetRanges.of(extent.firstOffset, extent.endOffset));
          extents.removeRange(extent.firstOffset, extent.endOffset);
        }
      }
    }
  }

  /** Drops the released entries in {@code segment}, and the released prefix before them. */
  void dropReleasedEntries(Segment segment) {
    retainReleasedEntries();
    for (OffsetRanges.Range range : releasedRanges.ranges()) {
      for (ExtentMap.Extent extent : extents.listExtents(range.start(), range.end())) {
        if (extent.source instanceof SegmentRun run && run.segment == segment) {
          extents.removeRange(
              Math.max(extent.firstOffset, range.start()), Math.min(extent.endOffset, range.end()));
        }
      }
    }
    long droppedOffset = startOffset;
    for (ExtentMap.Extent extent : extents.getExtents()) {
      if (extent.firstOffset >= releaseOffset) {
        break;
      }
      if (extent.source instanceof SegmentRun run && run.segment == segment) {
        droppedOffset = Math.min(releaseOffset, extent.endOffset);
      }
    }
    dropBefore(droppedOffset);
  }

  /** Indexes the entries of {@code source} that belong to this log, and returns whether any do. */
  boolean addSource(EntrySource source) {
    long first = Math.max(source.firstOffset, startOffset);
    long end = Math.min(source.getEndOffset(), getEndOf(source.generation));
    if (first < end) {
      extents.putRange(first, end, source);
    }
    return first < end;
  }

  private void discardSource(EntrySource source) {
    if (source instanceof SpillFile file) {
      space.countFile(file, -1);
      discardedFiles.add(file);
    }
  }

  void dropBefore(long offset) {
    if (offset > startOffset) {
      retained.addEntries(extents, OffsetRanges.of(startOffset, offset));
      extents.removeRange(0, offset);
      startOffset = offset;
      history = history.retainRange(startOffset, endOffset);
    }
  }

  /** Released entries are not repaired. A backfill copies those that are to be retained. */
  private void forgetCorruptOffsets(Set<Long> releasedOffsets) {
    if (!releasedOffsets.isEmpty()) {
      releasedOffsets.clear();
      store.reportMissingEntries(logId);
    }
  }

  void markIfMissing(long offset) {
    long unreleasedOffset = releasedRanges.findNextAbsent(offset);
    if (extents.findExtent(unreleasedOffset) == null) {
      markCorrupt(unreleasedOffset);
    }
  }
}
