package dev.penstock.server.api;

import com.google.common.collect.Sets;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.state.StateStore.TableUsage;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.response.Documents;
import dev.penstock.slice.Report;
import java.util.HashMap;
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

  /** About the rate at which a junction appends the rows that it holds. */
  private static final long DRAINED_ROWS_PER_MILLISECOND = 300;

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
            junctions.stream()
                .flatMap(node -> node.instances().stream())
                .map(instance -> instance.primary()),
            List.of());
    Map<String, List<TableUsage>> tables = new HashMap<>();
    for (NodePlacement node : junctions) {
      List<TableUsage> nodeTables = sample.sumTables(node);
      if (nodeTables != null) {
        tables.put(node.nodeId(), nodeTables);
      }
    }
    return tables;
  }

  static void addPausedInputs(ArrayNode warnings, PlanSummary plan) {
    for (PlanSummary.PausedInput input : plan.pausedInputs()) {
      warnings.add(
          "%s is paused, so the other inputs of %s can wait until it is resumed or its backlog is discarded"
              .formatted(input.pausedNode(), input.node()));
    }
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
      ArrayNode array,
      PlanSummary plan,
      Map<String, List<TableUsage>> tablesByNode,
      List<Report.GatePassed> gateTimes) {
    Set<Long> drainedKeys =
        plan.streams().stream()
            .filter(stream -> stream.release().isDrain())
            .map(StreamChange::nodeKey)
            .collect(Collectors.toSet());
    for (PlanSummary.Windows windows : plan.windows()) {
      ObjectNode entry =
          array
              .addObject()
              .put("node", windows.node())
              .put("effect", Documents.formatEnum(windows.effect()));
      Documents.putStrings(entry, "emitters", windows.emitters());
      List<TableUsage> tables = tablesByNode.get(windows.node());
      if (tables != null) {
        long count =
            tables.stream()
                .flatMap(table -> table.openWindowCounts().values().stream())
                .mapToLong(Long::longValue)
                .sum();
        entry.put("count", count);
        if (drainedKeys.contains(windows.nodeKey())) {
          entry.put("estimatedWaitMillis", Math.ceilDiv(count, DRAINED_ROWS_PER_MILLISECOND));
        }
      }
      Set<String> nodeIds =
          Sets.newHashSet(
              windows.node(), plan.invertRenames().getOrDefault(windows.node(), windows.node()));
      for (Report.GatePassed gate : gateTimes) {
        if (FlowNode.getNodeKey(gate.partitionId()) == windows.nodeKey()
            && nodeIds.contains(gate.nodeId())) {
          entry.put(
              "waitMillis",
              Math.max(
                  entry.path("waitMillis").asDouble(0),
                  (gate.reopenedNanos() - gate.closedNanos()) / 1e6));
        }
      }
    }
  }
}
