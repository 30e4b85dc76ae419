package dev.penstock.graph;

import dev.penstock.graph.PlanSummary.Discard;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the state that a valid change ends, and the flows that it only renames. Used once. */
final class StateEffects {
  private final Graph oldGraph;
  private final Graph graph;
  private final Renames renames;
  private final IdentityHashMap<Flow, Boolean> unchangedFlows = new IdentityHashMap<>();

  StateEffects(Graph oldGraph, Graph graph, Renames renames) {
    this.renames = renames;
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /** Returns the state that the change ends, by the name that its junction has before it. */
  List<Discard> findDiscards(GraphDelta delta) {
    Set<String> nodeIds = new TreeSet<>(delta.removedNodeIds());
    delta.upserts().forEach(node -> nodeIds.add(node.nodeId()));
    List<Discard> discards = new ArrayList<>();
    for (String nodeId : nodeIds) {
      GraphNode old = oldGraph.findNode(nodeId);
      if (old == null || old.state() == null) {
        continue;
      }
      GraphNode node = graph.findNodeByKey(old.nodeKey());
      GraphNode.State state = node == null ? null : node.state();
      Set<String> names = new TreeSet<>(old.state().layouts().keySet());
      Discard.Reason reason;
      if (state == null) {
        reason =
            graph.findNode(renames.getNewId(nodeId)) == null
                ? Discard.Reason.NODE_REMOVED
                : Discard.Reason.NODE_REPLACED;
      } else if (state.stateId() != old.state().stateId()) {
        reason = Discard.Reason.RESET;
      } else {
        reason = Discard.Reason.STEP_REMOVED;
        names.removeAll(state.layouts().keySet());
      }
      if (!names.isEmpty()) {
        discards.add(new Discard(nodeId, List.copyOf(names), reason));
      }
    }
    return List.copyOf(discards);
  }

  /** Returns whether a flow keeps its logic, and is in scope only for a rename. */
  boolean isOnlyRenamed(FlowChange change) {
    return !renames.getOldIds().isEmpty()
        && hasSameRecords(oldGraph.findFlow(change.nodeKey(), change.ingestorKey()));
  }

  private boolean hasSameRecords(@Nullable Flow oldFlow) {
    Flow flow = oldFlow == null ? null : findContinuation(oldFlow);
    if (oldFlow == null || flow == null) {
      return false;
    }
    Boolean isSame = unchangedFlows.get(oldFlow);
    if (isSame == null) {
      FlowNode before = oldFlow.getNode();
      FlowNode after = flow.getNode();
      isSame =
          before.logicJson().equals(after.logicJson())
              && before.inputSchema().equals(after.inputSchema())
              && before.stateId() == after.stateId()
              && before.inputs().size() == after.inputs().size();
      for (int i = 0; isSame && i < before.inputs().size(); i++) {
        Flow.Link oldLink = oldFlow.getLinks().get(i);
        isSame =
            hasSameRecords(oldLink.source())
                && flow.getLinks()
                    .get(i)
                    .equals(
                        new Flow.Link(
                            Objects.requireNonNull(findContinuation(oldLink.source())),
                            oldLink.route()));
      }
      unchangedFlows.put(oldFlow, isSame);
    }
    return isSame;
  }

  private @Nullable Flow findContinuation(Flow oldFlow) {
    return graph.findFlow(oldFlow.getNode().nodeKey(), oldFlow.getIngestorKey());
  }
}
