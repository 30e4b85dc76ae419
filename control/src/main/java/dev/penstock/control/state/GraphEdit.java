package dev.penstock.control.state;

import dev.penstock.graph.Flow;
import dev.penstock.graph.FlowChange;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.StreamChange;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one change does, in the control plane's terms. A pure function of the graph and the delta.
 *
 * @param nodes the added and changed nodes, upstream before downstream
 * @param followers the other nodes that gain a flow or whose first input gets another key
 * @param ingestorKeys the ingestors that get a barrier
 * @param flows the flows in scope, by stream
 * @param programs the node versions that the new segments use, by signature
 * @param lockedNodeIds the edited nodes, and the nodes and ingestors in scope
 */
public record GraphEdit(
    List<NodeEdit> nodes,
    List<NodeEdit> followers,
    List<Long> removedNodeKeys,
    List<Long> ingestorKeys,
    List<FlowEdit> flows,
    Map<String, FlowNode> programs,
    List<String> lockedNodeIds) {

  /**
   * A node that is added or changed.
   *
   * @param instanceCount the least number of instances that the node needs
   * @param firstInputKey the node key of its first input; 0 for an ingestor
   */
  public record NodeEdit(GraphNode node, int instanceCount, long firstInputKey) {}

  /** A flow's new version, which is null if the flow is removed. */
  public record FlowEdit(FlowId id, FlowRecord.@Nullable Version version) {}

  /** Returns {@link #nodes} and {@link #followers}, upstream before downstream. */
  public List<NodeEdit> listPlacedNodes() {
    return Stream.concat(nodes.stream(), followers.stream())
        .sorted(Comparator.comparingInt(edit -> edit.node().depth()))
        .toList();
  }

  public FlowNode getProgram(String signature) {
    return Objects.requireNonNull(programs.get(signature));
  }

  /** Derives the edit by which {@code delta} turns {@code before} into the transition's graph. */
  public static GraphEdit derive(Graph before, GraphDelta delta, Graph.Transition transition) {
    GraphEdit edit = derive(before, delta, transition.graph(), transition.streamChanges());
    // An announced flow can leave all streams unchanged, as when inputs from two are reordered.
    Set<Long> keys = new TreeSet<>(edit.ingestorKeys);
    Set<String> lockedIds = new TreeSet<>(edit.lockedNodeIds);
    for (FlowChange change : transition.flowChanges()) {
      if (keys.add(change.ingestorKey())) {
        lockedIds.add(change.ingestorId());
      }
    }
    return edit.withScope(keys, lockedIds);
  }

  /** Derives the edit that has the flows of {@code changes} in scope. */
  public static GraphEdit derive(
      Graph before, GraphDelta delta, Graph after, List<FlowChange> changes) {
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
    for (FlowChange change : changes) {
      if (!before.startsStream(change.ingestorKey()) && !after.startsStream(change.ingestorKey())) {
        ingestorKeys.add(change.ingestorKey());
      }
      lockedNodeIds.add(change.ingestorId());
      lockedNodeIds.add(change.nodeId());
      if (change.nodeKey() != change.ingestorKey()) {
        flows.add(
            new FlowEdit(
                new FlowId(change.nodeKey(), change.ingestorKey()),
                change.newNode() == null
                    ? null
                    : createVersion(
                        getNewFlow(after, change),
                        listUpstreamIngestors(after, change.ingestorKey()),
                        programs)));
      }
    }
    return new GraphEdit(
        nodes,
        findFollowers(before, delta, after, changes),
        removedNodeKeys,
        List.copyOf(ingestorKeys),
        flows,
        programs,
        List.copyOf(lockedNodeIds));
  }

  /** Adds the ingestors and junctions through which the barriers of {@code streams} pass. */
  public GraphEdit withStreams(Graph before, Graph after, List<StreamChange> streams) {
    if (streams.isEmpty()) {
      return this;
    }
    Set<Long> keys = new TreeSet<>(ingestorKeys);
    Set<String> lockedIds = new TreeSet<>(lockedNodeIds);
    for (StreamChange stream : streams) {
      lockedIds.add(stream.node());
      for (long key : stream.inputKeys()) {
        GraphNode input =
            Objects.requireNonNull(
                (after.findNodeByKey(key) == null ? before : after).findNodeByKey(key));
        if (input.kind() == NodeKind.INGESTOR) {
          keys.add(key);
          lockedIds.add(input.nodeId());
        }
      }
    }
    return withScope(keys, lockedIds);
  }

  private GraphEdit withScope(Set<Long> keys, Set<String> lockedIds) {
    return new GraphEdit(
        nodes,
        followers,
        removedNodeKeys,
        List.copyOf(keys),
        flows,
        programs,
        List.copyOf(lockedIds));
  }

  /** Returns {@link FlowRecord.Version#upstreamIngestorIds} for the flows from a stream. */
  public static List<String> listUpstreamIngestors(Graph graph, long streamKey) {
    return graph.startsStream(streamKey)
        ? graph
            .getFlows(Objects.requireNonNull(graph.findNodeByKey(streamKey)).nodeId())
            .values()
            .stream()
            .map(Flow::getIngestorId)
            .toList()
        : List.of();
  }

  /** {@code change} is one of the flows by stream, or else of those by ingestor. */
  private static Flow getNewFlow(Graph graph, FlowChange change) {
    Flow flow = graph.getStreamFlows(change.nodeId()).get(change.ingestorKey());
    return flow != null && flow.getNode().equals(change.newNode())
        ? flow
        : Objects.requireNonNull(graph.getFlows(change.nodeId()).get(change.ingestorKey()));
  }

  private static List<NodeEdit> findFollowers(
      Graph before, GraphDelta delta, Graph after, List<FlowChange> changes) {
    Set<String> nodeIds = new TreeSet<>();
    changes.stream()
        .filter(change -> change.oldNode() == null)
        .forEach(change -> nodeIds.add(change.nodeId()));
    delta.upserts().stream()
        .filter(node -> before.findNodeByKey(node.nodeKey()) == null)
        .forEach(node -> nodeIds.addAll(after.getConsumerIds(node.nodeId())));
    delta.upserts().forEach(node -> nodeIds.remove(node.nodeId()));
    return nodeIds.stream()
        .map(id -> createNodeEdit(after, Objects.requireNonNull(after.findNode(id))))
        .toList();
  }

  private static NodeEdit createNodeEdit(Graph graph, GraphNode node) {
    if (node.kind() == NodeKind.INGESTOR || node.isKeyedRelay()) {
      return new NodeEdit(node, node.partitionCount(), 0);
    }
    GraphNode input = Objects.requireNonNull(graph.findNode(node.inputs().getFirst().nodeId()));
    return new NodeEdit(node, graph.countInstances(node), input.nodeKey());
  }

  /** Returns the version that runs {@code root}, and adds its node versions to {@code programs}. */
  public static FlowRecord.Version createVersion(
      Flow root, List<String> upstreamIngestorIds, Map<String, FlowNode> programs) {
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
        root.getInputLogKeys(),
        upstreamIngestorIds);
  }
}
