package dev.penstock.server.guard;

import dev.penstock.core.data.Keys;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.Decoder;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.Junction;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Evaluates live dead letters with and without a change. A letter holds its node's input, with the
 * values of the live state and windows. For a stateless junction with nothing edited upstream, that
 * is the input of both versions. Confined to one thread.
 */
final class LetterEvaluator implements AutoCloseable {
  /** One version of a junction, and the nodes downstream of it. */
  private record Version(List<FlowNode> nodes, FlowEvaluator evaluator) {
    void evaluateInput(Records input, BiConsumer<String, RecordFailure> failures) {
      evaluator.evaluateInput(
          nodes.getFirst(),
          input,
          outputs -> {
            for (FlowNode node : nodes) {
              Junction.Output output = outputs.get(node.nodeKey());
              if (output != null) {
                output.failures().forEach(failure -> failures.accept(node.nodeId(), failure));
              }
            }
          });
    }
  }

  private record Versions(Decoder decoder, Version earlier, Version current) {}

  private final Function<FlowNode, Junction> junctions;
  private final List<FlowNode> earlierNodes;
  private final List<FlowNode> currentNodes;
  private final NodePairs pairs;
  private final Map<String, Optional<Versions>> versionsByNodeId = new HashMap<>();

  LetterEvaluator(
      Function<FlowNode, Junction> junctions,
      List<FlowNode> earlierNodes,
      List<FlowNode> currentNodes,
      NodePairs pairs) {
    this.junctions = junctions;
    this.earlierNodes = earlierNodes;
    this.currentNodes = currentNodes;
    this.pairs = pairs;
  }

  /** Passes on each version's failures; none if the letter is not the input of both. */
  void evaluateLetter(
      FailedRecord failure,
      BiConsumer<String, RecordFailure> earlierFailures,
      BiConsumer<String, RecordFailure> currentFailures) {
    RecordFailure letter = failure.letter();
    Versions versions =
        versionsByNodeId.computeIfAbsent(failure.nodeId(), this::createVersions).orElse(null);
    if (versions == null || letter.part() != null || letter.key() == null) {
      return;
    }
    byte[] data = letter.dataJson().getBytes(StandardCharsets.UTF_8);
    Records input;
    try {
      input =
          Records.of(
              new Origin(
                  failure.getPartitionId(),
                  failure.getRecordNumber(),
                  letter.revision(),
                  letter.ingestTimeNanos()),
              versions.decoder().decode(data, 0, data.length),
              Keys.decodeKey(letter.key()));
    } catch (FormatException _) {
      // A later change has edited the schema.
      return;
    }
    versions.earlier().evaluateInput(input, earlierFailures);
    versions.current().evaluateInput(input, currentFailures);
  }

  @Override
  public void close() {
    versionsByNodeId.values().stream()
        .flatMap(Optional::stream)
        .forEach(versions -> {
          versions.earlier().evaluator().close();
          versions.current().evaluator().close();
        });
  }

  private Optional<Versions> createVersions(String nodeId) {
    FlowNode current = NodePairs.getNode(currentNodes, nodeId);
    return earlierNodes.stream()
        .filter(earlier ->
            current.equals(pairs.findSuccessor(earlier))
                && current.kind() == NodeKind.JUNCTION
                && !FlowEvaluator.isStateful(current)
                && !FlowEvaluator.isStateful(earlier)
                && current.inputs().equals(earlier.inputs())
                && current.inputSchema().equals(earlier.inputSchema()))
        .findFirst()
        .map(earlier ->
            new Versions(
                Formats.JSON.createDecoder(
                    current.inputSchema(), DecodeOptions.parse(Map.of("allowNonFinite", "true"))),
                createVersion(earlierNodes, earlier),
                createVersion(currentNodes, current)));
  }

  private Version createVersion(List<FlowNode> nodes, FlowNode junction) {
    return new Version(
        NodePairs.listDownstream(nodes, junction::equals),
        new FlowEvaluator(junctions, nodes, new HashMap<>(), _ -> false));
  }
}
