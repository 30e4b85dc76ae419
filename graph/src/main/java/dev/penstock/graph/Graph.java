package dev.penstock.graph;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * One valid version of the whole graph. Immutable; versions share their unchanged parts. Flows are
 * a pure function of the nodes, so only nodes are stored and replicated. Every iteration is sorted.
 */
public final class Graph {
  /** The graph without nodes. */
  public static final Graph EMPTY =
      new Graph(
          TreePMap.empty(),
          TreePMap.empty(),
          NameIndex.createEmpty(),
          NameIndex.createEmpty(),
          0,
          TreePMap.empty());

  /** A node and its flows by ingestor key. */
  record Entry(GraphNode node, PSortedMap<Long, Flow> flows) {}

  /**
   * The result of applying a delta.
   *
   * @param flowChanges the flows of removed nodes, then the others with upstream before downstream
   * @param streamChanges the same for {@link #getStreamFlows} and {@link #findStreamRoot}
   */
  public record Transition(
      Graph graph, List<FlowChange> flowChanges, List<FlowChange> streamChanges) {}

  /** One ingestor's records at the sinks in which they must have distinct ids. */
  record DeliveryKey(String scope, long ingestorKey) implements Comparable<DeliveryKey> {

    @Override
    public int compareTo(DeliveryKey other) {
      int order = scope.compareTo(other.scope);
      return order != 0 ? order : Long.compare(ingestorKey, other.ingestorKey);
    }
  }

  /** A persistent multimap to node ids. */
  record NameIndex<K extends Comparable<K>>(PSortedMap<K, PSortedSet<String>> nodeIdsByKey) {
    static <K extends Comparable<K>> NameIndex<K> createEmpty() {
      return new NameIndex<>(TreePMap.<K, PSortedSet<String>>empty());
    }

    PSortedSet<String> get(K key) {
      return nodeIdsByKey.getOrDefault(key, TreePSet.empty());
    }

    NameIndex<K> add(K key, String nodeId) {
      return new NameIndex<>(nodeIdsByKey.plus(key, get(key).plus(nodeId)));
    }

    NameIndex<K> remove(K key, String nodeId) {
      PSortedSet<String> rest = get(key).minus(nodeId);
      return new NameIndex<>(
          rest.isEmpty() ? nodeIdsByKey.minus(key) : nodeIdsByKey.plus(key, rest));
    }
  }

  final PSortedMap<String, Entry> entries;
  final PSortedMap<Long, String> nodeIdsByKey;
  final NameIndex<String> consumers;
  final int flowCount;

  final NameIndex<DeliveryKey> emittersByDelivery;

  /** By node key. */
  final PSortedMap<Long, StreamFlows> streams;

  Graph(
      PSortedMap<String, Entry> entries,
      PSortedMap<Long, String> nodeIdsByKey,
      NameIndex<String> consumers,
      NameIndex<DeliveryKey> emittersByDelivery,
      int flowCount,
      PSortedMap<Long, StreamFlows> streams) {
    this.streams = streams;
    this.flowCount = flowCount;
    this.entries = entries;
    this.nodeIdsByKey = nodeIdsByKey;
    this.consumers = consumers;
    this.emittersByDelivery = emittersByDelivery;
  }

  /** Applies a planned delta. It compiles nothing, and its cost follows the flows in scope. */
  public Transition apply(GraphDelta delta) {
    return new GraphUpdate(this, Integer.MAX_VALUE).apply(delta);
  }

  /** Returns a snapshot: the delta that turns {@link #EMPTY} into this graph. */
  public GraphDelta toDelta() {
    return new GraphDelta(getNodes(), List.of());
  }

  public @Nullable GraphNode findNode(String nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null ? null : entry.node();
  }

  public @Nullable GraphNode findNodeByKey(long nodeKey) {
    String nodeId = nodeIdsByKey.get(nodeKey);
    return nodeId == null ? null : findNode(nodeId);
  }

  GraphNode getNode(String nodeId) {
    return Objects.requireNonNull(findNode(nodeId), nodeId);
  }

  GraphNode getNodeByKey(long nodeKey) {
    return Objects.requireNonNull(findNodeByKey(nodeKey));
  }

  /** Returns all nodes, sorted by id. */
  public List<GraphNode> getNodes() {
    return entries.values().stream().map(Entry::node).toList();
  }

  /**
   * Returns the key of each repartitioned node by its {@link GraphNode#formerKeys}. Scans all
   * nodes.
   */
  public Map<Long, Long> mapFormerKeys() {
    Map<Long, Long> keys = new HashMap<>();
    entries
        .values()
        .forEach(
            entry -> entry.node.formerKeys().forEach(key -> keys.put(key, entry.node.nodeKey())));
    return keys;
  }

  /** Returns the versions of all nodes that an ingestor reaches, each after its inputs. */
  public List<FlowNode> listFlowNodes(long ingestorKey) {
    return getNodes().stream()
        .sorted(Comparator.comparingInt(GraphNode::depth))
        .flatMap(node -> Stream.ofNullable(getFlows(node.nodeId()).get(ingestorKey)))
        .map(Flow::getNode)
        .toList();
  }

  public int getNodeCount() {
    return entries.size();
  }

  /** Returns the ids of the nodes that have {@code nodeId} as an input. */
  public Set<String> getConsumerIds(String nodeId) {
    return consumers.get(nodeId);
  }

  @Nullable Flow findFlow(long nodeKey, long ingestorKey) {
    String nodeId = nodeIdsByKey.get(nodeKey);
    return nodeId == null ? null : getFlows(nodeId).get(ingestorKey);
  }

  /** Returns the flows through a node by ingestor key; none if the node does not exist. */
  public Map<Long, Flow> getFlows(String nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null ? TreePMap.empty() : entry.flows();
  }

  /**
   * Returns the flows that the node's tasks execute, by stream key. A stream starts at an ingestor,
   * or at a junction with a {@code window} or a {@code sort}.
   */
  public Map<Long, Flow> getStreamFlows(String nodeId) {
    GraphNode node = findNode(nodeId);
    return node == null ? Map.of() : getExecutedFlows(node.nodeKey()).inputs();
  }

  /**
   * Returns the number of the node's logs or, if it owns none, the partitions of its widest stream.
   */
  public int countInstances(GraphNode node) {
    return countInstances(node, key -> getNodeByKey(key).partitionCount());
  }

  /** {@code partitionCounts} replaces {@link GraphNode#partitionCount}, by node key. */
  int countInstances(GraphNode node, LongToIntFunction partitionCounts) {
    Set<Long> keys =
        node.ownsLog() ? Set.of(node.nodeKey()) : getStreamFlows(node.nodeId()).keySet();
    return keys.stream().mapToInt(partitionCounts::applyAsInt).max().orElse(1);
  }

  /** Returns the flow at which a junction's own stream starts, or null if it has none. */
  public @Nullable Flow findStreamRoot(String nodeId) {
    GraphNode node = findNode(nodeId);
    return node == null ? null : getExecutedFlows(node.nodeKey()).root();
  }

  /** Returns whether the node exists, and is a junction with a {@code window} or a {@code sort}. */
  public boolean startsStream(long nodeKey) {
    StreamFlows flows = streams.get(nodeKey);
    return flows != null && flows.root() != null;
  }

  public List<GraphNode> listHoldingJunctions() {
    return streams.entrySet().stream()
        .filter(entry -> entry.getValue().root() != null)
        .map(entry -> getNodeByKey(entry.getKey()))
        .toList();
  }

  StreamFlows getExecutedFlows(long nodeKey) {
    StreamFlows flows = streams.get(nodeKey);
    return flows != null
        ? flows
        : new StreamFlows(getFlows(nodeIdsByKey.getOrDefault(nodeKey, "")), null);
  }

  Graph withStreams(PSortedMap<Long, StreamFlows> newStreams) {
    return new Graph(entries, nodeIdsByKey, consumers, emittersByDelivery, flowCount, newStreams);
  }
}
