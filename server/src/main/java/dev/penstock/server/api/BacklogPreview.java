package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of a preview that comes from the status of nodes. */
final class BacklogPreview {
  private BacklogPreview() {}

  /** Lists the emitters in scope that have a backlog, which will finish under the current logic. */
  static ArrayNode readBacklogs(
      RepairServices services, CandidateFlows candidate, boolean redirectBacklog) {
    Map<Long, FlowNode> oldNodes = new HashMap<>();
    Map<String, FlowNode> newNodes = new HashMap<>();
    for (CandidateFlows.Ingestor ingestor : candidate.ingestors()) {
      if (ingestor.before() != null) {
        ingestor.before().nodes().forEach(node -> oldNodes.put(node.nodeKey(), node));
      }
      if (ingestor.after() != null) {
        ingestor.after().nodes().forEach(node -> newNodes.put(node.nodeId(), node));
      }
    }
    List<NodePlacement> emitters =
        awaitResult(services.control().listNodes()).stream()
            .filter(node -> node.kind() == NodeKind.EMITTER && oldNodes.containsKey(node.nodeKey()))
            .toList();
    ClusterSample sample = new ClusterSample(services.inspector(), emitters);
    ArrayNode backlogs = Documents.createObject().arrayNode();
    for (NodePlacement emitter : emitters) {
      NodeStatus nodeStatus = new NodeStatus(emitter, sample);
      ObjectNode status = nodeStatus.renderNode();
      // A healthy emitter's cursor always trails by the interval of its advances.
      boolean isLagging = status.has("error") || status.path("backlogAgeSeconds").asDouble() >= 1;
      if (isLagging && status.path("backlogRecords").asLong() > 0) {
        String destination = Objects.requireNonNull(oldNodes.get(emitter.nodeKey())).destination();
        FlowNode newNode = newNodes.get(emitter.nodeId());
        boolean isMoved =
            newNode != null
                && newNode.destination() != null
                && !newNode.destination().equals(destination);
        ObjectNode backlog = backlogs.addObject();
        backlog
            .put("node", emitter.nodeId())
            .put("moved", isMoved)
            .put("redirected", isMoved && redirectBacklog)
            .set("records", status.path("backlogRecords"))
            .set("ageSeconds", status.path("backlogAgeSeconds"));
        String error = nodeStatus.getSinkErrors().get(destination);
        if (error != null) {
          backlog.put("error", error);
        }
      }
    }
    return backlogs;
  }
}
