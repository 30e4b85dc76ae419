package dev.penstock.testing.simulator;

import dev.penstock.graph.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A generated change.
 *
 * @param base the graph that the operator saw
 * @param edits the new version of each edited node; null deletes it
 * @param replacedIndexes the edited nodes that are deleted and put again
 * @param resetIndexes the edited junctions whose {@code put} has {@code resetState}
 */
record ChangeSpec(
    Map<Integer, NodeSpec> base,
    Map<Integer, NodeSpec> edits,
    Set<Integer> replacedIndexes,
    Set<Integer> resetIndexes,
    boolean allowsStateReset,
    boolean redirectsBacklog,
    boolean keepsWindows) {
  List<Operation> toOperations(boolean hasSmallBacklogs) {
    List<Operation> operations = new ArrayList<>();
    edits.forEach((index, node) -> {
      if (node == null || replacedIndexes.contains(index) || renamesNode(node)) {
        operations.add(Operation.delete(base.get(index).getNodeId()));
      }
      if (node != null) {
        operations.add(
            new Operation.Put(
                node.getNodeId(),
                node.toDefinitionJson(
                    i -> edits.getOrDefault(i, base.get(i)).getNodeId(), hasSmallBacklogs),
                resetIndexes.contains(index),
                // As in a drafted revert, because the former definition has no renamedFrom.
                renamesNode(node) && !node.isRenamed() ? base.get(index).getNodeId() : null));
      }
    });
    if (allowsStateReset) {
      operations.add(new Operation.AllowStateReset());
    }
    if (redirectsBacklog) {
      operations.add(new Operation.RedirectBacklog());
    }
    if (keepsWindows) {
      operations.add(new Operation.KeepWindows());
    }
    return operations;
  }

  /** {@code node} may be null. */
  static boolean editsPartitions(Map<Integer, NodeSpec> base, NodeSpec node) {
    return node != null
        && node.isIngestor()
        && base.getOrDefault(node.index(), node).getPartitionCount() != node.getPartitionCount();
  }

  boolean hasRepartitioning() {
    return edits.values().stream()
        .anyMatch(node -> editsPartitions(base, node) && !replacedIndexes.contains(node.index()));
  }

  boolean hasRename() {
    return edits.values().stream().anyMatch(node -> node != null && renamesNode(node));
  }

  private boolean renamesNode(NodeSpec node) {
    return base.getOrDefault(node.index(), node).isRenamed() != node.isRenamed();
  }

  @Override
  public String toString() {
    return "%s, replacedIndexes=%s, resetIndexes=%s, allowsStateReset=%s, redirectsBacklog=%s, keepsWindows=%s"
        .formatted(
            edits, replacedIndexes, resetIndexes, allowsStateReset, redirectsBacklog, keepsWindows);
  }

  /** Returns whether the change explicitly discards all state of the node. */
  boolean resetsNode(int index) {
    return replacedIndexes.contains(index) || resetIndexes.contains(index);
  }
}
