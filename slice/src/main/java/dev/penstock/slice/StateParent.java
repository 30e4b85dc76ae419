package dev.penstock.slice;

import dev.penstock.graph.FlowNode;
import dev.penstock.operator.state.KeyPartitioning;
import java.util.List;

/**
 * The logs that held a junction's state before it got another number of them.
 *
 * @param stateId only the junction's versions with this id use that state
 */
public record StateParent(
    long nodeKey, long stateId, KeyPartitioning partitioning, KeyPartitioning childPartitioning) {
  /** Returns the logs that can have keys of the junction's log {@code childId}. */
  public List<Long> listLogIds(long childId) {
    return partitioning
        .listOverlappingLogs(childPartitioning, (int) (childId - FlowNode.getNodeKey(childId)))
        .stream()
        .map(index -> nodeKey + index)
        .toList();
  }
}
