package dev.penstock.control.state;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the last {@code window} or {@code sort} on each path to a segment's node. */
final class HoldingSteps {
  /** Equal steps share their state, and so the partition that emits each key. */
  record Step(long nodeKey, long stateId, boolean isSort, String timeField) {
    boolean isInJunction() {
      return nodeKey > 0;
    }
  }

  /** Stands for a path without such a step. */
  static final Step NONE = new Step(0, 0, false, "");

  /** Stands for a path whose node versions have retired beyond some log. */
  static final Step UNKNOWN = new Step(-1, 0, false, "");

  private record Definition(long nodeKey, long stateId, String logicJson) {}

  private final FlowTable flows;
  private final Map<String, Set<Step>> stepsBySignature = new HashMap<>();
  private final Map<Definition, Optional<Step>> stepsByDefinition = new HashMap<>();
  private final Map<Long, String> nodeIdsByKey = new HashMap<>();

  HoldingSteps(FlowTable flows) {
    this.flows = flows;
  }

  Set<Step> findSteps(FlowRecord flow, FlowRecord.Segment segment) {
    if (segment.version().inputLogKeys().equals(List.of(flow.id().ingestorKey()))) {
      return Set.of(NONE);
    }
    Set<Step> steps = new LinkedHashSet<>();
    for (String signature : segment.version().programSignatures()) {
      if (flows.getProgram(signature).ownsLog()) {
        steps.addAll(stepsBySignature.computeIfAbsent(signature, this::traverseUpstream));
      }
    }
    return steps;
  }

  /** Returns the id of the junction of a step that {@link #findSteps} has returned. */
  String getNodeId(Step step) {
    return nodeIdsByKey.getOrDefault(step.nodeKey(), "");
  }

  private Set<Step> traverseUpstream(String signature) {
    Set<Step> steps = new LinkedHashSet<>();
    Set<String> visitedSignatures = new HashSet<>();
    ArrayDeque<String> signatures = new ArrayDeque<>(List.of(signature));
    while (!signatures.isEmpty()) {
      FlowNode node = flows.findProgram(signatures.remove());
      if (node == null) {
        steps.add(UNKNOWN);
      } else {
        findOwnStep(node)
            .ifPresentOrElse(
                steps::add,
                () ->
                    node.inputs().stream()
                        .map(FlowNode.Input::signature)
                        .filter(visitedSignatures::add)
                        .forEach(signatures::add));
      }
    }
    return steps;
  }

  private Optional<Step> findOwnStep(FlowNode node) {
    if (node.kind() == NodeKind.INGESTOR) {
      return Optional.of(NONE);
    }
    if (node.stateId() == 0) {
      return Optional.empty();
    }
    nodeIdsByKey.put(node.nodeKey(), node.nodeId());
    return stepsByDefinition.computeIfAbsent(
        new Definition(node.nodeKey(), node.stateId(), node.logicJson()),
        _ ->
            node.findHeldTimeField()
                .map(field ->
                    new Step(node.nodeKey(), node.stateId(), node.hasStep("sort"), field)));
  }
}
