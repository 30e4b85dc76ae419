package dev.penstock.engine.partition;

import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.graph.NodeIds;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Shard;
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

  private final EventLoop loop;
  private final LocalLogs logs;
  private final long maxBytes;
  private final Map<String, Long> bytesByPipeline = new HashMap<>();
  private final Map<String, Long> unsentBytesByPipeline = new HashMap<>();
  private final Shard.Account receiptAccount;
  private final Shard.Account unsentAccount;
  private long totalUnsentBytes;
  private long totalBytes;
  private long measuredNanos;

  ProducerBudget(EventLoop loop, LocalLogs logs, long maxBytes) {
    this.loop = loop;
    this.logs = logs;
    this.maxBytes = maxBytes;
    receiptAccount = loop.getShard().openAccount("receipt-bytes");
    unsentAccount = loop.getShard().openAccount("unsent-bytes");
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

  /** Also tells the server's other shards what this one uses. */
  void measureMemory() {
    if (loop.getMonotonicNanos() - measuredNanos < MEASUREMENT_INTERVAL_NANOS) {
      return;
    }
    unsentBytesByPipeline.clear();
    totalUnsentBytes = 0;
    measuredNanos = loop.getMonotonicNanos();
    bytesByPipeline.clear();
    totalBytes = 0;
    logs.visitStates((item, state) -> {
      if (item.kind() == SliceItem.LogKind.PARTITION) {
        long sizeBytes = state.getPartition().getProducers().getMemoryBytes();
        bytesByPipeline.merge(NodeIds.getPipeline(item.nodeId()), sizeBytes, Long::sum);
        totalBytes += sizeBytes;
        long unsentBytes = state.getPartition().getUnsentRequests().getSizeBytes();
        unsentBytesByPipeline.merge(NodeIds.getPipeline(item.nodeId()), unsentBytes, Long::sum);
        totalUnsentBytes += unsentBytes;
      }
    });
    receiptAccount.setUsage(totalBytes);
    totalBytes = receiptAccount.getTotalUsage();
    unsentAccount.setUsage(totalUnsentBytes);
    totalUnsentBytes = unsentAccount.getTotalUsage();
  }
}
