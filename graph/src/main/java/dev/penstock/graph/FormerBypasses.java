package dev.penstock.graph;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Records in each {@code sort} the destinations that have lost a path around it since its last
 * split. They can have received its held records, which the graph of a later change no longer
 * shows. Used once.
 */
final class FormerBypasses {
  /** A sort remembers this many destinations, and then forgets the oldest. */
  private static final int MAX_DESTINATION_COUNT = 1024;

  private final Graph oldGraph;
  private final Graph graph;
  private final Map<String, Long> hashesByDestination = new HashMap<>();

  /** By ingestor key, the old flows of the emitters that can have lost a path. */
  private final Map<Long, List<Flow>> rewiredEmitters = new HashMap<>();

  private final Set<String> ingestorIds = new HashSet<>();

  /** By the hash of a destination, those of the destinations that take over its backlog. */
  private final Map<Long, List<Long>> redirectHashes = new HashMap<>();

  /** {@code redirected} is empty, or the result of {@link GraphDelta#redirectOldEmitters}. */
  FormerBypasses(
      Graph oldGraph, GraphDelta delta, Graph.Transition transition, List<GraphNode> redirected) {
    for (GraphNode emitter : redirected) {
      GraphNode old = Objects.requireNonNull(oldGraph.findNodeByKey(emitter.nodeKey()));
      redirectHashes.computeIfAbsent(hashSink(old), _ -> new ArrayList<>()).add(hashSink(emitter));
    }
    this.oldGraph = oldGraph;
    graph = transition.graph();
    List<String> editedIds = new ArrayList<>(delta.removedNodeIds());
    delta.upserts().stream().filter(this::isRewired).forEach(node -> editedIds.add(node.nodeId()));
    Set<String> rewiredIds = Sets.newHashSet(traverseOldGraph(editedIds));
    for (FlowChange change : transition.flowChanges()) {
      FlowNode old = change.oldNode();
      if (old != null && old.destination() != null && rewiredIds.contains(old.nodeId())) {
        Flow flow = Objects.requireNonNull(oldGraph.findFlow(old.nodeKey(), change.ingestorKey()));
        rewiredEmitters.computeIfAbsent(change.ingestorKey(), _ -> new ArrayList<>()).add(flow);
        ingestorIds.add(flow.getIngestorId());
      }
    }
  }

  /** Returns a test of whether {@code sort} has recorded a {@link Graph.DeliveryKey#scope}. */
  static Predicate<String> createScopeTest(GraphNode sort) {
    Set<Long> hashes = Set.copyOf(Objects.requireNonNull(sort.state()).formerBypassHashes());
    return scope -> !hashes.isEmpty() && hashes.contains(hashScope(scope));
  }

  /** Returns the new version of each sort whose recorded destinations change. */
  List<GraphNode> updateSorts(List<PlanSummary.Windows> effects) {
    Set<Long> emptiedKeys = new HashSet<>();
    for (PlanSummary.Windows windows : effects) {
      if (windows.effect() == PlanSummary.WindowEffect.SPLIT
          && windows.ingestorKeys().size() == oldGraph.getFlows(windows.node()).size()) {
        emptiedKeys.add(windows.nodeKey());
      }
    }
    Set<Long> nodeKeys = new TreeSet<>(emptiedKeys);
    for (String id : traverseOldGraph(ingestorIds)) {
      GraphNode old = Objects.requireNonNull(oldGraph.findNode(id));
      if (old.state() != null && EndedWindows.hasSort(old)) {
        nodeKeys.add(old.nodeKey());
      }
    }
    List<GraphNode> sorts = new ArrayList<>();
    for (long nodeKey : nodeKeys) {
      GraphNode sort = graph.findNodeByKey(nodeKey);
      if (sort != null && sort.state() != null) {
        List<Long> oldHashes = sort.state().formerBypassHashes();
        List<Long> hashes =
            emptiedKeys.contains(nodeKey) ? List.of() : addRemovedBypasses(nodeKey, oldHashes);
        if (!hashes.equals(oldHashes)) {
          sorts.add(sort.withState(sort.state().withFormerBypassHashes(hashes)));
        }
      }
    }
    return sorts;
  }

  private List<Long> addRemovedBypasses(long sortKey, List<Long> oldHashes) {
    SequencedSet<Long> hashes = new LinkedHashSet<>();
    String oldId = Objects.requireNonNull(oldGraph.findNodeByKey(sortKey)).nodeId();
    oldGraph
        .getFlows(oldId)
        .forEach((ingestorKey, oldSort) -> {
          Flow sort = graph.findFlow(sortKey, ingestorKey);
          if (sort == null) {
            // A flow that ends releases its held records.
            return;
          }
          OverlapAnalysis oldOverlaps = new OverlapAnalysis(oldSort);
          OverlapAnalysis overlaps = new OverlapAnalysis(sort);
          for (Flow oldEmitter : rewiredEmitters.getOrDefault(ingestorKey, List.of())) {
            long hash = hashDestination(oldEmitter);
            if (hashes.contains(hash) || !oldOverlaps.canReachBoth(oldEmitter, oldSort)) {
              continue;
            }
            Flow emitter = graph.findFlow(oldEmitter.getNode().nodeKey(), ingestorKey);
            if (emitter == null
                || hashDestination(emitter) != hash
                || !overlaps.canReachBoth(emitter, sort)) {
              hashes.add(hash);
            }
          }
        });
    hashes.addAll(oldHashes.reversed());
    Stream<Long> redirected =
        hashes.stream().flatMap(hash -> redirectHashes.getOrDefault(hash, List.of()).stream());
    return List.copyOf(
        Stream.concat(redirected, hashes.stream())
            .distinct()
            .limit(MAX_DESTINATION_COUNT)
            .toList()
            .reversed());
  }

  private boolean isRewired(GraphNode node) {
    GraphNode old = oldGraph.findNode(node.nodeId());
    return old != null
        && !(old.inputs().equals(node.inputs())
            && old.logicJson().equals(node.logicJson())
            && Objects.equals(old.sink(), node.sink()));
  }

  private Iterable<String> traverseOldGraph(Iterable<String> startIds) {
    return Traverser.<String>forGraph(oldGraph::getConsumerIds).breadthFirst(startIds);
  }

  private long hashDestination(Flow emitter) {
    return hashesByDestination.computeIfAbsent(
        Objects.requireNonNull(emitter.getNode().destination()),
        destination -> hashScope(Graph.DeliveryKey.getScope(destination)));
  }

  private static long hashSink(GraphNode emitter) {
    return hashScope(
        Graph.DeliveryKey.getScope(Objects.requireNonNull(emitter.sink()).destination()));
  }

  private static long hashScope(String scope) {
    return new Hasher().add(scope).finishLong();
  }
}
