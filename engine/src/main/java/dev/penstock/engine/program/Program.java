package dev.penstock.engine.program;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RecordMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A compiled node version, linked to the stateless nodes upstream of it as far as its input logs.
 */
public final class Program {
  /** The entries of a program's input logs at one position. */
  public interface Inputs {
    /** Returns the records of the log that {@code nodeKey} owns, or null if it has none here. */
    Junction.@Nullable Output getLogRecords(long nodeKey);

    /** Returns the outputs already computed at this position, which evaluation extends. */
    Map<String, Optional<Junction.Output>> getOutputs();

    /** Announces an output that is about to be added. It may remove earlier ones. */
    default void reserveOutput(Junction.Output output) {}
  }

  /**
   * An input of the node.
   *
   * @param source the compiled {@code node}; null if that owns a log
   * @param routeIndex the selected route, or -1 for all
   * @param routeKey the key of the selected route in {@link Inputs#getOutputs}
   */
  record Edge(
      FlowNode node, @Nullable Program source, int routeIndex, String routeKey, String idSuffix) {
    static Edge create(FlowNode.Input input, FlowNode node, @Nullable Program source) {
      int routeIndex = input.route() == null ? -1 : node.routeNames().indexOf(input.route());
      return new Edge(
          node, source, routeIndex, input.signature() + ":" + routeIndex, input.idSuffix());
    }
  }

  /** Thrown before any effect if the inputs of a node multiply one entry beyond the limits. */
  public static final class InputTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InputTooLargeException(long rowCount, long sizeBytes) {
      super(
          "The merged inputs of this node or of one upstream are too large for one batch: rowCount=%d, maxRowCount=%d, sizeBytes=%d, maxBytes=%d"
              .formatted(rowCount, MAX_INPUT_ROW_COUNT, sizeBytes, MAX_INPUT_BYTES));
    }
  }

  private static final int MAX_INPUT_ROW_COUNT = 1 << 18;
  private static final long MAX_INPUT_BYTES = 48 << 20;

  private final FlowNode node;
  private final JsonNode logic;
  private final @Nullable Junction junction;
  private final List<Edge> edges;
  private final List<Long> inputLogKeys;
  private final boolean hasMacro;

  Program(FlowNode node, JsonNode logic, @Nullable Junction junction, List<Edge> edges) {
    this.node = node;
    this.logic = logic;
    this.junction = junction;
    this.edges = edges;
    Set<Long> keys = new TreeSet<>();
    edges.forEach(edge ->
        keys.addAll(
            edge.source() == null ? List.of(edge.node().nodeKey()) : edge.source().inputLogKeys));
    inputLogKeys = List.copyOf(keys);
    hasMacro =
        (junction != null && junction.hasMacro())
            || edges.stream().anyMatch(edge -> edge.source() != null && edge.source().hasMacro);
  }

  public FlowNode getNode() {
    return node;
  }

  public JsonNode getLogic() {
    return logic;
  }

  public @Nullable Junction getJunction() {
    return junction;
  }

  /** Returns whether this node, or a stateless one that it evaluates, has a macro. */
  public boolean hasMacro() {
    return hasMacro;
  }

  /** Returns the node keys of the nearest log owners upstream, in ascending order. */
  public List<Long> getInputLogKeys() {
    return inputLogKeys;
  }

  /** Returns the node's inputs merged by origin row and then in edge order; null if empty. */
  public @Nullable Records evaluateInput(Inputs inputs) {
    List<Records> parts = new ArrayList<>(edges.size());
    long rowCount = 0;
    long sizeBytes = 0;
    for (Edge edge : edges) {
      Junction.Output output = evaluateEdge(edge, inputs);
      if (output != null && output.records().getRowCount() > 0) {
        Batch batch = output.records().batch();
        if (edges.size() == 1
            && edge.idSuffix().isEmpty()
            && batch.schema().equals(node.inputSchema())) {
          return output.records();
        }
        long addedBytesPerRow =
            (long) Long.BYTES * (node.inputSchema().size() - batch.schema().size())
                + edge.idSuffix().length();
        rowCount += batch.rowCount();
        sizeBytes += output.records().getSizeBytes() + batch.rowCount() * addedBytesPerRow;
        if (rowCount > MAX_INPUT_ROW_COUNT || sizeBytes > MAX_INPUT_BYTES) {
          throw new InputTooLargeException(rowCount, sizeBytes);
        }
        Records records =
            output.records().withBatch(output.records().batch().project(node.inputSchema()));
        parts.add(
            edge.idSuffix().isEmpty()
                ? records
                : RecordMerger.appendSuffix(records, edge.idSuffix()));
      }
    }
    return parts.isEmpty()
        ? null
        : parts.size() == 1 ? parts.getFirst() : RecordMerger.merge(parts);
  }

  /** Returns the output of a stateless node; null if it had no input. */
  public Junction.@Nullable Output evaluate(Inputs inputs) {
    return memoize(
        inputs,
        node.signature(),
        () -> {
          Records input = evaluateInput(inputs);
          if (input == null) {
            return null;
          }
          return junction == null
              ? new Junction.Output(input, null, List.of())
              : junction.process(input, null);
        });
  }

  /** Adds the failures of each stateless node between the input logs and this node, by node id. */
  public void collectUpstreamFailures(Inputs inputs, Map<String, List<RecordFailure>> failures) {
    for (Edge edge : edges) {
      if (edge.source() != null && !failures.containsKey(edge.node().nodeId())) {
        Junction.Output output = edge.source().evaluate(inputs);
        failures.put(edge.node().nodeId(), output == null ? List.of() : output.failures());
        edge.source().collectUpstreamFailures(inputs, failures);
      }
    }
  }

  private static Junction.@Nullable Output evaluateEdge(Edge edge, Inputs inputs) {
    Junction.Output output =
        edge.source() == null
            ? inputs.getLogRecords(edge.node().nodeKey())
            : edge.source().evaluate(inputs);
    if (output == null || edge.routeIndex() < 0) {
      return output;
    }
    return memoize(
        inputs,
        edge.routeKey(),
        () ->
            new Junction.Output(
                RecordMerger.selectRoute(output, edge.routeIndex()), null, List.of()));
  }

  private static Junction.@Nullable Output memoize(
      Inputs inputs, String key, Supplier<Junction.@Nullable Output> computation) {
    Optional<Junction.Output> output = inputs.getOutputs().get(key);
    if (output == null) {
      output = Optional.ofNullable(computation.get());
      output.ifPresent(inputs::reserveOutput);
      inputs.getOutputs().put(key, output);
    }
    return output.orElse(null);
  }
}
