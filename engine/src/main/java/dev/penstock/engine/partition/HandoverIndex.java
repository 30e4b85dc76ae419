package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.state.ProducerTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sorted ids of a deleted partition's receipt windows, by the successor that copies them. */
final class HandoverIndex {
  private final Map<Integer, List<String>> idsBySuccessorIndex = new HashMap<>();
  private final Set<Integer> sortedIndexes = new HashSet<>();
  private final int successorCount;
  private final int windowCount;

  /** A {@code successorCount} of 1 gives every successor all windows. */
  HandoverIndex(List<String> windowIds, int successorCount) {
    this.successorCount = successorCount;
    windowCount = windowIds.size();
    for (String id : windowIds) {
      if (ProducerTable.outlivesIngestor(id)) {
        idsBySuccessorIndex
            .computeIfAbsent(
                Partitions.selectVerdictIndex(ProducerTable.getProducerId(id), successorCount),
                _ -> new ArrayList<>())
            .add(id);
      }
    }
  }

  boolean isCurrent(ProducerTable producers, int expectedSuccessorCount) {
    return windowCount == producers.getWindowCount() && successorCount == expectedSuccessorCount;
  }

  /** Returns the indexes of the successors that get any windows, as a {@link BitSet}. */
  byte[] encodeSuccessors() {
    BitSet indexes = new BitSet();
    idsBySuccessorIndex.forEach((index, ids) -> indexes.set(index, !ids.isEmpty()));
    return indexes.toByteArray();
  }

  /** Returns one successor's ids that follow {@code afterId}, in order. */
  List<String> listIds(int successorIndex, String afterId) {
    int index = successorIndex % successorCount;
    List<String> ids = idsBySuccessorIndex.computeIfAbsent(index, _ -> new ArrayList<>());
    if (sortedIndexes.add(index)) {
      Collections.sort(ids);
    }
    int found = Collections.binarySearch(ids, afterId);
    return ids.subList(found < 0 ? -found - 1 : found + 1, ids.size());
  }
}
