package dev.penstock.server.replay;

import com.google.common.collect.Maps;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.operator.InputLineage;
import java.util.Map;

/**
 * Lets a replayed window stop waiting for a partition once the key has arrived from its successor.
 */
record LayoutLineage(Map<Long, ReplayedPartition> partitionsById) implements InputLineage {
  LayoutLineage(NodeFlows flows) {
    this(Maps.uniqueIndex(ReplayedPartition.listPartitions(flows), ReplayedPartition::getId));
  }

  @Override
  public boolean precedes(long partitionId, long laterId) {
    ReplayedPartition partition = partitionsById.get(partitionId);
    ReplayedPartition later = partitionsById.get(laterId);
    return partition != null
        && later != null
        && partition.layoutIndex() < later.layoutIndex()
        && partition.getIngestorId().equals(later.getIngestorId());
  }
}
