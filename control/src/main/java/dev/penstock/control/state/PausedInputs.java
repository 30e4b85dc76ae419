package dev.penstock.control.state;

import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import dev.penstock.graph.Flow;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the nodes at which a change can make ingestors wait for another one that is paused. */
public final class PausedInputs {
  private PausedInputs() {}

  /** Returns the {@link PlanSummary#pausedInputs} of {@code plan}, which edits {@code oldGraph}. */
  public static List<PlanSummary.PausedInput> findInputs(
      ControlState state, Graph oldGraph, PlanSummary plan) {
    SuccessorsFunction<String> inputs =
        id ->
            Objects.requireNonNull(oldGraph.findNode(id)).inputs().stream()
                .map(GraphNode.Edge::nodeId)
                .toList();
    List<PlanSummary.PausedInput> found = new ArrayList<>();
    for (PlanSummary.Gate gate : plan.gates()) {
      GraphNode node = oldGraph.findNode(plan.renames().getOrDefault(gate.node(), gate.node()));
      if (node == null
          || (node.state() == null && !node.isKeyedRelay())
          || oldGraph.getFlows(node.nodeId()).size() < 2) {
        continue;
      }
      for (String inputId :
          Traverser.forGraph(inputs).breadthFirst(inputs.successors(node.nodeId()))) {
        GraphNode input = Objects.requireNonNull(oldGraph.findNode(inputId));
        NodeRecord stored = state.findNode(input.nodeKey());
        if (stored != null
            && stored.repair().paused()
            && !listIngestorIds(oldGraph, input).containsAll(gate.ingestors())) {
          found.add(new PlanSummary.PausedInput(gate.node(), input.nodeId()));
        }
      }
    }
    return found;
  }

  private static Set<String> listIngestorIds(Graph graph, GraphNode node) {
    return graph.getFlows(node.nodeId()).values().stream()
        .map(Flow::getIngestorId)
        .collect(Collectors.toSet());
  }
}
