package dev.penstock.graph;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Gives a new key to each log owner whose partition count a change alters, and to each re-keyed
 * sort. The planner first decides everything else on a graph with the old keys and counts, so that
 * a new count ends no state and splits no window. Used once.
 */
final class Repartitioning {
  private final Graph oldGraph;
  private final Renames renames;
  private final ToLongBiFunction<String, Long> keyAllocator;

  /** The nodes that get another count, by their key before this pass. */
  private final Map<Long, GraphNode> editedNodes = new TreeMap<>();

  /** The new key of each of those nodes that the old graph has. */
  private final Map<Long, Long> newKeys = new HashMap<>();

  private final List<PlanSummary.Instances> instances = new ArrayList<>();

  /** {@code keyAllocator} returns an unused key for a node id. */
  Repartitioning(Graph oldGraph, Renames renames, ToLongBiFunction<String, Long> keyAllocator) {
    this.renames = renames;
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
    listAffectedNodes(transition).forEach(node -> selectCount(graph, node));
    editedNodes.forEach((key, edited) -> {
      if (oldGraph.findNodeByKey(key) != null) {
        newKeys.put(key, keyAllocator.applyAsLong(edited.nodeId(), key));
      }
      nodesById.put(
          edited.nodeId(),
          graph
              .getNodeByKey(key)
              .withPartitions(getNewKey(key), edited.partitionCount(), edited.logicJson()));
    });
    for (String nodeId :
        Traverser.<String>forGraph(graph::getConsumerIds)
            .breadthFirst(List.copyOf(nodesById.keySet()))) {
      GraphNode node = nodesById.getOrDefault(nodeId, graph.getNode(nodeId));
      GraphNode updated = replaceNodeKeys(node, newKeys);
      if (!updated.equals(node)) {
        nodesById.put(nodeId, updated);
      }
    }
    return nodesById.values();
  }

  /** Returns the key that {@link #applyCounts} has given to a node. */
  long getNewKey(long key) {
    return newKeys.getOrDefault(key, key);
  }

  /** Returns {@link PlanSummary#instances}, after {@link #applyCounts}. */
  List<PlanSummary.Instances> listInstances() {
    return instances.stream().sorted(Comparator.comparing(PlanSummary.Instances::node)).toList();
  }

  /** Returns the nodes in scope, upstream before downstream. */
  private Set<GraphNode> listAffectedNodes(Graph.Transition transition) {
    Graph graph = transition.graph();
    Set<GraphNode> nodes =
        new TreeSet<>(Comparator.comparingInt(GraphNode::depth).thenComparing(GraphNode::nodeId));
    transition.streamChanges().stream()
        .filter(change ->
            change.oldNode() == null || change.newNode() == null || change.newNode().ownsLog())
        .flatMap(change -> Stream.ofNullable(graph.findNodeByKey(change.nodeKey())))
        .forEach(nodes::add);
    Traverser.<String>forGraph(graph::getConsumerIds)
        .breadthFirst(editedNodes.values().stream().map(GraphNode::nodeId).toList())
        .forEach(nodeId -> nodes.add(graph.getNode(nodeId)));
    return nodes;
  }

  private void selectCount(Graph graph, GraphNode node) {
    GraphNode old = oldGraph.findNodeByKey(node.nodeKey());
    int oldCount = old == null ? 0 : oldGraph.countInstances(old);
    LongToIntFunction counts =
        key -> editedNodes.getOrDefault(key, graph.getNodeByKey(key)).partitionCount();
    LogCounts.Choice choice = new LogCounts.Choice(graph.countInstances(node, counts), null);
    boolean isFree = false;
    if (LogCounts.followsInputs(node)) {
      choice = LogCounts.selectCount(graph, node, counts);
      boolean isRekeyed = old != null && isRekeyedSort(graph, node, old);
      isFree = old == null || isRekeyed || hasNewPartitions(graph, node, old);
      // A new key prevents a reprocessing of the backlog, so other edits move no state needlessly.
      if (!isFree && choice.count() % oldCount == 0) {
        return;
      }
      if (isRekeyed || choice.count() != node.partitionCount()) {
        editedNodes.put(
            node.nodeKey(), node.withPartitions(node.nodeKey(), choice.count(), node.logicJson()));
      }
    }
    if (isFree || choice.count() != Math.max(1, oldCount)) {
      instances.add(
          new PlanSummary.Instances(node.nodeId(), oldCount, choice.count(), choice.reason()));
    }
  }

  /**
   * Another key moves an ingestor's records between the partitions of a sort. It then needs a new
   * stream, for which its consumers wait until the old one has ended.
   */
  private boolean isRekeyedSort(Graph graph, GraphNode node, GraphNode old) {
    return node.getLogic().hasSort()
        && old.getLogic().hasSort()
        && RelayKeys.changesKeys(oldGraph, old, graph, node, renames);
  }

  /** Returns whether the change repartitions or deletes the start of an input stream. */
  private boolean hasNewPartitions(Graph graph, GraphNode node, GraphNode old) {
    return graph.getStreamFlows(node.nodeId()).keySet().stream()
            .anyMatch(key -> editedNodes.containsKey(key) && oldGraph.findNodeByKey(key) != null)
        || oldGraph.getStreamFlows(old.nodeId()).keySet().stream()
            .anyMatch(key -> graph.findNodeByKey(key) == null);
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

  /** Id suffixes are stored by the keys of ingestors and inputs. */
  private static GraphNode replaceNodeKeys(GraphNode node, Map<Long, Long> newKeys) {
    GraphNode updated = node;
    IdSuffixes suffixes = node.idSuffixes();
    if (suffixes != null) {
      Map<Long, FlowSuffixes> byIngestor = new TreeMap<>();
      suffixes
          .byIngestor()
          .forEach((key, value) ->
              byIngestor.put(newKeys.getOrDefault(key, key), value.replaceNodeKeys(newKeys)));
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
