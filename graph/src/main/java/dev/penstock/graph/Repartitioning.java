package dev.penstock.graph;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;

/**
 * Gives a new key to each log owner whose partition count a change alters. The planner first
 * decides everything else on a graph with the old keys and counts, so that a new count ends no
 * state and splits no window. Used once.
 */
final class Repartitioning {
  private final Graph oldGraph;
  private final ToLongFunction<String> keyAllocator;

  /** The nodes whose {@code partitions} the change edits, by key. */
  private final Map<Long, GraphNode> editedNodes = new TreeMap<>();

  /** {@code keyAllocator} returns an unused key for a node id. */
  Repartitioning(Graph oldGraph, ToLongFunction<String> keyAllocator) {
    this.oldGraph = oldGraph;
    this.keyAllocator = keyAllocator;
  }

  /** Returns {@code delta} with the old partition count of each node that keeps its key. */
  GraphDelta deferCounts(GraphDelta delta) {
    List<GraphNode> deferred = new ArrayList<>();
    for (GraphNode node : delta.upserts()) {
      GraphNode old = oldGraph.findNodeByKey(node.nodeKey());
      if (old != null && old.partitionCount() != node.partitionCount()) {
        editedNodes.put(node.nodeKey(), node);
        GraphNode logicSource = readOtherLogic(old).equals(readOtherLogic(node)) ? old : node;
        deferred.add(
            node.withPartitions(node.nodeKey(), old.partitionCount(), logicSource.logicJson()));
      }
    }
    return delta.withUpserts(deferred);
  }

  /** Returns the nodes of {@code transition} that must be stored again for their new counts. */
  Collection<GraphNode> applyCounts(Graph.Transition transition) {
    Graph graph = transition.graph();
    Map<String, GraphNode> nodesById = new TreeMap<>();
    Map<Long, Long> newKeys = new HashMap<>();
    editedNodes.forEach((key, edited) -> {
      newKeys.put(key, keyAllocator.applyAsLong(edited.nodeId()));
      nodesById.put(
          edited.nodeId(),
          graph
              .getNodeByKey(key)
              .withPartitions(newKeys.get(key), edited.partitionCount(), edited.logicJson()));
    });
    for (String nodeId :
        Traverser.<String>forGraph(graph::getConsumerIds)
            .breadthFirst(List.copyOf(nodesById.keySet()))) {
      GraphNode node = nodesById.getOrDefault(nodeId, graph.getNode(nodeId));
      GraphNode updated = replaceIngestorKeys(node, newKeys);
      if (!updated.equals(node)) {
        nodesById.put(nodeId, updated);
      }
    }
    return nodesById.values();
  }

  /** The stored logic of an earlier release can lack properties that the definition has. */
  private static JsonNode readOtherLogic(GraphNode node) {
    NodeDefinition definition =
        DefinitionParser.parse(node.nodeId(), node.definitionJson(), new ArrayList<>());
    return GraphJson.MAPPER
        .readTree(definition == null ? node.logicJson() : definition.logicJson())
        .asObject()
        .without("partitions");
  }

  /** Id suffixes are stored by ingestor key. */
  private static GraphNode replaceIngestorKeys(GraphNode node, Map<Long, Long> newKeys) {
    GraphNode updated = node;
    IdSuffixes suffixes = node.idSuffixes();
    if (suffixes != null) {
      Map<Long, FlowSuffixes> byIngestor = new TreeMap<>();
      suffixes
          .byIngestor()
          .forEach((key, value) -> byIngestor.put(newKeys.getOrDefault(key, key), value));
      updated = updated.withIdSuffixes(new IdSuffixes(suffixes.declared(), byIngestor));
    }
    GraphNode.Sink sink = node.sink();
    return sink == null
        ? updated
        : updated.withSink(
            new GraphNode.Sink(
                sink.sinkJson(),
                sink.destination(),
                sink.suffixedIngestorKeys().stream()
                    .map(key -> newKeys.getOrDefault(key, key))
                    .toList()));
  }
}
