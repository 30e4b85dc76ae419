package dev.penstock.server.replay;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Records;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds the outputs that a record had under its own revision and lacks in the replay, which stay at
 * the sink. {@link SurplusHeldOutputs} does so if a step holds rows or emits intervals. Blocks;
 * confined to one thread.
 */
final class SurplusOutputs implements AutoCloseable {
  private final ReplayContext context;
  private final Redelivery redelivery;
  private final UpsertTable table;
  private final PathHistory history;
  private final FormerFlowPlanner planner;
  private final ScratchJunctions former;
  private final long emitterKey;
  private final boolean hasState;

  private final SinkKey sinkKey;
  private final List<String> currentTagNames;

  /** The emitter's {@code tags} at the revision of {@link #inputs}. */
  private List<String> formerTagNames = List.of();

  private final Map<List<Object>, Optional<FlowGraph>> flowsByPeriodAndIngestor = new HashMap<>();

  private boolean comparesSuffixes;

  /** The records being compared, or null. */
  private @Nullable Records inputs;

  /** For each of {@link #inputs}, its former outputs minus its current ones. */
  private int[] balances = new int[0];

  /** The rows of {@link #inputs} that have a former output. */
  private final BitSet formerRows = new BitSet();

  /** Newest first. */
  private final List<PathHistory.Repair> backlogRepairs;

  /** Whether the former outputs of {@link #inputs} were discarded. */
  private boolean isDiscarded;

  /**
   * The former outputs without a current one, each as its record's row and its key values or id
   * suffix.
   */
  private final Multiset<List<@Nullable Object>> unmatchedKeys = LinkedHashMultiset.create();

  private SurplusOutputs(
      ReplayContext context,
      StateHistory states,
      PathHistory history,
      Redelivery redelivery,
      UpsertTable table) {
    this.context = context;
    this.history = history;
    this.redelivery = redelivery;
    this.table = table;
    emitterKey = context.getEmitter().nodeKey();
    hasState = !context.listStatefulNodes().isEmpty();
    backlogRepairs = listBacklogRepairs(context, history);
    sinkKey = new SinkKey(context);
    currentTagNames = context.getEmitter().getLogic().tags();
    planner = new FormerFlowPlanner(context).includeEmitter();
    former =
        new ScratchJunctions(
            context,
            context.junctions,
            states,
            context::getIds,
            outputs -> countOutputs(outputs, 1),
            (_, _, _) -> {});
    former.setFormerVersions(planner.junctions, null);
  }

  /** Returns null if the range had the current steps, or a step holds rows or emits intervals. */
  static @Nullable SurplusOutputs create(
      ReplayContext context, StateHistory states, Redelivery redelivery, UpsertTable table) {
    if (context.emitsIntervals() || context.listNodes().stream().anyMatch(FlowNode::holdsRows)) {
      return null;
    }
    ReplayRequest request = context.request;
    PathHistory history =
        context.listStatefulNodes().isEmpty()
            ? new PathHistory(context, null, period -> period.startsBefore(request))
            : states.getPathHistory();
    return hasOtherSteps(request, history)
        ? new SurplusOutputs(context, states, history, redelivery, table)
        : null;
  }

  /** Returns whether the path has had other definitions since the start of the range. */
  static boolean hasOtherSteps(ReplayRequest request, PathHistory history) {
    return history.getPeriods().stream()
        .filter(period ->
            period.endRevision() > request.fromRevision()
                && period.endNanos() > request.fromNanos())
        .anyMatch(period -> !period.path().equals(history.getPeriods().getLast().path()));
  }

  /** Returns the repairs of the emitter's backlog whose records had not been delivered. */
  static List<PathHistory.Repair> listBacklogRepairs(ReplayContext context, PathHistory history) {
    // A reprocess evaluates no stateful junction again, so it mixes two versions of such a path.
    return history.getRepairs().stream()
        .filter(
            repair -> repair.nodeId().equals(context.request.nodeId()) && repair.event().isExact())
        .filter(repair ->
            repair.event().kind() == RepairEvent.Kind.OUTPUTS_DISCARDED
                || (repair.event().kind() == RepairEvent.Kind.OUTPUTS_REPROCESSED
                    && context.listStatefulNodes().isEmpty()))
        .toList();
  }

  /** Makes the replay inexact, without refusing its corrections. */
  static void reportUncounted(ReplayContext context, String cause) {
    context.gaps.add(
        cause + ", so the replay has not counted the outputs that only the former steps gave");
  }

  /** Builds the former state from a record before the range, as {@link ScratchJunctions} does. */
  void warmUp(FlowGraph flow, @Nullable FlowGraph version, Records records, Set<Long> omittedKeys) {
    former.evaluateRecords(flow, version, records, context.request.fromRevision(), omittedKeys);
  }

  void passBoundary(StateHistory.Boundary boundary) {
    former.passBoundary(boundary, false);
  }

  /**
   * Evaluates records in or after the range under their own revision, or that of their reprocess.
   * Then pass their current outputs to {@link #subtractOutputs}, and call {@link #finishRecords}.
   *
   * @param projected {@code records} in the ingestor's current schema
   */
  void startRecords(FlowGraph flow, Records records, Records projected) {
    long revision = records.origin().revision();
    PathHistory.Repair repair =
        Iterables.find(backlogRepairs, other -> other.event().containsRevision(revision), null);
    isDiscarded = repair != null && repair.event().kind() == RepairEvent.Kind.OUTPUTS_DISCARDED;
    if (isDiscarded && !hasState) {
      return;
    }
    long logicRevision = repair == null || isDiscarded ? revision : repair.revision();
    FlowGraph version =
        findVersion(flow, FlowNode.getNodeKey(records.origin().partitionId()), logicRevision);
    if (version != null && version.nodes().isEmpty()) {
      return;
    }
    boolean isFormer =
        version != null && version.getIngestor().outputSchema().equals(records.batch().schema());
    if (!isFormer && !hasState) {
      return;
    }
    comparesSuffixes = isFormer;
    formerTagNames = isFormer ? listTagNames(context, history, logicRevision) : currentTagNames;
    inputs = records;
    balances = new int[records.getRowCount()];
    try {
      warmUp(flow, isFormer ? version : null, isFormer ? records : projected, Set.of());
    } catch (StepFailedException _) {
      finishRecords(false); // The live graph has no output for such a record either.
    }
  }

  void subtractOutputs(Map<Long, Junction.Output> outputs) {
    countOutputs(outputs, -1);
  }

  /** Returns whether the record of a current output had none under its own revision. */
  boolean lacksFormerOutput(Records outputs, int row) {
    return inputs != null
        && !formerRows.get((int) (outputs.getRecordNumber(row) - inputs.getRecordNumber(0)));
  }

  /**
   * {@code isCounted} is false after the range, and for what a predecessor of this runner has
   * counted.
   */
  void finishRecords(boolean isCounted) {
    Records records = inputs;
    if (records != null && isCounted && !isDiscarded) {
      int[] keyCounts = new int[balances.length];
      unmatchedKeys.forEach(key -> keyCounts[(Integer) Objects.requireNonNull(key.getFirst())]++);
      for (int row = 0; row < balances.length; row++) {
        int count = Math.max(balances[row], keyCounts[row]);
        if (count > 0) {
          redelivery.addSurplus(records.getId(row), count);
        }
      }
    }
    inputs = null;
    unmatchedKeys.clear();
    formerRows.clear();
  }

  long getMemoryBytes() {
    return former.getMemoryBytes();
  }

  @Override
  public void close() {
    former.close();
  }

  /** Returns the emitter's {@code tags} at {@code revision}, or else the current ones. */
  static List<String> listTagNames(ReplayContext context, PathHistory history, long revision) {
    PathHistory.Period period = history.findPeriod(revision);
    JsonNode emitter = period == null ? null : period.path().nodes().get(context.request.nodeId());
    return emitter == null
        ? context.getEmitter().getLogic().tags()
        : emitter.path("tags").valueStream().map(JsonNode::asString).toList();
  }

  private void countOutputs(Map<Long, Junction.Output> outputs, int sign) {
    Junction.Output output = outputs.get(emitterKey);
    if (inputs == null || output == null) {
      return;
    }
    long firstNumber = inputs.getRecordNumber(0);
    Batch batch = output.records().batch();
    int[] keyIndexes =
        sinkKey.findIndexes(batch.schema(), sign > 0 ? formerTagNames : currentTagNames);
    boolean hasKey = keyIndexes.length > 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      int inputRow = (int) (output.records().getRecordNumber(row) - firstNumber);
      balances[inputRow] += sign;
      if (sign > 0) {
        formerRows.set(inputRow);
      }
      if (!hasKey && !(comparesSuffixes && sinkKey.isEmpty())) {
        continue;
      }
      List<@Nullable Object> key = new ArrayList<>(List.of(inputRow));
      if (sinkKey.isEmpty()) {
        key.add(output.records().getSuffix(row));
      }
      key.addAll(sinkKey.readValues(batch, keyIndexes, row));
      if (sign > 0) {
        unmatchedKeys.add(key);
      } else if (!unmatchedKeys.remove(key)
          && hasKey
          && balances[inputRow] >= 0
          && !unmatchedKeys.isEmpty()) {
        table.markKeysMoved();
      }
    }
  }

  /** Returns null for the current steps, and for those that are unknown or had another sink. */
  private @Nullable FlowGraph findVersion(FlowGraph flow, long ingestorKey, long revision) {
    PathHistory.Period period = history.findPeriod(revision);
    String ingestorId = flow.getIngestor().nodeId();
    return period == null
        ? null
        : flowsByPeriodAndIngestor
            .computeIfAbsent(
                List.of(period.revision(), ingestorKey),
                _ -> Optional.ofNullable(planVersion(period, ingestorId, ingestorKey)))
            .orElse(null);
  }

  /**
   * A junction that has left the path gets no warm-up. That is right if the range added it, and a
   * {@code deduplicate} then only passes more.
   */
  private boolean lacksEarlierState(FlowNode node) {
    return node.hasStep("state")
        && context.listStatefulNodes().stream()
            .noneMatch(other -> other.nodeKey() == node.nodeKey())
        && history.getPeriods().stream()
            .filter(period -> period.startsBefore(context.request))
            .filter(period -> period.endRevision() >= context.request.fromRevision())
            .anyMatch(period -> period.path().hasStep(node.nodeId(), "state"));
  }

  private @Nullable FlowGraph planVersion(
      PathHistory.Period period, String ingestorId, long ingestorKey) {
    PathDefinitions path = period.path();
    PathDefinitions currentPath = history.getPeriods().getLast().path();
    JsonNode emitter = path.nodes().get(context.request.nodeId());
    boolean hasSameSink =
        emitter != null
            && (Objects.equals(context.findDestination(emitter), context.getEmitter().destination())
                || history.wasRedirected(period.revision(), period.endRevision()));
    if (!hasSameSink || path.equals(currentPath)) {
      return null;
    }
    FlowGraph planned = planner.planFlow(path, history.findFormerIngestorId(period, ingestorId));
    if (planned == null || planned.nodes().stream().anyMatch(this::lacksEarlierState)) {
      reportUncounted(
          context,
          "The steps of revision %d are no longer valid, or had state that is no longer on the path"
              .formatted(period.revision()));
      return null;
    }
    if (planned.nodes().isEmpty()) {
      return planned;
    }
    // A node that has left the path gets its stored suffixes by its name.
    return new FlowGraph(
        context
            .readIds(planned)
            .findSuffixes(ingestorKey, Math.max(period.revision(), context.request.fromRevision())),
        List.of());
  }
}
