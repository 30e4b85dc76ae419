package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions;
import dev.penstock.engine.state.ProducerTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The sorted ids of a deleted partition's receipt windows, by the successor that copies them. */
final class HandoverIndex {
  private final Map<Integer, List<String>> idsBySuccessorIndex = new HashMap<>();
  private final int successorCount;

  /**
   * Indexes {@code windowIds}. A {@code successorCount} of 1 gives every successor all of them.
   *
   * @param idMapper returns a window's id at its successor
   */
  HandoverIndex(List<String> windowIds, int successorCount, UnaryOperator<String> idMapper) {
    this.successorCount = successorCount;
    for (String id : windowIds) {
      String producerId = ProducerTable.getProducerId(idMapper.apply(id));
      idsBySuccessorIndex
          .computeIfAbsent(
              Partitions.selectVerdictIndex(producerId, successorCount), _ -> new ArrayList<>())
          .add(id);
    }
    idsBySuccessorIndex.values().forEach(Collections::sort);
  }

  /** Returns the indexes of the successors that get any windows, as a {@link BitSet}. */
  byte[] encodeSuccessors() {
    BitSet indexes = new BitSet();
    idsBySuccessorIndex.forEach((index, ids) -> indexes.set(index, !ids.isEmpty()));
    return indexes.toByteArray();
  }

  /** Returns one successor's ids that follow {@code afterId}, in order. */
  List<String> listIds(int successorIndex, String afterId) {
    List<String> ids = idsBySuccessorIndex.getOrDefault(successorIndex % successorCount, List.of());
    int found = Collections.binarySearch(ids, afterId);
    return ids.subList(found < 0 ? -found - 1 : found + 1, ids.size());
  }
}
