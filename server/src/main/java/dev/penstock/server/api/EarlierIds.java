package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.ControlClient;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowTopology;
import dev.penstock.graph.GraphNode;
import dev.penstock.slice.EmitterRepair.SuffixedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Gives current node versions the id suffixes of a replayed record's revision. Blocks; confined to
 * one thread.
 */
final class EarlierIds {
  private static final int MAX_GRAPH_COUNT = 8;

  private final ControlClient control;
  private final Function<FlowNode, List<SuffixedRange>> rangeLookup;
  private final RenameHistory history;
  private final Map<Long, Map<String, String>> definitionsByRevision = new HashMap<>();

  /** {@code rangeLookup} returns the ranges of an emitter. */
  EarlierIds(
      ControlClient control,
      Stream<FlowNode> nodes,
      Function<FlowNode, List<SuffixedRange>> rangeLookup,
      long oldestRevision) {
    this.control = control;
    this.rangeLookup = rangeLookup;
    history = new RenameHistory(control, nodes.map(FlowNode::nodeId).toList(), oldestRevision);
  }

  /** {@code nodes} begins with an ingestor, and has each node after its inputs. */
  List<FlowNode> restoreSuffixes(List<FlowNode> nodes, long revision) {
    Long editRevision = history.getRewiringRevisions().higher(revision);
    return (editRevision == null || nodes.isEmpty()
            ? nodes
            : restoreMerges(nodes, editRevision - 1))
        .stream()
            .map(node ->
                node.destination() == null
                    ? node
                    : restoreOwnSuffix(node, nodes.getFirst().nodeKey(), revision))
            .map(node -> history.restoreSuffixes(node, revision))
            .toList();
  }

  private List<FlowNode> restoreMerges(List<FlowNode> nodes, long revision) {
    String ingestorId = nodes.getFirst().nodeId();
    FlowTopology earlier =
        new FlowTopology(
            history.restoreId(ingestorId, revision),
            id ->
                readDefinition(id, revision)
                    .path("inputs")
                    .valueStream()
                    .map(input -> GraphNode.Edge.parseReference(input.asString(), id))
                    .toList());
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

  private FlowNode restoreOwnSuffix(FlowNode emitter, long ingestorKey, long revision) {
    long startRevision =
        rangeLookup.apply(emitter).stream()
            .filter(range ->
                range.ingestorKey() == ingestorKey
                    && range.destination().equals(emitter.destination())
                    && revision < range.beforeRevision())
            .mapToLong(SuffixedRange::fromRevision)
            .min()
            .orElse(Long.MAX_VALUE);
    if (startRevision > revision && !hasReturnedToSink(emitter, revision, startRevision)) {
      return emitter;
    }
    String suffix = startRevision <= revision ? "/" + emitter.nodeId() : "";
    return emitter.deriveVersion(
        emitter.signature(), emitter.replaceOwnSuffix(suffix), emitter.destination());
  }

  /**
   * Returns whether {@code returnRevision} gave the emitter back its sink and inputs of {@code
   * revision}.
   */
  private boolean hasReturnedToSink(FlowNode emitter, long revision, long returnRevision) {
    if (!history.getRewiringRevisions().contains(returnRevision)) {
      return false;
    }
    List<JsonNode> wiring = readWiring(emitter, returnRevision);
    return wiring.equals(
            readWiring(
                emitter,
                Objects.requireNonNull(history.getRewiringRevisions().higher(revision)) - 1))
        && !wiring.equals(readWiring(emitter, returnRevision - 1));
  }

  private List<JsonNode> readWiring(FlowNode node, long revision) {
    return RenameHistory.getWiring(
        readDefinition(history.restoreId(node.nodeId(), revision), revision));
  }

  /** Returns an empty object if the revision lacks the node. */
  private JsonNode readDefinition(String nodeId, long revision) {
    Map<String, String> definitions = definitionsByRevision.get(revision);
    if (definitions == null) {
      if (definitionsByRevision.size() == MAX_GRAPH_COUNT) {
        definitionsByRevision.clear();
      }
      definitions = awaitResult(control.getGraph(revision)).definitionJsonByNodeId();
      definitionsByRevision.put(revision, definitions);
    }
    return JsonMapper.shared().readTree(definitions.getOrDefault(nodeId, "{}"));
  }
}
