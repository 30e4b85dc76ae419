package dev.penstock.server.api;

import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StateStore.TableUsage;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.response.Documents;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The properties {@code discards} and {@code windows} of a change, with live counts in a plan. */
final class StateEffectDocuments {
  private static final long TIMEOUT_MILLIS = 1000;

  private StateEffectDocuments() {}

  /** Returns the tables of the plan's junctions by node id, without those that do not answer. */
  static Map<String, List<TableUsage>> readTables(
      PlanSummary plan, ControlClient control, Inspector inspector) {
    Set<String> nodeIds =
        Stream.concat(
                plan.discards().stream().map(PlanSummary.Discard::node),
                plan.windows().stream().map(PlanSummary.Windows::node))
            .collect(Collectors.toSet());
    if (nodeIds.isEmpty()) {
      return Map.of();
    }
    CompletableFuture<List<NodePlacement>> placements =
        nodeIds.size() == 1
            ? control.getNode(nodeIds.iterator().next()).thenApply(List::of)
            : control.listNodes().copy();
    List<NodePlacement> junctions =
        placements
            .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> List.of())
            .join()
            .stream()
            .filter(node -> !node.removed() && nodeIds.contains(node.nodeId()))
            .toList();
    ClusterSample sample =
        new ClusterSample(
            inspector,
            junctions.stream().map(node -> node.instances().getFirst().primary()),
            List.of());
    Map<String, List<TableUsage>> tables = new HashMap<>();
    for (NodePlacement node : junctions) {
      Inspector.LogUsage log =
          sample.findLog(node.instances().getFirst().primary(), node.nodeKey());
      if (log != null) {
        tables.put(node.nodeId(), log.tables());
      }
    }
    return tables;
  }

  static void addDiscards(
      ArrayNode array, PlanSummary plan, Map<String, List<TableUsage>> tablesByNode) {
    for (PlanSummary.Discard discard : plan.discards()) {
      ObjectNode entry = array.addObject().put("node", discard.node());
      Documents.putStrings(entry, "state", discard.stateNames());
      entry.put(
          "reason",
          switch (discard.reason()) {
            case NODE_REMOVED -> "nodeRemoved";
            case NODE_REPLACED -> "nodeReplaced";
            case STEP_REMOVED -> "stepRemoved";
            case RESET -> "reset";
          });
      List<TableUsage> tables = tablesByNode.get(discard.node());
      if (tables != null) {
        entry.put(
            "keys",
            tables.stream()
                .filter(table -> discard.stateNames().stream().anyMatch(table::holdsState))
                .mapToLong(TableUsage::keyCount)
                .max()
                .orElse(0));
      }
    }
  }

  static void addWindows(
      ArrayNode array, PlanSummary plan, Map<String, List<TableUsage>> tablesByNode) {
    Set<String> listedIds = new HashSet<>();
    for (PlanSummary.Windows windows : plan.windows()) {
      ObjectNode entry =
          array
              .addObject()
              .put("node", windows.node())
              .put("effect", Documents.formatEnum(windows.effect()));
      Documents.putStrings(entry, "emitters", windows.emitters());
      Set<Long> ingestorKeys = new HashSet<>(windows.ingestorKeys());
      // A window of several partitions takes the junction's first effect, which is the strongest.
      if (listedIds.add(windows.node())) {
        ingestorKeys.add(OpenWindowCounts.SEVERAL_PARTITIONS);
      }
      List<TableUsage> tables = tablesByNode.get(windows.node());
      if (tables != null) {
        entry.put(
            "count",
            tables.stream()
                .flatMap(table -> table.openWindowCounts().entrySet().stream())
                .filter(count -> ingestorKeys.contains(FlowNode.getNodeKey(count.getKey())))
                .mapToLong(Map.Entry::getValue)
                .sum());
      }
    }
  }
}
