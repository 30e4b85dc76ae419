package dev.penstock.log.storage;

import dev.penstock.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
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
    this.space = new LogSpace(store, this);
    this.retained = new RetainedEntries(store, this, state.getRetention());
    store.shares.countLog(retained.getPolicy(), 0, 1);
  }

  static StoredLog restore(LogStore store, long logId, StorageScan.FoundLog found) {
    StoredLog log = new StoredLog(store, logId, found.state);
    List<EntryRange> retainedRanges = found.state.getRetention().ranges();
    found.runs.forEach(run -> log.retained.restoreSource(run, retainedRanges));
    found.files.forEach(file -> log.retained.restoreSource(file, retainedRanges));
    for (SegmentRun run : found.runs) {
      run.segment.logs.add(log);
      log.addSource(run);
    }
    found.files.forEach(log::addSpillFile);
    log.resolveGaps();
    log.dropReleasedFiles();
    log.writeState();
    // The scan has synced the state, so these can be evicted even if the disk takes no write.
    found.files.forEach(file -> file.isReleaseDurable = file.isRetained);
    return log;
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
    Segment segment = store.wal.appendRecord(entry);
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

  /** Returns the cached entries from {@code offset}, up to about {@code maxBytes}. */
  public List<byte[]> readCached(long offset, long limitOffset, int maxBytes) {
    List<byte[]> payloads = new ArrayList<>();
    for (long bytes = 0; offset + payloads.size() < limitOffset; ) {
      long next = offset + payloads.size();
      ExtentMap.Extent extent = extents.findExtent(next);
      // The cache can hold a truncated entry at an offset that was skipped later.
      byte[] payload =
          extent == null || (next < deferredEndOffset && extent.source instanceof SpillFile)
              ? null
              : store.cache.getPayload(logId, next);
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
    ExtentMap.Extent extent = extents.findExtent(offset);
    if (extent == null) {
      markCorrupt(offset);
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
          ExtentMap.Extent current = extents.findExtent(offset);
          if (!payloads.isEmpty()) {
            callback.accept(payloads);
          } else if (current != null
              && current.source != extent.source
              && current.source.generation == extent.source.generation) {
            long newLimit = Math.min(limitOffset, getEndOf(extent.source.generation));
            readEntries(offset, newLimit, maxBytes, callback);
          } else {
            // An entry that has replaced the unreadable one is intact.
            if (current == null || current.source == extent.source) {
              markCorrupt(offset);
            }
            callback.accept(payloads);
          }
        };
    store.reader.submit(
        () -> reader.readEntries(offset, readLimit, maxBytes),
        onRead,
        failure -> {
          LOGGER.warn("Cannot read logId={}, offset={}: {}", logId, offset, failure.toString());
          onRead.accept(List.of());
        });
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
  private boolean addSource(EntrySource source) {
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

  private void dropBefore(long offset) {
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

  private void markIfMissing(long offset) {
    long unreleasedOffset = releasedRanges.findNextAbsent(offset);
    if (extents.findExtent(unreleasedOffset) == null) {
      markCorrupt(unreleasedOffset);
    }
  }

  /** Drops missing released entries, marks committed ones for repair and truncates at others. */
  private void resolveGaps() {
    long offset = startOffset;
    for (ExtentMap.Extent extent : List.copyOf(extents.getExtents())) {
      resolveGap(offset, extent.firstOffset);
      offset = extent.endOffset;
    }
    resolveGap(offset, endOffset);
  }

  private void resolveGap(long gapStart, long gapEnd) {
    if (gapStart >= gapEnd) {
      return;
    }
    if (gapEnd > commitOffset) {
      truncateFrom(Math.max(gapStart, commitOffset));
    }
    if (gapStart < releaseOffset) {
      dropBefore(Math.min(gapEnd, releaseOffset));
    }
    markIfMissing(Math.max(gapStart, releaseOffset));
  }
}
