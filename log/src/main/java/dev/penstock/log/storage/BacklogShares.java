package dev.penstock.log.storage;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides the space for backlogs among pipelines, by limiting their ingestors. A pipeline's share
 * does not depend on its number of logs. Used only on the event loop.
 */
final class BacklogShares {
  private final DiskBudget budget;
  private final Map<String, Long> logCountsByPipeline = new HashMap<>();
  private final Map<String, Long> logCountsByNode = new HashMap<>();
  private final Map<String, Long> bytesByPipeline = new HashMap<>();

  BacklogShares(DiskBudget budget) {
    this.budget = budget;
  }

  /** Counts a log with its spilled bytes, or stops counting it if {@code sign} is -1. */
  void countLog(LogPolicy policy, long spilledBytes, int sign) {
    addCount(logCountsByPipeline, policy.pipeline(), sign);
    addCount(logCountsByNode, policy.nodeId(), sign);
    addSpilledBytes(policy, sign * spilledBytes);
  }

  void addSpilledBytes(LogPolicy policy, long byteCount) {
    addCount(bytesByPipeline, policy.pipeline(), byteCount);
  }

  /** Returns how many more bytes an ingestor's log may spill, if no other log grows. */
  long getFreeBytes(LogPolicy policy, long spilledBytes, int logCount) {
    long unusedShareBytes =
        budget.getSoftLimitBytes() / Math.max(1, logCountsByPipeline.size())
            - bytesByPipeline.getOrDefault(policy.pipeline(), 0L);
    return budget.getIngestorFreeBytes(unusedShareBytes, spilledBytes, logCount);
  }

  /** Returns the number of logs that grow together when the node's consumer stalls. */
  long countNodeLogs(LogPolicy policy) {
    return logCountsByNode.getOrDefault(policy.nodeId(), 1L);
  }

  private static void addCount(Map<String, Long> counts, String key, long delta) {
    if (counts.merge(key, delta, Long::sum) == 0) {
      counts.remove(key);
    }
  }
}
