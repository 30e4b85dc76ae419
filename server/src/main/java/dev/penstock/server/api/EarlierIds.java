package dev.penstock.server.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowTopology;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.server.api.SinkHistory.EmitterFlow;
import dev.penstock.slice.EmitterRepair.SuffixedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives current node versions the id suffixes of a replayed record's revision. Blocks; confined to
 * one thread.
 */
final class EarlierIds {
  /** Stands for the replayed emitter in an earlier topology. No node has this id. */
  private static final String REPLAYED_ID = "";

  private final EarlierGraphs graphs;
  private final SinkHistory sinks;
  private final Function<FlowNode, List<SuffixedRange>> rangeLookup;
  private final RenameHistory history;
  private final Map<List<Long>, Boolean> isSuffixedByFlowAndRevision = new HashMap<>();

  /** {@code rangeLookup} returns the ranges of an emitter. */
  EarlierIds(
      RepairServices services,
      Stream<FlowNode> nodes,
      Function<FlowNode, List<SuffixedRange>> rangeLookup,
      long oldestRevision) {
    graphs = new EarlierGraphs(services.control());
    sinks = new SinkHistory(services, graphs);
    this.rangeLookup = rangeLookup;
    history =
        new RenameHistory(services.control(), nodes.map(FlowNode::nodeId).toList(), oldestRevision);
  }

  /** {@code nodes} begins with an ingestor, and has each node after its inputs. */
  List<FlowNode> restoreSuffixes(List<FlowNode> nodes, long revision) {
    Long editRevision = history.getRewiringRevisions().higher(revision);
    return (editRevision == null || nodes.isEmpty()
            ? nodes
            : restoreMerges(nodes, editRevision - 1))
        .stream()
            .map(
                node -> node.destination() == null ? node : restoreOwnSuffix(node, nodes, revision))
            .map(node -> history.restoreSuffixes(node, revision))
            .toList();
  }

  private List<FlowNode> restoreMerges(List<FlowNode> nodes, long revision) {
    String ingestorId = nodes.getFirst().nodeId();
    FlowTopology earlier = graphs.readTopology(history.restoreId(ingestorId, revision), revision);
    Map<String, String> idsBySignature = new HashMap<>();
    Map<String, List<GraphNode.Edge>> edgesByNodeId = new HashMap<>();
    FlowTopology current =
        new FlowTopology(ingestorId, id -> edgesByNodeId.getOrDefault(id, List.of()));
    List<FlowNode> restored = new ArrayList<>();
    for (FlowNode node : nodes) {
      List<GraphNode.Edge> edges = new ArrayList<>();
      List<@Nullable String> suffixes = new ArrayList<>();
      for (FlowNode.Input input : node.inputs()) {
        String sourceId = Objects.requireNonNull(idsBySignature.get(input.signature()));
        edges.add(new GraphNode.Edge(sourceId, input.route()));
        String suffix =
            earlier.findMergeSuffix(
                history.restoreId(node.nodeId(), revision),
                new GraphNode.Edge(history.restoreId(sourceId, revision), input.route()));
        // The names are restored afterwards.
        suffixes.add(
            suffix == null || suffix.isEmpty() ? suffix : "/" + edges.getLast().formatReference());
      }
      idsBySignature.put(node.signature(), node.nodeId());
      edgesByNodeId.put(node.nodeId(), edges);
      restored.add(
          node.deriveVersion(
              node.signature(),
              current.restoreMergeSuffixes(node, edges, suffixes),
              node.destination()));
    }
    return restored;
  }

  /**
   * Returns the suffix of an emitter's dead letter at its current sink. {@code restored} is a
   * result of {@link #restoreSuffixes}.
   */
  String addOwnSuffix(FlowNode restored, String storedSuffix, long revision) {
    String ownSuffix = "/" + history.restoreId(restored.nodeId(), revision);
    return restored.destination() != null
            && restored.inputs().stream().allMatch(input -> input.idSuffix().endsWith(ownSuffix))
            && !storedSuffix.endsWith(ownSuffix)
            && !storedSuffix.endsWith("/" + restored.nodeId())
        ? storedSuffix + ownSuffix
        : storedSuffix;
  }

  private FlowNode restoreOwnSuffix(FlowNode emitter, List<FlowNode> nodes, long revision) {
    long ingestorKey = nodes.getFirst().nodeKey();
    boolean isSuffixed =
        isSuffixedByFlowAndRevision.computeIfAbsent(
            List.of(ingestorKey, emitter.nodeKey(), revision),
            _ ->
                hasSuffixedRange(emitter, ingestorKey, revision)
                    || needsSuffix(emitter, nodes, revision));
    return emitter.deriveVersion(
        emitter.signature(),
        emitter.replaceOwnSuffix(isSuffixed ? "/" + emitter.nodeId() : ""),
        emitter.destination());
  }

  private boolean hasSuffixedRange(FlowNode emitter, long ingestorKey, long revision) {
    return rangeLookup.apply(emitter).stream()
        .anyMatch(range ->
            range.ingestorKey() == ingestorKey
                && range.destination().equals(emitter.destination())
                && range.fromRevision() <= revision
                && revision < range.beforeRevision());
  }

  /** Decides from the history, because ranges end with a deletion and omit the other emitters. */
  private boolean needsSuffix(FlowNode emitter, List<FlowNode> nodes, long revision) {
    NavigableSet<Long> editRevisions = history.getRewiringRevisions().tailSet(revision, false);
    if (editRevisions.isEmpty()) {
      return emitter.hasOwnSuffix();
    }
    String destination = Objects.requireNonNull(emitter.destination());
    EmitterFlow current =
        new EmitterFlow(nodes.getFirst().nodeId(), emitter.nodeId(), Long.MAX_VALUE);
    List<EmitterFlow> formerFlows =
        editRevisions.stream().map(edit -> current.restorePrevious(history, edit)).toList();
    EmitterFlow earlier =
        current.restoreIds(
            history, graphs.isRetained(revision) ? revision : editRevisions.first() - 1);
    if (formerFlows.stream().map(sinks::readDestination).allMatch(destination::equals)) {
      // The change that renames an emitter can give its plain ids to a new one.
      return emitter.hasOwnSuffix()
          && (earlier.emitterId().equals(emitter.nodeId())
              || !hasInputs(earlier, emitter, nodes)
              || sinks.findSiblings(earlier, destination).stream()
                  .anyMatch(other -> !sinks.isSuffixed(other).orElse(false))
              || sinks.isSuffixed(earlier).orElse(true));
    }
    Map<String, List<GraphNode.Edge>> currentInputs = restoreInputs(nodes, earlier.revision());
    List<GraphNode.Edge> inputs = Objects.requireNonNull(currentInputs.get(earlier.emitterId()));
    currentInputs.put(REPLAYED_ID, inputs);
    FlowTopology topology =
        new FlowTopology(
            earlier.ingestorId(),
            id ->
                graphs.readDefinitions(earlier.revision()).containsKey(id)
                    ? graphs.readInputs(id, earlier.revision())
                    : currentInputs.getOrDefault(id, List.of()));
    List<EmitterFlow> siblings =
        sinks.findSiblings(earlier, destination).stream()
            .filter(other ->
                !topology.canReach(REPLAYED_ID)
                    || topology.canReachBoth(REPLAYED_ID, other.emitterId()))
            .toList();
    if (SinkHistory.getScope(sinks.readDestination(earlier))
        .equals(SinkHistory.getScope(destination))) {
      return (emitter.hasOwnSuffix() && !hasInputs(earlier, emitter, nodes))
          || sinks
              .isSuffixed(earlier)
              .orElseGet(
                  () -> !siblings.isEmpty() && formerFlows.stream().anyMatch(this::isDeleted));
    }
    // An emitter with the same inputs had the same outputs, which keep their ids.
    return emitter.hasOwnSuffix()
        || siblings.stream()
            .anyMatch(other ->
                !hasInputs(other, emitter, nodes) && !sinks.isSuffixed(other).orElse(false));
  }

  private boolean isDeleted(EmitterFlow flow) {
    return !graphs.readDefinitions(flow.revision()).containsKey(flow.emitterId());
  }

  /**
   * Returns whether {@code flow} had the inputs of {@code emitter}, ignoring their order, relays
   * and other ingestors.
   */
  private boolean hasInputs(EmitterFlow flow, FlowNode emitter, List<FlowNode> nodes) {
    long revision = flow.revision();
    FlowTopology topology = graphs.readTopology(flow.ingestorId(), revision);
    Function<String, List<GraphNode.Edge>> earlier =
        id ->
            graphs.readInputs(id, revision).stream()
                .filter(edge -> topology.canReach(edge.nodeId()))
                .toList();
    Map<String, List<GraphNode.Edge>> inputsById = restoreInputs(nodes, revision);
    Function<String, List<GraphNode.Edge>> current = id -> inputsById.getOrDefault(id, List.of());
    String emitterId = history.restoreId(emitter.nodeId(), revision);
    List<String> relayIds =
        nodes.stream()
            .filter(node -> node.kind() == NodeKind.RELAY)
            .map(node -> history.restoreId(node.nodeId(), revision))
            .toList();
    Predicate<String> wasRelay =
        id -> graphs.readDefinition(id, revision).path("kind").asString("").equals("relay");
    Set<GraphNode.Edge> earlierEdges = resolveInputs(flow.emitterId(), earlier, wasRelay);
    Set<GraphNode.Edge> currentEdges = resolveInputs(emitterId, current, relayIds::contains);
    return Set.copyOf(earlier.apply(flow.emitterId())).equals(Set.copyOf(current.apply(emitterId)))
        || earlierEdges.equals(currentEdges)
        // Two emitters of one junction have equal outputs for the routes that they share.
        || (!flow.emitterId().equals(emitterId)
            && getNodeIds(earlierEdges).equals(getNodeIds(currentEdges)));
  }

  private static Set<String> getNodeIds(Set<GraphNode.Edge> edges) {
    return Set.copyOf(edges.stream().map(GraphNode.Edge::nodeId).toList());
  }

  /** Returns the inputs of {@code nodeId}, with each relay replaced by its own inputs. */
  private static Set<GraphNode.Edge> resolveInputs(
      String nodeId,
      Function<String, List<GraphNode.Edge>> inputLookup,
      Predicate<String> isRelay) {
    Set<GraphNode.Edge> edges = new HashSet<>();
    List<GraphNode.Edge> pending = new ArrayList<>(inputLookup.apply(nodeId));
    while (!pending.isEmpty()) {
      GraphNode.Edge edge = pending.removeLast();
      if (edges.add(edge) && isRelay.test(edge.nodeId())) {
        pending.addAll(inputLookup.apply(edge.nodeId()));
      }
    }
    edges.removeIf(edge -> isRelay.test(edge.nodeId()));
    return edges;
  }

  /** Returns the current inputs by node id, with the ids of {@code revision}. */
  private Map<String, List<GraphNode.Edge>> restoreInputs(List<FlowNode> nodes, long revision) {
    Map<String, String> idsBySignature = new HashMap<>();
    Map<String, List<GraphNode.Edge>> inputsById = new HashMap<>();
    for (FlowNode node : nodes) {
      String id = history.restoreId(node.nodeId(), revision);
      idsBySignature.put(node.signature(), id);
      // A new node can have the former id of a renamed one. Keeping the first prevents a cycle.
      inputsById.putIfAbsent(
          id,
          node.inputs().stream()
              .map(input ->
                  new GraphNode.Edge(
                      Objects.requireNonNull(idsBySignature.get(input.signature())), input.route()))
              .toList());
    }
    return inputsById;
  }
}
