package dev.penstock.log;

import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One server's part of a backup. Used only on the event loop. A refused call throws {@link
 * IllegalStateException}.
 *
 * <p>One log affects another only through committed entries. So if every primary holds back the
 * commits beyond its cut until all logs are cut, no cut contains an effect of an entry that another
 * cut lacks.
 */
public final class LogExporter {
  /** A backup that is not renewed within this time ends. */
  public static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long COMMIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private record HeldLog(LogCut cut, Replica replica, Primary primary) {}

  private final EventLoop loop;
  private final Map<Long, Replica> replicas;
  private List<HeldLog> heldLogs = List.of();
  private final Set<Long> uncopiedLogIds = new HashSet<>();

  /** The uncopied replicas that this server no longer has. */
  private final Map<Long, Replica> removedReplicas = new TreeMap<>();

  private EventLoop.Timer holdTimer = () -> {};
  private EventLoop.Timer leaseTimer = () -> {};
  private long backupId;
  private boolean isHolding;

  LogExporter(EventLoop loop, Map<Long, Replica> replicas) {
    this.loop = loop;
    this.replicas = replicas;
  }

  /** Starts or renews the backup {@code id}, which is not 0. One backup runs at a time. */
  public void renewBackup(long id) {
    if (backupId != 0 && backupId != id) {
      throw new IllegalStateException("another backup is running");
    }
    backupId = id;
    leaseTimer.cancel();
    leaseTimer = loop.schedule(LEASE_NANOS, () -> endBackup(id));
  }

  /**
   * Cuts each serving log at its end, and keeps its unreleased entries until the backup ends. Later
   * entries commit only after {@link #resumeCommits} or {@code maxHoldNanos}.
   */
  public List<LogCut> cutLogs(long id, long maxHoldNanos) {
    renewBackup(id);
    releaseLogs();
    List<HeldLog> logs = new ArrayList<>();
    for (Replica replica : replicas.values()) {
      Primary primary = replica.findServingPrimary();
      if (primary != null) {
        LogCut cut = replica.getHandle().pinEntries();
        primary.setCommitLimit(cut.endOffset());
        uncopiedLogIds.add(cut.logId());
        logs.add(new HeldLog(cut, replica, primary));
      }
    }
    heldLogs = logs;
    isHolding = true;
    holdTimer = loop.schedule(maxHoldNanos, this::endHold);
    return logs.stream().map(HeldLog::cut).toList();
  }

  /**
   * Ends the hold. Once every cut has committed or lost its primary, {@code callback} gets those
   * that have committed.
   */
  public void resumeCommits(long id, Consumer<List<LogCut>> callback) {
    if (id != backupId || !isHolding) {
      throw new IllegalStateException(
          "it resumed its commits before all logs were cut; raise maxPause");
    }
    endHold();
    awaitCommits(heldLogs, callback);
  }

  /** Reads as {@link ReplicatedLog#read} does, also after this server has ceased to be primary. */
  public void readEntries(long logId, long offset, int maxBytes, Consumer<List<byte[]>> callback) {
    Replica replica = removedReplicas.getOrDefault(logId, replicas.get(logId));
    if (replica == null
        || replica.getHandle().findUnreleasedOffset(offset) != offset
        || offset >= replica.getHandle().getCommitOffset()) {
      callback.accept(List.of());
    } else {
      replica.getHandle().read(offset, maxBytes, callback);
    }
  }

  /** Lets one log release its entries, which the backup {@code id} has copied. */
  public void finishLog(long id, long logId) {
    if (id == backupId && uncopiedLogIds.remove(logId)) {
      deleteRemovedLog(logId);
      Optional.ofNullable(replicas.get(logId))
          .map(Replica::getHandle)
          .ifPresent(LogHandle::unpinEntries);
    }
  }

  /** Lets the logs release their entries, if the backup {@code id} is running. */
  public void endBackup(long id) {
    if (id == backupId) {
      backupId = 0;
      leaseTimer.cancel();
      releaseLogs();
    }
  }

  /** Deletes the entries of a closed replica, once no backup needs them. */
  void deleteAfterCopy(Replica replica) {
    if (uncopiedLogIds.contains(replica.getLogId()) && !replica.getHandle().isOutOfSpace()) {
      removedReplicas.put(replica.getLogId(), replica);
    } else {
      replica.deleteEntries();
    }
  }

  /** Deletes what {@link #deleteAfterCopy} has kept of a log, if anything. */
  void deleteRemovedLog(long logId) {
    Optional.ofNullable(removedReplicas.remove(logId)).ifPresent(Replica::deleteEntries);
  }

  /** A backup fails rather than keep a removed log on a disk that is short of space. */
  void handleSpaceChange() {
    if (!removedReplicas.isEmpty()
        && replicas.values().stream().map(Replica::getHandle).anyMatch(LogHandle::isOutOfSpace)) {
      deleteRemovedLogs();
    }
  }

  private void deleteRemovedLogs() {
    List.copyOf(removedReplicas.keySet()).forEach(this::deleteRemovedLog);
  }

  private void awaitCommits(List<HeldLog> logs, Consumer<List<LogCut>> callback) {
    List<HeldLog> serving = logs.stream().filter(log -> log.primary.isServing()).toList();
    if (serving.stream()
        .allMatch(log -> log.replica.getHandle().getCommitOffset() >= log.cut.endOffset())) {
      callback.accept(serving.stream().map(HeldLog::cut).toList());
    } else if (logs.equals(heldLogs)) {
      loop.schedule(COMMIT_POLL_NANOS, () -> awaitCommits(logs, callback));
    }
  }

  private void endHold() {
    isHolding = false;
    holdTimer.cancel();
    heldLogs.forEach(log -> log.primary.setCommitLimit(Long.MAX_VALUE));
  }

  private void releaseLogs() {
    endHold();
    heldLogs.forEach(log -> log.replica.getHandle().unpinEntries());
    heldLogs = List.of();
    uncopiedLogIds.clear();
    deleteRemovedLogs();
  }
}
