package dev.penstock.control.state;

import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one change does, in the control plane's terms. A pure function of the graph and the delta.
 *
 * @param nodes the added and changed nodes, upstream before downstream
 * @param ingestorKeys the ingestors that have a flow in scope
 * @param flows the flows in scope through the other nodes
 * @param programs the node versions that the new segments use, by signature
 * @param lockedNodeIds the edited nodes, and the nodes and ingestors in scope
 */
public record GraphEdit(
    List<NodeEdit> nodes,
    List<Long> removedNodeKeys,
    List<Long> ingestorKeys,
    List<FlowEdit> flows,
    Map<String, FlowNode> programs,
    List<String> lockedNodeIds) {

  /**
   * A node that is added or changed.
   *
   * @param instanceCount used only if the node is new
   * @param firstInputKey the node key of its first input; 0 for an ingestor
   */
  public record NodeEdit(GraphNode node, int instanceCount, long firstInputKey) {}

  /** A flow's new version, which is null if the flow is removed. */
  public record FlowEdit(FlowId id, FlowRecord.@Nullable Version version) {}

  public FlowNode getProgram(String signature) {
    return Objects.requireNonNull(programs.get(signature));
  }

  /** Derives the edit by which {@code delta} turns {@code before} into the transition's graph. */
  public static GraphEdit derive(Graph before, GraphDelta delta, Graph.Transition transition) {
    Graph after = transition.graph();
    Set<String> lockedNodeIds = new TreeSet<>(delta.removedNodeIds());
    delta.upserts().forEach(node -> lockedNodeIds.add(node.nodeId()));
    List<Long> removedNodeKeys = new ArrayList<>();
    for (String nodeId : lockedNodeIds) {
      GraphNode old = before.findNode(nodeId);
      if (old != null && after.findNodeByKey(old.nodeKey()) == null) {
        removedNodeKeys.add(old.nodeKey());
      }
    }
    List<NodeEdit> nodes =
        delta.upserts().stream()
            .sorted(Comparator.comparingInt(GraphNode::depth))
            .map(node -> createNodeEdit(after, node))
            .toList();
    Set<Long> ingestorKeys = new TreeSet<>();
    List<FlowEdit> flows = new ArrayList<>();
    Map<String, FlowNode> programs = new LinkedHashMap<>();
    for (FlowChange change : transition.flowChanges()) {
      ingestorKeys.add(change.ingestorKey());
      lockedNodeIds.add(change.ingestorId());
      lockedNodeIds.add(change.nodeId());
      if (change.nodeKey() != change.ingestorKey()) {
        flows.add(
            new FlowEdit(
                new FlowId(change.nodeKey(), change.ingestorKey()),
                change.newNode() == null ? null : createVersion(after, change, programs)));
      }
    }
    return new GraphEdit(
        nodes,
        removedNodeKeys,
        List.copyOf(ingestorKeys),
        flows,
        programs,
        List.copyOf(lockedNodeIds));
  }

  private static NodeEdit createNodeEdit(Graph graph, GraphNode node) {
    if (node.kind() == NodeKind.INGESTOR) {
      return new NodeEdit(node, node.partitionCount(), 0);
    }
    int instanceCount = 1;
    if (!node.ownsLog()) {
      for (long ingestorKey : graph.getFlows(node.nodeId()).keySet()) {
        GraphNode ingestor = Objects.requireNonNull(graph.findNodeByKey(ingestorKey));
        instanceCount = Math.max(instanceCount, ingestor.partitionCount());
      }
    }
    GraphNode input = Objects.requireNonNull(graph.findNode(node.inputs().getFirst().nodeId()));
    return new NodeEdit(node, instanceCount, input.nodeKey());
  }

  private static FlowRecord.Version createVersion(
      Graph graph, FlowChange change, Map<String, FlowNode> programs) {
    Flow root = Objects.requireNonNull(graph.getFlows(change.nodeId()).get(change.ingestorKey()));
    Map<String, FlowNode> closure = new LinkedHashMap<>();
    closure.put(root.getNode().signature(), root.getNode());
    Deque<Flow> unvisited = new ArrayDeque<>(root.getInputs());
    while (!unvisited.isEmpty()) {
      Flow flow = unvisited.remove();
      FlowNode node = flow.getNode();
      if (closure.put(node.signature(), node) == null && !node.ownsLog()) {
        unvisited.addAll(flow.getInputs());
      }
    }
    programs.putAll(closure);
    return new FlowRecord.Version(
        root.getNode().signature(),
        root.getNode().destination(),
        List.copyOf(closure.keySet()),
        change.inputLogKeys());
  }
}
