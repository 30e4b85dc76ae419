package dev.penstock.server.guard;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds, for each failure with a change, the failure without it that withholds the same record from
 * the same emitters. Confined to one thread.
 */
final class FailureMatcher {
  private static final Pattern STEP_PATH = Pattern.compile("steps\\[(\\d+)]");

  enum Match {
    /** The record passes without the change. */
    NEW,
    EXISTING,
    /** Without the change, it fails at a node that feeds only some of the same emitters. */
    MOVED,
    /** Both fail, but on temporary state that they use in different steps. */
    STATE_DEPENDENT
  }

  /**
   * @param repairedCount the number of source records with a failure that the change removes
   */
  record Result(Map<FailedRecord, Match> matches, long repairedCount) {
    long countNewSources() {
      return matches.entrySet().stream()
          .filter(entry -> entry.getValue() == Match.NEW)
          .map(entry -> entry.getKey().getSourceId())
          .distinct()
          .count();
    }
  }

  /**
   * A failing node, in terms of the current flows.
   *
   * @param nodeId null for an earlier node without a successor
   * @param emitterIds the emitters downstream that both versions have
   */
  private record Path(@Nullable String nodeId, Set<String> downstreamIds, Set<String> emitterIds) {}

  private record StepIndex(boolean isEarlier, String nodeId, int index) {}

  private final List<FlowNode> earlierNodes;
  private final List<FlowNode> currentNodes;
  private final NodePairs pairs;
  private final Map<String, Path> earlierPathsByNodeId = new HashMap<>();
  private final Map<String, Set<String>> emitterIdsByNodeId = new HashMap<>();
  private final Map<StepIndex, List<JsonNode>> stateSteps = new HashMap<>();

  FailureMatcher(List<FlowNode> earlierNodes, List<FlowNode> currentNodes, NodePairs pairs) {
    this.earlierNodes = earlierNodes;
    this.currentNodes = currentNodes;
    this.pairs = pairs;
  }

  /** Both lists are from one evaluation of the same records. */
  Result matchFailures(List<FailedRecord> earlier, List<FailedRecord> current) {
    Map<String, List<FailedRecord>> earlierBySourceId = groupBySource(earlier);
    Map<String, List<FailedRecord>> currentBySourceId = groupBySource(current);
    Map<FailedRecord, Match> matches = new LinkedHashMap<>();
    currentBySourceId.forEach((sourceId, failures) -> {
      List<FailedRecord> candidates = earlierBySourceId.getOrDefault(sourceId, List.of());
      failures.forEach(
          failure -> matches.put(failure, matchFailure(failure, candidates, failures)));
    });
    long repairedCount =
        earlierBySourceId.entrySet().stream()
            .filter(entry ->
                entry.getValue().stream()
                    .anyMatch(failure ->
                        currentBySourceId.getOrDefault(entry.getKey(), List.of()).stream()
                            .noneMatch(other -> sharesPath(failure, other))))
            .count();
    return new Result(matches, repairedCount);
  }

  /** Keeps one failure for each source record and node. */
  private static Map<String, List<FailedRecord>> groupBySource(List<FailedRecord> failures) {
    Map<String, List<FailedRecord>> groups = new LinkedHashMap<>();
    for (FailedRecord failure : failures) {
      List<FailedRecord> group =
          groups.computeIfAbsent(failure.getSourceId(), _ -> new ArrayList<>());
      if (group.stream().noneMatch(other -> other.nodeId().equals(failure.nodeId()))) {
        group.add(failure);
      }
    }
    return groups;
  }

  private Match matchFailure(
      FailedRecord failure, List<FailedRecord> earlier, List<FailedRecord> current) {
    // A failure that remains at its node explains none at another node.
    List<FailedRecord> candidates =
        earlier.stream()
            .filter(candidate ->
                sharesPath(candidate, failure)
                    && current.stream()
                        .noneMatch(other ->
                            !other.equals(failure)
                                && other.nodeId().equals(getEarlierPath(candidate).nodeId())))
            .toList();
    if (candidates.isEmpty()) {
      return Match.NEW;
    }
    List<Path> paths = candidates.stream().map(this::getEarlierPath).toList();
    if (paths.stream().noneMatch(path -> path.downstreamIds().contains(failure.nodeId()))
        && !getEmitterIds(failure).stream()
            .allMatch(id -> paths.stream().anyMatch(path -> path.emitterIds().contains(id)))) {
      return Match.MOVED;
    }
    List<JsonNode> steps = getStateSteps(false, failure);
    return candidates.stream()
            .map(candidate -> getStateSteps(true, candidate))
            .anyMatch(earlierSteps -> earlierSteps.isEmpty() || earlierSteps.equals(steps))
        ? Match.EXISTING
        : Match.STATE_DEPENDENT;
  }

  private boolean sharesPath(FailedRecord earlier, FailedRecord current) {
    Path path = getEarlierPath(earlier);
    return path.downstreamIds().contains(current.nodeId())
        || !Collections.disjoint(path.emitterIds(), getEmitterIds(current));
  }

  private Path getEarlierPath(FailedRecord failure) {
    return earlierPathsByNodeId.computeIfAbsent(
        failure.nodeId(),
        nodeId -> {
          FlowNode node = NodePairs.getNode(earlierNodes, nodeId);
          FlowNode successor = pairs.findSuccessor(node);
          return new Path(
              successor == null ? null : successor.nodeId(),
              collectIds(NodePairs.listDownstream(currentNodes, other -> other.equals(successor))),
              collectIds(pairs.listContinuedEmitters(node)));
        });
  }

  /** Returns the emitters downstream of a current failure that both versions have. */
  private Set<String> getEmitterIds(FailedRecord failure) {
    return emitterIdsByNodeId.computeIfAbsent(
        failure.nodeId(),
        nodeId -> {
          Set<String> ids =
              collectIds(
                  earlierNodes.stream()
                      .filter(node -> node.kind() == NodeKind.EMITTER)
                      .map(pairs::findSuccessor)
                      .filter(Objects::nonNull)
                      .toList());
          ids.retainAll(
              collectIds(
                  NodePairs.listDownstream(currentNodes, node -> node.nodeId().equals(nodeId))));
          return ids;
        });
  }

  private List<JsonNode> getStateSteps(boolean isEarlier, FailedRecord failure) {
    Matcher path = STEP_PATH.matcher(failure.letter().error());
    return stateSteps.computeIfAbsent(
        new StepIndex(
            isEarlier,
            failure.nodeId(),
            path.lookingAt() ? Integer.parseInt(path.group(1)) : StateDependencies.ALL_STEPS),
        this::listStateSteps);
  }

  private List<JsonNode> listStateSteps(StepIndex last) {
    List<FlowNode> nodes = last.isEarlier() ? earlierNodes : currentNodes;
    return StateDependencies.listDecidingSteps(
        nodes, NodePairs.getNode(nodes, last.nodeId()), last.index());
  }

  private static Set<String> collectIds(List<FlowNode> nodes) {
    return nodes.stream().map(FlowNode::nodeId).collect(Collectors.toCollection(HashSet::new));
  }
}
