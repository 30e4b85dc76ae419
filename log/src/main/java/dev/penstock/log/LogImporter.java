package dev.penstock.log;

import dev.penstock.log.storage.LogStore;
import dev.penstock.log.storage.StoredLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores the logs of a backup on one server before they are assigned to it. Each then starts as a
 * trusted replica. Used only on the event loop. A refused call throws {@link
 * IllegalStateException}.
 */
public final class LogImporter {
  private final LogStore store;
  private final Set<Long> replicaIds;
  private final Map<Long, StoredLog> logs = new HashMap<>();
  private long restoreId;

  LogImporter(LogStore store, Set<Long> replicaIds) {
    this.store = store;
    this.replicaIds = replicaIds;
  }

  /** Deletes what was imported, and accepts only the restore {@code id} from now on; 0 for none. */
  public void resetImport(long id) {
    logs.values().forEach(store::removeLog);
    logs.clear();
    restoreId = id;
  }

  /** Throws unless this server has everything that the restore {@code id} has imported here. */
  public void checkImport(long id) {
    if (id != restoreId) {
      throw new IllegalStateException("it has restarted, or another restore has begun");
    }
  }

  /**
   * Appends committed entries at {@code offset}, where a new log starts, and runs {@code onSynced}.
   * Skipped offsets count as released. Returns false instead if the server still has a replica of
   * that id, or is short of disk space.
   */
  public boolean tryImportEntries(
      long id, long logId, long generation, long offset, List<byte[]> payloads, Runnable onSynced) {
    checkImport(id);
    if (!store.ownsLog(logId)) {
      throw new IllegalStateException("it has restarted with another number of shards");
    }
    if (replicaIds.contains(logId)) {
      return false;
    }
    StoredLog log = logs.computeIfAbsent(logId, _ -> createLog(logId, generation, offset));
    if (offset < log.getEndOffset()) {
      throw new IllegalStateException(
          "logId=%d continues at offset=%d, not %d".formatted(logId, log.getEndOffset(), offset));
    }
    if (log.getSpace().isOutOfSpace()) {
      return false;
    }
    if (offset > log.getEndOffset()) {
      log.skipReleasedEntries(generation, offset - log.getEndOffset());
    }
    store.startReclamation();
    for (byte[] payload : payloads) {
      log.appendEntry(generation, payload);
      log.advanceCommit(log.getEndOffset());
    }
    store.flushThenRun(onSynced);
    return true;
  }

  /** Returns the imported log that {@code assignment} continues, or null. */
  @Nullable StoredLog takeLog(LogAssignment assignment) {
    StoredLog log = logs.get(assignment.logId());
    if (log != null && assignment.generation() <= log.getSealedGeneration()) {
      // The assignment is that of another log with this id, so the restore must fail.
      resetImport(0);
    }
    return logs.remove(assignment.logId());
  }

  private StoredLog createLog(long logId, long generation, long offset) {
    StoredLog log = store.createLog(logId);
    log.sealGeneration(generation);
    if (offset > 0) {
      log.restartAt(offset, generation);
    }
    return log;
  }
}
