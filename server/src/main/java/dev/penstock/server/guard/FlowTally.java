package dev.penstock.server.guard;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.graph.NodeLogic;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Evaluates one version of an ingestor's flows on scratch state, and counts the results. Confined
 * to one thread.
 */
final class FlowTally implements AutoCloseable {
  /** The route index for the outputs of all routes. */
  static final int ALL_ROUTES = -1;

  private static final int COPY_PAGE_BYTES = 1 << 20;

  /** A junction with a window has the routes {@code default} and {@code late} first. */
  static final int LATE_ROUTE_INDEX = 1;

  /** What is counted at a node. */
  enum Measure {
    OUTPUT_ROWS,
    /** The sum of the field {@code recordCount} over a junction's outputs that are not late. */
    WINDOW_RECORDS,
    /** The records that reach a junction's window step, and are not late. */
    WINDOW_INPUTS,
    /** The records and windows on which a junction fails, including incomplete windows. */
    FAILURES
  }

  private record Counter(long nodeKey, Measure measure, int routeIndex) {
    Counter(long nodeKey, Measure measure) {
      this(nodeKey, measure, ALL_ROUTES);
    }
  }

  private final Function<FlowNode, Junction> junctions;
  private final List<FlowNode> nodes;
  private final Map<String, FlowNode> nodesBySignature = new HashMap<>();
  private final Map<String, StateDependencies.Selection> selections;

  /** The {@link #nodes}, and the probes of each window. */
  private final List<FlowNode> evaluatedNodes;

  private final Map<Long, StateStore> stores = new HashMap<>();
  private final FlowEvaluator evaluator;
  private final Map<Counter, Long> counts = new HashMap<>();
  private Map<Counter, Long> heldCounts = Map.of();

  FlowTally(Function<FlowNode, Junction> junctions, List<FlowNode> nodes) {
    this.junctions = junctions;
    this.nodes = nodes;
    nodes.forEach(node -> nodesBySignature.put(node.signature(), node));
    selections = StateDependencies.findSelections(nodes);
    evaluatedNodes =
        Stream.concat(
                nodes.stream(),
                nodes.stream()
                    .filter(node -> node.getLogic().hasWindow())
                    .flatMap(FlowTally::createProbes))
            .toList();
    evaluator = new FlowEvaluator(junctions, evaluatedNodes, stores, _ -> false);
  }

  /** Returns whether the node is a junction whose windows state their number of records. */
  static boolean hasRecordCount(FlowNode node) {
    return node.getLogic().hasWindow()
        && node.outputSchema().fields().contains(new Field("recordCount", FieldType.INT, false));
  }

  List<FlowNode> getNodes() {
    return nodes;
  }

  /** Returns {@link StateDependencies#findSelections} of the nodes. */
  Map<String, StateDependencies.Selection> getSelections() {
    return selections;
  }

  boolean acceptsSchema(Records records) {
    return nodes.isEmpty()
        || records.batch().schema().findMismatch(nodes.getFirst().outputSchema()) == null;
  }

  /** Held rows count as released. */
  long getCount(FlowNode node, Measure measure) {
    return getCount(new Counter(node.nodeKey(), measure));
  }

  long getRouteCount(FlowNode node, int routeIndex) {
    return getCount(new Counter(node.nodeKey(), Measure.OUTPUT_ROWS, routeIndex));
  }

  /** Sums the {@code outputs} of the node and route index of each input of {@code node}. */
  double sumInputs(FlowNode node, ToDoubleBiFunction<FlowNode, Integer> outputs) {
    double sum = 0;
    for (FlowNode.Input input : node.inputs()) {
      FlowNode source = nodesBySignature.get(input.signature());
      if (source != null) {
        sum +=
            outputs.applyAsDouble(
                source,
                input.route() == null
                    ? FlowTally.ALL_ROUTES
                    : source.routeNames().indexOf(input.route()));
      }
    }
    return sum;
  }

  private long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L) + heldCounts.getOrDefault(counter, 0L);
  }

  long getStateBytes() {
    return stores.values().stream().mapToLong(StateStore::getSizeBytes).sum();
  }

  /** Evaluates {@code sample}, and passes each failure with its node's id to {@code failures}. */
  void addRecords(List<Records> sample, BiConsumer<String, RecordFailure> failures) {
    if (nodes.isEmpty() || sample.isEmpty()) {
      return;
    }
    FlowNode ingestor = nodes.getFirst();
    for (Records records : sample) {
      evaluator.evaluateInput(
          ingestor,
          records.withBatch(records.batch().project(ingestor.outputSchema())),
          outputs -> countOutputs(outputs, counts, failures));
    }
    if (nodes.stream().anyMatch(FlowNode::holdsRows)) {
      heldCounts = new HashMap<>();
      try (FlowEvaluator copy =
          new FlowEvaluator(junctions, evaluatedNodes, copyStores(), _ -> false)) {
        // A step can fail on an incomplete window that it will never receive.
        copy.flushWindows(
            sample.getLast().origin(), outputs -> countOutputs(outputs, heldCounts, (_, _) -> {}));
      }
    }
  }

  /** Passes the failures of the rows that sorts hold, except those of incomplete windows. */
  void releaseSortedRecords(Origin origin, BiConsumer<String, RecordFailure> failures) {
    List<String> windowedIds =
        NodePairs.listDownstream(nodes, node -> node.getLogic().hasWindow()).stream()
            .map(FlowNode::nodeId)
            .toList();
    evaluator.flushWindows(
        origin,
        outputs ->
            countOutputs(
                outputs,
                counts,
                (nodeId, failure) -> {
                  if (!windowedIds.contains(nodeId)) {
                    failures.accept(nodeId, failure);
                  }
                }));
  }

  /** Releases the held rows, as a change does by default, and starts to count from 0. */
  void resetCounts(Origin origin) {
    evaluator.flushWindows(origin, _ -> {});
    counts.clear();
    heldCounts = Map.of();
  }

  /** Replaces the state of each successor by a copy of that of its node in {@code earlier}. */
  void copyState(FlowTally earlier, NodePairs pairs) {
    close();
    for (FlowNode node : earlier.nodes) {
      FlowNode successor = pairs.findSuccessor(node);
      StateStore store = earlier.stores.get(node.nodeKey());
      if (successor != null && store != null) {
        stores.computeIfAbsent(successor.nodeKey(), _ -> copyStore(store));
        if (successor.getLogic().hasWindow()) {
          stores.computeIfAbsent(getInputProbeKey(successor), _ -> copyStore(store));
          stores.computeIfAbsent(getLateProbeKey(successor), _ -> copyStore(store));
        }
      }
    }
  }

  @Override
  public void close() {
    evaluator.close();
    stores.clear();
  }

  private Map<Long, StateStore> copyStores() {
    Map<Long, StateStore> copies = new HashMap<>();
    stores.forEach((nodeKey, store) -> copies.put(nodeKey, copyStore(store)));
    return copies;
  }

  private static StateStore copyStore(StateStore store) {
    StateStore copy = StateStore.create();
    StateStore.CheckpointPass pass = store.startCheckpoint(false);
    for (byte[] delta = pass.readNext(COPY_PAGE_BYTES);
        delta != null;
        delta = pass.readNext(COPY_PAGE_BYTES)) {
      copy.applyDelta(delta);
    }
    return copy;
  }

  private void countOutputs(
      Map<Long, Junction.Output> outputs,
      Map<Counter, Long> sums,
      BiConsumer<String, RecordFailure> failures) {
    for (FlowNode node : nodes) {
      Junction.Output output = outputs.get(node.nodeKey());
      if (output != null) {
        output.failures().forEach(failure -> failures.accept(node.nodeId(), failure));
        Batch batch = output.records().batch();
        sums.merge(
            new Counter(node.nodeKey(), Measure.OUTPUT_ROWS), (long) batch.rowCount(), Long::sum);
        sums.merge(
            new Counter(node.nodeKey(), Measure.FAILURES),
            (long) output.failures().size(),
            Long::sum);
        countRoutes(node, output, sums);
        if (hasRecordCount(node)) {
          sums.merge(
              new Counter(node.nodeKey(), Measure.WINDOW_RECORDS),
              sumRecordCounts(output),
              Long::sum);
        }
      }
      Junction.Output probed = outputs.get(getInputProbeKey(node));
      if (probed != null) {
        sums.merge(
            new Counter(node.nodeKey(), Measure.WINDOW_INPUTS),
            (long) probed.records().getRowCount(),
            Long::sum);
      }
      Junction.Output windowed = outputs.get(getLateProbeKey(node));
      if (windowed != null) {
        sums.merge(
            new Counter(node.nodeKey(), Measure.WINDOW_INPUTS),
            -selectRows(windowed, true).count(),
            Long::sum);
      }
    }
  }

  private static void countRoutes(FlowNode node, Junction.Output output, Map<Counter, Long> sums) {
    byte[] routes = output.routes();
    int rowCount = node.kind() == NodeKind.JUNCTION ? output.records().getRowCount() : 0;
    for (int row = 0; row < rowCount; row++) {
      sums.merge(
          new Counter(node.nodeKey(), Measure.OUTPUT_ROWS, routes == null ? 0 : routes[row]),
          1L,
          Long::sum);
    }
  }

  /**
   * Returns junctions with the inputs of {@code node}, and its steps before and with the window.
   */
  private static Stream<FlowNode> createProbes(FlowNode node) {
    List<JsonNode> steps =
        JsonMapper.shared().readTree(node.logicJson()).path("steps").valueStream().toList();
    int index =
        (int) steps.stream().takeWhile(step -> !step.has("window") && !step.has("silence")).count();
    FlowNode inputProbe = createProbe(node, getInputProbeKey(node), steps.subList(0, index));
    return steps.get(index).has("window")
        ? Stream.of(
            inputProbe, createProbe(node, getLateProbeKey(node), steps.subList(0, index + 1)))
        : Stream.of(inputProbe);
  }

  private static FlowNode createProbe(FlowNode node, long probeKey, List<JsonNode> steps) {
    ObjectNode logic = JsonMapper.shared().readTree(node.logicJson()).asObject();
    logic.remove("routes");
    logic.putArray("steps").addAll(steps);
    String logicJson = logic.toString();
    return new FlowNode(
        node.signature() + "/probe" + steps.size(),
        probeKey,
        node.nodeId(),
        NodeKind.JUNCTION,
        logicJson,
        node.inputSchema(),
        node.inputSchema(),
        List.of(),
        node.inputs(),
        NodeLogic.of(logicJson).hasKeyedState() || NodeLogic.of(logicJson).hasWindow(),
        node.stateId(),
        null,
        null,
        1);
  }

  /** The low bits of a node's key are zero, so no node has the key of a probe. */
  private static long getInputProbeKey(FlowNode node) {
    return node.nodeKey() + 1;
  }

  private static long getLateProbeKey(FlowNode node) {
    return node.nodeKey() + 2;
  }

  private static long sumRecordCounts(Junction.Output output) {
    Batch batch = output.records().batch();
    return selectRows(output, false)
        .mapToLong(row ->
            ((LongColumn) batch.columns().get(batch.schema().indexOf("recordCount"))).values()[row])
        .sum();
  }

  /** Returns the rows of a window's output that take the route {@code late}, or the others. */
  private static IntStream selectRows(Junction.Output output, boolean isLate) {
    byte[] routes = output.routes();
    return IntStream.range(0, output.records().getRowCount())
        .filter(row -> (routes != null && routes[row] == LATE_ROUTE_INDEX) == isLate);
  }
}
