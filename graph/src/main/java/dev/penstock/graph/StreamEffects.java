package dev.penstock.graph;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.penstock.graph.PlanSummary.WindowEffect;
import dev.penstock.graph.StreamChange.Release;
import java.util.ArrayList;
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
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Decides which streams get a barrier in one change, and what their junctions release at it. */
final class StreamEffects {
  private final Graph oldGraph;
  private final Graph graph;
  private final WindowSplits splits;
  private final Renames renames;
  private final SourceChanges sources;
  private final Set<Long> ingestorKeys = new HashSet<>();

  /** The streams of junctions that get a barrier, each with the inputs that carry it. */
  private final Map<Long, List<Long>> inputKeysByStream = new LinkedHashMap<>();

  private final Set<Long> receivingKeys;
  private final LongPredicate isOnlyRepartitioned;
  private final boolean requiresOrder;
  private final Set<Long> visitedKeys = new HashSet<>();
  private final Set<Long> drainedKeys = new HashSet<>();
  private final Map<String, Set<String>> ingestorIdsByGate = new TreeMap<>();

  /**
   * {@code isOnlyRepartitioned} tests whether the inputs of a node differ at most in their
   * partition counts. {@code requiresOrder} is false with {@code allowReorder}.
   */
  StreamEffects(
      Graph oldGraph,
      Graph.Transition transition,
      WindowSplits splits,
      Renames renames,
      Set<Long> receivingKeys,
      LongPredicate isOnlyRepartitioned,
      boolean requiresOrder) {
    this.requiresOrder = requiresOrder;
    this.isOnlyRepartitioned = isOnlyRepartitioned;
    this.oldGraph = oldGraph;
    this.splits = splits;
    this.renames = renames;
    graph = transition.graph();
    sources = new SourceChanges(oldGraph, graph, renames);
    this.receivingKeys = receivingKeys;
    Map<Long, Set<Long>> ingestorKeysByNode = new HashMap<>();
    for (FlowChange change : transition.flowChanges()) {
      addGate(change.nodeId(), change.ingestorKey(), change.ingestorId());
      if (graph.streams.containsKey(change.nodeKey())) {
        ingestorKeysByNode
            .computeIfAbsent(change.nodeKey(), _ -> new HashSet<>())
            .add(change.ingestorKey());
      }
    }
    List<FlowChange> changes =
        transition.streamChanges().stream()
            .filter(change -> isHolding(change.ingestorKey()))
            .toList();
    changes.forEach(change ->
        addSiblingGates(change, ingestorKeysByNode.getOrDefault(change.nodeKey(), Set.of())));
    for (FlowChange change : changes) {
      // The consumers of a stream would wait forever for a barrier that no input carries.
      Preconditions.checkState(
          addBarrier(change.ingestorKey()),
          "No input carries the barrier: stream=%s",
          change.ingestorId());
    }
    Set<Long> parentKeys =
        transition.streamChanges().stream()
            .filter(change -> change.oldNode() == null)
            .map(change -> graph.getNodeByKey(change.nodeKey()).getParentKey())
            .collect(Collectors.toSet());
    changes.forEach(change -> addDrains(change, parentKeys));
    inputKeysByStream.keySet().stream()
        .filter(oldGraph::startsStream)
        .forEach(this::drainUnforwardedInputs);
  }

  /** Returns the announced scope: the ids of the ingestors, by node id. */
  Map<String, Set<String>> getGates() {
    return ingestorIdsByGate;
  }

  List<StreamChange> listStreamChanges() {
    List<StreamChange> changes = new ArrayList<>();
    inputKeysByStream.forEach((key, inputKeys) -> {
      Graph version = oldGraph.findNodeByKey(key) == null ? graph : oldGraph;
      changes.add(
          new StreamChange(
              version.getNodeByKey(key).nodeId(),
              key,
              inputKeys,
              getRelease(key),
              receivingKeys.contains(key),
              gainsIngestor(key),
              sources.listChanges(key)));
    });
    return List.copyOf(changes);
  }

  /** Returns the effects on the junctions that hold anything before the change. */
  List<PlanSummary.Windows> listWindowEffects() {
    return inputKeysByStream.keySet().stream()
        .filter(oldGraph::startsStream)
        .map(oldGraph::getNodeByKey)
        .filter(old -> !old.isKeyedRelay())
        .map(this::describeEffect)
        .sorted(
            Comparator.comparing(PlanSummary.Windows::effect)
                .thenComparing(PlanSummary.Windows::node))
        .toList();
  }

  private PlanSummary.Windows describeEffect(GraphNode old) {
    long key = old.nodeKey();
    List<String> reroutedIds = splits.getReroutedIds(key);
    WindowEffect effect;
    if (splits.isSplit(key)) {
      effect = WindowEffect.SPLIT;
    } else if (getRelease(key).isDrain()) {
      effect = WindowEffect.DRAIN;
    } else if (old.getLogic().hasSort()) {
      effect = WindowEffect.HOLD;
    } else {
      effect = reroutedIds.isEmpty() ? WindowEffect.KEEP : WindowEffect.REROUTE;
    }
    return new PlanSummary.Windows(
        old.nodeId(),
        key,
        effect,
        List.copyOf(oldGraph.getFlows(old.nodeId()).keySet()),
        reroutedIds);
  }

  private boolean gainsIngestor(long key) {
    GraphNode old = oldGraph.findNodeByKey(key);
    GraphNode node = graph.findNodeByKey(key);
    return old != null
        && node != null
        && !oldGraph
            .getFlows(old.nodeId())
            .keySet()
            .containsAll(graph.getFlows(node.nodeId()).keySet());
  }

  private Release getRelease(long key) {
    Release kept = isOnlyRepartitioned.test(key) ? Release.CONTINUE : Release.KEEP;
    if (!oldGraph.startsStream(key) || oldGraph.getNodeByKey(key).isKeyedRelay()) {
      return kept;
    }
    if (oldGraph.getNodeByKey(key).getLogic().hasWindow() && !splits.isSplit(key)) {
      return graph.findNodeByKey(key) == null ? Release.TRANSFER : kept;
    }
    if (drainedKeys.contains(key)) {
      return drainsIntoHolder(oldGraph.getNodeByKey(key))
          ? Release.DRAIN_INTO_HOLDER
          : Release.DRAIN;
    }
    return splits.isSplit(key) ? Release.SPLIT : kept;
  }

  /** Returns whether a later step keeps the drained records, and still gets the older ones. */
  private boolean drainsIntoHolder(GraphNode old) {
    GraphNode sort = graph.findNode(renames.getNewId(old.nodeId()));
    if (sort == null || !old.getLogic().hasSort()) {
      return false;
    }
    Set<String> reachedIds =
        SortedPaths.findLaterHolders(graph, sort).stream()
            .map(GraphNode::nodeId)
            .collect(Collectors.toSet());
    return SortedPaths.findCoveringHolders(oldGraph, old).stream()
        .anyMatch(holder ->
            !splits.isSplit(holder.nodeKey())
                && !(holder.getLogic().hasSort() && drainedKeys.contains(holder.nodeKey()))
                && reachedIds.contains(renames.getNewId(holder.nodeId())));
  }

  private void addGate(String nodeId, long ingestorKey, String ingestorId) {
    ingestorKeys.add(ingestorKey);
    ingestorIdsByGate.computeIfAbsent(nodeId, _ -> new TreeSet<>()).add(ingestorId);
  }

  /** Announces a flow that changes although its logic is the same for each of its ingestors. */
  private void addSiblingGates(FlowChange change, Set<Long> editedIngestorKeys) {
    if (change.oldNode() == null || change.newNode() == null) {
      return;
    }
    Map<Long, Flow> flows = graph.getFlows(graph.getNodeByKey(change.ingestorKey()).nodeId());
    if (editedIngestorKeys.stream().noneMatch(flows::containsKey)) {
      flows.forEach((key, flow) -> addGate(change.nodeId(), key, flow.getIngestorId()));
    }
  }

  /** Adds the barriers on the way to the stream {@code key}, and returns whether it gets one. */
  private boolean addBarrier(long key) {
    if (!isHolding(key)) {
      return ingestorKeys.contains(key);
    }
    if (visitedKeys.add(key)) {
      List<Long> inputKeys =
          findInputKeys(key).stream()
              .filter(inputKey -> !isReversed(inputKey, key) && addBarrier(inputKey))
              .toList();
      if (!inputKeys.isEmpty()) {
        inputKeysByStream.put(key, inputKeys);
      }
    }
    return inputKeysByStream.containsKey(key);
  }

  /**
   * Returns whether a new input can await the barrier of the stream {@code key}, which then must
   * not await the input's. Only the owner of an old log omits an input: it has its old ones to
   * carry the barrier, and every cycle of old and new edges has a new edge into such a node.
   */
  private boolean isReversed(long inputKey, long key) {
    GraphNode old = oldGraph.findNodeByKey(key);
    return old != null
        && old.ownsLog()
        && !oldGraph.getExecutedFlows(key).inputs().containsKey(inputKey)
        && Iterables.contains(
            Traverser.<Long>forGraph(this::findAwaitedKeys).breadthFirst(inputKey), key);
  }

  /**
   * Returns the streams whose barriers can precede that of {@code key}: inputs, its parent, and the
   * new streams through whose logs it has read.
   */
  private Set<Long> findAwaitedKeys(long key) {
    Set<Long> keys = findInputKeys(key);
    GraphNode node = graph.findNodeByKey(key);
    if (node != null && oldGraph.startsStream(node.getParentKey())) {
      keys.add(node.getParentKey());
    }
    GraphNode old = oldGraph.findNodeByKey(key);
    if (old != null) {
      for (GraphNode upstream :
          Traverser.forGraph(this::listOldInputsInStream)
              .breadthFirst(listOldInputsInStream(old))) {
        if (upstream.ownsLog() && graph.startsStream(upstream.nodeKey())) {
          keys.add(upstream.nodeKey());
        }
      }
    }
    return keys;
  }

  private List<GraphNode> listOldInputsInStream(GraphNode node) {
    return node.inputs().stream()
        .map(edge -> oldGraph.getNode(edge.nodeId()))
        .filter(input -> !oldGraph.startsStream(input.nodeKey()))
        .toList();
  }

  private void addDrains(FlowChange change, Set<Long> parentKeys) {
    FlowNode old = change.oldNode();
    if (old != null
        && oldGraph.startsStream(change.ingestorKey())
        && (old.isStreamRoot() ? needsDrain(old, change) : !acceptsHeldRows(change, parentKeys))) {
      drainStream(change.ingestorKey());
    }
  }

  /** Returns whether a consumer can take rows of its closed segment between those of the next. */
  private boolean acceptsHeldRows(FlowChange change, Set<Long> parentKeys) {
    FlowNode old = Objects.requireNonNull(change.oldNode());
    if (old.stateId() == 0 && old.getLogic().relayKey() == null) {
      return true;
    }
    return oldGraph.getNodeByKey(change.ingestorKey()).getLogic().reordersRecords()
        && ((old.holdsRows() || old.stateId() == 0)
            ? SortHolds.forwardsHeldRecords(
                    oldGraph, graph, change, renames, splits.isSplit(old.nodeKey()))
                || joinsUnchangedHolder(change)
            : SortHolds.acceptsHeldRecords(oldGraph, graph, change, parentKeys));
  }

  /** As before a split, a sort is still drained where {@link #prefersDrain}. */
  private boolean joinsUnchangedHolder(FlowChange change) {
    return !splits.isSplit(change.nodeKey())
        && SortHolds.hasUnchangedHolder(oldGraph, graph, change, renames)
        && !SortedPaths.findSorts(oldGraph, change.ingestorKey()).stream()
            .allMatch(this::prefersDrain);
  }

  /** Drains the inputs whose older rows the node {@code key} cannot keep under their revision. */
  private void drainUnforwardedInputs(long key) {
    NodeLogic logic = oldGraph.getNodeByKey(key).getLogic();
    if (!logic.reordersRecords() && !splits.isSplit(key)) {
      return;
    }
    // An input that waits for the held rows of another would stop the barriers that they follow.
    boolean drainsAll =
        drainedKeys.contains(key)
            || !SortHolds.canForward(logic)
            || SortHolds.canMoveKeys(oldGraph, graph, key);
    for (long inputKey : oldGraph.getExecutedFlows(key).inputs().keySet()) {
      if (oldGraph.startsStream(inputKey)
          && (drainsAll || oldGraph.getNodeByKey(inputKey).getLogic().hasWindow())) {
        drainStream(inputKey);
      } else if (splits.isSplit(key)) {
        // A drain adds no parts to the windows, so a replay can repeat their ids.
        SortedPaths.findSorts(oldGraph, inputKey).stream()
            .filter(this::prefersDrain)
            .forEach(sort -> drainStream(sort.nodeKey()));
      }
    }
  }

  /** Returns whether the change may drain {@code sort}, which a replay can repeat exactly. */
  private boolean prefersDrain(GraphNode sort) {
    return !requiresOrder || hasUnobservedDrain(sort);
  }

  /**
   * Returns whether no destination would observe a drain of {@code old} and the sorts before it.
   */
  private boolean hasUnobservedDrain(GraphNode old) {
    GraphNode sort = graph.findNodeByKey(old.nodeKey());
    return (sort == null
            || SortedPaths.findDrainDestinations(
                    graph, sort, old, node -> splits.isSplit(node.nodeKey()))
                .isEmpty())
        && oldGraph.getExecutedFlows(old.nodeKey()).inputs().keySet().stream()
            .flatMap(key -> SortedPaths.findSorts(oldGraph, key).stream())
            .allMatch(this::hasUnobservedDrain);
  }

  private void drainStream(long key) {
    if (drainedKeys.add(key)) {
      drainUnforwardedInputs(key);
    }
  }

  /** Returns whether the junction's own steps cannot process what it holds after the barrier. */
  private static boolean needsDrain(FlowNode old, FlowChange change) {
    FlowNode node = change.newNode();
    if (node == null) {
      return true;
    }
    if (!old.holdsRows()) {
      return false;
    }
    if (old.getLogic().hasSort()) {
      return !SortHolds.continuesSort(old, node);
    }
    return node.stateId() != old.stateId()
        || old.getLogic().hasLaterState()
        || node.getLogic().hasSort()
        || !old.findHeldTimeField().equals(node.findHeldTimeField());
  }

  private Set<Long> findInputKeys(long key) {
    return new TreeSet<>(
        Sets.union(
            oldGraph.getExecutedFlows(key).inputs().keySet(),
            graph.getExecutedFlows(key).inputs().keySet()));
  }

  private boolean isHolding(long key) {
    return oldGraph.startsStream(key) || graph.startsStream(key);
  }
}
