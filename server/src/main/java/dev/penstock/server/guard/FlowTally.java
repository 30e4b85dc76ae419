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
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Evaluates one version of an ingestor's flows on scratch state, and counts the results. Confined
 * to one thread.
 */
final class FlowTally implements AutoCloseable {
  private static final int COPY_PAGE_BYTES = 1 << 20;

  private final Function<FlowNode, Junction> junctions;
  private final List<FlowNode> nodes;
  private final Map<Long, StateStore> stores = new HashMap<>();
  private final FlowEvaluator evaluator;
  private final Map<Long, Long> countsByNodeKey = new HashMap<>();
  private Map<Long, Long> heldCountsByNodeKey = Map.of();

  FlowTally(Function<FlowNode, Junction> junctions, List<FlowNode> nodes) {
    this.junctions = junctions;
    this.nodes = nodes;
    evaluator = new FlowEvaluator(junctions, nodes, stores, _ -> false);
  }

  /**
   * Returns whether the node is an emitter, or a junction whose windows state their number of
   * records.
   */
  static boolean isCounted(FlowNode node) {
    return node.kind() == NodeKind.EMITTER
        || (node.getLogic().hasWindow()
            && node.outputSchema()
                .fields()
                .contains(new Field("recordCount", FieldType.INT, false)));
  }

  List<FlowNode> getNodes() {
    return nodes;
  }

  boolean acceptsSchema(Records records) {
    return nodes.isEmpty()
        || records.batch().schema().findMismatch(nodes.getFirst().outputSchema()) == null;
  }

  /**
   * Returns an emitter's outputs, or the records in a junction's windows. Held rows count as
   * released.
   */
  long getCount(long nodeKey) {
    return countsByNodeKey.getOrDefault(nodeKey, 0L)
        + heldCountsByNodeKey.getOrDefault(nodeKey, 0L);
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
          outputs -> countOutputs(outputs, countsByNodeKey, failures));
    }
    if (nodes.stream().anyMatch(FlowNode::holdsRows)) {
      Map<Long, Long> heldCounts = new HashMap<>();
      try (FlowEvaluator copy = new FlowEvaluator(junctions, nodes, copyStores(), _ -> false)) {
        // A step can fail on an incomplete window that it will never receive.
        copy.flushWindows(
            sample.getLast().origin(), outputs -> countOutputs(outputs, heldCounts, (_, _) -> {}));
      }
      heldCountsByNodeKey = heldCounts;
    }
  }

  /** Releases the held rows, as a change does by default, and starts to count from 0. */
  void resetCounts(Origin origin) {
    evaluator.flushWindows(origin, _ -> {});
    countsByNodeKey.clear();
    heldCountsByNodeKey = Map.of();
  }

  /** Replaces the state by a copy of that of {@code other}. */
  void copyState(FlowTally other) {
    close();
    stores.putAll(other.copyStores());
  }

  @Override
  public void close() {
    evaluator.close();
    stores.clear();
  }

  private Map<Long, StateStore> copyStores() {
    Map<Long, StateStore> copies = new HashMap<>();
    stores.forEach((nodeKey, store) -> {
      StateStore copy = StateStore.create();
      StateStore.CheckpointPass pass = store.startCheckpoint(false);
      for (byte[] delta = pass.readNext(COPY_PAGE_BYTES);
          delta != null;
          delta = pass.readNext(COPY_PAGE_BYTES)) {
        copy.applyDelta(delta);
      }
      copies.put(nodeKey, copy);
    });
    return copies;
  }

  private void countOutputs(
      Map<Long, Junction.Output> outputs,
      Map<Long, Long> counts,
      BiConsumer<String, RecordFailure> failures) {
    for (FlowNode node : nodes) {
      Junction.Output output = outputs.get(node.nodeKey());
      if (output != null) {
        output.failures().forEach(failure -> failures.accept(node.nodeId(), failure));
        if (isCounted(node)) {
          counts.merge(node.nodeKey(), countRecords(node, output.records().batch()), Long::sum);
        }
      }
    }
  }

  private static long countRecords(FlowNode node, Batch batch) {
    return node.kind() == NodeKind.EMITTER || batch.rowCount() == 0
        ? batch.rowCount()
        : Arrays.stream(
                ((LongColumn) batch.columns().get(batch.schema().indexOf("recordCount"))).values(),
                0,
                batch.rowCount())
            .sum();
  }
}
