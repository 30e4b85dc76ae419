package dev.penstock.graph;

import com.google.common.collect.Sets;
import dev.penstock.graph.PlanSummary.Discard;
import dev.penstock.graph.PlanSummary.WindowEffect;
import dev.penstock.graph.PlanSummary.Windows;
import dev.penstock.operator.state.StateTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds what a valid change does to existing state and to open windows. Used once. */
final class StateEffects {
  /** One ingestor's windows in a junction that exists before the change. */
  private record WindowFlow(long nodeKey, long ingestorKey) {}

  /** The emitters in scope that one flow of windows reaches, by destination. */
  private final class Destinations {
    final Map<String, String> before = new HashMap<>();
    final Map<String, String> after = new HashMap<>();

    /** The destinations of the old emitters in {@code redirectedGraph}. */
    final Set<String> redirected = new HashSet<>();

    /** Returns the emitters of the destinations that are only in one of the graphs. */
    Set<String> findChangedEmitters() {
      Set<String> emitterIds = new TreeSet<>();
      before.forEach((destination, id) -> addIfAbsent(after, destination, id, emitterIds));
      after.forEach((destination, id) -> addIfAbsent(before, destination, id, emitterIds));
      return emitterIds;
    }

    void addEmitter(@Nullable FlowNode node, boolean isBefore) {
      if (node == null || node.destination() == null) {
        return;
      }
      (isBefore ? before : after).put(node.destination(), node.nodeId());
      if (isBefore) {
        GraphNode emitter = Objects.requireNonNull(redirectedGraph.findNodeByKey(node.nodeKey()));
        redirected.add(Objects.requireNonNull(emitter.sink()).destination());
      }
    }

    /**
     * Returns whether a destination is in only one graph here, but in both graphs in {@code all}.
     */
    boolean hasRewiredDestination(Destinations all) {
      // A redirect takes the held records along, but not the copies that were delivered.
      return hasCommonDestination(
              Sets.difference(after.keySet(), before.keySet()), all.before.keySet(), all)
          || hasCommonDestination(
              Sets.symmetricDifference(redirected, after.keySet()), all.redirected, all);
    }

    private static boolean hasCommonDestination(
        Set<String> changed, Set<String> allBefore, Destinations all) {
      return changed.stream().filter(allBefore::contains).anyMatch(all.after::containsKey);
    }

    private static void addIfAbsent(
        Map<String, String> others, String destination, String id, Set<String> emitterIds) {
      if (!others.containsKey(destination)) {
        emitterIds.add(id);
      }
    }
  }

  private record Group(Set<Long> ingestorKeys, Set<String> emitterIds) {}

  private final Graph oldGraph;

  /** {@code oldGraph} with the new sinks of the emitters whose backlog the change redirects. */
  private final Graph redirectedGraph;

  private final Graph graph;
  private final Renames renames;
  private final IdentityHashMap<Flow, Set<Long>> upstreamWindowKeys = new IdentityHashMap<>();

  private final IdentityHashMap<Flow, Boolean> unchangedFlows = new IdentityHashMap<>();

  StateEffects(Graph oldGraph, Graph redirectedGraph, Graph graph, Renames renames) {
    this.redirectedGraph = redirectedGraph;
    this.renames = renames;
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /** Returns the state that the change ends, by the name that its junction has before it. */
  List<Discard> findDiscards(GraphDelta delta) {
    Set<String> nodeIds = new TreeSet<>(delta.removedNodeIds());
    delta.upserts().forEach(node -> nodeIds.add(node.nodeId()));
    List<Discard> discards = new ArrayList<>();
    for (String nodeId : nodeIds) {
      GraphNode old = oldGraph.findNode(nodeId);
      if (old == null || old.state() == null) {
        continue;
      }
      GraphNode node = graph.findNodeByKey(old.nodeKey());
      GraphNode.State state = node == null ? null : node.state();
      Set<String> names = new TreeSet<>(old.state().layouts().keySet());
      Discard.Reason reason;
      if (state == null) {
        reason =
            graph.findNode(renames.getNewId(nodeId)) == null
                ? Discard.Reason.NODE_REMOVED
                : Discard.Reason.NODE_REPLACED;
      } else if (state.stateId() != old.state().stateId()) {
        reason = Discard.Reason.RESET;
      } else {
        reason = Discard.Reason.STEP_REMOVED;
        names.removeAll(state.layouts().keySet());
      }
      if (!names.isEmpty()) {
        discards.add(new Discard(nodeId, List.copyOf(names), reason));
      }
    }
    return List.copyOf(discards);
  }

  /**
   * Returns the effects on the windows that are in scope, or upstream of an emitter in scope.
   *
   * @param keepsWindows tests a junction of the old graph
   * @param endings tells whether such a junction emits its windows for their last destinations
   */
  List<Windows> findWindowEffects(
      List<FlowChange> changes,
      boolean notifiesJunctions,
      Predicate<GraphNode> keepsWindows,
      Function<GraphNode, EndedWindows.Ending> endings) {
    WindowBypasses bypasses = new WindowBypasses(oldGraph, graph);
    WindowBypasses redirectedBypasses = new WindowBypasses(redirectedGraph, graph);
    Set<WindowFlow> splitFlows = new HashSet<>();
    Map<WindowFlow, Destinations> flows = new HashMap<>();
    Map<Long, Destinations> ingestorDestinations = new HashMap<>();
    for (FlowChange change : changes) {
      GraphNode old = findOldWindow(change.nodeKey());
      if (old != null && change.oldNode() != null) {
        WindowFlow flow = new WindowFlow(change.nodeKey(), change.ingestorKey());
        flows.putIfAbsent(flow, new Destinations());
        // Only its own flow emits a key's windows in order, so one that ends cannot leave any.
        if (change.newNode() == null
            || !((keepsWindows.test(old) && !bypasses.canBypassWindows(change))
                || (!renames.getOldIds().isEmpty()
                    && hasSameRecords(
                        oldGraph.getFlows(old.nodeId()).get(change.ingestorKey()))))) {
          splitFlows.add(flow);
        }
      }
      Destinations all =
          ingestorDestinations.computeIfAbsent(change.ingestorKey(), _ -> new Destinations());
      all.addEmitter(change.oldNode(), true);
      all.addEmitter(change.newNode(), false);
      collectDestinations(oldGraph, change.oldNode(), change.ingestorKey(), flows, true);
      collectDestinations(graph, change.newNode(), change.ingestorKey(), flows, false);
    }
    Map<Long, EndedWindows.Ending> endingsByKey =
        flows.keySet().stream()
            .map(WindowFlow::nodeKey)
            .distinct()
            .collect(
                Collectors.toMap(
                    key -> key, key -> endings.apply(Objects.requireNonNull(findOldWindow(key)))));
    // A sink that leaves a sort would miss the held records, and one that joins it would get them
    // twice.
    flows.forEach((flow, destinations) -> {
      if (notifiesJunctions
          && !splitFlows.contains(flow)
          && EndedWindows.hasSort(Objects.requireNonNull(findOldWindow(flow.nodeKey)))
          && (destinations.hasRewiredDestination(
                  Objects.requireNonNull(ingestorDestinations.get(flow.ingestorKey)))
              || (hasFlow(graph, flow)
                  && (redirectedBypasses.canMoveHeldRecords(flow.nodeKey, flow.ingestorKey)
                      || (!redirectedGraph.equals(oldGraph)
                          && (redirectedBypasses.editsSortedSelection(
                                  flow.nodeKey, flow.ingestorKey)
                              ? bypasses.canMoveHeldRecords(flow.nodeKey, flow.ingestorKey)
                              : bypasses.canRepeatHeldRecords(
                                  flow.nodeKey, flow.ingestorKey))))))) {
        endingsByKey.replace(flow.nodeKey, EndedWindows.Ending.NONE, EndedWindows.Ending.ORDERED);
      }
    });
    flows.keySet().stream()
        .filter(flow -> endingsByKey.get(flow.nodeKey) != EndedWindows.Ending.NONE)
        .forEach(splitFlows::add);
    Map<Long, Map<WindowEffect, Group>> groups = new HashMap<>();
    flows.forEach((flow, destinations) -> {
      Set<String> emitterIds =
          splitFlows.contains(flow) ? Set.of() : destinations.findChangedEmitters();
      WindowEffect effect =
          splitFlows.contains(flow)
              ? WindowEffect.SPLIT
              : emitterIds.isEmpty() ? WindowEffect.KEEP : WindowEffect.REROUTE;
      Group group =
          groups
              .computeIfAbsent(flow.nodeKey, _ -> new TreeMap<>())
              .computeIfAbsent(effect, _ -> new Group(new TreeSet<>(), new TreeSet<>()));
      group.ingestorKeys.add(flow.ingestorKey);
      group.emitterIds.addAll(emitterIds);
    });
    List<Windows> effects = new ArrayList<>();
    groups.forEach((nodeKey, byEffect) ->
        byEffect.forEach((effect, group) ->
            effects.add(
                new Windows(
                    Objects.requireNonNull(findOldWindow(nodeKey)).nodeId(),
                    nodeKey,
                    effect,
                    List.copyOf(group.ingestorKeys),
                    List.copyOf(group.emitterIds),
                    effect == WindowEffect.SPLIT
                        ? endingsByKey.get(nodeKey) != EndedWindows.Ending.NONE
                        : notifiesJunctions,
                    endingsByKey.get(nodeKey) == EndedWindows.Ending.ORDERED))));
    effects.sort(Comparator.comparing(Windows::effect).thenComparing(Windows::node));
    return List.copyOf(effects);
  }

  /** Returns whether a flow keeps its logic, and is in scope only for a rename. */
  private boolean hasSameRecords(@Nullable Flow oldFlow) {
    Flow flow = oldFlow == null ? null : findContinuation(oldFlow);
    if (oldFlow == null || flow == null) {
      return false;
    }
    Boolean isSame = unchangedFlows.get(oldFlow);
    if (isSame == null) {
      FlowNode before = oldFlow.getNode();
      FlowNode after = flow.getNode();
      isSame =
          before.logicJson().equals(after.logicJson())
              && before.inputSchema().equals(after.inputSchema())
              && before.stateId() == after.stateId()
              && before.inputs().size() == after.inputs().size();
      for (int i = 0; isSame && i < before.inputs().size(); i++) {
        Flow.Link oldLink = oldFlow.getLinks().get(i);
        isSame =
            hasSameRecords(oldLink.source())
                && flow.getLinks()
                    .get(i)
                    .equals(
                        new Flow.Link(
                            Objects.requireNonNull(findContinuation(oldLink.source())),
                            oldLink.route()));
      }
      unchangedFlows.put(oldFlow, isSame);
    }
    return isSame;
  }

  private @Nullable Flow findContinuation(Flow oldFlow) {
    return graph.findFlow(oldFlow.getNode().nodeKey(), oldFlow.getIngestorKey());
  }

  private void collectDestinations(
      Graph version,
      @Nullable FlowNode emitter,
      long ingestorKey,
      Map<WindowFlow, Destinations> flows,
      boolean isBefore) {
    if (emitter == null || emitter.destination() == null) {
      return;
    }
    Flow flow = Objects.requireNonNull(version.getFlows(emitter.nodeId()).get(ingestorKey));
    for (long nodeKey : findUpstreamWindowKeys(flow)) {
      WindowFlow windows = new WindowFlow(nodeKey, ingestorKey);
      if (hasFlow(oldGraph, windows)) {
        flows.computeIfAbsent(windows, _ -> new Destinations()).addEmitter(emitter, isBefore);
      }
    }
  }

  private Set<Long> findUpstreamWindowKeys(Flow flow) {
    Set<Long> keys = upstreamWindowKeys.get(flow);
    if (keys == null) {
      keys = new HashSet<>();
      if (flow.getNode().stateId() != 0 && findOldWindow(flow.getNode().nodeKey()) != null) {
        keys.add(flow.getNode().nodeKey());
      }
      for (Flow input : flow.getInputs()) {
        keys.addAll(findUpstreamWindowKeys(input));
      }
      upstreamWindowKeys.put(flow, keys);
    }
    return keys;
  }

  private @Nullable GraphNode findOldWindow(long nodeKey) {
    GraphNode node = oldGraph.findNodeByKey(nodeKey);
    return node != null
            && node.state() != null
            && node.state().layouts().containsValue(StateTable.WINDOW_LAYOUT)
        ? node
        : null;
  }

  private static boolean hasFlow(Graph version, WindowFlow flow) {
    return version.findFlow(flow.nodeKey, flow.ingestorKey) != null;
  }
}
