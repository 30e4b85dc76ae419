package dev.penstock.engine.clock;

import dev.penstock.graph.FlowNode;

/** The progress of a junction's slowest ingestor, and of the slowest of the others. */
public final class IngestorRanking {
  private long slowestIngestorKey;
  private long slowestNanos = Long.MAX_VALUE;
  private long secondSlowestNanos = Long.MAX_VALUE;

  public void addPartition(long partitionId, long progressNanos) {
    long ingestorKey = FlowNode.getNodeKey(partitionId);
    if (ingestorKey != slowestIngestorKey) {
      secondSlowestNanos = Math.min(secondSlowestNanos, Math.max(slowestNanos, progressNanos));
    }
    if (progressNanos < slowestNanos) {
      slowestIngestorKey = ingestorKey;
      slowestNanos = progressNanos;
    }
  }

  /** Returns the lowest progress outside {@code ingestorKey}, or {@link Long#MAX_VALUE}. */
  public long getSlowestOtherNanos(long ingestorKey) {
    return ingestorKey == slowestIngestorKey ? secondSlowestNanos : slowestNanos;
  }
}
