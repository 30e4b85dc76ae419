package dev.penstock.graph;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Applies one delta, and propagates changed flows downstream until the signatures are equal. */
final class GraphUpdate {
  private final Graph oldGraph;
  private final int maxFlowCount;
  private final List<FlowChange> flowChanges = new ArrayList<>();
  private final OverlapAnalysis overlaps = new OverlapAnalysis();
  private final Set<String> upsertedIds = new HashSet<>();
  private final Map<String, String> scopesByDestination = new HashMap<>();

  /** The nodes to visit, upstream first, each with the ingestors that changed in its inputs. */
  private final TreeMap<GraphNode, Set<Long>> pending =
      new TreeMap<>(Comparator.comparingInt(GraphNode::depth).thenComparing(GraphNode::nodeId));

  private PSortedMap<String, Graph.Entry> entries;
  private PSortedMap<Long, String> nodeIdsByKey;
  private Graph.NameIndex<String> consumers;
  private Graph.NameIndex<Graph.DeliveryKey> emittersByDelivery;

  private int flowCount;

  /** The graph has more flows than {@code maxFlowCount}. */
  static final class FlowLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  GraphUpdate(Graph oldGraph, int maxFlowCount) {
    this.maxFlowCount = maxFlowCount;
    flowCount = oldGraph.flowCount;
    this.oldGraph = oldGraph;
    entries = oldGraph.entries;
    nodeIdsByKey = oldGraph.nodeIdsByKey;
    consumers = oldGraph.consumers;
    emittersByDelivery = oldGraph.emittersByDelivery;
  }

  Graph.Transition apply(GraphDelta delta) {
    delta.removedNodeIds().forEach(this::removeNode);
    // A replaced node can continue under another id, so all removals precede the upserts.
    List<String> replacedIds =
        delta.upserts().stream().filter(this::isReplacement).map(GraphNode::nodeId).toList();
    replacedIds.forEach(this::removeNode);
    delta.upserts().forEach(this::upsertNode);
    replacedIds.forEach(id -> scheduleConsumers(id, oldGraph.getFlows(id).keySet()));
    while (!pending.isEmpty()) {
      Map.Entry<GraphNode, Set<Long>> next = pending.pollFirstEntry();
      updateFlows(next.getKey(), next.getValue());
    }
    Graph graph =
        new Graph(
            entries, nodeIdsByKey, consumers, emittersByDelivery, flowCount, oldGraph.streams);
    return new StreamUpdate(oldGraph, graph)
        .apply(
            delta,
            delta.removedNodeIds().isEmpty() && replacedIds.isEmpty()
                ? List.copyOf(flowChanges)
                : joinRenamedFlows());
  }

  private boolean isReplacement(GraphNode node) {
    GraphNode oldNode = oldGraph.findNode(node.nodeId());
    return oldNode != null && oldNode.nodeKey() != node.nodeKey();
  }

  /** A renamed node keeps its key, so the removal and the addition of each flow are one change. */
  private List<FlowChange> joinRenamedFlows() {
    Map<List<Long>, FlowChange> changes = new LinkedHashMap<>();
    for (FlowChange change : flowChanges) {
      List<Long> flowId = List.of(change.nodeKey(), change.ingestorKey());
      FlowChange removal = changes.remove(flowId);
      changes.put(
          flowId,
          removal == null
              ? change
              : new FlowChange(
                  change.ingestorKey(),
                  change.ingestorId(),
                  change.nodeKey(),
                  change.nodeId(),
                  removal.oldNode(),
                  change.newNode(),
                  change.inputLogKeys()));
    }
    return List.copyOf(changes.values());
  }

  private void removeNode(String nodeId) {
    Graph.Entry entry = getEntry(nodeId);
    unlinkInputs(entry.node());
    entry.flows().values().forEach(flow -> recordChange(flow, null));
    entries = entries.minus(nodeId);
    nodeIdsByKey = nodeIdsByKey.minus(entry.node().nodeKey());
  }

  private void upsertNode(GraphNode node) {
    Graph.Entry old = entries.get(node.nodeId());
    PSortedMap<Long, Flow> flows = TreePMap.empty();
    if (old != null) {
      unlinkInputs(old.node());
      flows = old.flows();
    }
    entries = entries.plus(node.nodeId(), new Graph.Entry(node, flows));
    nodeIdsByKey = nodeIdsByKey.plus(node.nodeKey(), node.nodeId());
    node.inputs().forEach(edge -> consumers = consumers.add(edge.nodeId(), node.nodeId()));
    upsertedIds.add(node.nodeId());
    pending.put(node, new TreeSet<>());
  }

  private void unlinkInputs(GraphNode node) {
    node.inputs().forEach(edge -> consumers = consumers.remove(edge.nodeId(), node.nodeId()));
  }

  private void updateFlows(GraphNode node, Set<Long> ingestorKeys) {
    PSortedMap<Long, Flow> flows = getEntry(node.nodeId()).flows();
    if (upsertedIds.contains(node.nodeId())) {
      ingestorKeys.addAll(flows.keySet());
      node.inputs().forEach(edge -> ingestorKeys.addAll(getEntry(edge.nodeId()).flows().keySet()));
      if (node.kind() == NodeKind.INGESTOR) {
        ingestorKeys.add(node.nodeKey());
      }
    }
    Map<Long, List<Flow.Link>> linksByIngestor = collectLinks(node, ingestorKeys);
    FlowFactory factory = new FlowFactory(node, overlaps);

    List<Long> changedKeys = new ArrayList<>();
    for (Long ingestorKey : ingestorKeys) {
      Flow oldFlow = flows.get(ingestorKey);
      Flow newFlow = factory.createFlow(linksByIngestor.getOrDefault(ingestorKey, List.of()));
      if (!Objects.equals(getSignature(oldFlow), getSignature(newFlow))) {
        flows = newFlow == null ? flows.minus(ingestorKey) : flows.plus(ingestorKey, newFlow);
        changedKeys.add(ingestorKey);
        recordChange(oldFlow, newFlow);
      }
    }
    if (!changedKeys.isEmpty()) {
      entries = entries.plus(node.nodeId(), new Graph.Entry(node, flows));
      scheduleConsumers(node.nodeId(), changedKeys);
    }
  }

  private Map<Long, List<Flow.Link>> collectLinks(GraphNode node, Set<Long> ingestorKeys) {
    Map<Long, List<Flow.Link>> linksByIngestor = new HashMap<>();
    for (GraphNode.Edge edge : node.inputs()) {
      Map<Long, Flow> sources = getEntry(edge.nodeId()).flows();
      // Iterating over the smaller set keeps a wide fan-in linear.
      for (Long key : sources.size() < ingestorKeys.size() ? sources.keySet() : ingestorKeys) {
        Flow source = sources.get(key);
        if (source != null && ingestorKeys.contains(key)) {
          linksByIngestor
              .computeIfAbsent(key, _ -> new ArrayList<>())
              .add(new Flow.Link(source, edge.route()));
        }
      }
    }
    return linksByIngestor;
  }

  private void scheduleConsumers(String nodeId, Collection<Long> ingestorKeys) {
    for (String consumerId : consumers.get(nodeId)) {
      pending
          .computeIfAbsent(getEntry(consumerId).node(), _ -> new TreeSet<>())
          .addAll(ingestorKeys);
    }
  }

  private void recordChange(@Nullable Flow oldFlow, @Nullable Flow newFlow) {
    flowCount += (newFlow == null ? 0 : 1) - (oldFlow == null ? 0 : 1);
    if (flowCount > maxFlowCount) {
      throw new FlowLimitException();
    }
    Flow flow = Objects.requireNonNull(newFlow == null ? oldFlow : newFlow);
    String nodeId = flow.getNode().nodeId();
    long ingestorKey = flow.getIngestorKey();
    flowChanges.add(Objects.requireNonNull(FlowChange.compareFlows(oldFlow, newFlow)));
    Graph.DeliveryKey oldKey =
        oldFlow == null ? null : findDeliveryKey(oldGraph.findNode(nodeId), ingestorKey);
    Graph.DeliveryKey newKey =
        newFlow == null ? null : findDeliveryKey(getEntry(nodeId).node(), ingestorKey);
    if (oldKey != null && !oldKey.equals(newKey)) {
      emittersByDelivery = emittersByDelivery.remove(oldKey, nodeId);
    }
    if (newKey != null && !newKey.equals(oldKey)) {
      emittersByDelivery = emittersByDelivery.add(newKey, nodeId);
    }
  }

  /** Returns the key of a flow in {@code emittersByDelivery}, or null unless it is an emitter's. */
  private Graph.@Nullable DeliveryKey findDeliveryKey(@Nullable GraphNode node, long ingestorKey) {
    GraphNode.Sink sink = node == null ? null : node.sink();
    return sink == null
        ? null
        : new Graph.DeliveryKey(
            scopesByDestination.computeIfAbsent(sink.destination(), IdSuffixes::getScope),
            ingestorKey);
  }

  private Graph.Entry getEntry(String nodeId) {
    Graph.Entry entry = entries.get(nodeId);
    if (entry == null) {
      throw new IllegalArgumentException("Delta does not match the graph: nodeId=" + nodeId);
    }
    return entry;
  }

  private static @Nullable String getSignature(@Nullable Flow flow) {
    return flow == null ? null : flow.getNode().signature();
  }
}
