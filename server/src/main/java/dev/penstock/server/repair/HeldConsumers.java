package dev.penstock.server.repair;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds how far the consumers of a held stateless junction have come. */
final class HeldConsumers {
  private HeldConsumers() {}

  /**
   * Returns the record number of the most advanced consumer, by partition id. It omits a partition
   * on which a consumer's progress is unknown.
   */
  static Map<Long, Long> findRecordNumbers(NodeFlows flows, List<Inspector.LaneProgress> lanes) {
    Map<CursorKey, Long> numbersByCursor = new HashMap<>();
    for (Inspector.LaneProgress lane : lanes) {
      CursorKey key = lane.cursor();
      numbersByCursor.merge(key, lane.readNumber(), Math::max);
      numbersByCursor.merge(
          new CursorKey(key.nodeKey(), key.partitionId(), 0), lane.readNumber(), Math::max);
    }
    Map<Long, Long> numbers = new TreeMap<>();
    for (long partitionId :
        numbersByCursor.keySet().stream().map(CursorKey::partitionId).distinct().toList()) {
      for (CursorKey consumer : flows.heldConsumers()) {
        if (consumer.partitionId() == FlowNode.getNodeKey(partitionId)) {
          CursorKey key = new CursorKey(consumer.nodeKey(), partitionId, consumer.openRevision());
          numbers.merge(partitionId, numbersByCursor.getOrDefault(key, Long.MAX_VALUE), Math::max);
        }
      }
    }
    numbers.values().removeIf(number -> number == Long.MAX_VALUE);
    return numbers;
  }
}
