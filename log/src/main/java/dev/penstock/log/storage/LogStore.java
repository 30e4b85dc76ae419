package dev.penstock.log.storage;

import dev.penstock.runtime.Disk;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored replicas of one server. Used only on the event loop; writes, reads, preallocation and
 * reclamation each have a worker, so that none queues behind another.
 */
public final class LogStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
  private static final long SPACE_POLL_NANOS = 500_000_000;

  /** Observes the store. */
  public interface Listener {
    /** An unreleased entry of the log is unreadable. */
    void onCorruption(long logId);

    /** {@link StoredLog#isOutOfSpace} may have changed for any log. */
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
  final WriteAheadLog wal;

  private final Reclaimer reclaimer = new Reclaimer(this);
  private final Map<Long, StoredLog> logs = new LinkedHashMap<>();
  private long nextSpillSequence;
  private long logLimitBytes = Long.MAX_VALUE;
  private boolean isWalOversized;
  private boolean isPollScheduled;

  /**
   * Recovers the stored replicas, blocking until that is done.
   *
   * @throws IOException if the disk fails or holds an unknown format version
   */
  public LogStore(EventLoop loop, Disk disk, StorageConfig config, Listener listener)
      throws IOException {
    this.loop = loop;
    this.disk = disk;
    this.config = config;
    this.listener = listener;
    this.reader = loop.createWorker("log-reader");
    this.maintenance = loop.createWorker("log-maintenance");
    this.cache = new TailCache(config.cacheBytes());
    this.budget = new DiskBudget(config);
    this.committer = new GroupCommitter(loop, disk, config, this::handleWriteProgress);
    this.wal = new WriteAheadLog(this);
    StorageScan scan = StorageScan.scanDisk(disk);
    wal.restoreFiles(scan.getSegments(), scan.getUnusedFiles());
    nextSpillSequence = scan.getNextSpillSequence();
    scan.getLogs()
        .forEach((logId, found) -> logs.put(logId, StoredLog.restore(this, logId, found)));
    budget.updateBudget(wal.getDiskBytes(), disk.getUsableBytes());
    committer.scheduleFlush();
    refreshBudget();
  }

  public List<StoredLog> getLogs() {
    return List.copyOf(logs.values());
  }

  /** Creates an empty log, which is stored once it has been sealed. */
  public StoredLog createLog(long logId) {
    StoredLog log = new StoredLog(this, logId, LogState.EMPTY);
    logs.put(logId, log);
    return log;
  }

  public void removeLog(StoredLog log) {
    logs.remove(log.getLogId());
    wal.appendRecord(new DiskRecord(DiskRecord.REMOVAL, log.getLogId(), 0, 0, 0, new byte[0]));
    log.markRemoved();
    committer.scheduleFlush();
  }

  /** Returns how long the unfinished write and its sync have taken, or 0. Thread-safe. */
  public long getWriteAgeNanos() {
    return committer.getWriteAgeNanos();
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

  long estimateLogLimitBytes(long logSpilledBytes) {
    return budget.estimateLogLimitBytes(logSpilledBytes, logs.size());
  }

  long getLogLimitBytes() {
    return logLimitBytes;
  }

  long getLogReserveBytes(long checkpointBytes) {
    return isWriteBlocked() || wal.isOversized()
        ? 0
        : budget.getReserveBytes(checkpointBytes) / Math.max(1, logs.size());
  }

  SpillFile createSpillFile(long logId, long generation, long firstOffset, long endOffset) {
    return new SpillFile(disk, logId, generation, firstOffset, endOffset, nextSpillSequence++);
  }

  /** Deletes {@code file} after the state that no longer needs it and any queued read of it. */
  void deleteSpillFile(SpillFile file) {
    flushThenRun(() ->
        reader.submit(
            file::getName,
            name -> {
              deleteFile(name);
              budget.addSpilledBytes(-file.getSize());
              refreshBudget();
            },
            failure -> LOGGER.warn("Cannot delete a spill file", failure)));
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

  /** Measures the free space, and keeps measuring while it is short. */
  void refreshBudget() {
    maintenance.submit(
        disk::getUsableBytes,
        usableBytes -> {
          budget.updateBudget(wal.getDiskBytes(), usableBytes);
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
    logLimitBytes = isWriteBlocked() ? 0 : budget.getLogLimitBytes(logs.size());
    boolean wasWalOversized = isWalOversized;
    isWalOversized = wal.isOversized();
    if (logLimitBytes != Long.MAX_VALUE || isWalOversized) {
      scheduleSpacePoll();
    }
    return logLimitBytes != previousBytes || isWalOversized != wasWalOversized;
  }

  private boolean isWriteBlocked() {
    return committer.isOutOfSpace() || wal.isOverloaded();
  }

  void scheduleSpacePoll() {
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
