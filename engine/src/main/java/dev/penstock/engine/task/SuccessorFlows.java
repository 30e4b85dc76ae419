package dev.penstock.engine.task;

import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * The flows into one junction whose oldest segment waits for other segments, as after a
 * replacement.
 */
final class SuccessorFlows {
  private record Successor(long openRevision, List<SliceItem.Predecessors> predecessors) {}

  private final Map<Long, Successor> successorsByIngestorKey = new HashMap<>();

  void setFlows(Collection<SliceItem.Flow> flows, PredecessorWatches watches) {
    successorsByIngestorKey.clear();
    for (SliceItem.Flow flow : flows) {
      flow.segments().stream()
          .findFirst()
          .filter(segment -> !segment.predecessorKeys().isEmpty())
          .ifPresent(segment ->
              successorsByIngestorKey.put(
                  flow.ingestorKey(),
                  new Successor(
                      segment.openRevision(),
                      segment.predecessorKeys().stream()
                          .flatMap(key -> watches.findItem(key).stream())
                          .toList())));
    }
  }

  /**
   * Returns the ingestors that wait, directly or not, for the segment of {@code ingestorKey} at
   * {@code openRevision}.
   */
  Set<Long> findWaitingIngestors(long ingestorKey, long openRevision) {
    Set<Long> waitingKeys = new HashSet<>();
    addWaitingIngestors(ingestorKey, openRevision, waitingKeys);
    return waitingKeys;
  }

  /** Returns {@code Junction.StateContext.successorKeys}, which any thread may use. */
  static LongUnaryOperator createSuccessorKeys(
      Collection<SliceItem.Flow> flows, Set<Long> inputPartitionIds) {
    Map<Long, Long> originalKeys = new HashMap<>();
    for (SliceItem.Flow flow : flows) {
      if (!flow.formerKeys().isEmpty()
          && inputPartitionIds.stream()
              .anyMatch(id -> FlowNode.getNodeKey(id) == flow.ingestorKey())) {
        originalKeys.put(flow.ingestorKey(), flow.formerKeys().getLast());
        flow.formerKeys().forEach(key -> originalKeys.put(key, flow.formerKeys().getLast()));
      }
    }
    return originalKeys.isEmpty()
        ? _ -> 0
        : partitionId -> originalKeys.getOrDefault(FlowNode.getNodeKey(partitionId), 0L);
  }

  private void addWaitingIngestors(long ingestorKey, long openRevision, Set<Long> waitingKeys) {
    successorsByIngestorKey.forEach((key, successor) -> {
      if (successor.predecessors.stream()
              .anyMatch(item -> item.ingestorKey() == ingestorKey && item.revision() > openRevision)
          && waitingKeys.add(key)) {
        addWaitingIngestors(key, successor.openRevision, waitingKeys);
      }
    });
  }
}
