package dev.penstock.server.replay;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Records;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds the outputs that a record had under its own revision and lacks in the replay, which stay at
 * the sink. No step of the path may hold rows. Blocks; confined to one thread.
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

  /** The fields by which the sink identifies a row, instead of its id. */
  private final List<String> keyNames;

  private final Map<List<Object>, Optional<FlowGraph>> flowsByPeriodAndIngestor = new HashMap<>();

  /** Those of the former flows that have the id suffixes of their revisions. */
  private final Set<FlowGraph> restoredFlows = Sets.newIdentityHashSet();

  private boolean comparesSuffixes;

  /** The records being compared, or null. */
  private @Nullable Records inputs;

  /** For each of {@link #inputs}, its former outputs minus its current ones. */
  private int[] balances = new int[0];

  /** The rows of {@link #inputs} that have a former output. */
  private final BitSet formerRows = new BitSet();

  /** The repairs of the emitter's backlog whose records had not been delivered, newest first. */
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
    FlowNode emitter = context.getEmitter();
    emitterKey = emitter.nodeKey();
    hasState = !context.listStatefulNodes().isEmpty();
    // A reprocess evaluates no stateful junction again, so it mixes two versions of such a path.
    backlogRepairs =
        history.getRepairs().stream()
            .filter(repair -> repair.nodeId().equals(emitter.nodeId()) && repair.event().isExact())
            .filter(repair ->
                repair.event().kind() == RepairEvent.Kind.OUTPUTS_DISCARDED
                    || (repair.event().kind() == RepairEvent.Kind.OUTPUTS_REPROCESSED && !hasState))
            .toList();
    int timeIndex = LaterCorrections.findTimeField(context);
    keyNames =
        timeIndex < 0
            ? UpsertTable.listKeyFields(context)
            : List.of(emitter.outputSchema().getField(timeIndex).name());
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
    boolean hasOtherSteps =
        history.getPeriods().stream()
            .filter(period ->
                period.endRevision() > request.fromRevision()
                    && period.endNanos() > request.fromNanos())
            .anyMatch(period -> !period.path().equals(history.getPeriods().getLast().path()));
    return hasOtherSteps ? new SurplusOutputs(context, states, history, redelivery, table) : null;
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
    FlowGraph version =
        findVersion(flow, repair == null || isDiscarded ? revision : repair.revision());
    if (version != null && version.nodes().isEmpty()) {
      return;
    }
    boolean isFormer =
        version != null && version.getIngestor().outputSchema().equals(records.batch().schema());
    if (!isFormer && !hasState) {
      return;
    }
    comparesSuffixes = isFormer && restoredFlows.contains(version);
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

  private void countOutputs(Map<Long, Junction.Output> outputs, int sign) {
    Junction.Output output = outputs.get(emitterKey);
    if (inputs == null || output == null) {
      return;
    }
    long firstNumber = inputs.getRecordNumber(0);
    Batch batch = output.records().batch();
    int[] keyIndexes = keyNames.stream().mapToInt(batch.schema()::indexOf).toArray();
    boolean hasKey =
        keyIndexes.length > 0 && IntStream.of(keyIndexes).allMatch(index -> index >= 0);
    for (int row = 0; row < batch.rowCount(); row++) {
      int inputRow = (int) (output.records().getRecordNumber(row) - firstNumber);
      balances[inputRow] += sign;
      if (sign > 0) {
        formerRows.set(inputRow);
      }
      if (!hasKey && !(comparesSuffixes && keyNames.isEmpty())) {
        continue;
      }
      List<@Nullable Object> key = new ArrayList<>(List.of(inputRow));
      if (keyNames.isEmpty()) {
        key.add(output.records().getSuffix(row));
      }
      for (int index : keyIndexes) {
        Object value = batch.getValue(row, index);
        key.add(value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value);
      }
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
  private @Nullable FlowGraph findVersion(FlowGraph flow, long revision) {
    PathHistory.Period period = history.findPeriod(revision);
    String ingestorId = flow.getIngestor().nodeId();
    return period == null
        ? null
        : flowsByPeriodAndIngestor
            .computeIfAbsent(
                List.of(period.revision(), ingestorId),
                _ -> Optional.ofNullable(planVersion(period, ingestorId)))
            .orElse(null);
  }

  private @Nullable FlowGraph planVersion(PathHistory.Period period, String ingestorId) {
    PathDefinitions path = period.path();
    PathDefinitions currentPath = history.getPeriods().getLast().path();
    JsonNode emitter = path.nodes().get(context.request.nodeId());
    boolean hasSameSink =
        emitter != null
            && Objects.equals(context.findDestination(emitter), context.getEmitter().destination());
    FlowGraph planned =
        hasSameSink && !path.equals(currentPath) ? planner.planFlow(path, ingestorId) : null;
    if (planned == null
        || planned.nodes().isEmpty()
        || !selectInputs(path).equals(selectInputs(currentPath))) {
      return planned;
    }
    // Only current nodes have the keys under which the history stores their suffixes.
    FlowGraph restored =
        new FlowGraph(
            context
                .readIds(planned)
                .findSuffixes(
                    planned.getIngestor().nodeKey(),
                    Math.max(period.revision(), context.request.fromRevision())),
            List.of());
    restoredFlows.add(restored);
    return restored;
  }

  private static Map<String, JsonNode> selectInputs(PathDefinitions path) {
    return Maps.transformValues(path.nodes(), definition -> definition.path("inputs"));
  }
}
