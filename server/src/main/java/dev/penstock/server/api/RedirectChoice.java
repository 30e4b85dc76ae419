package dev.penstock.server.api;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlClient;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.HistoryFilter;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds the {@code redirectBacklog} of a draft that restores a sink's host or scheme. It applies to
 * every emitter that the draft moves, so all undone moves of those must have had the same.
 */
final class RedirectChoice {
  private static final int PAGE_SIZE = 100;

  private final ControlClient control;
  private final Connectors connectors;
  private final GraphView current;

  RedirectChoice(ControlClient control, Connectors connectors, GraphView current) {
    this.control = control;
    this.connectors = connectors;
    this.current = current;
  }

  /** Returns nothing if the draft needs no choice, or if the operator must make it. */
  Optional<Boolean> findChoice(List<Operation> operations, long firstUndoneRevision) {
    Set<String> leftIds = new HashSet<>();
    Set<String> movedIds = new HashSet<>();
    Set<String> restoredDestinations = new HashSet<>();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Delete(String nodeId)) {
        leftIds.add(nodeId);
      } else if (operation instanceof Operation.Put put) {
        String renamedFrom = Objects.requireNonNullElse(put.renamedFrom(), "");
        String nodeId = renamedFrom.isEmpty() ? put.nodeId() : renamedFrom;
        Optional<String> restored = findDestination(put.definitionJson());
        Optional<String> destination = findCurrentDestination(nodeId);
        restored.ifPresent(restoredDestinations::add);
        if (destination.isPresent() && !destination.equals(restored)) {
          movedIds.add(nodeId);
        }
      }
    }
    leftIds.addAll(movedIds);
    if (!restoresAlias(leftIds, restoredDestinations)) {
      return Optional.empty();
    }
    Set<Boolean> choices = collectChoices(movedIds, firstUndoneRevision);
    return choices.size() > 1 ? Optional.empty() : Optional.of(choices.contains(true));
  }

  private boolean restoresAlias(Set<String> nodeIds, Set<String> restoredDestinations) {
    Map<String, List<String>> restoredByResource =
        restoredDestinations.stream()
            .collect(
                Collectors.groupingBy(
                    destination -> SinkAddress.parseDestination(destination).resource()));
    return nodeIds.stream()
        .flatMap(nodeId -> findCurrentDestination(nodeId).stream())
        .anyMatch(destination ->
            restoredByResource
                .getOrDefault(SinkAddress.parseDestination(destination).resource(), List.of())
                .stream()
                .anyMatch(restored -> SinkAddress.isPossibleAlias(destination, restored)));
  }

  /**
   * Returns whether each undone change that has moved one of the emitters took the backlog along.
   */
  private Set<Boolean> collectChoices(Set<String> currentIds, long firstUndoneRevision) {
    Set<Boolean> choices = new HashSet<>();
    Set<String> nodeIds = currentIds;
    long beforeRevision = current.revision() + 1;
    while (!nodeIds.isEmpty() && beforeRevision > firstUndoneRevision) {
      List<ChangeView> page =
          awaitResult(
              control.searchHistory(
                  beforeRevision,
                  PAGE_SIZE,
                  new HistoryFilter(List.of(), List.copyOf(nodeIds), "")));
      beforeRevision = 0;
      for (ChangeView change : page) {
        beforeRevision = change.revision();
        if (beforeRevision < firstUndoneRevision) {
          break;
        }
        PlanSummary plan = Objects.requireNonNull(change.plan());
        addChoices(change, plan, nodeIds, choices);
        Set<String> formerIds =
            nodeIds.stream()
                .map(id -> plan.renames().getOrDefault(id, id))
                .collect(Collectors.toSet());
        if (!formerIds.equals(nodeIds)) {
          // The rest of the page was selected by the later ids.
          nodeIds = formerIds;
          break;
        }
      }
    }
    return choices;
  }

  private void addChoices(
      ChangeView change, PlanSummary plan, Set<String> nodeIds, Set<Boolean> choices) {
    Map<String, @Nullable String> oldDefinitions = new HashMap<>();
    plan.diff().forEach(diff -> oldDefinitions.put(diff.node(), diff.beforeJson()));
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      if (nodeIds.contains(diff.node())) {
        Optional<String> before =
            findDestination(
                oldDefinitions.get(plan.renames().getOrDefault(diff.node(), diff.node())));
        Optional<String> after = findDestination(diff.afterJson());
        if (!before.equals(after)) {
          choices.add(change.redirectsAlias() && before.isPresent() && after.isPresent());
        }
      }
    }
  }

  private Optional<String> findCurrentDestination(String nodeId) {
    return findDestination(current.definitionJsonByNodeId().get(nodeId));
  }

  private Optional<String> findDestination(@Nullable String definitionJson) {
    return Optional.ofNullable(definitionJson)
        .map(json -> GraphJson.MAPPER.readTree(json).path("sink"))
        .filter(JsonNode::isObject)
        .map(connectors::getDestination);
  }
}
