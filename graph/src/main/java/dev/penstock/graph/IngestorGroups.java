package dev.penstock.graph;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Groups the ingestors whose records a stream mixes, directly or through a third ingestor. */
final class IngestorGroups {
  private final Map<Long, Long> parentKeys = new HashMap<>();

  /** Joins the groups of the ingestors behind each of {@code streamKeys}. */
  IngestorGroups addStreams(Graph graph, Collection<Long> streamKeys) {
    for (long streamKey : streamKeys) {
      if (graph.startsStream(streamKey)) {
        long groupKey = findGroupKey(streamKey);
        for (long ingestorKey : graph.getFlows(graph.getNodeByKey(streamKey).nodeId()).keySet()) {
          parentKeys.put(findGroupKey(ingestorKey), groupKey);
        }
      }
    }
    return this;
  }

  /** Returns a key that is equal for the ingestors of one group. */
  long findGroupKey(long ingestorKey) {
    long key = ingestorKey;
    while (parentKeys.getOrDefault(key, key) != key) {
      key = parentKeys.getOrDefault(key, key);
    }
    return key;
  }
}
