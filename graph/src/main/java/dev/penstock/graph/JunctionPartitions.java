package dev.penstock.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides into how many logs each stateful junction of one change divides its state. Instance i
 * runs the partitions whose index modulo that count is i, so the count must divide the partition
 * count of the only ingestor upstream. Behind a keyed relay, instance i has the keys of its log i
 * instead. Used once, on nodes whose inputs are resolved.
 */
final class JunctionPartitions {
  static final int MAX_COUNT = 64;

  /** A node's logs, as in {@link GraphNode}. */
  record Layout(int partitionCount, boolean keyPartitioned) {
    static final Layout SINGLE = new Layout(1, false);

    static Layout of(GraphNode node) {
      return new Layout(node.partitionCount(), node.keyPartitioned());
    }
  }

  private final Graph oldGraph;
  private final Map<String, GraphNode> upserts;
  private final Map<String, Optional<GraphNode>> soleSourcesByNode = new HashMap<>();

  JunctionPartitions(Graph oldGraph, Map<String, GraphNode> upserts) {
    this.oldGraph = oldGraph;
    this.upserts = upserts;
  }

  /**
   * Returns the logs of a junction with the state {@code layouts}. One that has a single log keeps
   * it until it gets a new ingestor or keyed relay, so that no other edit moves its state.
   *
   * @param old the version whose identity the junction keeps
   */
  Layout selectLayout(
      List<GraphNode.Edge> inputs, Map<String, String> layouts, @Nullable GraphNode old) {
    // Its entries are not keyed by the records' key, so any partition can need any of them.
    if (layouts.keySet().stream().anyMatch(name -> name.startsWith("deduplicate"))) {
      return Layout.SINGLE;
    }
    GraphNode source = findSoleSource(inputs);
    if (source == null
        || (old != null
            && old.partitionCount() == 1
            && oldGraph.findNodeByKey(source.nodeKey()) != null)) {
      return Layout.SINGLE;
    }
    if (source.kind() == NodeKind.RELAY) {
      return Layout.of(source);
    }
    int count = Math.min(MAX_COUNT, source.partitionCount());
    while (source.partitionCount() % count != 0) {
      count--;
    }
    return new Layout(count, false);
  }

  /** Returns whether the change gives the unedited {@code node} another layout. */
  boolean changesCount(GraphNode node) {
    return node.state() != null
        && !selectLayout(node.inputs(), node.state().layouts(), node).equals(Layout.of(node));
  }

  /**
   * Returns the ingestor or keyed relay whose partitions divide the keys of all {@code inputs}, if
   * any does.
   */
  private @Nullable GraphNode findSoleSource(List<GraphNode.Edge> inputs) {
    GraphNode sole = null;
    for (GraphNode.Edge input : inputs) {
      GraphNode source = findSoleSource(input.nodeId());
      if (source == null || (sole != null && sole.nodeKey() != source.nodeKey())) {
        return null;
      }
      sole = source;
    }
    return sole;
  }

  private @Nullable GraphNode findSoleSource(String nodeId) {
    // The placeholder ends a cycle, for which the change is refused.
    Optional<GraphNode> known = soleSourcesByNode.putIfAbsent(nodeId, Optional.empty());
    if (known != null) {
      return known.orElse(null);
    }
    GraphNode node = upserts.getOrDefault(nodeId, oldGraph.findNode(nodeId));
    if (node == null) {
      return null;
    }
    GraphNode source =
        node.kind() == NodeKind.INGESTOR || RelayKeys.isKeyedRelay(node)
            ? node
            : findSoleSource(node.inputs());
    if (source != null && source.keyPartitioned() && node.ownsLog() && !node.keyPartitioned()) {
      // This node's only log has the keys of all of the relay's.
      source = null;
    }
    soleSourcesByNode.put(nodeId, Optional.ofNullable(source));
    return source;
  }
}
