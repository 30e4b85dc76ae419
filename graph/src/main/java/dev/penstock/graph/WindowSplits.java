package dev.penstock.graph;

import static dev.penstock.graph.Destinations.hashDestination;
import static dev.penstock.graph.Destinations.hashDestinations;
import static dev.penstock.graph.Destinations.listSystemKeys;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which junctions' open windows a change splits: those in scope, those that an emitter or a
 * stateful step leaves, and those that a destination joins which has had records of the same
 * ingestor. An edit on the way to a destination with another path can do either for some keys.
 */
final class WindowSplits {
  private static final int MAX_FORMER_DESTINATION_COUNT = 1024;

  private final Graph oldGraph;

  /** {@code oldGraph} with the new sinks of the emitters whose backlog the change redirects. */
  private final Graph redirectedGraph;

  private final Graph graph;
  private final Map<Set<Long>, Reach> reachesByIngestors = new HashMap<>();

  /** The hashes of the sinks and states of which any node is in scope. */
  private final Set<Long> hashesInScope = new HashSet<>();

  /** The hash of each sink whose backlog the change redirects, and that of the new sink. */
  private final SetMultimap<Long, Long> redirectedHashes = HashMultimap.create();

  private final Set<Long> splitKeys = new HashSet<>();
  private final Map<Long, List<String>> reroutedIdsByKey = new TreeMap<>();
  private final Map<Long, GraphNode> amendedNodesByKey = new LinkedHashMap<>();

  /**
   * The hashes of the destinations that some ingestors reach in the old graph, and of those that
   * end.
   */
  private record Reach(Set<Long> oldHashes, Set<Long> endedHashes, boolean endsWindow) {}

  private final List<FlowChange> flowChanges;

  /** The nodes with another flow by stream. Reordered inputs can change only those by ingestor. */
  private final Set<Long> changedStreamKeys;

  /**
   * Decides the splits of {@code transition}.
   *
   * @param isKept tests whether the open windows of a junction of the new graph stay open
   * @param hasSameRecords tests whether a flow is in scope only for a rename
   */
  WindowSplits(
      Graph oldGraph,
      Graph redirectedGraph,
      Graph.Transition transition,
      Predicate<GraphNode> isKept,
      Predicate<FlowChange> hasSameRecords) {
    this.oldGraph = oldGraph;
    this.redirectedGraph = redirectedGraph;
    graph = transition.graph();
    flowChanges = transition.flowChanges();
    changedStreamKeys =
        transition.streamChanges().stream().map(FlowChange::nodeKey).collect(Collectors.toSet());
    Set<Long> ingestorKeys = new HashSet<>();
    Set<Long> keysWithChanges = new HashSet<>();
    Set<Long> keysInScope = new HashSet<>();
    for (FlowChange change : flowChanges) {
      ingestorKeys.add(change.ingestorKey());
      if (!oldGraph.streams.isEmpty() && keysWithChanges.add(change.nodeKey())) {
        Stream.of(oldGraph, graph)
            .flatMap(version -> Stream.ofNullable(version.findNodeByKey(change.nodeKey())))
            .filter(Destinations::isDestination)
            .forEach(node -> hashesInScope.add(hashDestination(node)));
        GraphNode old = oldGraph.findNodeByKey(change.nodeKey());
        if (old != null
            && !Objects.equals(old.sink(), redirectedGraph.getNodeByKey(old.nodeKey()).sink())) {
          redirectedHashes.put(
              hashDestination(old), hashDestination(redirectedGraph.getNodeByKey(old.nodeKey())));
        }
      }
      if (oldGraph.startsStream(change.nodeKey()) && !hasSameRecords.test(change)) {
        keysInScope.add(change.nodeKey());
      }
    }
    for (GraphNode old : oldGraph.listHoldingJunctions()) {
      if (old.getLogic().hasWindow()
          && !Collections.disjoint(oldGraph.getFlows(old.nodeId()).keySet(), ingestorKeys)) {
        decideJunction(old, keysInScope.contains(old.nodeKey()), isKept);
      } else if (old.getLogic().hasWindow() && !redirectedHashes.isEmpty()) {
        GraphNode node = graph.findNodeByKey(old.nodeKey());
        if (node != null && node.state() != null) {
          amendNode(
              node,
              node.state().splitCount(),
              followRedirects(node.state().formerDestinationHashes()),
              false);
        }
      }
    }
    for (GraphNode node : graph.listHoldingJunctions()) {
      if (node.getLogic().hasWindow()
          && !Collections.disjoint(graph.getFlows(node.nodeId()).keySet(), ingestorKeys)) {
        propagateFormerDestinations(node);
      }
    }
  }

  boolean isSplit(long nodeKey) {
    return splitKeys.contains(nodeKey);
  }

  /** Returns the nodes whose sink or state leaves or joins the junction. */
  List<String> getReroutedIds(long nodeKey) {
    return reroutedIdsByKey.getOrDefault(nodeKey, List.of());
  }

  /** Returns the junctions whose {@link GraphNode.State} must record the outcome. */
  List<GraphNode> getAmendedNodes() {
    return List.copyOf(amendedNodesByKey.values());
  }

  private void decideJunction(GraphNode old, boolean isInScope, Predicate<GraphNode> isKept) {
    GraphNode node = graph.findNodeByKey(old.nodeKey());
    if (node == null || !node.getLogic().hasWindow()) {
      splitKeys.add(old.nodeKey());
      return;
    }
    List<GraphNode> before = findDestinations(oldGraph, old);
    List<GraphNode> after = findDestinations(graph, node);
    List<GraphNode> leaving = findLeaving(findDestinations(redirectedGraph, old), after);
    before.stream().filter(this::losesStatefulStep).forEach(leaving::add);
    List<GraphNode> joining =
        after.stream()
            .filter(Destinations.matchAny(before, Destinations::listSystemKeys).negate())
            .toList();
    GraphNode.State state = Objects.requireNonNull(node.state());
    Set<Long> formerHashes = followRedirects(state.formerDestinationHashes());
    Reach reach =
        reachesByIngestors.computeIfAbsent(
            oldGraph.getFlows(old.nodeId()).keySet(), this::findReach);
    Set<Long> usedHashes = Sets.union(reach.oldHashes, Set.copyOf(state.formerDestinationHashes()));
    // The junction's own sink does not join by being redirected.
    Set<Long> redirectTargetHashes =
        followRedirects(
            Sets.difference(
                Sets.intersection(redirectedHashes.keySet(), usedHashes),
                hashDestinations(before)));
    boolean movesRecords =
        joining.stream()
            .map(Destinations::hashDestination)
            .anyMatch(hash ->
                usedHashes.contains(hash)
                    || redirectTargetHashes.contains(hash)
                    || formerHashes.size() >= MAX_FORMER_DESTINATION_COUNT);
    if (!Collections.disjoint(reach.endedHashes, hashDestinations(before))
        || !Collections.disjoint(
            hashesInScope, Sets.union(hashDestinations(before), hashDestinations(after)))) {
      Set<Long> oldBypassed = findBypassed(oldGraph, old, before);
      oldBypassed.addAll(
          findBypassed(redirectedGraph, old, findDestinations(redirectedGraph, old)));
      formerHashes.addAll(oldBypassed);
      Set<Long> bypassed = Sets.union(formerHashes, findBypassed(graph, node, after));
      movesRecords |=
          !bypassed.isEmpty() && !Collections.disjoint(bypassed, findEditedPaths(old, node));
    }
    long splitCount = state.splitCount();
    if (!isKept.test(node) && (isInScope || !leaving.isEmpty() || movesRecords)) {
      splitKeys.add(old.nodeKey());
      formerHashes.clear();
      // The count gives the junction's stream a barrier, and puts its consumers in scope.
      splitCount += isInScope && changedStreamKeys.contains(old.nodeKey()) ? 0 : 1;
    } else {
      formerHashes.addAll(Sets.difference(reach.endedHashes, hashDestinations(before)));
    }
    reroutedIdsByKey.put(
        old.nodeKey(),
        Sets.union(Set.copyOf(leaving), Set.copyOf(joining)).stream()
            .map(GraphNode::nodeId)
            .distinct()
            .sorted()
            .toList());
    amendNode(node, splitCount, formerHashes, reach.endsWindow);
  }

  /**
   * A later window receives the records that {@code junction} holds, also if it is new or split.
   */
  private void propagateFormerDestinations(GraphNode junction) {
    List<Long> hashes = getAmendedState(junction).formerDestinationHashes();
    if (hashes.isEmpty()) {
      return;
    }
    for (GraphNode later : findDestinations(graph, junction)) {
      if (later.getLogic().hasWindow()) {
        GraphNode.State state = getAmendedState(later);
        Set<Long> formerHashes = new TreeSet<>(hashes);
        formerHashes.removeAll(hashDestinations(findDestinations(graph, later)));
        formerHashes.addAll(state.formerDestinationHashes());
        amendNode(later.withState(state), state.splitCount(), formerHashes, false);
      }
    }
  }

  private GraphNode.State getAmendedState(GraphNode node) {
    return Objects.requireNonNull(amendedNodesByKey.getOrDefault(node.nodeKey(), node).state());
  }

  /** Returns {@code hashes}, and those of the sinks that get their backlogs. */
  private Set<Long> followRedirects(Collection<Long> hashes) {
    Set<Long> followed = new TreeSet<>(hashes);
    hashes.forEach(hash -> followed.addAll(redirectedHashes.get(hash)));
    return followed;
  }

  private void amendNode(
      GraphNode node, long splitCount, Set<Long> formerHashes, boolean endsWindow) {
    GraphNode.State state = Objects.requireNonNull(node.state());
    GraphNode.State amended =
        state.withSplits(
            splitCount,
            formerHashes.stream().limit(MAX_FORMER_DESTINATION_COUNT).toList(),
            endsWindow);
    if (!amended.equals(state)) {
      amendedNodesByKey.put(node.nodeKey(), node.withState(amended));
    }
  }

  /** Returns the hashes of those {@code destinations} that also have a path around the junction. */
  private static Set<Long> findBypassed(
      Graph version, GraphNode junction, List<GraphNode> destinations) {
    List<String> ingestorIds =
        version.getFlows(junction.nodeId()).values().stream().map(Flow::getIngestorId).toList();
    Set<Long> hashes =
        hashDestinations(
            Destinations.findReached(
                version, ingestorIds, node -> node.nodeKey() != junction.nodeKey()));
    hashes.retainAll(hashDestinations(destinations));
    return hashes;
  }

  /** Returns the hashes of the destinations whose steps or edges from the junction are edited. */
  private Set<Long> findEditedPaths(GraphNode old, GraphNode node) {
    return Sets.union(
        findEditedPaths(oldGraph, old, graph), findEditedPaths(graph, node, oldGraph));
  }

  private static Set<Long> findEditedPaths(Graph version, GraphNode junction, Graph other) {
    List<String> editedIds =
        Streams.stream(
                Traverser.<String>forGraph(version::getConsumerIds)
                    .breadthFirst(Destinations.listHeldConsumers(version, junction)))
            .filter(id -> {
              GraphNode node = version.getNode(id);
              GraphNode counterpart = other.findNodeByKey(node.nodeKey());
              return counterpart == null
                  || !describeSelection(version, node)
                      .equals(describeSelection(other, counterpart));
            })
            .toList();
    return hashDestinations(Destinations.findReached(version, editedIds));
  }

  /** Returns a value that only an edit of the node's steps, routes or inputs alters. */
  private static List<Object> describeSelection(Graph version, GraphNode node) {
    return List.of(
        node.kind() == NodeKind.JUNCTION ? node.logicJson() : "",
        node.inputs().stream()
            .map(edge -> version.getNode(edge.nodeId()).nodeKey() + ":" + edge.route())
            .collect(Collectors.toSet()));
  }

  private boolean losesStatefulStep(GraphNode old) {
    GraphNode node = graph.findNodeByKey(old.nodeKey());
    return old.state() != null
        && node != null
        && node.state() != null
        && !node.state().layouts().keySet().containsAll(old.state().layouts().keySet());
  }

  private Reach findReach(Set<Long> ingestorKeys) {
    List<String> ingestorIds =
        ingestorKeys.stream().map(key -> oldGraph.getNodeByKey(key).nodeId()).toList();
    Set<Long> endedHashes = new HashSet<>();
    flowChanges.stream()
        .filter(change -> ingestorKeys.contains(change.ingestorKey()) && endsDestination(change))
        .map(FlowChange::nodeKey)
        .distinct()
        .forEach(key -> endedHashes.add(hashDestination(oldGraph.getNodeByKey(key))));
    return new Reach(
        hashDestinations(Destinations.findReached(oldGraph, ingestorIds)),
        endedHashes,
        flowChanges.stream()
            .anyMatch(change ->
                ingestorKeys.contains(change.ingestorKey())
                    && graph.findNodeByKey(change.ingestorKey()) != null
                    && hasWindow(change.oldNode())
                    && !hasWindow(change.newNode())));
  }

  private static boolean hasWindow(@Nullable FlowNode node) {
    return node != null && node.stateId() != 0 && node.getLogic().hasWindow();
  }

  private static boolean endsDestination(FlowChange change) {
    FlowNode old = change.oldNode();
    return old != null
        && (old.destination() != null || old.stateId() != 0)
        && (change.newNode() == null
            || !Objects.equals(old.destination(), change.newNode().destination()));
  }

  private static List<GraphNode> findDestinations(Graph version, GraphNode junction) {
    return Destinations.findReached(version, Destinations.listHeldConsumers(version, junction));
  }

  /**
   * Returns those of {@code before} that neither stay with their sink or state, nor have a
   * replacement. An emitter that was there already replaces none, because it gets other outputs.
   */
  private static List<GraphNode> findLeaving(List<GraphNode> before, List<GraphNode> after) {
    Map<Long, GraphNode> addedByKey = new LinkedHashMap<>();
    after.forEach(node -> addedByKey.put(node.nodeKey(), node));
    List<GraphNode> leaving = new ArrayList<>();
    for (GraphNode old : before) {
      GraphNode node = addedByKey.remove(old.nodeKey());
      if (node == null || Collections.disjoint(listSystemKeys(old), listSystemKeys(node))) {
        leaving.add(old);
      }
    }
    Multiset<List<Object>> replacements =
        HashMultiset.create(
            addedByKey.values().stream().map(WindowSplits::describeDelivery).toList());
    leaving.removeIf(old -> replacements.remove(describeDelivery(old)));
    return leaving;
  }

  /** Returns a value that is equal for destinations of which one can replace the other. */
  private static List<Object> describeDelivery(GraphNode node) {
    return List.of(
        Set.copyOf(node.inputs()),
        Set.copyOf(listSystemKeys(node)),
        Destinations.hasStreamPerEmitter(node) ? node.nodeId() : "");
  }
}
