package dev.penstock.engine.clock;

import dev.penstock.core.data.Origin;
import dev.penstock.operator.ClockSkew;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Derives the {@link ClockSkew} from cuts. Any cut with a higher floor than all so far is requested
 * later, so it covers each entry that has been processed, whatever time that has.
 */
public final class SkewTracker {
  private static final int MAX_PENDING_COUNT = 64;

  /** For each partition, its latest processed time by the floor that confirms it. */
  private final Map<Long, NavigableMap<Long, Long>> pendingTimesByPartitionId = new HashMap<>();

  private Map<Long, Long> confirmedNanosByPartitionId = Map.of();

  /**
   * Returns the skew for an entry.
   *
   * @param nextCutNanos see {@link InputCuts#getNextCutNanos}
   * @param confirmedNanos the floor of the cuts that all lanes have passed
   */
  public ClockSkew addEntry(Origin input, long nextCutNanos, long confirmedNanos) {
    NavigableMap<Long, Long> pending =
        pendingTimesByPartitionId.computeIfAbsent(input.partitionId(), _ -> new TreeMap<>());
    Map<Long, Long> passed = pending.headMap(confirmedNanos, true);
    if (!passed.isEmpty()) {
      Map<Long, Long> updated = new HashMap<>(confirmedNanosByPartitionId);
      passed.values().forEach(nanos -> updated.merge(input.partitionId(), nanos, Math::max));
      confirmedNanosByPartitionId = updated;
      passed.clear();
    }
    pending.merge(nextCutNanos, input.ingestTimeNanos(), Math::max);
    if (pending.size() > MAX_PENDING_COUNT) {
      pending.remove(pending.lowerKey(pending.lastKey()));
    }
    return getSkew(nextCutNanos);
  }

  public ClockSkew getSkew(long nextCutNanos) {
    return new ClockSkew(nextCutNanos, confirmedNanosByPartitionId);
  }

  /** Call it when the inputs change, because no cut has covered a new one. */
  public void clearTimes() {
    pendingTimesByPartitionId.clear();
    confirmedNanosByPartitionId = Map.of();
  }
}
