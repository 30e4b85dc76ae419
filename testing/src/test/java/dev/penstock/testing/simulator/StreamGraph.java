package dev.penstock.testing.simulator;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.penstock.testing.simulator.NodeSpec.Input;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One revision of the graph of a {@link StreamRun}, and the paths that records take in it. */
final class StreamGraph {
  static final int METER_COUNT = 6;

  /** Starts the name of a keyed relay in {@link #getHolderPaths}. */
  static final String RELAY_PREFIX = "relay";

  /** The readings that no filter or route tells apart. */
  record RecordClass(int ingestorIndex, int meter, boolean hasEvenTime) {}

  final NavigableMap<Integer, StreamNode> nodes = new TreeMap<>();

  private final Map<RecordClass, Map<String, List<List<String>>>> holdersByClass = new HashMap<>();

  StreamGraph(Collection<StreamNode> nodes) {
    nodes.forEach(node -> this.nodes.put(node.index(), node));
  }

  List<StreamNode> findNodes(Predicate<StreamNode> filter) {
    return nodes.values().stream().filter(filter).toList();
  }

  List<Integer> listIngestorIndexes() {
    return findNodes(node -> node.kind() == StreamNode.Kind.INGESTOR).stream()
        .map(StreamNode::index)
        .toList();
  }

  static List<RecordClass> listClasses(Collection<Integer> ingestorIndexes, int meter) {
    return ingestorIndexes.stream()
        .flatMap(index ->
            Stream.of(new RecordClass(index, meter, true), new RecordClass(index, meter, false)))
        .toList();
  }

  /** Returns the nodes that accept {@code records} from the output of {@code source}. */
  List<StreamNode> findConsumers(StreamNode source, RecordClass records) {
    String route =
        source.logic().route().selects(records) ? NodeSpec.SELECTED_ROUTE : NodeSpec.DEFAULT_ROUTE;
    List<StreamNode> consumers = new ArrayList<>();
    for (StreamNode node : nodes.values()) {
      for (Input input : node.inputs()) {
        if (input.index() == source.index()
            && input.accepts(route)
            && node.logic().filter().selects(records)) {
          consumers.add(node);
        }
      }
    }
    return consumers;
  }

  /** Returns, by destination, the holding steps on each path that {@code records} take to it. */
  Map<String, List<List<String>>> getHolderPaths(RecordClass records) {
    return holdersByClass.computeIfAbsent(
        records,
        _ -> {
          Map<String, List<List<String>>> paths = new TreeMap<>();
          collectPaths(nodes.get(records.ingestorIndex), records, List.of(), paths);
          return paths;
        });
  }

  private void collectPaths(
      StreamNode node,
      RecordClass records,
      List<String> upstreamHolders,
      Map<String, List<List<String>>> paths) {
    List<String> holders = new ArrayList<>(upstreamHolders);
    for (String destination : node.listDestinations()) {
      paths.computeIfAbsent(destination, _ -> new ArrayList<>()).add(List.copyOf(holders));
      if (destination.equals(node.getHolderName())) {
        holders.add(destination);
      }
    }
    if (node.isKeyedRelay()) {
      holders.add(RELAY_PREFIX + node.index());
    }
    findConsumers(node, records).forEach(next -> collectPaths(next, records, holders, paths));
  }

  /** Returns whether {@code classes} reach {@code destination} through different holding steps. */
  boolean hasMixedPaths(List<RecordClass> classes, String destination) {
    return classes.stream()
            .flatMap(
                records -> getHolderPaths(records).getOrDefault(destination, List.of()).stream())
            .distinct()
            .count()
        > 1;
  }

  /** Returns whether edges lead from {@code sourceIndex} to {@code node}, which is another node. */
  boolean isUpstream(int sourceIndex, StreamNode node) {
    return node.inputs().stream()
        .anyMatch(input ->
            input.index() == sourceIndex || isUpstream(sourceIndex, nodes.get(input.index())));
  }

  /** Returns the most holding steps on a path that ends with {@code node}. */
  int countHoldersInRow(StreamNode node) {
    return (node.hasHolder() ? 1 : 0)
        + node.inputs().stream()
            .mapToInt(input -> countHoldersInRow(nodes.get(input.index())))
            .max()
            .orElse(0);
  }

  boolean hasCycle() {
    MutableGraph<Integer> edges = GraphBuilder.directed().allowsSelfLoops(true).build();
    nodes.forEach(
        (index, node) -> node.inputs().forEach(input -> edges.putEdge(input.index(), index)));
    return Graphs.hasCycle(edges);
  }

  List<StreamNode> findDownstream(int sourceIndex) {
    return findNodes(node -> isUpstream(sourceIndex, node));
  }

  /** Returns the sinks and stateful steps to which edges lead from {@code sourceIndex}. */
  Set<String> findDestinations(int sourceIndex) {
    return findDownstream(sourceIndex).stream()
        .flatMap(node -> node.listDestinations().stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether edges lead from an ingestor to {@code destination} around a node. */
  boolean hasBypass(int nodeIndex, String destination) {
    StreamGraph bypasses = new StreamGraph(nodes.values());
    bypasses.nodes.computeIfPresent(nodeIndex, (_, node) -> node.withInputs(List.of()));
    return listIngestorIndexes().stream()
        .anyMatch(index -> bypasses.findDestinations(index).contains(destination));
  }

  /** Returns whether {@code sortIndex} is a sort, and edges lead from it to {@code destination}. */
  boolean hasSortBefore(int sortIndex, String destination) {
    StreamNode sort = nodes.get(sortIndex);
    return sort != null
        && sort.hasSort()
        && (sort.listDestinations().contains(destination)
            || findDestinations(sortIndex).contains(destination));
  }

  /** Returns all that an ingestor's records pass up to a node's output; empty without a flow. */
  List<Object> describeFlow(int ingestorIndex, int nodeIndex) {
    StreamNode node = nodes.get(nodeIndex);
    List<Object> parts = new ArrayList<>();
    if (node != null && (nodeIndex == ingestorIndex || isUpstream(ingestorIndex, node))) {
      // Another partition count of a relay is no edit of its flows.
      parts.add((node.isKeyedRelay() ? node.withSink(0) : node).withInputs(List.of()));
      for (Input input : node.inputs()) {
        List<Object> upstream = describeFlow(ingestorIndex, input.index());
        if (!upstream.isEmpty()) {
          parts.add(List.of(input, upstream));
        }
      }
    }
    return parts;
  }

  /** Returns the nodes that differ from those of {@code base}, with null for a deleted one. */
  Map<Integer, StreamNode> findEdits(StreamGraph base) {
    Map<Integer, StreamNode> edits = new TreeMap<>();
    Stream.concat(base.nodes.keySet().stream(), nodes.keySet().stream())
        .filter(index -> !Objects.equals(base.nodes.get(index), nodes.get(index)))
        .forEach(index -> edits.put(index, nodes.get(index)));
    return edits;
  }
}
