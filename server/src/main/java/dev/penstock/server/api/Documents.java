package dev.penstock.server.api;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.PlanSummary;
import dev.penstock.operator.state.StateStore.TableUsage;
import dev.penstock.slice.Report;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** The JSON forms of the control plane's views. */
final class Documents {
  private Documents() {}

  static ObjectNode createObject() {
    return GraphJson.MAPPER.createObjectNode();
  }

  static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static void putStrings(ObjectNode document, String name, Collection<String> values) {
    ArrayNode array = document.putArray(name);
    values.forEach(array::add);
  }

  /** Adds an RFC 3339 time, unless the event has not happened. */
  static void putTime(ObjectNode document, String name, long epochNanos) {
    if (epochNanos != 0) {
      document.put(name, Instant.ofEpochSecond(0, epochNanos).toString());
    }
  }

  static ObjectNode renderChange(ChangeView change) {
    return renderChange(change, Map.of());
  }

  /** Adds counts for the junctions whose tables {@code tablesByNode} has. */
  static ObjectNode renderChange(ChangeView change, Map<String, List<TableUsage>> tablesByNode) {
    ObjectNode document =
        createObject()
            .put("id", change.id())
            .put("state", formatEnum(change.state()))
            .put("revision", change.revision())
            .put("author", change.author())
            .put("message", change.message());
    putTime(document, "submittedAt", change.submittedNanos());
    putTime(document, "committedAt", change.committedNanos());
    putTime(document, "activeAt", change.activeNanos());
    PlanSummary plan = change.plan();
    ArrayNode discards = document.putArray("discards");
    ArrayNode windows = document.putArray("windows");
    ArrayNode keyMoves = document.putArray("keyMoves");
    ObjectNode scope = document.putObject("scope");
    ArrayNode gates = scope.putArray("gates");
    putStrings(scope, "pipelines", plan == null ? List.of() : plan.pipelines());
    ArrayNode diff = document.putArray("diff");
    if (plan != null) {
      document.put("planHash", plan.planHash());
      StateEffectDocuments.addDiscards(discards, plan, tablesByNode);
      StateEffectDocuments.addWindows(windows, plan, tablesByNode);
      plan.keyMoves()
          .forEach(
              move -> keyMoves.addObject().put("from", move.fromNode()).put("to", move.toNode()));
      plan.gates()
          .forEach(gate ->
              putStrings(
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
      putTime(times, "closedAt", gate.closedNanos());
      putTime(times, "drainedAt", gate.drainedNanos());
      putTime(times, "reopenedAt", gate.reopenedNanos());
    }
    return document;
  }

  private static ObjectNode renderDiff(PlanSummary.NodeDiff node) {
    ObjectNode document =
        createObject()
            .put("node", node.node())
            .put("action", formatEnum(node.action()))
            .put("resetState", node.resetState());
    if (node.beforeJson() != null) {
      document.putRawValue("before", new RawValue(node.beforeJson()));
    }
    if (node.afterJson() != null) {
      document.putRawValue("after", new RawValue(node.afterJson()));
    }
    return document;
  }

  static ObjectNode renderCluster(ClusterView cluster) {
    ObjectNode document =
        createObject()
            .put("leader", cluster.leader())
            .put("revision", cluster.revision())
            .put("featureLevel", cluster.featureLevel());
    ArrayNode servers = document.putArray("servers");
    for (ClusterView.Server server : cluster.servers()) {
      ObjectNode entry = servers.addObject().put("name", server.info().name());
      ArrayNode roles = entry.putArray("roles");
      if (server.info().control()) {
        roles.add("control");
      }
      if (server.info().data()) {
        roles.add("data");
      }
      entry
          .put("state", formatEnum(server.state()))
          .put("version", server.info().release().version())
          .put("maxFeatureLevel", server.info().release().maxFeatureLevel())
          .put("zone", server.info().zone())
          .put("draining", server.draining())
          .put("lost", server.lost())
          .put("primaryCount", server.primaryCount())
          .put("replicaCount", server.replicaCount());
      ObjectNode addresses = entry.putObject("addresses");
      server.info().addresses().forEach(addresses::put);
    }
    return document;
  }
}
