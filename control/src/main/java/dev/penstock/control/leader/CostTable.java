package dev.penstock.control.leader;

import dev.penstock.control.state.Assignment;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.StateDelta;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Cost;
import java.util.HashMap;
import java.util.Map;

/**
 * What the primaries have reported about the costs of their logs and tasks, in nanoseconds of
 * processor time per second. A cost outlives a move, until the new primary reports.
 */
final class CostTable {
  private final ControlState state;
  private final Map<Long, Cost> costsById = new HashMap<>();
  private final Map<String, Long> gatewayCostsByServer = new HashMap<>();

  CostTable(ControlState state) {
    this.state = state;
  }

  void recordCosts(Map<Long, Cost> costs) {
    costs.forEach((id, cost) -> {
      if (state.getAssignments().find(id) != null) {
        int partitionCount =
            cost.gatewayNanos() == 0 ? 1 : state.getNode(FlowNode.getNodeKey(id)).instanceCount();
        long primaryNanos = cost.primaryNanos() + cost.gatewayNanos() / partitionCount;
        costsById.put(id, new Cost(primaryNanos, 0, cost.replicaNanos()));
      }
    });
  }

  /** Records what a server spends on HTTP sources' requests, which no move takes from it. */
  void recordGatewayCost(String server, long cost) {
    gatewayCostsByServer.put(server, cost);
  }

  void handleDelta(StateDelta delta) {
    for (String server : delta.servers()) {
      if (state.findServer(server) == null) {
        gatewayCostsByServer.remove(server);
      }
    }
    for (long id : delta.assignmentIds()) {
      if (state.getAssignments().find(id) == null) {
        costsById.remove(id);
      }
    }
  }

  boolean isEmpty() {
    return costsById.isEmpty();
  }

  long getPrimaryCost(long id) {
    return costsById.getOrDefault(id, Cost.ZERO).primaryNanos();
  }

  long getReplicaCost(long id) {
    return costsById.getOrDefault(id, Cost.ZERO).replicaNanos();
  }

  /** Returns the cost of the primaries, the other replicas and the gateway on {@code server}. */
  long computeServerCost(String server) {
    long cost = gatewayCostsByServer.getOrDefault(server, 0L);
    if (!isEmpty()) {
      for (long id : state.getAssignments().getIdsByPrimary(server)) {
        Assignment assignment = state.getAssignments().get(id);
        cost += getPrimaryCost(id) - (assignment.isLog() ? getReplicaCost(id) : 0);
      }
      for (long id : state.getAssignments().getIdsByMember(server)) {
        cost += getReplicaCost(id);
      }
    }
    return cost;
  }

  /** Returns the mean cost of a primary. */
  long computeMeanCost() {
    return costsById.values().stream().mapToLong(Cost::primaryNanos).sum()
        / Math.max(1, state.getAssignments().getAll().size());
  }
}
