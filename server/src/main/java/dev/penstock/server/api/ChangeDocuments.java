package dev.penstock.server.api;

import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.operator.state.StateStore.TableUsage;
import dev.penstock.server.response.Documents;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.Report;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Renders changes and plans. */
final class ChangeDocuments {
  private ChangeDocuments() {}

  static ObjectNode renderChange(ChangeView change) {
    return renderChange(change, Map.of());
  }

  /** Adds counts for the junctions whose tables {@code tablesByNode} has. */
  static ObjectNode renderChange(ChangeView change, Map<String, List<TableUsage>> tablesByNode) {
    ObjectNode document =
        Documents.createObject()
            .put("id", change.id())
            .put("state", Documents.formatEnum(change.state()))
            .put("revision", change.revision())
            .put("author", change.author())
            .put("message", change.message());
    Documents.putTime(document, "submittedAt", change.submittedNanos());
    Documents.putTime(document, "committedAt", change.committedNanos());
    Documents.putTime(document, "activeAt", change.activeNanos());
    GuardDocuments.putGuard(document, change);
    PlanSummary plan = change.plan();
    ArrayNode discards = document.putArray("discards");
    ArrayNode windows = document.putArray("windows");
    ArrayNode keyMoves = document.putArray("keyMoves");
    ArrayNode instances = document.putArray("instances");
    ObjectNode scope = document.putObject("scope");
    ArrayNode gates = scope.putArray("gates");
    Documents.putStrings(scope, "pipelines", plan == null ? List.of() : plan.pipelines());
    ArrayNode diff = document.putArray("diff");
    if (plan != null) {
      document.put("planHash", plan.planHash());
      StateEffectDocuments.addDiscards(discards, plan, tablesByNode);
      StateEffectDocuments.addWindows(windows, plan, tablesByNode, change.gateTimes());
      plan.keyMoves()
          .forEach(
              move -> keyMoves.addObject().put("from", move.fromNode()).put("to", move.toNode()));
      for (PlanSummary.Instances node : plan.instances()) {
        ObjectNode entry =
            instances
                .addObject()
                .put("node", node.node())
                .put("before", node.previousCount())
                .put("after", node.count());
        if (node.reason() != null) {
          entry.put("reason", node.reason());
        }
      }
      plan.listScope()
          .forEach(gate ->
              Documents.putStrings(
                  gates.addObject().put("node", gate.node()), "ingestors", gate.ingestors()));
      Map<String, String> newIds = plan.invertRenames();
      for (PlanSummary.NodeDiff node : plan.diff()) {
        ObjectNode entry = renderDiff(node);
        diff.add(entry);
        if (plan.renames().containsKey(node.node())) {
          entry.put("renamedFrom", plan.renames().get(node.node()));
        }
        if (newIds.containsKey(node.node())) {
          entry.put("renamedTo", newIds.get(node.node()));
        }
      }
    }
    if (change.refusal() != null) {
      document.put("detail", change.refusal().detail());
      HttpProblem.addProblems(document, change.refusal().problems());
    }
    document.put("maxPauseMillis", change.maxPauseNanos() / 1e6);
    if (change.state() == ChangeView.State.COMMITTED) {
      document.put(
          "waitingMillis",
          Math.max(0, System.currentTimeMillis() - change.committedNanos() / 1_000_000));
    }
    ArrayNode gateTimes = document.putArray("gateTimes");
    for (Report.GatePassed gate : change.gateTimes()) {
      ObjectNode times =
          gateTimes
              .addObject()
              .put("node", gate.nodeId())
              .put("partition", gate.partitionId() - FlowNode.getNodeKey(gate.partitionId()));
      Documents.putTime(times, "closedAt", gate.closedNanos());
      Documents.putTime(times, "drainedAt", gate.drainedNanos());
      Documents.putTime(times, "reopenedAt", gate.reopenedNanos());
    }
    return document;
  }

  private static ObjectNode renderDiff(PlanSummary.NodeDiff node) {
    ObjectNode document =
        Documents.createObject()
            .put("node", node.node())
            .put("action", Documents.formatEnum(node.action()))
            .put("resetState", node.resetState());
    if (node.beforeJson() != null) {
      document.putRawValue("before", new RawValue(node.beforeJson()));
    }
    if (node.afterJson() != null) {
      document.putRawValue("after", new RawValue(node.afterJson()));
    }
    return document;
  }
}
