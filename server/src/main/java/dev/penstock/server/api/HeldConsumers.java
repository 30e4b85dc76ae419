package dev.penstock.server.api;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Reads how far the consumers of a paused stateless junction have come. */
final class HeldConsumers {
  private HeldConsumers() {}

  /**
   * Returns the record number of the most advanced consumer, by partition id. It omits a partition
   * on which a consumer's cursor is unknown.
   */
  static Map<Long, Long> readRecordNumbers(Inspector inspector, NodeFlows flows) {
    if (flows.heldConsumers().isEmpty()) {
      return Map.of();
    }
    ClusterSample sample =
        new ClusterSample(inspector, flows.inputLogs().stream().map(SliceItem.Location::primary));
    Map<CursorKey, Long> numbersByCursor = new HashMap<>();
    for (SliceItem.Location location : flows.inputLogs()) {
      Inspector.LogUsage log = sample.findLog(location.primary(), location.logId());
      if (log == null) {
        return Map.of();
      }
      log.backlogs()
          .forEach(cursor ->
              numbersByCursor.merge(cursor.cursor(), cursor.nextRecordNumber(), Math::max));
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
