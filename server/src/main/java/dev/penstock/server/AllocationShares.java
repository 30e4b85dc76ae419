package dev.penstock.server;

import java.util.HashMap;
import java.util.Map;

/** Each node's share of a process's recent heap allocation, as a moving average over bytes. */
final class AllocationShares {
  /** The average covers about this fraction of the heap. */
  private static final double WINDOW_FRACTION = 0.25;

  private static final double MIN_SHARE = 0.001;

  private final double windowBytes;
  private final Map<String, Double> sharesByNodeId = new HashMap<>();

  AllocationShares(long maxHeapBytes) {
    windowBytes = WINDOW_FRACTION * maxHeapBytes;
  }

  /** Adds an interval in which the whole process has allocated {@code totalBytes}. */
  void addSample(long totalBytes, Map<String, Long> bytesByNodeId) {
    if (totalBytes > 0) {
      double decay = Math.exp(-totalBytes / windowBytes);
      sharesByNodeId.replaceAll((_, share) -> share * decay);
      bytesByNodeId.forEach(
          (nodeId, bytes) -> sharesByNodeId.merge(nodeId, (1 - decay) * bytes / totalBytes, Double::sum));
      sharesByNodeId.values().removeIf(share -> share < MIN_SHARE);
    }
  }

  /** Returns the node that has allocated more than the rest of the process, or an empty string. */
  String getDominantNodeId() {
    return sharesByNodeId.entrySet().stream()
        .filter(entry -> entry.getValue() > 0.5)
        .map(Map.Entry::getKey)
        .findAny()
        .orElse("");
  }
}
