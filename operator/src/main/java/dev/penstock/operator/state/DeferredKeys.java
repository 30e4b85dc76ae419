package dev.penstock.operator.state;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keys that a partition must examine at some ingest time, although no record of theirs may arrive.
 * They are not replicated, and are dropped beyond a limit, because a later sweep finds them again.
 * Only {@link #getEarliestDueNanos} is thread-safe.
 */
public final class DeferredKeys {
  private static final long MAX_BYTES = 4 << 20;
  private static final int KEY_OVERHEAD_BYTES = 128;
  private static final Comparator<DeferredKey> ORDER =
      Comparator.comparingLong(DeferredKey::dueNanos)
          .thenComparing(DeferredKey::key, Arrays::compare);

  private record DeferredKey(long dueNanos, byte[] key) {}

  private final Map<Long, NavigableSet<DeferredKey>> keysByPartition = new HashMap<>();
  private long sizeBytes;
  private volatile long earliestDueNanos = Long.MAX_VALUE;

  public void addKey(long partitionId, byte[] key, long dueNanos) {
    if (sizeBytes < MAX_BYTES
        && keysByPartition
            .computeIfAbsent(partitionId, _ -> new TreeSet<>(ORDER))
            .add(new DeferredKey(dueNanos, key))) {
      sizeBytes += KEY_OVERHEAD_BYTES + key.length;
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

  /**
   * Call it at the end of a batch. It drops all keys if some belong to a partition that is not in
   * {@code partitionIds}.
   */
  public void finishBatch(Set<Long> partitionIds) {
    if (!partitionIds.containsAll(keysByPartition.keySet())) {
      keysByPartition.clear();
      sizeBytes = 0;
    }
    long dueNanos = Long.MAX_VALUE;
    for (NavigableSet<DeferredKey> keys : keysByPartition.values()) {
      dueNanos = Math.min(dueNanos, keys.getFirst().dueNanos);
    }
    earliestDueNanos = dueNanos;
  }

  /** Returns the ingest time at which the first key is due, or {@link Long#MAX_VALUE}. */
  long getEarliestDueNanos() {
    return earliestDueNanos;
  }
}
