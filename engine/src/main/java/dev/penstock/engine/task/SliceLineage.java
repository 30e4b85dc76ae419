package dev.penstock.engine.task;

import dev.penstock.graph.FlowNode;
import dev.penstock.operator.InputLineage;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The {@link InputLineage} of a junction, from its slice.
 *
 * @param parentKeys for each node key upstream, the key that the node had before, or 0
 * @param disconnectionTimes when the slice lost each former key of {@code parentKeys}
 * @param succeededKeys the earlier keys of the streams that the junction reads
 */
record SliceLineage(
    Map<Long, Long> parentKeys, Map<Long, Long> disconnectionTimes, Set<Long> succeededKeys)
    implements InputLineage {
  static final SliceLineage EMPTY = new SliceLineage(Map.of(), Map.of(), Set.of());

  SliceLineage withSlice(SliceItem.Task item, Collection<SliceItem.Flow> flows, long nowNanos) {
    Map<Long, Long> parents = new HashMap<>(item.ingestorParentKeys());
    for (SliceItem.Flow flow : flows) {
      long key = flow.ingestorKey();
      for (long formerKey : flow.formerKeys()) {
        parents.put(key, formerKey);
        key = formerKey;
      }
    }
    if (parents.equals(parentKeys)) {
      return this;
    }
    Map<Long, Long> times = new HashMap<>(disconnectionTimes);
    parentKeys.keySet().forEach(key -> times.put(key, nowNanos));
    times.keySet().removeAll(parents.keySet());
    return new SliceLineage(parents, times, succeededKeys);
  }

  SliceLineage withInputs(Set<Long> partitionIds) {
    if (parentKeys.isEmpty() && succeededKeys.isEmpty()) {
      return this;
    }
    Set<Long> keys = new HashSet<>();
    for (long partitionId : partitionIds) {
      long key = getParentKey(FlowNode.getNodeKey(partitionId));
      while (key != 0 && keys.add(key)) {
        key = getParentKey(key);
      }
    }
    return new SliceLineage(parentKeys, disconnectionTimes, keys);
  }

  @Override
  public boolean precedes(long partitionId, long laterId) {
    for (long key = getParentKey(FlowNode.getNodeKey(laterId)); key != 0; key = getParentKey(key)) {
      if (key == FlowNode.getNodeKey(partitionId)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean hasSuccessor(long partitionId) {
    return succeededKeys.contains(FlowNode.getNodeKey(partitionId));
  }

  @Override
  public long getDisconnectionNanos(long partitionId) {
    return disconnectionTimes.getOrDefault(FlowNode.getNodeKey(partitionId), Long.MAX_VALUE);
  }

  private long getParentKey(long key) {
    return parentKeys.isEmpty() ? 0 : parentKeys.getOrDefault(key, 0L);
  }
}
