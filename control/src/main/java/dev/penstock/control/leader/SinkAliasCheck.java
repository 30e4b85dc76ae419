package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Requires {@code redirectBacklog} of a change that gives a sink another host or scheme. If both
 * addresses lead to one system, new records would overtake the backlog, and nothing but the request
 * can tell.
 */
final class SinkAliasCheck {
  private SinkAliasCheck() {}

  static List<NodeProblem> findProblems(ChangeRequest request, Graph before, PlanResult.Plan plan) {
    List<NodeProblem> problems = new ArrayList<>();
    if (request.keepsBacklog()) {
      return problems;
    }
    if (!redirectsBacklog(request)) {
      for (GraphNode moved : findAliasedEmitters(before, plan.delta())) {
        problems.add(
            new NodeProblem(
                moved.nodeId(),
                "sink",
                "%s and %s may be one system, where new records would overtake the backlog. Set redirectBacklog=true (--redirect-backlog) to deliver the backlog to the new address first, or redirectBacklog=false (--redirect-backlog=false) to leave it with the old one"
                    .formatted(getFormerDestination(before, moved), getDestination(moved))));
      }
    }
    findReplacements(before, plan, problems);
    return problems;
  }

  static boolean redirectsAlias(ChangeRequest request, Graph before, GraphDelta delta) {
    return redirectsBacklog(request) && !findAliasedEmitters(before, delta).isEmpty();
  }

  private static boolean redirectsBacklog(ChangeRequest request) {
    return request.operations().contains(new Operation.RedirectBacklog());
  }

  private static List<GraphNode> findAliasedEmitters(Graph before, GraphDelta delta) {
    return delta.findMovedEmitters(before).stream()
        .filter(moved ->
            SinkAddress.isPossibleAlias(getFormerDestination(before, moved), getDestination(moved)))
        .toList();
  }

  /** A deleted emitter's backlog cannot follow to an emitter that the same change adds. */
  private static void findReplacements(
      Graph before, PlanResult.Plan plan, List<NodeProblem> problems) {
    Map<String, List<FlowNode>> deletedByResource = new HashMap<>();
    for (FlowChange change : plan.flowChanges()) {
      FlowNode old = change.oldNode();
      if (old != null
          && old.destination() != null
          && plan.graph().findNode(change.nodeId()) == null) {
        deletedByResource
            .computeIfAbsent(formatResource(change, old.destination()), _ -> new ArrayList<>())
            .add(old);
      }
    }
    for (FlowChange change :
        deletedByResource.isEmpty() ? List.<FlowChange>of() : plan.flowChanges()) {
      String destination = change.newNode() == null ? null : change.newNode().destination();
      if (destination == null
          || change.oldNode() != null
          || before.findNode(change.nodeId()) != null) {
        continue;
      }
      for (FlowNode deleted :
          deletedByResource.getOrDefault(formatResource(change, destination), List.of())) {
        if (SinkAddress.isPossibleAlias(
            Objects.requireNonNull(deleted.destination()), destination)) {
          problems.add(
              new NodeProblem(
                  change.nodeId(),
                  "sink",
                  "%s and %s may be one system, where new records would overtake the backlog of the deleted %s. Rename that emitter (renamedFrom) with redirectBacklog=true (--redirect-backlog), or set redirectBacklog=false (--redirect-backlog=false) to leave its backlog with the old address"
                      .formatted(deleted.destination(), destination, deleted.nodeId())));
          return;
        }
      }
    }
  }

  private static String formatResource(FlowChange change, String destination) {
    return change.ingestorId() + " " + SinkAddress.parseDestination(destination).resource();
  }

  private static String getFormerDestination(Graph before, GraphNode moved) {
    return getDestination(Objects.requireNonNull(GraphDelta.findOldVersion(before, moved)));
  }

  private static String getDestination(GraphNode emitter) {
    return Objects.requireNonNull(emitter.sink()).destination();
  }
}
