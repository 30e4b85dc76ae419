package dev.penstock.graph;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives the flows by stream of one transition from its flows by ingestor. Used once. */
final class StreamUpdate {
  private final Graph oldGraph;
  private final List<FlowChange> changes = new ArrayList<>();

  /** The nodes whose flows by stream differ from those by ingestor in either graph. */
  private final Set<Long> derivedKeys = new HashSet<>();

  private final TreeSet<GraphNode> pending =
      new TreeSet<>(Comparator.comparingInt(GraphNode::depth).thenComparing(GraphNode::nodeId));
  private Graph graph;

  /** {@code graph} has the new flows by ingestor, and the flows by stream of {@code oldGraph}. */
  StreamUpdate(Graph oldGraph, Graph graph) {
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  Graph.Transition apply(GraphDelta delta, List<FlowChange> flowChanges) {
    pending.addAll(delta.upserts());
    flowChanges.stream().map(FlowChange::nodeKey).distinct().forEach(this::scheduleNode);
    while (!pending.isEmpty()) {
      updateNode(pending.removeFirst());
    }
    if (derivedKeys.isEmpty()) {
      return new Graph.Transition(graph, flowChanges, flowChanges);
    }
    flowChanges.stream()
        .filter(change -> !derivedKeys.contains(change.nodeKey()))
        .forEach(changes::add);
    changes.sort(Comparator.comparingInt(change -> getDepth(change.nodeKey())));
    return new Graph.Transition(graph, flowChanges, List.copyOf(changes));
  }

  private int getDepth(long nodeKey) {
    GraphNode node = graph.findNodeByKey(nodeKey);
    return node == null ? -1 : node.depth();
  }

  private void scheduleNode(long nodeKey) {
    GraphNode node = graph.findNodeByKey(nodeKey);
    if (node != null) {
      pending.add(node);
    } else if (oldGraph.streams.containsKey(nodeKey)) {
      recordChanges(nodeKey, new StreamFlows(Map.of(), null));
      graph = graph.withStreams(graph.streams.minus(nodeKey));
    }
  }

  private void updateNode(GraphNode node) {
    long nodeKey = node.nodeKey();
    if (node.startsStream() || hasDerivedInput(node)) {
      graph = graph.withStreams(graph.streams.plus(nodeKey, createFlows(node)));
    } else if (oldGraph.streams.containsKey(nodeKey)) {
      graph = graph.withStreams(graph.streams.minus(nodeKey));
    } else {
      return;
    }
    if (recordChanges(nodeKey, graph.getExecutedFlows(nodeKey))) {
      graph.getConsumerIds(node.nodeId()).forEach(id -> pending.add(graph.getNode(id)));
    }
  }

  private boolean hasDerivedInput(GraphNode node) {
    return !graph.streams.isEmpty()
        && node.inputs().stream()
            .anyMatch(edge -> graph.streams.containsKey(graph.getNode(edge.nodeId()).nodeKey()));
  }

  private StreamFlows createFlows(GraphNode node) {
    Map<Long, List<Flow.Link>> links = new TreeMap<>();

    for (GraphNode.Edge edge : node.inputs()) {

      graph
          .getExecutedFlows(graph.getNode(edge.nodeId()).nodeKey())
          .getOutputs()
          .forEach((key, source) -> {
            links
                .computeIfAbsent(key, _ -> new ArrayList<>())
                .add(new Flow.Link(source, edge.route()));
          });
    }
    FlowFactory factory = new FlowFactory(node, new OverlapAnalysis());
    Map<Long, Flow> inputs = new TreeMap<>();
    links.forEach((key, streamLinks) ->
        inputs.put(
            key,
            factory.createFlow(
                streamLinks, joinSuffixes(node, streamLinks.getFirst().source().getIngestorId()))));
    return new StreamFlows(
        Collections.unmodifiableMap(inputs),
        node.startsStream() ? factory.createRoot(inputs.values()) : null);
  }

  /**
   * A stream's ingestors have equal suffixes, unless release 0.4.0 or an earlier one stored them.
   */
  private FlowSuffixes joinSuffixes(GraphNode node, String streamId) {
    Map<String, Set<String>> suffixesByInput = new TreeMap<>();
    Set<String> emitterSuffixes = new TreeSet<>();
    for (Long ingestorKey : graph.getFlows(streamId).keySet()) {
      FlowSuffixes suffixes =
          FlowSuffixes.of(Objects.requireNonNull(graph.getFlows(node.nodeId()).get(ingestorKey)));
      suffixes
          .suffixesByInput()
          .forEach((input, suffix) ->
              suffixesByInput.computeIfAbsent(input, _ -> new TreeSet<>()).add(suffix));
      emitterSuffixes.add(suffixes.emitterSuffix());
    }
    return new FlowSuffixes(
        Maps.transformValues(suffixesByInput, suffixes -> String.join("", suffixes)),
        String.join("", emitterSuffixes));
  }

  /** Returns whether any flow differs from that of the old graph. */
  private boolean recordChanges(long nodeKey, StreamFlows flows) {
    derivedKeys.add(nodeKey);
    int changeCount = changes.size();
    StreamFlows old = oldGraph.getExecutedFlows(nodeKey);
    for (Long key : new TreeSet<>(Sets.union(old.inputs().keySet(), flows.inputs().keySet()))) {
      recordChange(old.inputs().get(key), flows.inputs().get(key));
    }
    recordChange(old.root(), flows.root());
    return changes.size() > changeCount;
  }

  private void recordChange(@Nullable Flow oldFlow, @Nullable Flow newFlow) {
    FlowChange change = FlowChange.compareFlows(oldFlow, newFlow);
    if (change != null) {
      changes.add(change);
    }
  }
}
