package dev.penstock.control.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the nodes without a log one instance for each partition of a repartitioned ingestor.
 * Partition i runs in instance i modulo the instance count, so the count changes only while no flow
 * has more partitions than that: then no running partition moves to another instance.
 */
public final class InstanceResizer {
  private final ControlState state;
  private final StateDelta delta;
  private final AssignmentEditor assignments;

  InstanceResizer(ControlState state, StateDelta delta, AssignmentEditor assignments) {
    this.state = state;
    this.delta = delta;
    this.assignments = assignments;
  }

  /** Returns the instance count that {@code edit} gives to the existing {@code node}. */
  public static int selectInstanceCount(
      ControlState state, NodeRecord node, GraphEdit.NodeEdit edit) {
    return edit.isResized() && countMaxPartitions(state, node.getKey()) <= node.instanceCount()
        ? Math.max(node.instanceCount(), edit.instanceCount())
        : node.instanceCount();
  }

  /**
   * Adds the instances that {@code edit} needs, before its flows are added. {@code placed} lacks
   * those that were removed after the leader placed the others, and they start at their anchors.
   */
  void addInstances(GraphEdit edit, List<Assignment> placed) {
    Map<Long, Assignment> placedById = new HashMap<>();
    placed.forEach(instance -> placedById.put(instance.id(), instance));
    for (GraphEdit.NodeEdit nodeEdit : edit.nodes()) {
      NodeRecord node = state.getNode(nodeEdit.node().nodeKey());
      int count = selectInstanceCount(state, node, nodeEdit);
      for (int index = node.instanceCount(); index < count; index++) {
        NodeRecord input = state.getNode(nodeEdit.firstInputKey());
        long anchorId = NodeRecord.getAnchorId(input.getKey(), input.instanceCount(), index);
        assignments.addAssignment(
            placedById.computeIfAbsent(
                node.getKey() + index,
                id ->
                    Assignment.create(
                        id,
                        state.assignments.get(anchorId).primary(),
                        List.of(),
                        nodeEdit.node().server(),
                        anchorId)));
      }
      setInstanceCount(node, count);
    }
  }

  /** Removes the instances of a node without a log that run no partition. */
  void removeIdleInstances(long nodeKey) {
    NodeRecord node = state.getNode(nodeKey);
    int count = countMaxPartitions(state, nodeKey);
    if (!node.definition().ownsLog() && count > 0 && count < node.instanceCount()) {
      node.getInstanceIds().stream().skip(count).forEach(assignments::removeAssignment);
      setInstanceCount(node, count);
    }
  }

  private void setInstanceCount(NodeRecord node, int count) {
    if (count != node.instanceCount()) {
      state.putNode(node.withInstanceCount(count));
      delta.nodeKeys().add(node.getKey());
    }
  }

  private static int countMaxPartitions(ControlState state, long nodeKey) {
    return state.flows.getIdsByNode(nodeKey).stream()
        .mapToInt(id -> state.flows.get(id).partitionCount())
        .max()
        .orElse(0);
  }
}
