package dev.penstock.engine.program;

import com.google.common.collect.Iterables;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.BatchLimit;
import dev.penstock.operator.Holder;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.Junction;
import dev.penstock.operator.RestoreContext;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.UndoLog;
import dev.penstock.operator.step.JunctionCompiler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Evaluates one ingestor's flows outside the running graph, with no side effect. Stateful junctions
 * start from empty scratch state. Confined to one thread; it compiles, so never to the event loop.
 */
public final class FlowEvaluator implements AutoCloseable {
  private static final long MAX_PART_BYTES = 32 << 20;
  private static final long MAX_RECORD_BYTES = 96 << 20;
  private static final int MAX_FLUSH_ROW_COUNT = Short.MAX_VALUE;

  /** The revision of all windows, unless {@link #withStreams} sets another. */
  private static final long STREAM_REVISION = 1;

  private final List<UndoLog> undoLogs = new ArrayList<>();
  private final List<Program> programs = new ArrayList<>();
  private final Map<Long, StateStore> stores;
  private final Predicate<FlowNode> hasOtherIngestors;
  private Function<FlowNode, Junction> junctions;
  private Map<Long, ScratchStream> streams = Map.of();
  private InputLineage lineage = InputLineage.NONE;

  /** The calls of the interval listener, which wait until their evaluation cannot be undone. */
  private final List<Runnable> pendingReports = new ArrayList<>();

  /** The same for {@link #heldRowListener}, which also wait until the outputs are passed on. */
  private final List<Runnable> pendingReleases = new ArrayList<>();

  private @Nullable BiConsumer<FlowNode, Records> heldRowListener;
  private final Map<Long, Junction> earlierStepsByKey = new HashMap<>();
  private final Map<Long, Junction> laterStepsByKey = new HashMap<>();
  private Set<Long> omittedKeys = Set.of();
  private ToLongFunction<FlowNode> pendingNanos = _ -> Long.MAX_VALUE;

  /**
   * Creates an evaluator.
   *
   * @param nodes each after its inputs; an input that is not listed has no records
   */
  public FlowEvaluator(Function<FlowNode, Junction> junctions, List<FlowNode> nodes) {
    this(junctions, nodes, new HashMap<>(), _ -> false);
  }

  /**
   * Creates an evaluator that shares {@code stores}, by node key, with other ingestors' evaluators.
   *
   * @param hasOtherIngestors tests whether one of those evaluators has the node too
   */
  public FlowEvaluator(
      Function<FlowNode, Junction> junctions,
      List<FlowNode> nodes,
      Map<Long, StateStore> stores,
      Predicate<FlowNode> hasOtherIngestors) {
    this.hasOtherIngestors = hasOtherIngestors;
    this.junctions = junctions;
    this.stores = stores;
    Map<String, FlowNode> nodesBySignature = new HashMap<>();
    for (FlowNode node : nodes) {
      List<Program.Edge> edges = new ArrayList<>();
      for (FlowNode.Input input : node.inputs()) {
        FlowNode source = nodesBySignature.get(input.signature());
        if (source != null) {
          edges.add(Program.Edge.create(input, source, null));
        }
      }
      nodesBySignature.put(node.signature(), node);
      programs.add(new Program(node, JsonMapper.shared().readTree(node.logicJson()), null, edges));
    }
  }

  /** Returns a function that compiles each distinct junction once. It is confined to one thread. */
  public static Function<FlowNode, Junction> createJunctionCache(JunctionCompiler compiler) {
    Map<List<Object>, Junction> cache = new HashMap<>();
    return node ->
        cache.computeIfAbsent(
            List.of(node.logicJson(), node.inputSchema()),
            _ ->
                compiler.compile(
                    JsonMapper.shared().readTree(node.logicJson()), node.inputSchema()));
  }

  /** Returns whether {@code node} keeps state. */
  public static boolean isStateful(FlowNode node) {
    return node.kind() == NodeKind.JUNCTION && node.ownsLog();
  }

  /** Returns whether {@code node} has a {@code window} or a {@code resample}. */
  public static boolean emitsIntervals(FlowNode node) {
    return node.hasStep("window") || node.hasStep("resample");
  }

  /**
   * Passes on the outputs, by node key, that follow from {@code input} arriving at {@code node}. A
   * large result comes in several parts.
   */
  public void evaluateInput(
      FlowNode node, Records input, Consumer<Map<Long, Junction.Output>> consumer) {
    evaluateInParts(
        new Junction.Output(input, null, List.of()),
        part -> evaluateNodes(node, processRecords(node, part)),
        consumer);
  }

  /**
   * Passes on {@code output} of {@code node} and the outputs that follow from it, in the same way.
   */
  public void evaluateOutput(
      FlowNode node, Junction.Output output, Consumer<Map<Long, Junction.Output>> consumer) {
    evaluateInParts(output, part -> evaluateNodes(node, part), consumer);
  }

  /**
   * Passes on the outputs that follow from rows which the listener of {@link #withHeldRowListener}
   * has received, from any version of the node. Returns false if they lack a field that it needs.
   */
  public boolean evaluateHeldRows(
      FlowNode node, Records rows, Consumer<Map<Long, Junction.Output>> consumer) {
    Schema schema = getJunction(node).getOutputSchema();
    if (rows.batch().schema().findMismatch(schema) != null) {
      return false;
    }
    Junction laterSteps =
        laterStepsByKey.computeIfAbsent(
            node.nodeKey(), _ -> junctions.apply(node).selectLaterSteps());
    evaluateInParts(
        new Junction.Output(rows.withBatch(rows.batch().project(schema)), null, List.of()),
        part -> evaluateNodes(node, processWithState(node, laterSteps, part.records())),
        consumer);
    return true;
  }

  /** Returns this evaluator's version of a node, which it must have. */
  public FlowNode getNode(long nodeKey) {
    return programs.stream()
        .map(Program::getNode)
        .filter(node -> node.nodeKey() == nodeKey)
        .findFirst()
        .orElseThrow();
  }

  /** Makes the nodes {@code nodeKeys}, and no others, skip their inputs from now on. */
  public void setOmittedNodes(Set<Long> nodeKeys) {
    omittedKeys = nodeKeys;
  }

  /** Emits the open windows as a barrier at {@code origin} would, and passes on their outputs. */
  public void flushWindows(Origin origin, Consumer<Map<Long, Junction.Output>> consumer) {
    for (Program program : programs) {
      drainJunction(program.getNode(), origin, false, consumer);
    }
  }

  /** As {@link #flushWindows}, for one node. See {@link Holder#drain}. */
  public void drainJunction(
      FlowNode node,
      Origin origin,
      boolean passesOlderRecords,
      Consumer<Map<Long, Junction.Output>> consumer) {
    StateStore store = stores.get(node.nodeKey());
    Holder holder = store == null ? null : getJunction(node).getHolder();
    if (store != null && holder != null) {
      drainHolder(node, holder, store, origin, passesOlderRecords, consumer);
    }
  }

  /**
   * Runs one step of the sweep for due and idle rows of a junction that has had records. Returns
   * whether it found any.
   */
  public boolean sweepJunction(
      FlowNode node, Holder.SweepRequest request, Consumer<Map<Long, Junction.Output>> consumer) {
    StateStore store = Objects.requireNonNull(stores.get(node.nodeKey()));
    Holder holder = Objects.requireNonNull(getJunction(node).getHolder());
    Holder.Emission emission =
        holder.emitDue(
            request,
            new Junction.StateContext(store, node.stateId(), getStreamRevision(node)),
            request.rowCount());
    boolean hasChanged = store.drainDelta().length > 0;
    sendReports();
    evaluateEmission(node, emission, request.inputOrigin(), consumer);
    return hasChanged;
  }

  /**
   * Makes each junction emit as in the stream that {@code streamsByNodeKey} has for it at the time.
   */
  public FlowEvaluator withStreams(
      Map<Long, ScratchStream> streamsByNodeKey, InputLineage inputLineage) {
    lineage = inputLineage;
    streams = streamsByNodeKey;
    return this;
  }

  /**
   * Passes each junction's intervals to {@code listener}, before the outputs that follow from them.
   */
  public FlowEvaluator withIntervalListener(BiConsumer<FlowNode, Intervals> listener) {
    Function<FlowNode, Junction> compiled = junctions;
    Map<Long, Junction> reportingByKey = new HashMap<>();
    junctions =
        node ->
            !emitsIntervals(node)
                ? compiled.apply(node)
                : reportingByKey.computeIfAbsent(
                    node.nodeKey(),
                    _ ->
                        compiled
                            .apply(node)
                            .reportIntervals(intervals -> {
                              Intervals restored =
                                  intervals.withRecords(
                                      restoreWindowIds(node, intervals.records()));
                              pendingReports.add(() -> listener.accept(node, restored));
                            }));
    return this;
  }

  /**
   * Passes the rows that a {@code window} or {@code sort} releases to {@code listener} instead of
   * the later steps.
   */
  public FlowEvaluator withHeldRowListener(@Nullable BiConsumer<FlowNode, Records> listener) {
    heldRowListener = listener;
    return this;
  }

  /** Lets a node's windows wait for an ingestor that has been read up to {@code timeNanos}. */
  public FlowEvaluator withPendingTime(ToLongFunction<FlowNode> timeNanos) {
    pendingNanos = timeNanos;
    return this;
  }

  private Junction getJunction(FlowNode node) {
    return heldRowListener == null || !node.holdsRows()
        ? junctions.apply(node)
        : earlierStepsByKey.computeIfAbsent(
            node.nodeKey(), _ -> junctions.apply(node).selectEarlierSteps());
  }

  /** Returns what remains of an output of {@link #getJunction} for the node's consumers. */
  private Junction.Output divertHeldRows(FlowNode node, Junction.Output output) {
    BiConsumer<FlowNode, Records> listener = heldRowListener;
    if (listener == null || !node.holdsRows()) {
      return output;
    }
    pendingReleases.add(() -> listener.accept(node, output.records()));
    return new Junction.Output(
        createEmptyRecords(junctions.apply(node), output.records().origin()),
        null,
        output.failures());
  }

  private static Records createEmptyRecords(Junction junction, Origin origin) {
    return Records.of(
        origin,
        Batch.fromRows(junction.getOutputSchema(), List.of()),
        Column.createNulls(FieldType.STRING, 0));
  }

  private void sendReports() {
    pendingReports.forEach(Runnable::run);
    pendingReports.clear();
  }

  private long getStreamRevision(FlowNode node) {
    ScratchStream stream = streams.get(node.nodeKey());
    return stream == null ? STREAM_REVISION : stream.revision();
  }

  private Junction.Output restoreWindowIds(FlowNode node, Junction.Output output) {
    return new Junction.Output(
        restoreWindowIds(node, output.records()), output.routes(), output.failures());
  }

  private Records restoreWindowIds(FlowNode node, Records records) {
    ScratchStream stream = streams.get(node.nodeKey());
    return stream == null || !node.getLogic().hasWindow()
        ? records
        : stream.restoreWindowIds(records);
  }

  private void drainHolder(
      FlowNode node,
      Holder holder,
      StateStore store,
      Origin origin,
      boolean passesOlderRecords,
      Consumer<Map<Long, Junction.Output>> consumer) {
    PartSize size = new PartSize();
    size.shrinkFrom((long) MAX_FLUSH_ROW_COUNT * BatchLimit.DIVISOR);
    Junction.StateContext state =
        new Junction.StateContext(store, node.stateId(), getStreamRevision(node));

    while (true) {
      int rowCount = (int) size.getMaxCount();
      Holder.Emission emission;
      try {
        emission =
            this.<Holder.@Nullable Emission>runAtomically(
                rowCount,
                () ->
                    runWithUndoLog(
                        store,
                        () ->
                            holder.drain(
                                state, origin.ingestTimeNanos(), rowCount, passesOlderRecords)));
      } catch (BatchLimit.ExceededException _) {
        size.shrinkFrom(rowCount);
        continue;
      }
      if (emission == null) {
        return;
      }
      evaluateEmission(node, emission, origin, consumer);
    }
  }

  private void evaluateEmission(
      FlowNode node,
      Holder.Emission emission,
      Origin origin,
      Consumer<Map<Long, Junction.Output>> consumer) {
    Records noRecords = createEmptyRecords(getJunction(node), origin);
    // Scratch state has no old parts, so there is at most one run.
    Junction.Output run =
        Iterables.getOnlyElement(emission.runs(), new Junction.Output(noRecords, null, List.of()));
    Junction.Output output =
        restoreWindowIds(
            node, new Junction.Output(run.records(), run.routes(), emission.failures()));
    evaluateOutput(node, divertHeldRows(node, output), consumer);
  }

  @Override
  public void close() {
    stores.values().forEach(StateStore::close);
  }

  private void evaluateInParts(
      Junction.Output whole,
      Function<Junction.Output, Map<Long, Junction.Output>> evaluation,
      Consumer<Map<Long, Junction.Output>> consumer) {
    Junction.Output[] logs = {whole};
    RowRanges ranges = null;
    List<RecordFailure> failures = whole.failures();
    while (true) {
      Junction.Output rows =
          ranges == null ? whole : Objects.requireNonNull(ranges.selectRange(logs)[0]);
      Junction.Output part = new Junction.Output(rows.records(), rows.routes(), failures);
      Map<Long, Junction.Output> outputs;
      try {
        outputs = runAtomically(part.records().getRowCount(), () -> evaluation.apply(part));
      } catch (BatchLimit.ExceededException _) {
        if (ranges == null) {
          ranges = new RowRanges(logs);
        } else {
          ranges.shrinkRange();
        }
        continue;
      }
      consumer.accept(outputs);
      // The listener can call this evaluator.
      List<Runnable> releases = List.copyOf(pendingReleases);
      pendingReleases.clear();
      releases.forEach(Runnable::run);
      if (ranges == null || ranges.isLast()) {
        return;
      }
      ranges.passRange();
      failures = List.of();
    }
  }

  /** Runs {@code evaluation} of {@code rowCount} rows, and undoes its writes if it throws. */
  private <T extends @Nullable Object> T runAtomically(int rowCount, Supplier<T> evaluation) {
    T result;
    int releaseCount = pendingReleases.size();
    try {
      result = BatchLimit.runLimited(rowCount > 1 ? BatchLimit.DEFAULT : null, evaluation);
    } catch (RuntimeException e) {
      undoLogs.reversed().forEach(UndoLog::rollBack);
      pendingReports.clear();
      pendingReleases.subList(releaseCount, pendingReleases.size()).clear();
      throw e;
    } finally {
      undoLogs.clear();
    }
    sendReports();
    return result;
  }

  private <T extends @Nullable Object> T runWithUndoLog(StateStore store, Supplier<T> call) {
    undoLogs.add(new UndoLog(0));
    T result = store.runWithUndoLog(undoLogs.getLast(), call);
    store.drainDelta();
    return result;
  }

  /** Presents every evaluated node to its consumers as if it owned a log. */
  private Map<Long, Junction.Output> evaluateNodes(FlowNode start, Junction.Output startOutput) {
    Map<Long, Junction.Output> outputs = new LinkedHashMap<>(Map.of(start.nodeKey(), startOutput));
    Map<String, Optional<Junction.Output>> routes = new HashMap<>();
    Set<Records> counted = Collections.newSetFromMap(new IdentityHashMap<>());
    long sizeBytes = 0;
    for (Program program : programs) {
      ProgramEvaluation evaluation = new ProgramEvaluation(program, outputs::get, routes);
      Junction.Output input = evaluation.evaluateInput();
      evaluation.forEachOutput(routes::put);
      if (input != null && !omittedKeys.contains(program.getNode().nodeKey())) {
        Junction.Output output = processRecords(program.getNode(), input);
        outputs.put(program.getNode().nodeKey(), output);
        sizeBytes += counted.add(output.records()) ? output.records().getSizeBytes() : 0;
      }
      if (sizeBytes > MAX_PART_BYTES && BatchLimit.findCurrent() != null) {
        throw new BatchLimit.ExceededException();
      } else if (sizeBytes > MAX_RECORD_BYTES) {
        throw new StepFailedException(
            "The outputs of all nodes for one record exceed maxBytes=" + MAX_RECORD_BYTES, null);
      }
    }
    return outputs;
  }

  private Junction.Output processRecords(FlowNode node, Junction.Output input) {
    String relayKey = node.kind() == NodeKind.RELAY ? node.getLogic().relayKey() : null;
    if (relayKey != null) {
      Junction.Output output = Rekeying.replaceKeys(input, relayKey);
      // To emit as a live stream did, a window must know that a key has several partitions.
      return streams.isEmpty()
          ? output
          : new Junction.Output(output.records().markRekeyed(), null, output.failures());
    }
    if (node.kind() != NodeKind.JUNCTION || !input.failures().isEmpty()) {
      return input;
    }
    return isStateful(node)
        ? divertHeldRows(node, processWithState(node, getJunction(node), input.records()))
        : junctions.apply(node).process(input.records(), null);
  }

  private Junction.Output processWithState(FlowNode node, Junction junction, Records input) {
    StateStore store = stores.computeIfAbsent(node.nodeKey(), _ -> StateStore.create());
    // Records come in the order of their ingest times, unless they are deferred.
    long otherIngestorsNanos =
        hasOtherIngestors.test(node)
            ? Math.min(input.origin().ingestTimeNanos(), pendingNanos.applyAsLong(node))
            : Long.MAX_VALUE;
    Junction.StateContext state =
        new Junction.StateContext(
            store,
            node.stateId(),
            getStreamRevision(node),
            Long.MAX_VALUE,
            _ -> false,
            Set.of(),
            otherIngestorsNanos,
            0,
            lineage,
            InputAvailability.NONE,
            RestoreContext.NONE,
            List.of());
    return restoreWindowIds(node, runWithUndoLog(store, () -> junction.process(input, state)));
  }
}
