package dev.penstock.graph;

import dev.penstock.core.connector.SinkAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ids distinct where two emitters can deliver one record to one destination. Only a flow that
 * is in scope anyway gets a suffix, and it keeps the suffix while it delivers to that destination.
 */
final class SharedDestinations {
  private final Graph oldGraph;
  private final Graph graph;
  private final OverlapAnalysis overlaps = new OverlapAnalysis();
  private final Map<String, GraphNode> amendedNodes = new TreeMap<>();

  private SharedDestinations(Graph oldGraph, Graph graph) {
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /** Returns {@code delta} with the suffixes that it needs; the same instance if it has them. */
  static GraphDelta assignSuffixes(Graph oldGraph, GraphDelta delta, Graph.Transition transition) {
    SharedDestinations destinations = new SharedDestinations(oldGraph, transition.graph());
    Map<Graph.DeliveryKey, Map<String, FlowChange>> changesByDelivery = new TreeMap<>();
    Map<String, String> scopesByDestination = new HashMap<>();
    for (FlowChange change : transition.flowChanges()) {
      FlowNode node = change.newNode();
      if (node == null) {
        destinations.setSuffixed(change.nodeKey(), change.ingestorKey(), false);
      } else if (node.destination() != null) {
        Graph.DeliveryKey key =
            new Graph.DeliveryKey(
                scopesByDestination.computeIfAbsent(
                    node.destination(), Graph.DeliveryKey::getScope),
                change.ingestorKey());
        if (transition.graph().unsuffixedEmitters.get(key).size() > 1) {
          changesByDelivery.computeIfAbsent(key, _ -> new HashMap<>()).put(change.nodeId(), change);
        }
      }
    }
    changesByDelivery.forEach(destinations::resolveDelivery);
    return delta.withUpserts(destinations.amendedNodes.values());
  }

  /** Lets unchanged flows keep their plain ids first, then earlier deliverers, then the others. */
  private void resolveDelivery(Graph.DeliveryKey deliveryKey, Map<String, FlowChange> changes) {
    long ingestorKey = deliveryKey.ingestorKey();
    Set<String> earlierIds = oldGraph.unsuffixedEmitters.get(deliveryKey);
    List<String> emitterIds = new ArrayList<>(graph.unsuffixedEmitters.get(deliveryKey));
    emitterIds.sort(
        Comparator.comparingInt(
            id -> !changes.containsKey(id) ? 0 : earlierIds.contains(id) ? 1 : 2));
    List<Flow> unsuffixed = new ArrayList<>();
    for (String emitterId : emitterIds) {
      Flow flow = Objects.requireNonNull(graph.getFlows(emitterId).get(ingestorKey));
      if (changes.containsKey(emitterId)
          && unsuffixed.stream()
              .anyMatch(
                  other -> overlaps.canReachBoth(flow, other) && !areEarlierMirrors(flow, other))) {
        setSuffixed(flow.getNode().nodeKey(), ingestorKey, true);
      } else {
        unsuffixed.add(flow);
      }
    }
  }

  /**
   * Returns whether both have been delivering the same records with plain ids to topics of one name
   * that share no broker. Release 0.2.0 planned that, and a suffix would change their ids.
   */
  private boolean areEarlierMirrors(Flow first, Flow second) {
    Flow oldFirst = findPlainOldFlow(first);
    Flow oldSecond = findPlainOldFlow(second);
    return oldFirst != null
        && oldSecond != null
        && !parseAddress(first).isSameSink(parseAddress(second))
        && overlaps.canReachBoth(oldFirst, oldSecond);
  }

  /**
   * Returns the version of {@code flow} before the change, if it had plain ids at the same
   * destination.
   */
  private @Nullable Flow findPlainOldFlow(Flow flow) {
    GraphNode node = oldGraph.findNodeByKey(flow.getNode().nodeKey());
    GraphNode.Sink sink = node == null ? null : node.sink();
    return node != null
            && sink != null
            && sink.destination().equals(flow.getNode().destination())
            && !sink.suffixedIngestorKeys().contains(flow.getIngestorKey())
        ? oldGraph.getFlows(node.nodeId()).get(flow.getIngestorKey())
        : null;
  }

  private static SinkAddress parseAddress(Flow emitter) {
    return SinkAddress.parseDestination(Objects.requireNonNull(emitter.getNode().destination()));
  }

  private void setSuffixed(long nodeKey, long ingestorKey, boolean suffixed) {
    GraphNode planned = graph.findNodeByKey(nodeKey);
    if (planned == null) {
      return;
    }
    GraphNode node = amendedNodes.getOrDefault(planned.nodeId(), planned);
    GraphNode.Sink sink = node.sink();
    if (sink == null) {
      return;
    }
    Set<Long> keys = new TreeSet<>(sink.suffixedIngestorKeys());
    if (suffixed ? keys.add(ingestorKey) : keys.remove(ingestorKey)) {
      amendedNodes.put(
          node.nodeId(),
          node.withSink(
              new GraphNode.Sink(sink.sinkJson(), sink.destination(), List.copyOf(keys))));
    }
  }
}
