package dev.penstock.operator.step;

import com.google.common.hash.Hashing;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.LongColumn;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.operator.FailedRecords;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction.Output;
import dev.penstock.operator.Junction.StateContext;
import dev.penstock.operator.RecordMerger;
import dev.penstock.operator.WorkMeter;
import dev.penstock.operator.state.OpenWindowCounts;
import dev.penstock.operator.state.StreamHistory;
import dev.penstock.operator.state.StreamHistory.ClosedRange;
import dev.penstock.operator.state.TimeOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Holder}. The window ends the first of its two stages: if a later step failed the
 * record that closes a window, that window could never close.
 *
 * <p>A barrier stores the junction's logic in the {@link StreamHistory}, so a later version can
 * emit what this one has held, on any replica.
 */
final class StepHolder implements Holder {
  /** So high that an evaluation on the shard stops, and compiles on a worker instead. */
  private static final long COMPILATION_COST = 100_000_000;

  private final Stage windowStage;
  private final WindowStep window;
  private final OutputStage outputStage;
  private final byte[] encodedLogic;
  private final long logicId;
  private final Function<HolderLogic, StepHolder> compiler;
  private final Map<Long, StepHolder> earlierVersions = new ConcurrentHashMap<>();

  StepHolder(
      Stage windowStage,
      WindowStep window,
      OutputStage outputStage,
      Function<HolderLogic, StepHolder> compiler) {
    this.windowStage = windowStage;
    this.window = window;
    this.outputStage = outputStage;
    this.compiler = compiler;
    encodedLogic = window.logic().encode();
    logicId = Hashing.sha256().hashBytes(encodedLogic).asLong();
  }

  @Override
  public Emission processRecords(Records input, StateContext state) {
    long evictionTimeNanos = StateDeclaration.advanceEvictionTime(input.origin(), state);
    List<FailedRecords.Chunk> failures = new ArrayList<>(0);
    window.observeEntry(input.origin(), state);
    Records emitted = windowStage.runSteps(input, state, evictionTimeNanos, failures);
    window.finishBatch(state);
    return createEmission(emitted, state, evictionTimeNanos, failures, false);
  }

  @Override
  public Emission emitDue(SweepRequest request, StateContext state, int maxKeyCount) {
    long evictionTimeNanos = StateDeclaration.advanceEvictionTime(request.inputOrigin(), state);
    window.observeEntry(request.inputOrigin(), state);
    Records emitted = window.emitDueWindows(request, maxKeyCount, state, evictionTimeNanos);
    return createEmission(
        emitted, state, evictionTimeNanos, new ArrayList<>(0), !request.hasInput());
  }

  @Override
  public @Nullable Emission emitOldParts(StateContext state, long nowNanos, int maxRowCount) {
    List<ClosedRange> ranges = StreamHistory.read(state.store()).getRanges();
    return window.timing().isSort() || ranges.isEmpty()
        ? null
        : emitBefore(ranges.getLast().closeRevision(), state, nowNanos, maxRowCount, false);
  }

  @Override
  public @Nullable Emission drain(
      StateContext state, long nowNanos, int maxRowCount, boolean passesOlderRecords) {
    return emitBefore(state.streamRevision() + 1, state, nowNanos, maxRowCount, passesOlderRecords);
  }

  @Override
  public void passBarrier(StateContext state, long revision, boolean splits) {
    boolean isSort = window.timing().isSort();
    StreamHistory history = StreamHistory.read(state.store());
    if (!(splits || isSort)
        || !(holdsRecords(state) || history.getOldestInputRevision() < revision)
        || history.findRange(revision - 1) != null) {
      return;
    }
    List<ClosedRange> ranges = new ArrayList<>();
    long openRevision = 0;
    for (ClosedRange range : history.getRanges()) {
      if (Math.min(
              getCounts(state).getOldestRevisionFrom(openRevision),
              history.getOldestInputRevision())
          < range.closeRevision()) {
        ranges.add(range);
      }
      openRevision = range.closeRevision();
    }
    // A held record has its own revision, so a sort needs only one range for each logic.
    if (isSort && !ranges.isEmpty() && ranges.getLast().logicId() == logicId) {
      ranges.removeLast();
    }
    ranges.add(new ClosedRange(revision, state.streamRevision(), window.logicHash(), logicId));
    history.setRanges(ranges, encodedLogic);
  }

  @Override
  public long getOldestHeldRevision(StateContext state) {
    StreamHistory history = StreamHistory.read(state.store());
    return window.getEmissionRevision(
        Math.min(getCounts(state).getOldestRevision(), history.getOldestInputRevision()),
        history,
        state);
  }

  @Override
  public UnaryOperator<HeldTimes> getHeldTimes(StateContext state) {
    return captureHeldTimes(state, HeldTimes.NONE, true);
  }

  @Override
  public boolean holdsRecords(StateContext state) {
    return window.declaration().openTable(state).getOpenKeyCount() > 0;
  }

  /**
   * Returns the output for a store that has passed no barrier. Each emitted row has an origin row
   * of its own, after those of {@code input}.
   */
  Output emitWithSweep(
      Records input,
      StateContext state,
      long evictionTimeNanos,
      List<FailedRecords.Chunk> failures) {
    Records emitted = windowStage.runSteps(input, state, evictionTimeNanos, failures);
    int rowCount = input.getRowCount();
    int nextOriginRow = rowCount == 0 ? 0 : input.originRows()[rowCount - 1] + 1;
    if (rowCount > 0) {
      SweepRequest request = new SweepRequest(input.origin(), rowCount, true);
      Records due = window.emitDueWindows(request, Integer.MAX_VALUE, state, evictionTimeNanos);
      emitted = RecordMerger.merge(List.of(emitted, numberRows(due, nextOriginRow)));
    }
    ReleaseEvaluation evaluation =
        new ReleaseEvaluation(window, state, evictionTimeNanos, failures);
    Output output =
        evaluation.createOutput(
            emitted, numberRows(window.layout().decodeRows(emitted), nextOriginRow), outputStage);
    evaluation.storeRemainingRows();
    return output;
  }

  private static Records numberRows(Records records, int firstOriginRow) {
    return records.withOriginRows(
        IntStream.range(firstOriginRow, firstOriginRow + records.getRowCount()).toArray());
  }

  private OpenWindowCounts getCounts(StateContext state) {
    return window.declaration().openTable(state).getWindowCounts();
  }

  private @Nullable Emission emitBefore(
      long endRevision,
      StateContext state,
      long nowNanos,
      int maxRowCount,
      boolean passesOlderRecords) {
    if (getCounts(state).getOldestRevision() >= endRevision) {
      return null;
    }
    Origin origin = new Origin(state.streamPartitionId(), 0, state.streamRevision(), nowNanos);
    RevisionSweep sweep =
        new RevisionSweep(
            window,
            state,
            StreamHistory.read(state.store()),
            origin,
            endRevision,
            maxRowCount,
            passesOlderRecords);
    return createEmission(sweep.emitWindows(), state, 0, new ArrayList<>(0), false);
  }

  /** Passes each row of {@link EmittedWindows} through the output stage of its revision. */
  private Emission createEmission(
      Records emitted,
      StateContext state,
      long evictionTimeNanos,
      List<FailedRecords.Chunk> failures,
      boolean isIdle) {
    List<Output> outputs = new ArrayList<>(1);
    ReleaseEvaluation evaluation =
        new ReleaseEvaluation(window, state, evictionTimeNanos, failures);
    for (Records run : RevisionRuns.divideRows(emitted)) {
      long revision = RevisionRuns.getRevision(run);
      StepHolder version = resolveVersion(revision, StreamHistory.read(state.store()));
      Records windows =
          version
              .window
              .layout()
              .decodeRows(run)
              .withOrigin(
                  new Origin(
                      state.streamPartitionId(), 0, revision, emitted.origin().ingestTimeNanos()));
      Output output = evaluation.createOutput(run, numberRows(windows, 0), version.outputStage);
      if (output.records().getRowCount() > 0) {
        outputs.add(new Output(numberRows(output.records(), 0), output.routes(), List.of()));
      }
    }
    int reorderedCount = window.timing().isSort() ? countLateRows(emitted) : 0;
    reorderedCount -=
        evaluation.getRemainingRows().stream().mapToInt(StepHolder::countLateRows).sum();
    evaluation.storeRemainingRows();
    return new Emission(
        outputs,
        failures.isEmpty() ? List.of() : new FailedRecords(failures),
        reorderedCount,
        getOldestHeldRevision(state),
        captureHeldTimes(state, EmittedWindows.getTimes(emitted), isIdle));
  }

  private UnaryOperator<HeldTimes> captureHeldTimes(
      StateContext state, HeldTimes emitted, boolean isIdle) {
    WindowTiming timing = window.timing();
    if (timing.isSilence()) {
      return UnaryOperator.identity();
    }
    HeldTimes own = getCounts(state).getHeldTimes(isIdle).addAll(emitted);
    StreamHistory history = StreamHistory.read(state.store());
    TimeOffset offset = history.getTimeOffset();
    long stepEndNanos = history.getClockSteps().getLatestEndNanos();
    return input ->
        own.addAll(
                timing
                    .getOutputTimes(offset.getEventTimes(input))
                    .addArrival(input.oldestArrivalNanos()))
            .addClockStep(Math.max(stepEndNanos, input.clockStepEndNanos()));
  }

  private static int countLateRows(Records emitted) {
    long[] flags = ((LongColumn) emitted.batch().columns().get(EmittedWindows.LATE)).values();
    return (int) Arrays.stream(flags, 0, emitted.getRowCount()).sum();
  }

  private StepHolder resolveVersion(long revision, StreamHistory history) {
    ClosedRange range = history.findRange(revision);
    if (range == null || range.logicId() == logicId) {
      return this;
    }
    StepHolder version = earlierVersions.get(range.logicId());
    if (version == null) {
      WorkMeter.chargeCost(COMPILATION_COST);
      version = compiler.apply(HolderLogic.decode(history.readLogic(range.logicId())));
      earlierVersions
          .keySet()
          .retainAll(history.getRanges().stream().map(ClosedRange::logicId).toList());
      earlierVersions.put(range.logicId(), version);
    }
    return version;
  }
}
