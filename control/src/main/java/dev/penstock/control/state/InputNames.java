package dev.penstock.control.state;

import dev.penstock.control.protocol.Hashes;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowTopology;
import dev.penstock.graph.GraphNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the versions with which a reprocess keeps its ids after a rename or an edit of inputs.
 * Where paths merge, an id gets the name of the input as a suffix, which must be the name of the
 * record's revision. An instance derives one version.
 */
final class InputNames {
  private static final Pattern SUFFIX_NAME = Pattern.compile("^/([^/:]+)");

  private record EdgeKey(long nodeKey, long sourceKey, @Nullable String route) {}

  private final FlowTable flows;
  private final FlowTopology topology;
  private final Map<EdgeKey, String> earlierSuffixes = new HashMap<>();
  private final Map<Long, String> earlierIdsByKey = new HashMap<>();

  /** By the signature of the current version. */
  private final Map<String, FlowNode> restoredNodes = new LinkedHashMap<>();

  private InputNames(ControlState state, String ingestorId, FlowRecord.Version earlier) {
    flows = state.flows;
    topology =
        new FlowTopology(
            ingestorId,
            id ->
                Optional.ofNullable(state.graph.findNode(id))
                    .map(GraphNode::inputs)
                    .orElse(List.of()));
    List<FlowNode> nodes = earlier.programSignatures().stream().map(flows::getProgram).toList();
    nodes.forEach(node -> earlierIdsByKey.put(node.nodeKey(), node.nodeId()));
    // After a previous reprocess, only the suffixes have the original names.
    for (FlowNode node : nodes) {
      for (FlowNode.Input input : listEvaluatedInputs(node, earlier)) {
        earlierSuffixes.put(createKey(node, input), node.getMergeSuffix(input));
        Matcher name = SUFFIX_NAME.matcher(input.idSuffix());
        if (name.find() && !name.group(1).equals(node.nodeId())) {
          earlierIdsByKey.put(flows.getProgram(input.signature()).nodeKey(), name.group(1));
        }
      }
    }
  }

  /** Returns whether an input of {@code current} has another suffix than in {@code earlier}. */
  static boolean hasChangedSuffix(
      ControlState state,
      String ingestorId,
      FlowRecord.Version earlier,
      FlowRecord.Version current) {
    return !new InputNames(state, ingestorId, earlier)
        .restoreNode(current.signature(), current)
        .signature()
        .equals(current.signature());
  }

  /**
   * Returns {@code current} with the names of {@code earlier} in its suffixes, and stores its
   * nodes.
   */
  static FlowRecord.Version restoreNames(
      ControlState state,
      String ingestorId,
      FlowRecord.Version earlier,
      FlowRecord.Version current) {
    InputNames names = new InputNames(state, ingestorId, earlier);
    List<FlowNode> nodes =
        current.programSignatures().stream()
            .map(signature -> names.restoreNode(signature, current))
            .toList();
    state.flows.addPrograms(nodes);
    return new FlowRecord.Version(
        names.restoreNode(current.signature(), current).signature(),
        current.destination(),
        nodes.stream().map(FlowNode::signature).toList(),
        current.inputLogKeys());
  }

  private FlowNode restoreNode(String signature, FlowRecord.Version version) {
    FlowNode restored = restoredNodes.get(signature);
    if (restored == null) {
      FlowNode node = flows.getProgram(signature);
      List<FlowNode.Input> inputs = restoreInputs(node, version);
      String text =
          inputs.stream()
              .map(input -> input.signature() + input.idSuffix())
              .collect(Collectors.joining(" ", signature + " ", ""));
      restored =
          inputs.equals(listEvaluatedInputs(node, version))
              ? node
              : node.deriveVersion(Hashes.computeSha256(text), inputs, node.destination());
      restoredNodes.put(signature, restored);
    }
    return restored;
  }

  private List<FlowNode.Input> restoreInputs(FlowNode node, FlowRecord.Version version) {
    List<FlowNode.Input> inputs = new ArrayList<>();
    List<GraphNode.Edge> edges = new ArrayList<>();
    List<@Nullable String> suffixes = new ArrayList<>();
    for (FlowNode.Input input : listEvaluatedInputs(node, version)) {
      inputs.add(restoreInput(input, version));
      edges.add(new GraphNode.Edge(flows.getProgram(input.signature()).nodeId(), input.route()));
      suffixes.add(earlierSuffixes.get(createKey(node, input)));
    }
    return topology.restoreMergeSuffixes(
        node.deriveVersion(node.signature(), inputs, node.destination()), edges, suffixes);
  }

  private EdgeKey createKey(FlowNode node, FlowNode.Input input) {
    return new EdgeKey(
        node.nodeKey(), flows.getProgram(input.signature()).nodeKey(), input.route());
  }

  private FlowNode.Input restoreInput(FlowNode.Input input, FlowRecord.Version version) {
    FlowNode source = restoreNode(input.signature(), version);
    Matcher name = SUFFIX_NAME.matcher(input.idSuffix());
    return new FlowNode.Input(
        source.signature(),
        input.route(),
        name.find() && name.group(1).equals(source.nodeId())
            ? name.replaceFirst(
                "/" + earlierIdsByKey.getOrDefault(source.nodeKey(), source.nodeId()))
            : input.idSuffix());
  }

  private static List<FlowNode.Input> listEvaluatedInputs(
      FlowNode node, FlowRecord.Version version) {
    return node.ownsLog() && !node.signature().equals(version.signature())
        ? List.of()
        : node.inputs();
  }
}
