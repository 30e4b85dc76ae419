package dev.penstock.log.storage;

import dev.penstock.runtime.Shard;

/**
 * Divides the space for backlogs among pipelines, by limiting their ingestors. A pipeline's share
 * does not depend on its number of logs. Used only on the event loop.
 */
final class BacklogShares {
  private final DiskBudget budget;
  private final Shard.Totals logCountsByPipeline;
  private final Shard.Totals logCountsByNode;
  private final Shard.Totals bytesByPipeline;

  BacklogShares(DiskBudget budget, Shard shard) {
    logCountsByPipeline = shard.openTotals("pipeline-logs");
    logCountsByNode = shard.openTotals("node-logs");
    bytesByPipeline = shard.openTotals("spilled-bytes");
    this.budget = budget;
  }

  /** Counts a log with its spilled bytes, or stops counting it if {@code sign} is -1. */
  void countLog(LogPolicy policy, long spilledBytes, int sign) {
    logCountsByPipeline.addValue(policy.pipeline(), sign);
    logCountsByNode.addValue(policy.nodeId(), sign);
    addSpilledBytes(policy, sign * spilledBytes);
  }

  void addSpilledBytes(LogPolicy policy, long byteCount) {
    bytesByPipeline.addValue(policy.pipeline(), byteCount);
  }

  /** Returns how many more bytes an ingestor's log may spill, if no other log grows. */
  long getFreeBytes(LogPolicy policy, long spilledBytes, int logCount) {
    long unusedShareBytes =
        budget.getSoftLimitBytes() / Math.max(1, logCountsByPipeline.getKeyCount())
            - bytesByPipeline.getTotal(policy.pipeline());
    return budget.getIngestorFreeBytes(unusedShareBytes, spilledBytes, logCount);
  }

  /** Returns the number of logs that grow together when the node's consumer stalls. */
  long countNodeLogs(LogPolicy policy) {
    return Math.max(1, logCountsByNode.getTotal(policy.nodeId()));
  }
}
