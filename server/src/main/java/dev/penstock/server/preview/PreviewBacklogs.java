package dev.penstock.server.preview;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.inspection.BacklogCounter;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.inspection.NodeStatus;
import dev.penstock.server.inspection.NodeStatuses;
import dev.penstock.server.response.Documents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reports where the backlogs in a change's scope will be delivered. Confined to one thread. */
final class PreviewBacklogs {
  /**
   * The segments of a moved emitter that the change treats alike.
   *
   * @param isMoved whether {@code redirectBacklog} applies to them
   * @param destination their sink, if it is not the new one and they cannot be redirected in order
   */
  private record Group(boolean isMoved, @Nullable String destination) {}

  private final ClusterServices services;
  private final boolean redirectBacklog;
  private final ArrayNode backlogs = Documents.createObject().arrayNode();

  PreviewBacklogs(ClusterServices services, boolean redirectBacklog) {
    this.services = services;
    this.redirectBacklog = redirectBacklog;
  }

  /** Lists the emitters in scope that have a backlog, which will finish under the current logic. */
  ArrayNode readBacklogs(CandidateFlows candidate) {
    Map<Long, FlowNode> oldNodes = new HashMap<>();
    Map<String, FlowNode> newNodes = new HashMap<>();
    Map<Long, FlowNode> newNodesByKey = new HashMap<>();
    for (CandidateFlows.Ingestor ingestor : candidate.ingestors()) {
      if (ingestor.before() != null) {
        ingestor.before().nodes().forEach(node -> oldNodes.put(node.nodeKey(), node));
      }
      if (ingestor.after() != null) {
        ingestor.after().nodes().forEach(node -> newNodes.put(node.nodeId(), node));
        ingestor.after().nodes().forEach(node -> newNodesByKey.put(node.nodeKey(), node));
      }
    }
    List<NodePlacement> nodes =
        awaitResult(services.control().listNodes()).stream()
            .filter(node -> oldNodes.containsKey(node.nodeKey()))
            .toList();
    NodeStatuses statuses = new NodeStatuses(nodes, new ClusterSample(services.inspector(), nodes));
    for (NodePlacement emitter :
        nodes.stream().filter(node -> node.kind() == NodeKind.EMITTER).toList()) {
      NodeStatus nodeStatus = statuses.getStatus(emitter);
      if (nodeStatus.isLagging()) {
        ObjectNode status = nodeStatus.renderNode();
        String destination = Objects.requireNonNull(oldNodes.get(emitter.nodeKey())).destination();
        FlowNode newNode =
            newNodesByKey.getOrDefault(emitter.nodeKey(), newNodes.get(emitter.nodeId()));

        Map<String, String> errors = nodeStatus.getSinkErrors();
        String newDestination = newNode == null ? null : newNode.destination();
        if (newDestination == null || newDestination.equals(destination)) {
          addEntry(
              emitter.nodeId(),
              new Group(false, null),
              status.path("backlogRecords").asLong(),
              status.path("backlogAgeSeconds").asDouble(),
              errors.get(destination));
        } else {
          groupCursors(emitter, newDestination)
              .forEach((group, cursors) ->
                  addEntry(
                      emitter.nodeId(),
                      group,
                      cursors.stream().mapToLong(Inspector.Backlog::recordCount).sum(),
                      cursors.stream().mapToLong(Inspector.Backlog::ageNanos).max().orElse(0) / 1e9,
                      errors.get(group.destination() == null ? destination : group.destination())));
        }
      }
    }
    return backlogs;
  }

  private Map<Group, List<Inspector.Backlog>> groupCursors(
      NodePlacement emitter, String newDestination) {
    NodeFlows flows = awaitResult(services.control().getNodeFlows(emitter.nodeId()));
    BacklogCounter backlog = new BacklogCounter(services, flows, emitter);
    Map<Group, List<Inspector.Backlog>> cursorsByGroup = new LinkedHashMap<>();
    for (NodeFlows.Segment segment : flows.segments()) {
      if (segment.node().nodeKey() == emitter.nodeKey() && !segment.discarded()) {
        String destination = segment.node().destination();
        Group group =
            newDestination.equals(destination)
                ? new Group(false, null)
                : segment.overtakenAt().contains(newDestination)
                    ? new Group(false, destination)
                    : new Group(true, null);
        backlog.countSegment(segment).stream()
            .filter(cursor -> cursor.recordCount() > 0)
            .forEach(cursor ->
                cursorsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(cursor));
      }
    }
    return cursorsByGroup;
  }

  private void addEntry(
      String nodeId, Group group, long recordCount, double ageSeconds, @Nullable String error) {
    ObjectNode entry =
        backlogs
            .addObject()
            .put("node", nodeId)
            .put("moved", group.isMoved())
            .put("redirected", group.isMoved() && redirectBacklog)
            .put("records", recordCount)
            .put("ageSeconds", ageSeconds);
    if (group.destination() != null) {
      entry.put("destination", group.destination());
    }
    if (error != null) {
      entry.put("error", error);
    }
  }
}
