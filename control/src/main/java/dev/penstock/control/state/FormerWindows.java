package dev.penstock.control.state;

import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeIds;
import dev.penstock.graph.PlanSummary;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The pipelines and sinks of the windows that the {@link ReceiptHolders} have fed. A new ingestor
 * there can get the remaining records of those windows, whatever its name.
 */
final class FormerWindows {
  private final ControlState state;
  private final Set<String> pipelines = new HashSet<>();
  private final Set<JsonNode> sinks = new HashSet<>();

  FormerWindows(ControlState state) {
    this.state = state;
    Map<Long, String> holderIdsByKey = new HashMap<>();
    for (ReceiptHolders.ReceiptHolder holder : state.receiptHolders.getAll()) {
      holderIdsByKey.put(holder.ingestorKey(), holder.nodeId());
      state
          .getNode(holder.ingestorKey())
          .definition()
          .formerKeys()
          .forEach(key -> holderIdsByKey.put(key, holder.nodeId()));
    }
    if (!holderIdsByKey.isEmpty()) {
      state
          .history
          .streamCommittedBefore(state.history.getRevision())
          .flatMap(change -> Stream.ofNullable(change.view().plan()))
          .forEach(plan -> addPlan(plan, holderIdsByKey));
    }
  }

  boolean mayPrecede(GraphNode ingestor) {
    return pipelines.contains(NodeIds.getPipeline(ingestor.nodeId()))
        || (!sinks.isEmpty()
            && state.graph.listFlowNodes(ingestor.nodeKey()).stream()
                .filter(node -> node.destination() != null)
                .flatMap(node -> streamSink(findDefinition(node.nodeId())))
                .anyMatch(sinks::contains));
  }

  /** Every change that disconnects an ingestor from a window lists that window in its plan. */
  private void addPlan(PlanSummary plan, Map<Long, String> holderIdsByKey) {
    List<String> holderIds =
        plan.windows().stream()
            .filter(windows -> !windows.effect().concernsSort())
            .flatMap(windows -> windows.ingestorKeys().stream())
            .map(holderIdsByKey::get)
            .filter(Objects::nonNull)
            .toList();
    if (holderIds.isEmpty()) {
      return;
    }
    holderIds.forEach(id -> pipelines.add(NodeIds.getPipeline(id)));
    Map<String, @Nullable String> oldDefinitions = new HashMap<>();
    plan.diff().forEach(diff -> oldDefinitions.put(diff.node(), diff.beforeJson()));
    plan.gates().stream()
        .filter(gate -> holderIds.stream().anyMatch(gate.ingestors()::contains))
        .map(PlanSummary.Gate::node)
        .flatMap(id -> streamSink(oldDefinitions.getOrDefault(id, findDefinition(id))))
        .forEach(sinks::add);
  }

  private @Nullable String findDefinition(String nodeId) {
    GraphNode node = state.graph.findNode(nodeId);
    return node == null ? null : node.definitionJson();
  }

  private static Stream<JsonNode> streamSink(@Nullable String definitionJson) {
    return Stream.ofNullable(definitionJson)
        .flatMap(json -> Stream.ofNullable(GraphJson.MAPPER.readTree(json).get("sink")));
  }
}
