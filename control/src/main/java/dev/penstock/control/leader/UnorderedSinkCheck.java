package dev.penstock.control.leader;

import dev.penstock.core.connector.SinkAddress;
import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.PlanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds emitters of one sink that receive different outputs of one {@code window} or {@code sort}.
 * Those outputs have no record numbers by which the emitters could keep a key's order.
 */
final class UnorderedSinkCheck {
  private record Emitter(String nodeId, SinkAddress address, Set<String> selection) {}

  private final Graph graph;
  private final Map<String, Boolean> holdsRowsById = new HashMap<>();

  /** By the signature of a junction with a {@code window} or {@code sort}. */
  private final Map<String, List<Emitter>> emittersBySignature = new HashMap<>();

  private UnorderedSinkCheck(Graph graph) {
    this.graph = graph;
  }

  /** Returns why {@code plan} makes an emitter lose the order that it has in {@code base}. */
  static @Nullable String findConflict(Graph base, PlanResult.Plan plan) {
    UnorderedSinkCheck before = new UnorderedSinkCheck(base);
    UnorderedSinkCheck after = new UnorderedSinkCheck(plan.graph());
    Set<String> checkedIds = new HashSet<>();
    for (FlowChange change : plan.flowChanges()) {
      FlowNode node = change.newNode();
      if (node == null
          || node.destination() == null
          || change.inputLogKeys().equals(List.of(change.ingestorKey()))
          || !checkedIds.add(node.nodeId())) {
        continue;
      }
      String siblingId =
          after.findSibling(
              Objects.requireNonNull(
                  plan.graph().getFlows(node.nodeId()).get(change.ingestorKey())));
      String formerId = Objects.requireNonNullElse(change.oldNode(), node).nodeId();
      if (siblingId != null
          && base.getFlows(formerId).values().stream()
              .allMatch(flow -> before.findSibling(flow) == null)) {
        return "%s and %s would deliver different outputs of one window or sort to %s without a common order. Use one emitter with several inputs, or submit the change with a new id and allowReorder=true (--force)"
            .formatted(node.nodeId(), siblingId, node.destination());
      }
    }
    return null;
  }

  /** Returns the id of an emitter that has no common order with that of {@code flow}, or null. */
  private @Nullable String findSibling(Flow flow) {
    if (flow.getNode().destination() == null) {
      return null;
    }
    Emitter own = describeEmitter(flow);
    return own.address.hasStreamPerEmitter()
        ? null
        : findHoldingJunctions(flow).stream()
            .flatMap(junction ->
                emittersBySignature
                    .computeIfAbsent(junction.getNode().signature(), _ -> listEmitters(junction))
                    .stream())
            .filter(other ->
                own.address.isSameSink(other.address) && !own.selection.equals(other.selection))
            .map(Emitter::nodeId)
            .findFirst()
            .orElse(null);
  }

  /** Returns the emitters for which {@code junction} is a nearest one that holds rows. */
  private List<Emitter> listEmitters(Flow junction) {
    List<Emitter> emitters = new ArrayList<>();
    Set<String> visitedIds = new HashSet<>();
    ArrayDeque<String> unvisitedIds = new ArrayDeque<>(List.of(junction.getNode().nodeId()));
    while (!unvisitedIds.isEmpty()) {
      String nodeId = unvisitedIds.remove();
      Flow flow = graph.getFlows(nodeId).get(junction.getIngestorKey());
      if (flow != null && visitedIds.add(nodeId)) {
        unvisitedIds.addAll(graph.getConsumerIds(nodeId));
        if (flow.getNode().destination() != null && findHoldingJunctions(flow).contains(junction)) {
          emitters.add(describeEmitter(flow));
        }
      }
    }
    return emitters;
  }

  /** The route {@code late} passes records on without holding them. */
  private List<Flow> findHoldingJunctions(Flow flow) {
    return List.copyOf(
        findNearestOutputs(
                flow,
                (node, route) ->
                    node.ownsLog()
                        && !"late".equals(route)
                        && holdsRowsById.computeIfAbsent(node.nodeId(), _ -> node.holdsRows()))
            .values());
  }

  private static Emitter describeEmitter(Flow flow) {
    return new Emitter(
        flow.getNode().nodeId(),
        SinkAddress.parseDestination(Objects.requireNonNull(flow.getNode().destination())),
        findNearestOutputs(flow, (node, _) -> node.kind() != NodeKind.RELAY).keySet());
  }

  /** Returns the first flow on each path upstream that is selected, by its node id and route. */
  private static Map<String, Flow> findNearestOutputs(
      Flow flow, BiPredicate<FlowNode, @Nullable String> isSelected) {
    Map<String, Flow> outputs = new TreeMap<>();
    Set<Flow> visited = new HashSet<>();
    ArrayDeque<Flow> unvisited = new ArrayDeque<>(List.of(flow));
    while (!unvisited.isEmpty()) {
      Flow consumer = unvisited.remove();
      List<Flow> inputs = consumer.getInputs();
      for (int index = 0; index < inputs.size(); index++) {
        Flow input = inputs.get(index);
        String route = consumer.getNode().inputs().get(index).route();
        if (isSelected.test(input.getNode(), route)) {
          outputs.put(input.getNode().nodeId() + ":" + route, input);
        } else if (visited.add(input)) {
          unvisited.add(input);
        }
      }
    }
    return outputs;
  }
}
