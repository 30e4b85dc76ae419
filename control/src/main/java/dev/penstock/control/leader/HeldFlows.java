package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the flows that {@link EmitterHolds} pause. Without a control majority a hold cannot end,
 * because its command may still commit. So it exempts the flows that cannot overtake a backlog.
 */
final class HeldFlows {
  /** Exempts these ingestors' flows that have only a segment that has opened by a revision. */
  private record Exemption(Set<Long> ingestorKeys, long maxOpenRevision) {}

  private final ControlState state;
  private final Map<String, Exemption> exemptionsByNodeId = new HashMap<>();

  HeldFlows(ControlState state) {
    this.state = state;
  }

  void setHeld(String nodeId, boolean isHeld) {
    exemptionsByNodeId.compute(nodeId, (_, _) -> isHeld ? computeExemption(nodeId) : null);
  }

  /** Returns whether the node has a hold that exempts no flow. */
  boolean holdsAllFlows(String nodeId) {
    Exemption exemption = exemptionsByNodeId.get(nodeId);
    return exemption != null && exemption.ingestorKeys.isEmpty();
  }

  /** Returns whether a hold of the node pauses {@code flow}, which runs or evaluates that node. */
  boolean holdsFlow(String nodeId, FlowRecord flow) {
    Exemption exemption = exemptionsByNodeId.get(nodeId);
    return exemption != null
        && (!exemption.ingestorKeys.contains(flow.id().ingestorKey())
            || canOvertake(flow, exemption.maxOpenRevision));
  }

  private Exemption computeExemption(String nodeId) {
    List<FlowRecord> flows =
        state.findNodes(nodeId).stream()
            .flatMap(node -> state.getFlows().getIdsByNode(node.getKey()).stream())
            .map(state.getFlows()::get)
            .toList();
    Set<Long> ingestorKeys = new HashSet<>();
    long maxOpenRevision = state.getHistory().getRevision();
    for (FlowRecord flow : flows) {
      ingestorKeys.add(flow.id().ingestorKey());
      if (flow.segments().getLast().isClosed()) {
        // Any later segment can have the keys of a flow that has ended.
        maxOpenRevision = Math.min(maxOpenRevision, flow.segments().getFirst().closeRevision() - 1);
      }
    }
    for (FlowRecord flow : flows) {
      if (canOvertake(flow, maxOpenRevision)) {
        ingestorKeys.remove(flow.id().ingestorKey());
      }
    }
    return new Exemption(ingestorKeys, maxOpenRevision);
  }

  private static boolean canOvertake(FlowRecord flow, long maxOpenRevision) {
    FlowRecord.Segment first = flow.segments().getFirst();
    return first.isClosed() || first.openRevision() > maxOpenRevision;
  }
}
