package dev.penstock.graph;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Refuses a {@code silence} whose key can arrive on several streams. A gap on one of them proves
 * nothing while another lags, and the step remembers only a key's last record.
 */
final class SilenceCheck {
  private SilenceCheck() {}

  /** Returns the problems of the edited nodes and of those in scope. */
  static List<NodeProblem> findProblems(GraphDelta delta, Graph.Transition transition) {
    Graph graph = transition.graph();
    return Stream.concat(
            delta.upserts().stream().map(GraphNode::nodeId),
            transition.flowChanges().stream().map(FlowChange::nodeId))
        .distinct()
        .map(graph::findNode)
        .filter(Objects::nonNull)
        .filter(node ->
            node.state() != null && node.getLogic().hasSilence() && !hasOneStream(graph, node))
        .map(node ->
            new NodeProblem(
                node.nodeId(),
                "inputs",
                "A silence must get its records from one ingestor, and through no keyed relay, window or sort; give each ingestor its own silence"))
        .toList();
  }

  private static boolean hasOneStream(Graph graph, GraphNode node) {
    return graph.getFlows(node.nodeId()).size() <= 1
        && graph.getStreamFlows(node.nodeId()).keySet().stream()
            .map(graph::findNodeByKey)
            .allMatch(root -> root == null || root.kind() == NodeKind.INGESTOR);
  }
}
