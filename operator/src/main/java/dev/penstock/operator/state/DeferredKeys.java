package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keys that a partition must examine at some ingest time, although no record of theirs may arrive.
 * They are not replicated, and the latest are dropped beyond a limit. Such <i>missing</i> keys
 * count toward the earliest due time until a <i>rescan</i> of the table has found them again. Only
 * {@link #getEarliestDueNanos} is thread-safe.
 */
public final class DeferredKeys {
  private static final long MAX_BYTES = 4 << 20;
  private static final int KEY_OVERHEAD_BYTES = 128;

  /** A lower bound on any due time. */
  private static final long UNKNOWN_DUE_NANOS = 1;

  private static final Comparator<DeferredKey> ORDER =
      Comparator.comparingLong(DeferredKey::dueNanos)
          .thenComparing(DeferredKey::key, Arrays::compare);

  private record DeferredKey(long dueNanos, byte[] key) {}

  private final Map<Long, NavigableSet<DeferredKey>> keysByPartition = new HashMap<>();
  private long sizeBytes;
  private volatile long earliestDueNanos = Long.MAX_VALUE;

  /** Whether the table can have due keys that this instance has never been given. */
  private boolean hasUnknownKeys = true;

  /** The earliest due time of the keys that have been dropped since the last rescan started. */
  private long droppedDueNanos = Long.MAX_VALUE;

  /** The same for those that the current rescan looks for; {@link Long#MAX_VALUE} without one. */
  private long rescanDueNanos = Long.MAX_VALUE;

  private long rescanPosition;

  public void addKey(long partitionId, byte[] key, long dueNanos) {
    NavigableSet<DeferredKey> keys =
        keysByPartition.computeIfAbsent(partitionId, _ -> new TreeSet<>(ORDER));
    if (keys.add(new DeferredKey(dueNanos, key))) {
      sizeBytes += KEY_OVERHEAD_BYTES + key.length;
    }
    // The first key of each partition stays, because it is the earliest that the partition has.
    while (sizeBytes > MAX_BYTES && keys.size() > 1) {
      DeferredKey last = keys.removeLast();
      sizeBytes -= KEY_OVERHEAD_BYTES + last.key.length;
      droppedDueNanos = Math.min(droppedDueNanos, last.dueNanos);
    }
  }

  /** Call it when the table gets the writes of another replica. */
  void markUnknownKeys() {
    hasUnknownKeys = true;
  }

  /**
   * Counts the keys that an earlier primary may have deferred as missing, if there can be any.
   *
   * @param isNeeded false if no lag of an input can have made them overdue
   */
  public void includeUnknownKeys(boolean isNeeded) {
    if (hasUnknownKeys && isNeeded) {
      droppedDueNanos = UNKNOWN_DUE_NANOS;
    }
    hasUnknownKeys = false;
  }

  /**
   * Runs one step of a rescan, if a missing key may be due before {@code overdueNanos} and before
   * all deferred ones.
   *
   * @param scan visits entries from a position on, and returns the next or {@link StateTable#END}
   */
  void continueRescan(long overdueNanos, @Nullable UndoLog undoLog, LongUnaryOperator scan) {
    long missingNanos = Math.min(droppedDueNanos, rescanDueNanos);
    if (missingNanos != UNKNOWN_DUE_NANOS
        && missingNanos >= Math.min(overdueNanos, findFirstDueNanos())) {
      return;
    }
    if (undoLog != null) {
      long previousDroppedNanos = droppedDueNanos;
      long previousRescanNanos = rescanDueNanos;
      long previousPosition = rescanPosition;
      undoLog.addInverse(_ -> {
        droppedDueNanos = Math.min(droppedDueNanos, previousDroppedNanos);
        rescanDueNanos = previousRescanNanos;
        rescanPosition = previousPosition;
        earliestDueNanos = Math.min(earliestDueNanos, missingNanos);
      });
    }
    if (rescanDueNanos == Long.MAX_VALUE) {
      rescanDueNanos = droppedDueNanos;
      droppedDueNanos = Long.MAX_VALUE;
      rescanPosition = 0;
    }
    rescanPosition = scan.applyAsLong(rescanPosition);
    if (rescanPosition == StateTable.END) {
      rescanDueNanos = Long.MAX_VALUE;
    }
  }

  /** Removes and returns the partition's first key that is due at {@code nowNanos}, or null. */
  byte @Nullable [] pollKey(long partitionId, long nowNanos, @Nullable UndoLog undoLog) {
    NavigableSet<DeferredKey> keys = keysByPartition.get(partitionId);
    if (keys == null || keys.getFirst().dueNanos > nowNanos) {
      return null;
    }
    DeferredKey first = keys.removeFirst();
    byte[] key = first.key;
    if (undoLog != null) {
      undoLog.addInverse(_ -> {
        addKey(partitionId, key, first.dueNanos);
        earliestDueNanos = Math.min(earliestDueNanos, first.dueNanos);
      });
    }
    sizeBytes -= KEY_OVERHEAD_BYTES + key.length;
    if (keys.isEmpty()) {
      keysByPartition.remove(partitionId);
    }
    return key;
  }

  /** Removes all deferred and missing keys. A rollback restores them. */
  void clearKeys(@Nullable UndoLog undoLog) {
    long missingNanos = Math.min(droppedDueNanos, rescanDueNanos);
    long dueNanos = Math.min(findFirstDueNanos(), missingNanos);
    if (undoLog != null && dueNanos != Long.MAX_VALUE) {
      Map<Long, NavigableSet<DeferredKey>> removed = new HashMap<>(keysByPartition);
      undoLog.addInverse(_ -> {
        removed.forEach((id, keys) -> keys.forEach(key -> addKey(id, key.key, key.dueNanos)));
        droppedDueNanos = Math.min(droppedDueNanos, missingNanos);
        earliestDueNanos = Math.min(earliestDueNanos, dueNanos);
      });
    }
    keysByPartition.clear();
    sizeBytes = 0;
    droppedDueNanos = Long.MAX_VALUE;
    rescanDueNanos = Long.MAX_VALUE;
  }

  /**
   * Call it at the end of a batch. It drops all keys if some belong to a partition that is not in
   * {@code partitionIds}.
   */
  void finishBatch(Set<Long> partitionIds) {
    if (!partitionIds.containsAll(keysByPartition.keySet())) {
      keysByPartition.clear();
      sizeBytes = 0;
    }
    earliestDueNanos = Math.min(findFirstDueNanos(), Math.min(droppedDueNanos, rescanDueNanos));
  }

  private long findFirstDueNanos() {
    long dueNanos = Long.MAX_VALUE;
    for (NavigableSet<DeferredKey> keys : keysByPartition.values()) {
      dueNanos = Math.min(dueNanos, keys.getFirst().dueNanos);
    }
    return dueNanos;
  }

  /** Returns the ingest time at which the first key is due, or {@link Long#MAX_VALUE}. */
  long getEarliestDueNanos() {
    return earliestDueNanos;
  }
}
