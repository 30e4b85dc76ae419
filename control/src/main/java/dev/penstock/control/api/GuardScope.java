package dev.penstock.control.api;

import dev.penstock.graph.PlanSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The nodes that a guard judges, by their current ids.
 *
 * @param endRevisions for each node in the change's scope that no later change has deleted, or its
 *     successor by name or sink, the next revision that has it in scope, or {@link Long#MAX_VALUE}
 * @param laterEditedIds the nodes that later changes have added, or given other records or logic
 */
public record GuardScope(Map<String, Long> endRevisions, List<String> laterEditedIds) {
  /** The properties that change neither the records at a node nor their values. */
  private static final List<String> NEUTRAL_PROPERTIES =
      List.of(
          "description",
          "server",
          "durability",
          "retention",
          "producerExpiry",
          "maxBacklog",
          "partitions");

  public static GuardScope create(PlanSummary plan) {
    Map<String, Long> endRevisions = new TreeMap<>();
    plan.gates().forEach(gate -> endRevisions.put(gate.node(), Long.MAX_VALUE));
    return new GuardScope(endRevisions, List.of());
  }

  public boolean containsNode(String nodeId) {
    return endRevisions.containsKey(nodeId);
  }

  /** Returns the scope after the committed change {@code later}. */
  public GuardScope applyChange(ChangeView later) {
    PlanSummary plan = Objects.requireNonNull(later.plan());
    Map<String, Long> newEndRevisions = new TreeMap<>(endRevisions);
    Set<String> editedIds = new TreeSet<>(laterEditedIds);
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      if (affectsRecords(diff)) {
        editedIds.add(diff.node());
      }
      if (diff.action() != PlanSummary.Action.EDIT) {
        newEndRevisions.remove(diff.node());
      }
    }
    findReplacedEmitters(plan)
        .forEach((newId, formerId) ->
            newEndRevisions.put(newId, Objects.requireNonNull(endRevisions.get(formerId))));
    plan.renames()
        .forEach((newId, formerId) ->
            newEndRevisions.compute(newId, (_, _) -> endRevisions.get(formerId)));
    for (PlanSummary.Gate gate : plan.gates()) {
      newEndRevisions.replace(gate.node(), Long.MAX_VALUE, later.revision());
    }
    return new GuardScope(newEndRevisions, List.copyOf(editedIds));
  }

  /** Returns, by the id of an added emitter, a deleted one in this scope that had the same sink. */
  private Map<String, String> findReplacedEmitters(PlanSummary plan) {
    List<PlanSummary.NodeDiff> diffs =
        plan.diff().stream().filter(diff -> diff.action() != PlanSummary.Action.EDIT).toList();
    Map<JsonNode, String> deletedIdsBySink = new HashMap<>();
    for (PlanSummary.NodeDiff diff : diffs) {
      JsonNode sink = findSink(diff.beforeJson());
      if (sink != null && containsNode(diff.node())) {
        deletedIdsBySink.putIfAbsent(sink, diff.node());
      }
    }
    Map<String, String> formerIds = new TreeMap<>();
    for (PlanSummary.NodeDiff diff : diffs) {
      String formerId = deletedIdsBySink.get(findSink(diff.afterJson()));
      if (formerId != null) {
        formerIds.put(diff.node(), formerId);
      }
    }
    return formerIds;
  }

  private static @Nullable JsonNode findSink(@Nullable String definitionJson) {
    return definitionJson == null ? null : JsonMapper.shared().readTree(definitionJson).get("sink");
  }

  private static boolean affectsRecords(PlanSummary.NodeDiff diff) {
    if (diff.beforeJson() == null || diff.afterJson() == null || diff.resetState()) {
      return true;
    }
    ObjectNode before = JsonMapper.shared().readTree(diff.beforeJson()).asObject();
    ObjectNode after = JsonMapper.shared().readTree(diff.afterJson()).asObject();
    if (before.has("sink")) {
      return !before.path("inputs").equals(after.path("inputs"));
    }
    return !before.remove(NEUTRAL_PROPERTIES).equals(after.remove(NEUTRAL_PROPERTIES));
  }
}
