package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.Operation;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Refuses a change with {@code redirectBacklog} if another emitter has overtaken a backlog. */
final class MovedEmitterCheck {
  private final RepairServices services;

  MovedEmitterCheck(RepairServices services) {
    this.services = services;
  }

  /** Throws a 409 unless the backlogs can move in order. {@code request} must be valid. */
  void requireOrder(ChangeRequest request) {
    Set<String> nodeIds =
        awaitResult(services.control().listNodes()).stream()
            .filter(node -> !node.removed())
            .map(node -> node.nodeId())
            .collect(Collectors.toSet());
    for (Operation operation : request.operations()) {
      if (operation instanceof Operation.Put put) {
        JsonNode definition = JsonMapper.shared().readTree(put.definitionJson());
        String nodeId =
            nodeIds.contains(put.nodeId()) ? put.nodeId() : getFormerId(put, definition);
        if (definition.has("sink") && nodeIds.contains(nodeId)) {
          requireOrder(nodeId, services.connectors().getDestination(definition.get("sink")));
        }
      }
    }
  }

  private void requireOrder(String nodeId, String destination) {
    NodeFlows flows = awaitResult(services.control().getNodeFlows(nodeId));
    GraphNode.Sink sink = flows.node().sink();
    if (sink == null || sink.destination().equals(destination)) {
      return;
    }
    String laterNodeId = new ReorderCheck(services, flows, destination).findOvertakingEmitter();
    if (laterNodeId != null) {
      throw new HttpProblem(
          409,
          "The backlog of %s would reach %s out of order, because %s may have delivered later records there. To accept that, apply the change without redirectBacklog, and then redirect the backlog with allowReorder=true (--allow-reorder)"
              .formatted(nodeId, destination, laterNodeId));
    }
  }

  private static String getFormerId(Operation.Put put, JsonNode definition) {
    String name = definition.path("renamedFrom").asString("");
    return name.contains(".") ? name : NodeIds.getPipeline(put.nodeId()) + "." + name;
  }
}
