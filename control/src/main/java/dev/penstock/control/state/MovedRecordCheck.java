package dev.penstock.control.state;

import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.RecordSelections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds an emitter with which a reprocessed node may have exchanged records since its backlog was
 * accepted. That emitter has selected its records with the earlier logic, so an exchanged record
 * would reach neither of the two, or both. The emitter's earlier versions may have retired, so they
 * come from the history. An instance runs one search.
 */
final class MovedRecordCheck {
  private final ControlState state;
  private final GraphNode node;
  private final Set<String> ingestorIds = new HashSet<>();
  private final RecordSelections current;
  private final Set<Set<String>> ownNow;

  /** The definitions that differ from the current ones at the revision under examination. */
  private final Map<String, @Nullable String> earlierDefinitions = new HashMap<>();

  /** The ids at that revision of the node and the other emitters, by their latest ids. */
  private final Map<String, String> earlierIds = new TreeMap<>();

  /** {@code flows} are those of {@code node} that are reprocessed. */
  MovedRecordCheck(ControlState state, GraphNode node, List<FlowRecord> flows) {
    this.state = state;
    this.node = node;
    earlierIds.put(node.nodeId(), node.nodeId());
    for (FlowRecord flow : flows) {
      flow.segments().forEach(segment -> ingestorIds.addAll(flow.getIngestorIds(segment)));
      state.flows.getIdsByIngestor(flow.id().ingestorKey()).stream()
          .map(id -> state.getNode(id.nodeKey()).definition())
          .filter(other -> other.kind() == NodeKind.EMITTER)
          .forEach(other -> earlierIds.put(other.nodeId(), other.nodeId()));
    }
    for (GraphNode other : state.graph.getNodes()) {
      // Such an emitter can read another stream.
      if (other.kind() == NodeKind.EMITTER
          && state.graph.getFlows(other.nodeId()).values().stream()
              .anyMatch(flow -> ingestorIds.contains(flow.getIngestorId()))) {
        earlierIds.put(other.nodeId(), other.nodeId());
      }
    }
    ownNow = new RecordSelections(this::findCurrentDefinition, ingestorIds).getPaths(node.nodeId());
    current = selectPathsAround(node.nodeId(), this::findCurrentDefinition);
  }

  /** What an emitter receives through the reprocessed node is no selection of its own. */
  private RecordSelections selectPathsAround(
      String nodeId, Function<String, @Nullable String> definitionLookup) {
    return new RecordSelections(
        id -> id.equals(nodeId) ? null : definitionLookup.apply(id), ingestorIds);
  }

  /** Describes the risk for records of the revisions {@code [fromRevision, beforeRevision)}. */
  Optional<String> findRisk(long fromRevision, long beforeRevision) {
    for (ChangeRecord change : state.history.copyCommittedAfter(fromRevision).reversed()) {
      undoChange(Objects.requireNonNull(change.view().plan()));
      String otherId = change.view().revision() <= beforeRevision ? findCounterpart() : null;
      if (otherId != null) {
        return Optional.of(
            "the filters or routes before both %s and %s select other records now, and a record that has changed sides would reach both, or neither until %2$s is replayed"
                .formatted(node.nodeId(), otherId));
      }
    }
    return fromRevision < state.history.getOldestRevision() && earlierIds.size() > 1
        ? Optional.of(
            "the history no longer shows which records other emitters received at revision="
                + fromRevision)
        : Optional.empty();
  }

  private void undoChange(PlanSummary plan) {
    earlierIds.replaceAll((_, id) -> plan.renames().getOrDefault(id, id));
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      earlierDefinitions.put(diff.node(), diff.beforeJson());
      if (diff.afterJson() == null
          && !plan.renames().containsValue(diff.node())
          && GraphJson.MAPPER.readTree(diff.beforeJson()).has("sink")) {
        earlierIds.putIfAbsent(diff.node(), diff.node());
      }
    }
  }

  private @Nullable String findCounterpart() {
    if (earlierIds.size() == 1) {
      return null;
    }
    String earlierId = Objects.requireNonNull(earlierIds.get(node.nodeId()));
    Set<Set<String>> ownBefore =
        new RecordSelections(this::findEarlierDefinition, ingestorIds).getPaths(earlierId);
    if (ownBefore.equals(ownNow)) {
      return null;
    }
    RecordSelections earlier = selectPathsAround(earlierId, this::findEarlierDefinition);
    for (Map.Entry<String, String> ids : earlierIds.entrySet()) {
      String otherId = ids.getKey();
      Set<Set<String>> otherBefore = earlier.getPaths(ids.getValue());
      Set<Set<String>> otherNow = current.getPaths(otherId);
      // An added or removed emitter that copies all of the node's records to another sink divides
      // nothing.
      boolean isCopy =
          !hasSameDestination(otherId)
              && ((otherBefore.isEmpty() && passesAll(otherNow, ownNow))
                  || (otherNow.isEmpty() && passesAll(otherBefore, ownBefore)));
      if (!isCopy
          && (mayPassOnly(ownBefore, otherNow, List.of(ownNow, otherBefore))
              || mayPassOnly(ownNow, otherBefore, List.of(ownBefore, otherNow)))) {
        return otherId;
      }
    }
    return null;
  }

  /**
   * Returns whether a record may pass {@code first} and {@code second}, and none of {@code others}.
   */
  private boolean mayPassOnly(
      Set<Set<String>> first, Set<Set<String>> second, List<Set<Set<String>>> others) {
    for (Set<String> firstPath : first) {
      for (Set<String> secondPath : second) {
        Set<String> conditions = new HashSet<>(firstPath);
        conditions.addAll(secondPath);
        if (conditions.stream().filter(ingestorIds::contains).count() <= 1
            && others.stream().noneMatch(other -> passesAll(other, Set.of(conditions)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether {@code selection} passes every record that one of {@code paths} passes. */
  private static boolean passesAll(Set<Set<String>> selection, Set<Set<String>> paths) {
    return paths.stream().allMatch(path -> selection.stream().anyMatch(path::containsAll));
  }

  private boolean hasSameDestination(String otherId) {
    GraphNode other = state.graph.findNode(otherId);
    return other != null
        && other.sink() != null
        && node.sink() != null
        && other.sink().destination().equals(node.sink().destination());
  }

  private @Nullable String findEarlierDefinition(String nodeId) {
    return earlierDefinitions.containsKey(nodeId)
        ? earlierDefinitions.get(nodeId)
        : findCurrentDefinition(nodeId);
  }

  private @Nullable String findCurrentDefinition(String nodeId) {
    GraphNode found = state.graph.findNode(nodeId);
    return found == null ? null : found.definitionJson();
  }
}
