package dev.penstock.log.storage;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The pipelines that have logs on this server. Used only on the event loop. */
final class PipelineTable {
  /** The pipeline of the dead-letter logs, and of any log until it is assigned. */
  static final String NO_PIPELINE = "";

  /** What a record counts beyond its size, since the write-ahead log limits their number too. */
  private static final int RECORD_OVERHEAD_BYTES = 512;

  private final DiskBudget budget;
  private final Map<String, PipelineUsage> usages = new HashMap<>();
  private long recentBytes;
  private long maxRecentBytes;

  PipelineTable(DiskBudget budget) {
    this.budget = budget;
  }

  PipelineUsage addLog(String pipeline) {
    PipelineUsage usage = usages.computeIfAbsent(pipeline, PipelineUsage::new);
    usage.logCount++;
    return usage;
  }

  void removeLog(PipelineUsage usage) {
    if (--usage.logCount == 0) {
      usages.remove(usage.getName());
    }
  }

  int getPipelineCount() {
    return usages.size();
  }

  /** Charges one record of the write-ahead log. */
  void recordWrite(PipelineUsage usage, int sizeBytes) {
    usage.recentBytes += sizeBytes + RECORD_OVERHEAD_BYTES;
    recentBytes += sizeBytes + RECORD_OVERHEAD_BYTES;
    maxRecentBytes = Math.max(maxRecentBytes, usage.recentBytes);
    if (recentBytes > 2 * budget.getWalTargetBytes()) {
      recentBytes /= 2;
      maxRecentBytes /= 2;
      usages.values().forEach(other -> other.recentBytes /= 2);
    }
  }

  /** Returns whether the pipeline has recently written at least half as much as any other. */
  boolean isLargeWriter(PipelineUsage usage) {
    return 2 * usage.recentBytes >= maxRecentBytes;
  }

  void measureSpilledBytes(Collection<StoredLog> logs) {
    usages.values().forEach(usage -> usage.spilledBytes = 0);
    logs.forEach(log -> log.getPipeline().spilledBytes += log.getUnreleasedSpillBytes());
  }
}
