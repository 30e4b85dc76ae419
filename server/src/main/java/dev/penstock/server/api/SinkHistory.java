package dev.penstock.server.api;

import dev.penstock.core.connector.Connectors;
import dev.penstock.graph.FlowTopology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Derives from the history which emitters shared a sink, and which of them the planner gave their
 * own id as a suffix. Blocks; confined to one thread.
 */
final class SinkHistory {
  /** An emitter's flow, with the ids that the nodes had at {@code revision}. */
  record EmitterFlow(String ingestorId, String emitterId, long revision) {
    EmitterFlow restoreIds(RenameHistory history, long earlierRevision) {
      return new EmitterFlow(
          history.restoreId(ingestorId, earlierRevision),
          history.restoreId(emitterId, earlierRevision),
          earlierRevision);
    }

    /**
     * Returns the flow before {@code editRevision}, without an ingestor if that has replaced it.
     */
    EmitterFlow restorePrevious(RenameHistory history, long editRevision) {
      EmitterFlow previous = restoreIds(history, editRevision - 1);
      return history.isReplaced(previous.ingestorId, editRevision)
          ? new EmitterFlow("", previous.emitterId, previous.revision)
          : previous;
    }
  }

  private final RepairServices services;
  private final EarlierGraphs graphs;
  private final Map<EmitterFlow, String> destinationsByFlow = new HashMap<>();
  private final Map<EmitterFlow, Optional<Boolean>> isSuffixedByFlow = new HashMap<>();
  private final Map<String, String> scopesByDefinitionJson = new HashMap<>();

  SinkHistory(RepairServices services, EarlierGraphs graphs) {
    this.services = services;
    this.graphs = graphs;
  }

  static String getScope(String destination) {
    return Connectors.removeBrokers(Connectors.getIdScope(destination));
  }

  /** Returns an empty string if the revision lacks the flow. */
  String readDestination(EmitterFlow flow) {
    return destinationsByFlow.computeIfAbsent(
        flow,
        _ ->
            graphs.readTopology(flow.ingestorId(), flow.revision()).canReach(flow.emitterId())
                ? readDestination(flow.emitterId(), flow.revision())
                : "");
  }

  private String readDestination(String nodeId, long revision) {
    JsonNode sink = graphs.readDefinition(nodeId, revision).path("sink");
    return sink.isObject() ? services.connectors().getDestination(sink) : "";
  }

  /**
   * Returns the other flows of the ingestor and revision whose sinks share ids with {@code
   * destination}.
   */
  List<EmitterFlow> findSiblings(EmitterFlow flow, String destination) {
    String scope = getScope(destination);
    return graphs.readDefinitions(flow.revision()).entrySet().stream()
        .filter(node ->
            scope.equals(
                scopesByDefinitionJson.computeIfAbsent(
                    node.getValue(),
                    _ -> getScope(readDestination(node.getKey(), flow.revision())))))
        .map(node -> new EmitterFlow(flow.ingestorId(), node.getKey(), flow.revision()))
        .filter(other -> !other.equals(flow) && !readDestination(other).isEmpty())
        .toList();
  }

  /**
   * The result is empty if the history no longer has the change that started the flow at its sink.
   */
  Optional<Boolean> isSuffixed(EmitterFlow flow) {
    Optional<Boolean> result = isSuffixedByFlow.get(flow);
    if (result == null) {
      result = searchSuffix(flow);
      isSuffixedByFlow.put(flow, result);
    }
    return result;
  }

  private Optional<Boolean> searchSuffix(EmitterFlow flow) {
    RenameHistory history = readHistory(flow, 0);
    for (long revision : history.getRewiringRevisions().reversed()) {
      EmitterFlow after = flow.restoreIds(history, revision);
      EmitterFlow before = flow.restorePrevious(history, revision);
      if (findSiblings(after, readDestination(flow)).stream()
          .anyMatch(
              sibling -> hasOverlap(after, sibling) && hasPrecedence(sibling, before, after))) {
        return Optional.of(true);
      }
      if (!readDestination(before).equals(readDestination(flow))) {
        return Optional.of(false);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the change from {@code before} to {@code after} started a conflict in which
   * {@code sibling} got the plain ids. The planner prefers unchanged flows, then those that were at
   * the sink under the same id, then lower ids.
   */
  private boolean hasPrecedence(EmitterFlow sibling, EmitterFlow before, EmitterFlow after) {
    RenameHistory history = readHistory(sibling, before.revision());
    EmitterFlow siblingBefore = sibling.restorePrevious(history, after.revision());
    String scope = getScope(readDestination(after));
    boolean wasAtSink = getScope(readDestination(before)).equals(scope);
    boolean hasLowerId = sibling.emitterId().compareTo(after.emitterId()) < 0;
    if (!getScope(readDestination(siblingBefore)).equals(scope)) {
      boolean isRenamed = !before.emitterId().equals(after.emitterId());
      return (!wasAtSink || isRenamed) && hasLowerId && !isSuffixed(sibling).orElse(false);
    }
    if (!wasAtSink && !hasLowerId && !siblingBefore.emitterId().equals(sibling.emitterId())) {
      return false;
    }
    boolean isUnchanged = !history.getRewiringRevisions().contains(after.revision());
    return (!wasAtSink || (!hasOverlap(before, siblingBefore) && (isUnchanged || hasLowerId)))
        && !isSuffixed(siblingBefore).orElse(false);
  }

  private boolean hasOverlap(EmitterFlow first, EmitterFlow second) {
    FlowTopology topology = graphs.readTopology(first.ingestorId(), first.revision());
    return topology.canReachBoth(first.emitterId(), second.emitterId());
  }

  /** Reads the changes of the emitter and its upstream nodes, up to the flow's revision. */
  private RenameHistory readHistory(EmitterFlow flow, long afterRevision) {
    List<String> nodeIds = new ArrayList<>(List.of(flow.emitterId()));
    Set<String> visitedIds = new HashSet<>();
    for (int index = 0; index < nodeIds.size(); index++) {
      graphs.readInputs(nodeIds.get(index), flow.revision()).stream()
          .map(edge -> edge.nodeId())
          .filter(visitedIds::add)
          .forEach(nodeIds::add);
    }
    return new RenameHistory(services.control(), nodeIds, afterRevision, flow.revision() + 1);
  }
}
