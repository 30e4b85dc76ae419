package dev.penstock.graph;

import dev.penstock.core.data.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides whether a {@code sort} can keep its records through a change. They then reach the
 * stateful steps behind it between records of the new revision, so those steps must be the same in
 * both. A keyed relay, a split window or another sort behind it keeps each under its revision.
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

  /** Returns whether a node that starts a stream can keep its input rows under an old revision. */
  static boolean canForward(NodeLogic logic) {
    NodeLogic.HoldingStep step = logic.holdingStep();
    // A session or a correction would need the old part and the new one to be one window.
    return logic.reordersRecords()
        || (step != null
            && step.properties().has("size")
            && !logic.correctsWindows()
            && !logic.hasKeyedState());
  }

  /**
   * Returns whether the keyed relay or holding junction of {@code change} can run both versions of
   * that flow side by side.
   */
  static boolean forwardsHeldRecords(
      Graph oldGraph, Graph graph, FlowChange change, Renames renames, boolean isSplit) {
    FlowNode old = Objects.requireNonNull(change.oldNode());
    FlowNode node = change.newNode();
    return node != null
        && (isSplit || !old.holdsRows())
        && node.stateId() == old.stateId()
        && canForward(node.getLogic())
        && Objects.equals(old.getLogic().holdingStep(), node.getLogic().holdingStep())
        && keepsInput(oldGraph, graph, change, renames);
  }

  /**
   * Returns whether the junction of {@code change} is in scope only for an edit upstream. Its
   * version of the held records then treats an open window or a sort like the current one. A
   * session with further optional fields takes them through its current version. A replay would
   * not, but it repeats no session.
   */
  static boolean hasUnchangedHolder(
      Graph oldGraph, Graph graph, FlowChange change, Renames renames) {
    FlowNode old = Objects.requireNonNull(change.oldNode());
    FlowNode node = change.newNode();
    return node != null
        && old.holdsRows()
        && node.stateId() == old.stateId()
        && node.nodeId().equals(old.nodeId())
        && ((node.logicJson().equals(old.logicJson())
                && node.inputSchema().equals(old.inputSchema())
                && node.outputSchema().equals(old.outputSchema()))
            || (node.hasSessions()
                && addsOptionalFields(
                    oldGraph.getNodeByKey(old.nodeKey()), graph.getNodeByKey(node.nodeKey()))))
        && keepsInput(oldGraph, graph, change, renames)
        && !canMoveKeys(oldGraph, graph, old.nodeKey());
  }

  /** Returns whether {@code node} differs only by further optional input fields. */
  private static boolean addsOptionalFields(GraphNode old, GraphNode node) {
    List<Field> oldFields = old.inputSchema().fields();
    List<Field> fields = node.inputSchema().fields();
    return node.logicJson().equals(old.logicJson())
        && node.expressionVersion() == old.expressionVersion()
        && fields.size() > oldFields.size()
        && fields.containsAll(oldFields)
        && fields.stream().allMatch(field -> field.optional() || oldFields.contains(field));
  }

  private static boolean keepsInput(
      Graph oldGraph, Graph graph, FlowChange change, Renames renames) {
    return listInputLogKeys(oldGraph, change).equals(listInputLogKeys(graph, change))
        && !losesIngestor(oldGraph, graph, change.ingestorKey(), renames);
  }

  /** A later change could connect it elsewhere, and make that input wait for the held records. */
  private static boolean losesIngestor(
      Graph oldGraph, Graph graph, long streamKey, Renames renames) {
    Set<Long> keys = graph.getFlows(graph.getNodeByKey(streamKey).nodeId()).keySet();
    return oldGraph.getFlows(oldGraph.getNodeByKey(streamKey).nodeId()).values().stream()
        .map(flow -> graph.findNode(renames.getNewId(flow.getIngestorId())))
        .anyMatch(ingestor -> ingestor == null || !keys.contains(ingestor.nodeKey()));
  }

  private static List<Long> listInputLogKeys(Graph graph, FlowChange change) {
    return Objects.requireNonNull(
            graph.getExecutedFlows(change.nodeKey()).inputs().get(change.ingestorKey()))
        .getInputLogKeys();
  }

  /**
   * Returns whether the stateful junction of {@code change}, which has no holding step, can take
   * the held records of a sort after the barrier.
   *
   * @param parentKeys the keys of the nodes that the change gives other instances
   */
  static boolean acceptsHeldRecords(
      Graph oldGraph, Graph graph, FlowChange change, Set<Long> parentKeys) {
    FlowNode old = Objects.requireNonNull(change.oldNode());
    FlowNode node = change.newNode();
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
  static boolean canMoveKeys(Graph oldGraph, Graph graph, long nodeKey) {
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
