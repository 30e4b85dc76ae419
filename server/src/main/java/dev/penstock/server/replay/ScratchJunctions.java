package dev.penstock.server.replay;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.program.FlowEvaluator;
import dev.penstock.engine.program.ScratchStream;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Intervals;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the flows of all of a replay's ingestors on shared temporary state. Confined to one
 * thread.
 */
final class ScratchJunctions implements AutoCloseable {
  /** A step of the sweep for idle keys examines at least this many. */
  private static final int SWEEP_KEY_COUNT = 4096;

  private final ReplayContext context;
  private final Consumer<Map<Long, Junction.Output>> consumer;
  private final Function<FlowGraph, ReplayIds> ids;
  private final IntervalListener listener;
  private final Function<FlowNode, Junction> junctions;
  private final LayoutLineage lineage;
  private final Map<Long, StateStore> stores = new HashMap<>();
  private final Map<Long, ScratchStream> streams = new HashMap<>();
  private final Map<List<Long>, FlowEvaluator> evaluatorsByIngestorAndRevision = new HashMap<>();
  private final IdentityHashMap<FlowGraph, FlowEvaluator> evaluatorsByFormerFlow =
      new IdentityHashMap<>();

  /** By the key of a junction that holds rows, the evaluator that has last had records for it. */
  private final Map<Long, FlowEvaluator> latestEvaluators = new HashMap<>();

  /** The same, including the evaluators of former flows, which must release what they hold. */
  private final Map<Long, FlowEvaluator> holdingEvaluators = new HashMap<>();

  /** By node key, the revision that has last split the junction's windows. */
  private final Map<Long, Long> splitRevisions = new HashMap<>();

  private final Map<Long, Long> progressLimits = new HashMap<>();
  private Set<Long> mergingKeys;
  private long pendingNanos = Long.MAX_VALUE;
  private Function<FlowNode, Junction> formerJunctions;
  private @Nullable BiConsumer<FlowNode, Records> heldRowListener;

  /** Receives the outputs of windows and resamples. */
  interface IntervalListener {
    /** {@code splitRevision} distinguishes the parts into which changes have split a window. */
    void addIntervals(FlowNode node, long splitRevision, Intervals intervals);
  }

  /** {@code consumer} receives the outputs of all nodes, by node key. */
  ScratchJunctions(
      ReplayContext context,
      Function<FlowNode, Junction> junctions,
      StateHistory history,
      Function<FlowGraph, ReplayIds> ids,
      Consumer<Map<Long, Junction.Output>> consumer,
      IntervalListener listener) {
    this.context = context;
    this.junctions = junctions;
    this.ids = ids;
    formerJunctions = junctions;
    lineage = new LayoutLineage(context.flows);
    this.consumer = consumer;
    this.listener = listener;
    streams.putAll(history.getFirstStreams());
    mergingKeys = findMergingKeys(context.flows.flows());
  }

  /**
   * Returns the keys of the nodes that read several streams. A junction that holds rows starts one.
   */
  static Set<Long> findMergingKeys(Collection<FlowGraph> flows) {
    SetMultimap<Long, Long> streamKeys = HashMultimap.create();
    for (FlowGraph flow : flows) {
      Map<String, Set<Long>> outputStreams = new HashMap<>();
      for (FlowNode node : flow.nodes()) {
        Set<Long> inputStreams = new HashSet<>();
        node.inputs()
            .forEach(input ->
                inputStreams.addAll(outputStreams.getOrDefault(input.signature(), Set.of())));
        streamKeys.putAll(node.nodeKey(), inputStreams);
        outputStreams.put(
            node.signature(),
            inputStreams.isEmpty() || node.holdsRows() ? Set.of(node.nodeKey()) : inputStreams);
      }
    }
    return streamKeys.keySet().stream()
        .filter(key -> streamKeys.get(key).size() > 1)
        .collect(Collectors.toSet());
  }

  /** Returns the keys of the nodes whose windows wait for the slowest of several partitions. */
  static Set<Long> findWaitingKeys(Collection<FlowGraph> flows) {
    Set<Long> keys = new HashSet<>(findMergingKeys(flows));
    for (FlowGraph flow : flows) {
      flow.nodes().stream()
          .dropWhile(node -> node.getLogic().relayKey() == null)
          .forEach(node -> keys.add(node.nodeKey()));
    }
    return keys;
  }

  /** Returns the revision that has last split the windows of {@code node}, or 0. */
  long getSplitRevision(FlowNode node) {
    return splitRevisions.getOrDefault(node.nodeKey(), 0L);
  }

  /** Returns whether a window can have the records of several partitions at a time. */
  boolean mergesPartitions() {
    return !mergingKeys.isEmpty()
        || context.listNodes().stream().anyMatch(node -> node.getLogic().relayKey() != null);
  }

  StateStore getStore(FlowNode node) {
    return stores.computeIfAbsent(node.nodeKey(), _ -> StateStore.create());
  }

  /** Exchanges the state of one junction with that in {@code other}. */
  void swapStore(long nodeKey, ScratchJunctions other) {
    StateStore own = stores.computeIfAbsent(nodeKey, _ -> StateStore.create());
    stores.put(
        nodeKey, Objects.requireNonNullElseGet(other.stores.put(nodeKey, own), StateStore::create));
  }

  /** Sets {@link PartitionMerger.Next#pendingNanos} for the next records. */
  void setPendingNanos(long timeNanos) {
    pendingNanos = timeNanos;
  }

  /** The windows of {@code nodeKey} that are complete or idle after {@code timeNanos} stay open. */
  void setProgressLimit(long nodeKey, long timeNanos) {
    progressLimits.put(nodeKey, timeNanos);
  }

  private long getProgressLimit(FlowNode node) {
    return progressLimits.getOrDefault(node.nodeKey(), Long.MAX_VALUE);
  }

  long getPendingNanos() {
    return pendingNanos;
  }

  long getMemoryBytes() {
    return stores.values().stream().mapToLong(StateStore::getMemoryBytes).sum();
  }

  /**
   * Prepares for former flows, before the first record.
   *
   * @param listener null, or must pass the released rows to {@link #evaluateHeldRows}
   */
  void setFormerVersions(
      Function<FlowNode, Junction> compiled, @Nullable BiConsumer<FlowNode, Records> listener) {
    formerJunctions = compiled;
    heldRowListener = listener;
  }

  /**
   * Evaluates records of {@code flow}, under its version {@code former} unless that is null.
   *
   * @param suffixRevision the one whose id suffixes the outputs get
   * @param omittedKeys the junctions that skip the records
   */
  void evaluateRecords(
      FlowGraph flow,
      @Nullable FlowGraph former,
      Records records,
      long suffixRevision,
      Set<Long> omittedKeys) {
    long ingestorKey = FlowNode.getNodeKey(records.origin().partitionId());
    FlowEvaluator evaluator = selectEvaluator(flow, ingestorKey, suffixRevision);
    if (former != null) {
      evaluator = getFormerEvaluator(former);
    }
    FlowGraph version = Objects.requireNonNullElse(former, flow);
    for (FlowNode node : version.nodes()) {
      if (node.holdsRows()) {
        holdingEvaluators.put(node.nodeKey(), evaluator);
        recordClockSteps(node.nodeKey());
      }
    }
    for (FlowNode holder : listHoldersFrom(version, omittedKeys)) {
      Holder.recordGap(getStore(holder), records.origin().ingestTimeNanos());
      getStore(holder).drainDelta();
    }
    evaluator.setOmittedNodes(omittedKeys);
    evaluator.evaluateInput(version.getIngestor(), records, consumer);
    evaluator.setOmittedNodes(Set.of());
  }

  /**
   * Passes rows that a junction has released through the later steps of {@code former}, or else the
   * current ones. Returns false if they lack a field that those need.
   *
   * @param laterHolders the junctions among those that hold rows
   */
  boolean evaluateHeldRows(
      long nodeKey, @Nullable FlowGraph former, List<FlowNode> laterHolders, Records rows) {
    FlowEvaluator evaluator =
        former == null
            ? Objects.requireNonNull(latestEvaluators.get(nodeKey))
            : getFormerEvaluator(former);
    laterHolders.forEach(holder -> holdingEvaluators.put(holder.nodeKey(), evaluator));
    return evaluator.evaluateHeldRows(evaluator.getNode(nodeKey), rows, consumer);
  }

  /**
   * Does to the state of {@code former}, or else of {@code flow}, what the end of a segment does.
   */
  void finalizeExpiry(
      FlowGraph flow, @Nullable FlowGraph former, long openRevision, long timeNanos) {
    for (FlowNode node : Objects.requireNonNullElse(former, flow).nodes()) {
      if (FlowEvaluator.isStateful(node)) {
        StateStore store = getStore(node);
        (former == null ? junctions : formerJunctions)
            .apply(node)
            .finalizeExpiry(
                new Junction.StateContext(store, node.stateId(), 0), openRevision, timeNanos);
        store.drainDelta();
      }
    }
  }

  /**
   * Returns the junctions that hold rows among {@code nodeKeys} and behind them, upstream first.
   */
  static List<FlowNode> listHoldersFrom(FlowGraph flow, Set<Long> nodeKeys) {
    Set<String> signatures = new HashSet<>();
    List<FlowNode> holders = new ArrayList<>();
    for (FlowNode node : nodeKeys.isEmpty() ? List.<FlowNode>of() : flow.nodes()) {
      if (nodeKeys.contains(node.nodeKey())
          || node.inputs().stream().anyMatch(input -> signatures.contains(input.signature()))) {
        signatures.add(node.signature());
        if (node.holdsRows()) {
          holders.add(node);
        }
      }
    }
    return holders;
  }

  /** Drops the state that only former versions of {@code node} have. */
  void dropFormerState(FlowNode node) {
    getStore(node).retainTables(junctions.apply(node).getStateTableNames(node.stateId()));
    getStore(node).drainDelta();
  }

  /** Gives the held rows that later pass {@code former} the id suffixes of {@code revision}. */
  void addFormerFlow(FlowGraph former, long revision) {
    evaluatorsByFormerFlow.computeIfAbsent(
        former,
        _ ->
            createEvaluator(
                formerJunctions,
                ids.apply(former).findSuffixes(former.getIngestor().nodeKey(), revision)));
  }

  private FlowEvaluator getFormerEvaluator(FlowGraph former) {
    return evaluatorsByFormerFlow.computeIfAbsent(
        former,
        _ ->
            createEvaluator(
                formerJunctions,
                // Only a held row can be delivered, and so needs its id.
                former.nodes().stream().anyMatch(FlowNode::holdsRows)
                    ? context
                        .readIds(former)
                        .findSuffixes(
                            former.getIngestor().nodeKey(), context.request.fromRevision())
                    : former.nodes()));
  }

  private FlowEvaluator createEvaluator(
      Function<FlowNode, Junction> compiled, List<FlowNode> nodes) {
    return new FlowEvaluator(
            compiled,
            nodes,
            stores,
            node ->
                mergingKeys.contains(node.nodeKey()) || getProgressLimit(node) != Long.MAX_VALUE)
        .withStreams(streams, lineage)
        .withHeldRowListener(heldRowListener)
        .withPendingTime(node -> Math.min(pendingNanos, getProgressLimit(node)))
        .withIntervalListener(
            (node, intervals) -> listener.addIntervals(node, getSplitRevision(node), intervals));
  }

  /** Continues with other node versions, and drops the state that they lack. */
  void replaceFlows(Collection<FlowGraph> flows, long revision) {
    evaluatorsByIngestorAndRevision.clear();
    latestEvaluators.clear();
    holdingEvaluators.clear();
    mergingKeys = findMergingKeys(flows);
    Map<Long, Set<String>> tableNames = new HashMap<>();
    for (FlowGraph flow : flows) {
      FlowEvaluator evaluator = selectEvaluator(flow, flow.getIngestor().nodeKey(), revision);
      flow.nodes().stream()
          .filter(FlowNode::holdsRows)
          .forEach(node -> holdingEvaluators.put(node.nodeKey(), evaluator));
      flow.nodes().stream()
          .filter(FlowEvaluator::isStateful)
          .forEach(node ->
              tableNames.put(
                  node.nodeKey(), junctions.apply(node).getStateTableNames(node.stateId())));
    }
    tableNames.keySet().forEach(key -> stores.computeIfAbsent(key, _ -> StateStore.create()));
    stores.forEach((key, store) -> {
      store.retainTables(tableNames.getOrDefault(key, Set.of()));
      store.drainDelta();
    });
  }

  private FlowEvaluator selectEvaluator(FlowGraph flow, long ingestorKey, long suffixRevision) {
    FlowEvaluator evaluator =
        evaluatorsByIngestorAndRevision.computeIfAbsent(
            List.of(ingestorKey, suffixRevision),
            _ ->
                createEvaluator(
                    junctions, ids.apply(flow).findSuffixes(ingestorKey, suffixRevision)));
    for (FlowNode node : flow.nodes()) {
      if (FlowEvaluator.isStateful(node)) {
        latestEvaluators.put(node.nodeKey(), evaluator);
      }
    }
    return evaluator;
  }

  /**
   * Does to the state what the change did to the live one. {@code followsRecords} tells whether its
   * ingestors had any.
   */
  void passBoundary(StateHistory.Boundary boundary, boolean followsRecords) {
    emitIdleWindows(boundary, boundary.node());
    if (!context.ignoresResets(boundary.node())) {
      discardState(boundary);
    }
    StateStore store = getStore(boundary.node());
    StreamChange stream = boundary.stream();
    if (stream != null) {
      switchStream(boundary);
      if (boundary.changesInput()
          && followsRecords
          && stream.release() != StreamChange.Release.CONTINUE
          && stream.release() != StreamChange.Release.TRANSFER) {
        long changeNanos = boundary.timeNanos() + stream.excessSkewNanos();
        Holder.recordInputChange(store, boundary.revision(), changeNanos);
        if (stream.gainsRecords()) {
          Holder.recordGap(store, changeNanos);
        }
      }
    }
    store.drainDelta();
  }

  /** A window's id names its log, so an idle one must leave before an edit of partitions. */
  void emitIdleWindows(StateHistory.Boundary boundary, FlowNode node) {
    if (boundary.changesPartitions() && node.getLogic().hasWindow()) {
      emitIdleRows(node, boundary.timeNanos());
    }
  }

  private void discardState(StateHistory.Boundary boundary) {
    FlowNode node = boundary.node();
    if (releasesRows(boundary.stream())) {
      releaseRows(
          node, boundary.revision(), boundary.timeNanos(), passesOlderRecords(boundary.stream()));
    }
    if (boundary.startedNames().containsAll(junctions.apply(node).getStateLayouts().keySet())) {
      Optional.ofNullable(stores.remove(node.nodeKey())).ifPresent(StateStore::close);
    }
    StateStore store = getStore(node);
    if (!boundary.startedNames().isEmpty()) {
      store.retainTables(
          store.getTableUsages().stream()
              .map(StateStore.TableUsage::tableName)
              .filter(table ->
                  boundary.startedNames().stream()
                      .noneMatch(name -> table.startsWith(name + "/", table.indexOf('/') + 1)))
              .collect(Collectors.toSet()));
    }
  }

  /** Emits the windows and records that {@code node} holds. */
  void releaseRows(FlowNode node, long revision, long timeNanos) {
    releaseRows(node, revision, timeNanos, false);
  }

  void releaseRows(FlowNode node, long revision, long timeNanos, boolean passesOlderRecords) {
    FlowEvaluator evaluator = holdingEvaluators.get(node.nodeKey());
    if (evaluator != null) {
      evaluator.drainJunction(
          evaluator.getNode(node.nodeKey()),
          new Origin(0, 0, revision, timeNanos),
          passesOlderRecords,
          consumer);
    }
  }

  /** Makes the junction of {@code boundary} emit as it did after that change. */
  void switchStream(StateHistory.Boundary boundary) {
    if (boundary.stream() != null) {
      streams.put(boundary.node().nodeKey(), boundary.laterStream());
    }
    if (releasesRows(boundary.stream())) {
      splitRevisions.put(boundary.node().nodeKey(), boundary.revision());
    }
  }

  static boolean releasesRows(@Nullable StreamChange stream) {
    return stream != null
        && (stream.release() == StreamChange.Release.SPLIT || stream.release().isDrain());
  }

  static boolean passesOlderRecords(@Nullable StreamChange stream) {
    return stream != null && stream.release() == StreamChange.Release.DRAIN_INTO_HOLDER;
  }

  /** Emits what {@code node} would have emitted by {@code nowNanos} without further records. */
  void emitIdleRows(FlowNode node, long nowNanos) {
    FlowEvaluator evaluator = holdingEvaluators.get(node.nodeKey());
    holdingEvaluators.keySet().forEach(this::recordClockSteps);
    for (long examinedCount = 0;
        evaluator != null && examinedCount <= getStore(node).getKeyCount() + SWEEP_KEY_COUNT; ) {
      boolean hasEmitted =
          evaluator.sweepJunction(
              evaluator.getNode(node.nodeKey()),
              new Holder.SweepRequest(
                  new Origin(0, 0, 0, Math.min(nowNanos, getProgressLimit(node))),
                  SWEEP_KEY_COUNT,
                  false),
              consumer);
      examinedCount = hasEmitted ? 0 : examinedCount + SWEEP_KEY_COUNT;
    }
  }

  private void recordClockSteps(long holderKey) {
    if (!context.clockSteps.isEmpty()) {
      StateStore store = stores.computeIfAbsent(holderKey, _ -> StateStore.create());
      Holder.recordClockSteps(store, context.clockSteps);
      store.drainDelta();
    }
  }

  long countHeldRows(FlowNode holder) {
    return countHeldRows(getStore(holder).getTableUsages(), Long.MAX_VALUE);
  }

  /** Counts the open windows and sorted records that are held since before {@code endRevision}. */
  static long countHeldRows(List<StateStore.TableUsage> tables, long endRevision) {
    return tables.stream()
        .flatMap(table -> table.openWindowCounts().entrySet().stream())
        .filter(count -> count.getKey() < endRevision)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  @Override
  public void close() {
    stores.values().forEach(StateStore::close);
  }
}
