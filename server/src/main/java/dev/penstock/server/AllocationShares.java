package dev.penstock.server;

import dev.penstock.graph.NodeIds;
import java.util.HashMap;
import java.util.Map;

/** Each node's share of a process's recent heap allocation, as a moving average over bytes. */
final class AllocationShares {
  /** The average covers about this fraction of the heap. */
  private static final double WINDOW_FRACTION = 0.25;

  private static final double MIN_SHARE = 0.001;

  /**
   * Each sample counts as this fraction of the window or more, so that the shares decay in an idle
   * process.
   */
  private static final double MIN_SAMPLE_FRACTION = 0.002;

  private final double windowBytes;
  private final Map<String, Double> sharesByNodeId = new HashMap<>();

  AllocationShares(long maxHeapBytes) {
    windowBytes = WINDOW_FRACTION * maxHeapBytes;
  }

  /** Adds an interval in which the whole process has allocated {@code totalBytes}. */
  void addSample(long totalBytes, Map<String, Long> bytesByNodeId) {
    double sampleBytes = Math.max((double) totalBytes, MIN_SAMPLE_FRACTION * windowBytes);
    double decay = Math.exp(-sampleBytes / windowBytes);
    sharesByNodeId.replaceAll((_, share) -> share * decay);
    bytesByNodeId.forEach((nodeId, bytes) ->
        sharesByNodeId.merge(nodeId, (1 - decay) * bytes / sampleBytes, Double::sum));
    sharesByNodeId.values().removeIf(share -> share < MIN_SHARE);
  }

  /**
   * Returns the largest allocator in a pipeline that has allocated more than the rest of the
   * process, or an empty string. A pipeline's tasks share evaluations, so no single one need
   * dominate.
   */
  String getDominantNodeId() {
    Map<String, Double> sharesByPipeline = new HashMap<>();
    sharesByNodeId.forEach(
        (nodeId, share) -> sharesByPipeline.merge(NodeIds.getPipeline(nodeId), share, Double::sum));
    return sharesByNodeId.entrySet().stream()
        .filter(
            entry -> sharesByPipeline.getOrDefault(NodeIds.getPipeline(entry.getKey()), 0.0) > 0.5)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse("");
  }
}
