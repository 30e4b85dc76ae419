package dev.penstock.engine.partition;
import dev.penstock.engine.state.PartitionState;
import java.util.Set;
import java.util.HashSet;
import java.util.LinkedHashMap;

import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.graph.NodeIds;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of the receipts in all replicas on this server, by pipeline. A pipeline's share
 * is a multiple of the memory that is still free, so one pipeline can use most of the budget, and
 * the largest ones are the first to be refused. Used only on the event loop.
 */
final class ProducerBudget {
  private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int SHARE_PER_FREE_BYTE = 3;

  /** A pipeline below this fraction of the budget is not the cause of a shortage. */
  private static final int SMALL_USE_DIVISOR = 256;

  private static final long MIN_UNSENT_BUDGET_BYTES = 8 << 20;

  /** What a pipeline may still add. */
  enum Pressure {
    NONE,
    /** No further producer, and no further receipt of an HTTP producer than its latest. */
    NO_NEW_PRODUCERS,
    NO_GROWTH
  }

  /** A state can also change before and after its commit, so each measurement adds this many logs. */
private static final int MAX_UNCHANGED_LOG_COUNT = 128;

private record Usage(String pipeline, long sizeBytes, long unsentBytes) {}

/** The least recently measured log is first. */
private final LinkedHashMap<Long, Usage> usagesByLogId = new LinkedHashMap<>();

private final Set<Long> changedLogIds = new HashSet<>();
private final EventLoop loop;
  private final LocalLogs logs;
  private final long maxBytes;
  private final Map<String, Long> bytesByPipeline = new HashMap<>();
  private final Map<String, Long> unsentBytesByPipeline = new HashMap<>();
  private long totalUnsentBytes;
  private long totalBytes;
  private long measuredNanos;

  ProducerBudget(EventLoop loop, LocalLogs logs, long maxBytes) {
    this.loop = loop;
    this.logs = logs; logs.setChangeListener(this::handleLogChange);
    this.maxBytes = maxBytes;
    measuredNanos = loop.getMonotonicNanos();
  }

  Pressure getPressure(String pipeline) {
    measureMemory();
    long usedBytes = getUsedBytes(pipeline);
    boolean isSmall =
        usedBytes < maxBytes / SMALL_USE_DIVISOR && totalBytes - maxBytes < maxBytes / 2;
    if (isSmall || usedBytes / SHARE_PER_FREE_BYTE < maxBytes - totalBytes) {
      return Pressure.NONE;
    }
    return totalBytes - maxBytes < maxBytes / 4 ? Pressure.NO_NEW_PRODUCERS : Pressure.NO_GROWTH;
  }

  /**
   * Returns whether {@code pipeline} may add shares for other partitions. Undelivered shares have a
   * second budget of the same size, of which a pipeline may use as much as is still free.
   */
  boolean hasShareCapacity(String pipeline) {
    measureMemory();
    long budgetBytes = Math.max(maxBytes, MIN_UNSENT_BUDGET_BYTES);
    return unsentBytesByPipeline.getOrDefault(pipeline, 0L)
        < Math.max(budgetBytes / SMALL_USE_DIVISOR, budgetBytes - totalUnsentBytes);
  }

  /** Returns the error for a request that {@code pipeline} has no memory for. */
  String describeRefusal(String pipeline) {
    return "Pipeline %s has used its share of this server's memory for producer ids: pipelineBytes=%d, totalBytes=%d, maxBytes=%d; use one producer id for many requests, or lower the ingestor's producerExpiry"
        .formatted(pipeline, getUsedBytes(pipeline), totalBytes, maxBytes);
  }

  private long getUsedBytes(String pipeline) {
    return bytesByPipeline.getOrDefault(pipeline, 0L);
  }

  private void measureMemory() {
    if (loop.getMonotonicNanos() - measuredNanos < MEASUREMENT_INTERVAL_NANOS) {
      return;
    }
    measuredNanos = loop.getMonotonicNanos();
    for (int count = Math.min(usagesByLogId.size(), MAX_UNCHANGED_LOG_COUNT); count > 0; count--) {
  long logId = usagesByLogId.sequencedKeySet().getFirst();
  changedLogIds.remove(logId);
  measureLog(logId);
}
changedLogIds.forEach(this::measureLog);
changedLogIds.clear();
  }

private void handleLogChange(long logId) {
SliceItem.Log item = logs.findReplicaItem(logId);
if (item == null) { changedLogIds.remove(logId); measureLog(logId); }
else if (item.kind() == SliceItem.LogKind.PARTITION) { changedLogIds.add(logId); }
}

private void measureLog(long logId) {
Usage previous = usagesByLogId.remove(logId);
if (previous != null) { addUsage(previous, -1); }
SliceItem.Log item = logs.findReplicaItem(logId);
if (item != null) {
PartitionState state = logs.getReplicaState(logId).getPartition();
Usage usage = new Usage(previous == null ? NodeIds.getPipeline(item.nodeId()) : previous.pipeline, state.getProducers().getMemoryBytes(), state.getUnsentRequests().getSizeBytes());
usagesByLogId.put(logId, usage);
addUsage(usage, 1);
}
}

private void addUsage(Usage usage, int sign) {
addBytes(bytesByPipeline, usage.pipeline, sign * usage.sizeBytes);
totalBytes += sign * usage.sizeBytes;
addBytes(unsentBytesByPipeline, usage.pipeline, sign * usage.unsentBytes);
totalUnsentBytes += sign * usage.unsentBytes;
}

private static void addBytes(Map<String, Long> totals, String pipeline, long byteCount) {
if (byteCount != 0) { totals.merge(pipeline, byteCount, (total, added) -> total + added == 0 ? null : total + added); }
}
}
