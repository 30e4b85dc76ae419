package dev.penstock.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides whether a {@code sort} can keep its records through a change. They then reach the
 * stateful steps behind it between records of the new revision, so those steps must be the same in
 * both.
 */
final class SortHolds {
  private SortHolds() {}

  /** Returns whether the junction {@code node} can continue the sort of its version {@code old}. */
  static boolean continuesSort(FlowNode old, FlowNode node) {
    NodeLogic before = old.getLogic();
    NodeLogic after = node.getLogic();
    return after.hasSort()
        && node.stateId() == old.stateId()
        && old.findHeldTimeField().equals(node.findHeldTimeField())
        && hasCompatibleSteps(before, after);
  }

  /**
   * Returns whether the stateful junction of {@code change}, which reads the stream of a sort, can
   * take its held records after the barrier.
   *
   * @param parentKeys the keys of the nodes that the change gives other instances
   */
  static boolean acceptsHeldRecords(
      Graph oldGraph, Graph graph, FlowChange change, Set<Long> parentKeys) {
    FlowNode old = Objects.requireNonNull(change.oldNode());
    FlowNode node = change.newNode();
    if (old.holdsRows()) {
      return false;
    }
    if (node == null) {
      // Its other flows would wait for this one, and its next instances for its last state.
      return graph.findNodeByKey(old.nodeKey()) == null && !parentKeys.contains(old.nodeKey());
    }
    return !node.holdsRows()
        && node.stateId() == old.stateId()
        && hasCompatibleSteps(old.getLogic(), node.getLogic())
        && !canMoveKeys(oldGraph, graph, old.nodeKey());
  }

  /** State that only one of the two versions has is read by that version alone. */
  private static boolean hasCompatibleSteps(NodeLogic before, NodeLogic after) {
    return !before.hasLaterState()
        || !after.hasKeyedState()
        || before.laterStateSteps().equals(after.laterStateSteps());
  }

  /** Returns whether a key can reach the junction through another stream after the change. */
  private static boolean canMoveKeys(Graph oldGraph, Graph graph, long nodeKey) {
    Map<Long, Flow> inputs = graph.getExecutedFlows(nodeKey).inputs();
    if (!inputs.keySet().equals(oldGraph.getExecutedFlows(nodeKey).inputs().keySet())) {
      return true;
    }
    Map<String, Long> streamKeysByIngestor = new HashMap<>();
    for (Graph version : List.of(oldGraph, graph)) {
      for (long streamKey : inputs.keySet()) {
        for (Flow flow : version.getFlows(version.getNodeByKey(streamKey).nodeId()).values()) {
          if (streamKeysByIngestor.computeIfAbsent(flow.getIngestorId(), _ -> streamKey)
              != streamKey) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
