package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.engine.program.ScratchStream;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Evaluates the flows of all of a replay's ingestors on shared temporary state. Confined to one
 * thread.
 */
final class ScratchJunctions implements AutoCloseable {
  /** A step of the sweep for idle keys examines at least this many. */
  private static final int SWEEP_KEY_COUNT = 4096;

  private final ReplayContext context;
  private final Consumer<Map<Long, Junction.Output>> consumer;
  private final Map<Long, StateStore> stores = new HashMap<>();
  private final Map<Long, ScratchStream> streams = new HashMap<>();
  private final Map<List<Long>, FlowEvaluator> evaluatorsByIngestorAndRevision = new HashMap<>();

  /** By the key of a junction that holds rows, the evaluator that has last had records for it. */
  private final Map<Long, FlowEvaluator> latestEvaluators = new HashMap<>();

  /** {@code consumer} receives the outputs of all nodes, by node key. */
  ScratchJunctions(
      ReplayContext context, StateHistory history, Consumer<Map<Long, Junction.Output>> consumer) {
    this.context = context;
    this.consumer = consumer;
    streams.putAll(history.getFirstStreams());
  }

  StateStore getStore(FlowNode node) {
    return stores.computeIfAbsent(node.nodeKey(), _ -> StateStore.create());
  }

  long getMemoryBytes() {
    return stores.values().stream().mapToLong(StateStore::getMemoryBytes).sum();
  }

  /** Gives the outputs the id suffixes of {@code suffixRevision}. */
  void evaluateRecords(FlowGraph flow, Records records, long suffixRevision) {
    long ingestorKey = FlowNode.getNodeKey(records.origin().partitionId());
    FlowEvaluator evaluator =
        evaluatorsByIngestorAndRevision.computeIfAbsent(
            List.of(ingestorKey, suffixRevision),
            _ ->
                new FlowEvaluator(
                        context.junctions,
                        context.getIds(flow).findSuffixes(ingestorKey, suffixRevision),
                        stores,
                        _ -> false)
                    .withStreams(streams));
    for (FlowNode node : flow.nodes()) {
      if (FlowEvaluator.isStateful(node)) {
        latestEvaluators.put(node.nodeKey(), evaluator);
      }
    }
    evaluator.evaluateInput(flow.getIngestor(), records, consumer);
  }

  /**
   * Does to the state what the change did to the live one. {@code followsRecords} tells whether its
   * ingestors had any.
   */
  void passBoundary(StateHistory.Boundary boundary, boolean followsRecords) {
    FlowNode node = boundary.node();
    if (boundary
        .startedNames()
        .containsAll(context.junctions.apply(node).getStateLayouts().keySet())) {
      Optional.ofNullable(stores.remove(node.nodeKey())).ifPresent(StateStore::close);
    }
    StateStore store = getStore(node);
    StreamChange stream = boundary.stream();
    FlowEvaluator evaluator = latestEvaluators.get(node.nodeKey());
    if (evaluator != null && releasesRows(boundary)) {
      evaluator.drainJunction(
          node, new Origin(0, 0, boundary.revision(), boundary.timeNanos()), consumer);
    }
    if (!boundary.startedNames().isEmpty()) {
      store.retainTables(
          context.junctions.apply(node).getStateTableNames(node.stateId()).stream()
              .filter(table ->
                  boundary.startedNames().stream()
                      .noneMatch(name -> table.startsWith(name + "/", table.indexOf('/') + 1)))
              .collect(Collectors.toSet()));
    }
    if (stream != null) {
      streams.put(node.nodeKey(), boundary.laterStream());
      if (boundary.changesInput()
          && followsRecords
          && stream.release() != StreamChange.Release.CONTINUE
          && stream.release() != StreamChange.Release.TRANSFER) {
        Holder.recordInputChange(store, boundary.revision(), boundary.timeNanos());
        if (stream.gainsRecords()) {
          Holder.recordGap(store, boundary.timeNanos());
        }
      }
    }
    store.drainDelta();
  }

  static boolean releasesRows(StateHistory.Boundary boundary) {
    return boundary.stream() != null
        && (boundary.stream().release() == StreamChange.Release.SPLIT
            || boundary.stream().release() == StreamChange.Release.DRAIN);
  }

  /** Emits what {@code node} would have emitted by {@code nowNanos} without further records. */
  void emitIdleRows(FlowNode node, long nowNanos) {
    FlowEvaluator evaluator = latestEvaluators.get(node.nodeKey());
    for (long examinedCount = 0;
        evaluator != null && examinedCount <= getStore(node).getKeyCount() + SWEEP_KEY_COUNT; ) {
      boolean hasEmitted =
          evaluator.sweepJunction(
              node,
              new Holder.SweepRequest(new Origin(0, 0, 0, nowNanos), SWEEP_KEY_COUNT, false),
              consumer);
      examinedCount = hasEmitted ? 0 : examinedCount + SWEEP_KEY_COUNT;
    }
  }

  boolean holdsRows(FlowNode node) {
    return Objects.requireNonNull(context.junctions.apply(node).getHolder())
        .holdsRecords(new Junction.StateContext(getStore(node), node.stateId(), 0));
  }

  @Override
  public void close() {
    stores.values().forEach(StateStore::close);
  }
}
