package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.response.HttpProblem;
import java.util.Set;

/** What the endpoints that act on one node have in common. Thread-safe. */
record NodeCalls(ControlClient control) {

  /** Returns the flows of the node in the call's path, which must be in the token's scope. */
  NodeFlows getNodeFlows(Call call) {
    return awaitResult(control.getNodeFlows(getNodeId(call)));
  }

  /** Like {@link #getNodeFlows}, and refuses any node but an emitter. */
  NodeFlows getEmitterFlows(Call call) {
    return getEmitterFlows(getNodeId(call));
  }

  NodeFlows getEmitterFlows(String nodeId) {
    return getFlowsOfKinds(nodeId, "an emitter", NodeKind.EMITTER);
  }

  /** Like {@link #getNodeFlows}, and refuses any node but an emitter or a junction. */
  NodeFlows getRepairableFlows(Call call) {
    return getFlowsOfKinds(
        getNodeId(call), "an emitter or a junction", NodeKind.EMITTER, NodeKind.JUNCTION);
  }

  private NodeFlows getFlowsOfKinds(String nodeId, String description, NodeKind... kinds) {
    NodeFlows flows = awaitResult(control.getNodeFlows(nodeId, kinds));
    if (!Set.of(kinds).contains(flows.node().kind())) {
      throw new HttpProblem(
          400,
          "Expected %s, but %s has kind=%s"
              .formatted(description, flows.node().nodeId(), flows.node().kind().getName()));
    }
    return flows;
  }

  /** Returns the node id in the call's path, which must be in the token's scope. */
  static String getNodeId(Call call) {
    return checkNodeId(call, call.context().pathParam("id"));
  }

  /** Returns {@code nodeId}, which must be valid and in the token's scope. */
  static String checkNodeId(Call call, String nodeId) {
    if (!NodeIds.isValidId(nodeId)) {
      throw new HttpProblem(
          400, "Expected a node id of the form pipeline.node, but found " + nodeId);
    }
    call.requireScope(NodeIds.getPipeline(nodeId));
    return nodeId;
  }

  /** Returns a repair's limits. Refuses it if the flows have changed after its {@code revision}. */
  static AdminCommand.RepairLimits checkLimits(Call call, RequestObject body, NodeFlows flows) {
    AdminCommand.RepairLimits limits =
        new AdminCommand.RepairLimits(
            body.has("revision") ? body.getNumber("revision", flows.revision()) : null,
            call.token().scopes());
    requireUnchanged(limits, flows);
    return limits;
  }

  static void requireUnchanged(AdminCommand.RepairLimits limits, NodeFlows flows) {

    String conflict = limits.findConflict(flows.node().nodeId(), flows.getChangedRevision());
    if (conflict != null) {
      throw new HttpProblem(409, conflict);
    }
  }

  /** Commits an audit record: one for all requests that have the same {@code id} and action. */
  void auditAction(Call call, RequestObject body, String action) {
    AdminCommand command = new AdminCommand.RecordAction(action);
    awaitResult(
        body.has("id")
            ? control.runCommandOnce(
                action + "\n" + body.getString("id", CommandRequest.MAX_ID_LENGTH),
                call.token().name(),
                command)
            : control.runCommand(call.token().name(), command));
  }
}
