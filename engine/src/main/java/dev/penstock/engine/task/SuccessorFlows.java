package dev.penstock.engine.task;

import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
