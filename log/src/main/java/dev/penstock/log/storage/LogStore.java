package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Shard;
import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored replicas of one shard. Used only on the event loop; writes, reads, preallocation and
 * reclamation each have a worker, so that none queues behind another.
 */
public final class LogStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
  private static final long SPACE_POLL_NANOS = 500_000_000;
  private static final int MAX_DELETION_COUNT = 32;

  /** Observes the store. */
  public interface Listener {
    /** An unreleased or retained entry of the log is unreadable or missing. */
    void onCorruption(long logId);

    /** {@link LogSpace#isOutOfSpace} may have changed for any log. */
    void onSpaceChanged();
  }

  /** Blocking work without a result. */
  interface DiskAction {
    void run() throws IOException;
  }

  final EventLoop loop;
  final Disk disk;
  final StorageConfig config;
  final Listener listener;
  final Worker reader;
  final Worker maintenance;
  final TailCache cache;
  final DiskBudget budget;
  final GroupCommitter committer;
  final SyncMarks marks;
  final WriteAheadLog wal;
  final BacklogShares shares;
  final RetentionPool retention;
  final FileMerger merger = new FileMerger(this);

  private final Reclaimer reclaimer = new Reclaimer(this);
  private final Map<Long, StoredLog> logs = new LinkedHashMap<>();
  private final SpillFile.Context files;
  private final ArrayDeque<SpillFile> deletableFiles = new ArrayDeque<>();
  private final Shard.Account logCount;
  private final boolean hasUnreadableSegment;
  private long nextSpillSequence;
  private boolean isDeleting;
  private long logLimitBytes = Long.MAX_VALUE;
  private boolean isWalOversized;
  private LongSupplier externalSize = () -> 0;
  private boolean isPollScheduled;
  private volatile boolean isDiskFull;

  /**
   * Recovers the stored replicas, blocking until that is done.
   *
   * @throws IOException if the disk fails or holds an unknown format version
   */
  public LogStore(EventLoop loop, Disk disk, StorageConfig config, Listener listener)
      throws IOException {
    this.loop = loop;
    this.disk = ShardDisk.selectFiles(disk, loop.getShard());
    this.logCount = loop.getShard().openAccount("logs");
    this.config = config;
    this.listener = listener;
    this.reader = loop.createWorker("log-reader");
    this.maintenance = loop.createWorker("log-maintenance");
    this.cache = new TailCache(config.cacheBytes());
    this.budget = new DiskBudget(config, loop.getShard());
    this.marks = new SyncMarks(this.disk);
    this.committer = new GroupCommitter(loop, marks, config, this::handleWriteProgress);
    this.shares = new BacklogShares(budget, loop.getShard());
    this.retention = new RetentionPool(this);
    this.files =
        new SpillFile.Context(
            this.disk,
            new BlockCache(config.cacheBytes() / 8),
            Math.min(BlockFormat.MAX_BLOCK_BYTES, config.maxSegmentBytes() / 4),
            config.compressionLevel());
    this.wal = new WriteAheadLog(this);
    StorageScan scan = StorageScan.scanDisk(files);
    wal.restoreFiles(scan.getSegments(), scan.getUnusedFiles());
    // The deletion of an unreadable segment accepts the loss of its entries.
    marks.restoreMarks(scan.hasUnreadableSegment() ? Set.of() : scan.getLogs().keySet());
    hasUnreadableSegment = scan.hasUnreadableSegment();
    nextSpillSequence = scan.getNextSpillSequence();
    scan.getLogs()
        .forEach((logId, found) -> logs.put(logId, LogRestorer.restoreLog(this, logId, found)));
    logCount.setUsage(logs.size());
    budget.updateBudget(wal.getDiskBytes(), 0, disk.getUsableBytes());
    committer.scheduleFlush();
    refreshBudget();
  }

  /**
   * Lets the store write spill files. Call it once the cluster runs this release, because an
   * earlier one cannot start on them.
   */
  public void startReclamation() {
    if (reclaimer.enable()) {
      // The codec needs a temporary file, for which a disk that fills later would have no space.
      maintenance.submit(
          () -> {
            BlockFormat.loadCodec();
            return true;
          },
          _ -> refreshBudget(),
          failure -> LOGGER.error("Cannot write spill files", failure));
    }
  }

  /** Returns the space for the retained entries of all logs whose policy has a duration. */
  public long getRetentionCapacityBytes() {
    return retention.getCapacityBytes();
  }

  /** Returns whether a backfill or a merge would delay no reclamation, and has space. */
  public boolean canWriteRetainedFiles() {
    return !wal.isReclamationLate() && !isWriteBlocked() && budget.getRetentionLimitBytes() > 0;
  }

  /** Returns whether any log that was found at the start may have lost its latest entries. */
  public boolean hasUnreadableSegment() {
    return hasUnreadableSegment;
  }

  public List<StoredLog> getLogs() {
    return List.copyOf(logs.values());
  }

  /** Creates an empty log, which is stored once it has been sealed. */
  public StoredLog createLog(long logId) {
    StoredLog log = new StoredLog(this, logId, LogState.EMPTY);
    logs.put(logId, log);
    logCount.setUsage(logs.size());
    return log;
  }

  /** Returns whether {@code logId} belongs to this store's shard. */
  public boolean ownsLog(long logId) {
    return loop.getShard().ownsLog(logId);
  }

  public void removeLog(StoredLog log) {
    logs.remove(log.getLogId());
    logCount.setUsage(logs.size());
    wal.appendRecord(new DiskRecord(DiskRecord.REMOVAL, log.getLogId(), 0, 0, 0, new byte[0]));
    marks.removeMark(log.getLogId());
    log.markRemoved();
    committer.scheduleFlush();
  }

  /** Returns how long the unfinished write and its sync have taken, or 0. Thread-safe. */
  public long getWriteAgeNanos() {
    return committer.getWriteAgeNanos();
  }

  /**
   * Returns whether all logs refuse records for lack of space, and measures the space again soon,
   * so that an idle server notices it too. Thread-safe.
   */
  public boolean pollDiskFull() {
    loop.execute(this::scheduleSpacePoll);
    return isDiskFull;
  }

  /** Starts writing everything that has been appended. */
  public void flush() {
    committer.flush();
  }

  /** Runs {@code callback} in a later task, once every change so far is durable. */
  public void runAfterSync(Runnable callback) {
    committer.runAfterSync(callback);
  }

  /** Like {@link #runAfterSync}, and flushes after the queued tasks. */
  public void flushThenRun(Runnable callback) {
    committer.runAfterSync(callback);
    committer.scheduleFlush();
  }

  /** Returns about how many spilled bytes make a log full, if no other node's logs grow. */
  long estimateLogLimitBytes(LogPolicy policy, long spilledBytes) {
    return policy.isIngestor()
        ? spilledBytes
            + Math.max(0, shares.getFreeBytes(policy, spilledBytes, countServerLogs()))
                / shares.countNodeLogs(policy)
        : budget.estimateLogLimitBytes(spilledBytes, countServerLogs());
  }

  boolean isLogAtLimit(LogPolicy policy, long spilledBytes) {
    return (policy.isIngestor() && logLimitBytes > 0 && logLimitBytes < Long.MAX_VALUE)
        ? shares.getFreeBytes(policy, spilledBytes, countServerLogs()) <= 0
        : spilledBytes >= logLimitBytes;
  }

  long getLogLimitBytes() {
    return logLimitBytes;
  }

  long getLogReserveBytes(long checkpointBytes) {
    return isWriteBlocked() || wal.isOversized()
        ? 0
        : budget.getReserveBytes(checkpointBytes) / Math.max(1, countServerLogs());
  }

  SpillFile createSpillFile(long logId, EntryRange range, long timeNanos) {
    return new SpillFile(files, logId, range, nextSpillSequence++, timeNanos);
  }

  /** Returns an unwritten file for adjacent extents of one generation. */
  SpillFile createSpillFile(List<ExtentMap.Extent> group, long timeNanos) {
    ExtentMap.Extent first = group.getFirst();
    return createSpillFile(
        first.source.logId,
        new EntryRange(first.source.generation, first.firstOffset, group.getLast().endOffset),
        timeNanos);
  }

  /** Writes {@code file} durably, and passes the offsets of the unreadable entries. */
  void writeSpillFile(
      SpillFile file,
      List<SpillFile.Input> inputs,
      Consumer<List<Long>> onSuccess,
      Runnable onFailure) {
    maintenance.submit(
        () -> {
          List<Long> corruptOffsets = file.writeEntries(inputs);
          disk.syncDirectory();
          return corruptOffsets;
        },
        onSuccess,
        failure -> {
          LOGGER.error("Cannot write file={}: {}", file.getName(), failure.toString());
          deleteFile(SpillFile.TEMPORARY_NAME);
          onFailure.run();
        });
  }

  /**
   * Deletes {@code file} after the state that no longer needs it and any queued read of it. A
   * retained file waits for no write, because the disk may be full.
   */
  void deleteSpillFile(SpillFile file) {
    Runnable deletion =
        () -> {
          deletableFiles.add(file);
          deleteNextFiles();
        };
    if (file.isReleaseDurable) {
      deletion.run();
    } else {
      flushThenRun(deletion);
    }
  }

  /** Deletes a few files at a time, so that reclamation never waits for those of a whole log. */
  private void deleteNextFiles() {
    if (isDeleting || deletableFiles.isEmpty()) {
      return;
    }
    isDeleting = true;
    List<SpillFile> batch = new ArrayList<>();
    while (batch.size() < MAX_DELETION_COUNT && !deletableFiles.isEmpty()) {
      batch.add(deletableFiles.remove());
    }
    runAfterTasks(
        reader,
        () -> {
          batch.forEach(file -> deleteFile(file.getName()));
          runAfterTasks(maintenance, () -> finishDeletion(batch));
        });
  }

  private void finishDeletion(List<SpillFile> batch) {
    for (SpillFile file : batch) {
      if (file.isRetained) {
        budget.addRetainedBytes(-file.getSize());
      } else {
        budget.addSpilledBytes(-file.getSize());
      }
    }
    refreshBudget();
    isDeleting = false;
    deleteNextFiles();
  }

  private static void runAfterTasks(Worker worker, Runnable action) {
    worker.submit(() -> true, _ -> action.run(), _ -> action.run());
  }

  void reportMissingEntries(long logId) {
    loop.execute(() -> listener.onCorruption(logId));
  }

  void deleteFile(String name) {
    deleteInBackground(() -> disk.deleteFile(name));
  }

  void deleteInBackground(DiskAction deletion) {
    maintenance.submit(
        () -> {
          deletion.run();
          return true;
        },
        _ -> {},
        failure -> LOGGER.warn("Cannot delete a log file: {}", failure.toString()));
  }

  /** Charges other files to the disk budget. */
  public void chargeExternalFiles(LongSupplier sizeBytes) {
    externalSize = sizeBytes;
  }

  /** Measures the free space, and keeps measuring while it is short. */
  void refreshBudget() {
    maintenance.submit(
        disk::getUsableBytes,
        usableBytes -> {
          // A quota shows only in failed writes.
          boolean isOverQuota = committer.hasSpaceError() && usableBytes > config.reserveBytes();
          budget.updateBudget(
              wal.getDiskBytes(), externalSize.getAsLong(), isOverQuota ? 0 : usableBytes);
          retention.evictExcess();
          budget.expireRequiredBytes(loop.getMonotonicNanos());
          reclaimer.reclaimIfNeeded();
          if (updateLogLimit() || logLimitBytes != Long.MAX_VALUE || isWalOversized) {
            listener.onSpaceChanged();
          }
        },
        failure -> LOGGER.warn("Cannot measure the free disk space: {}", failure.toString()));
  }

  private void handleWriteProgress() {
    cache.evictEntries(committer.getSyncedGroupNumber());
    reclaimer.reclaimIfNeeded();
    if (updateLogLimit()) {
      listener.onSpaceChanged();
    }
  }

  /** Returns whether the limit has changed. */
  private boolean updateLogLimit() {
    long previousBytes = logLimitBytes;
    long budgetLimitBytes = budget.getLogLimitBytes(countServerLogs());
    logLimitBytes = isWriteBlocked() ? 0 : budgetLimitBytes;
    isDiskFull = committer.isOutOfSpace() || budgetLimitBytes == 0;
    boolean wasWalOversized = isWalOversized;
    isWalOversized = wal.isOversized();
    if (logLimitBytes != Long.MAX_VALUE || isWalOversized) {
      scheduleSpacePoll();
    }
    return logLimitBytes != previousBytes || isWalOversized != wasWalOversized;
  }

  private int countServerLogs() {
    return (int) logCount.getTotalUsage();
  }

  private boolean isWriteBlocked() {
    return committer.isOutOfSpace() || wal.isOverloaded();
  }

  /** Measures the free space again soon. */
  public void scheduleSpacePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          SPACE_POLL_NANOS,
          () -> {
            isPollScheduled = false;
            refreshBudget();
          });
    }
  }
}
