package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.task.JunctionRunner.Division;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.StreamChange;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends what no input entry causes to the stream of a junction with a window or a sort: its
 * barriers, the rows that a change drains before one, and the old parts that follow a split.
 */
final class JunctionStream implements Scheduler.Pollable {
  private static final int MAX_STEP_ROW_COUNT = 4096;

  private final TaskContext context;
  private final Programs programs;
  private final ServingLog log;
  private final LogState state;
  private final Scheduler.Share share;
  private final JunctionServices services;
  private final StreamAlignment alignment;
  private final StreamActivation activation;
  private final SplitReporter splits;
  private final SweepPacer pacer;
  private final OverdueRows overdueRows;
  private final Runnable wakeLanes;
  private final Runnable wakeTask;

  /** By input key, the latest barrier that has changed its flow. The slice can lack it. */
  private final Map<Long, Long> flowRevisionsByInputKey = new HashMap<>();

  private Collection<SliceItem.Flow> flows = List.of();

  /** By input key, the unretired segments that a forced barrier closes. */
  private final Map<Long, List<SliceItem.Segment>> forcedSegmentsByInputKey = new HashMap<>();

  private boolean awaitsSlice;
  private boolean isDraining;
  private long drainedRevision;
  private long drainStartNanos;

  /** The stream revision under which no old part is left. */
  private long sweptRevision;

  /** The result of {@link #mapOldestInputRevisions} that the store has. */
  private Map<Long, Long> storedInputRevisions = Map.of();

  private @Nullable String error;
  private boolean isScheduled;
  private boolean isWoken;
  private boolean isClosed;

  JunctionStream(
      TaskContext context,
      ServingLog log,
      Scheduler.Share share,
      JunctionServices services,
      OverdueRows overdueRows,
      Collection<Lane> lanes,
      Runnable wakeLanes) {
    this.context = context;
    this.log = log;
    this.share = share;
    this.services = services;
    this.overdueRows = overdueRows;
    this.wakeLanes = wakeLanes;
    programs = context.programs();
    state = log.getWriter().getState();
    alignment = new StreamAlignment(context.loop(), log, lanes);
    activation = new StreamActivation(log);
    splits = new SplitReporter(context, log, lanes);
    pacer = new SweepPacer(context.loop(), state, log.getLogId(), this::wake);
    wakeTask =
        () -> {
          wake();
          wakeLanes.run();
        };
  }

  void wake() {
    isWoken = true;
    if (!isScheduled && !isClosed) {
      isScheduled = true;
      share.addLane(this);
    }
  }

  @Override
  public boolean poll() {
    isWoken = false;
    if (!isClosed && error == null && !state.getStoreTasks().waitIfLent(wakeTask)) {
      try {
        StreamBarrier due = alignment.findDueBarrier();
        if (due != null) {
          advanceToBarrier(due);
        } else {
          stopDraining();
          sweepOldParts();
          advanceHeldInputs();
        }
      } catch (StepFailedException e) {
        error = "Cannot emit the held rows: " + e.getMessage();
      }
    }
    isScheduled = isWoken;
    return isScheduled;
  }

  @Override
  public boolean isNew(long nowNanos) {
    return false;
  }

  void setFlows(Collection<SliceItem.Flow> newFlows) {
    flows = newFlows;
    alignment.setFlows(flows);
    forcedSegmentsByInputKey.clear();
    for (SliceItem.Flow flow : flows) {
      List<SliceItem.Segment> forced =
          flow.segments().stream().filter(StreamAlignment::isForced).toList();
      if (!forced.isEmpty()) {
        forcedSegmentsByInputKey.put(flow.ingestorKey(), forced);
      }
    }
    error = null;
    wake();
    if (awaitsSlice) {
      awaitsSlice = false;
      context.loop().execute(wakeTask);
    }
  }

  /**
   * Returns whether the partition may pass its barrier. Otherwise the lanes are woken once it may.
   */
  boolean admitsBarrier(FeedEntry entry, @Nullable Program previous) {
    StreamBarrier own = alignment.findRequiredBarrier(Objects.requireNonNull(entry.getBarrier()));
    if (own == null) {
      return true;
    }
    Barrier.FlowChange change = entry.findFlowChange(log.getNodeKey());
    // The next instances inherit the input changes, and the end of this one is none.
    boolean changesFlow = change != null && !(own.endsStream() && change.signature() == null);
    StreamAlignment.Arrival arrival =
        alignment.createArrival(own, entry.getHeader(), previous, changesFlow);
    if (arrival.getRevision() <= getRevision()) {
      recordInputChange(own, List.of(arrival));
      services.state().appendUpdates();
      return true;
    }
    if (alignment.addArrival(arrival)) {
      wake();
      onInputStopped();
    }
    return false;
  }

  /** Returns whether the stream has the barriers that precede the partition's next records. */
  boolean admitsRecords(long partitionId) {
    return !isDraining
        && getRevision() >= Math.max(1, state.getStream(partitionId).openRevision())
        && !alignment.lacksPassedBarrier(partitionId)
        && (state.getStream(partitionId).head().revisions() == null
            || !alignment.awaitsFormerRows());
  }

  /**
   * Returns the program whose junction gets the partition's records, or null until it is compiled.
   * That is the current one if the stream has passed a forced barrier without the partition.
   */
  @Nullable Program selectProgram(Program own, long partitionId) {
    List<SliceItem.Segment> forced =
        forcedSegmentsByInputKey.isEmpty()
            ? null
            : forcedSegmentsByInputKey.get(FlowNode.getNodeKey(partitionId));
    if (forced == null) {
      return selectForHeldRows(own, partitionId);
    }
    long passedRevision = state.getStream(partitionId).barrierRevision();
    boolean isLate =
        forced.stream()
            .anyMatch(segment ->
                passedRevision < segment.closeRevision()
                    && segment.closeRevision() <= getRevision());
    String signature = isLate ? findCurrentSignature() : null;
    return signature == null
        ? selectForHeldRows(own, partitionId)
        : programs.find(signature, wakeTask);
  }

  /**
   * A session is emitted under the current revision, so the rows that a sort has held pass its
   * current version if that has further fields.
   */
  private @Nullable Program selectForHeldRows(Program own, long partitionId) {
    if (!state.getStream(partitionId).holdsOlderRows() || !own.getNode().hasSessions()) {
      return own;
    }
    String signature = findCurrentSignature();
    awaitsSlice |= signature == null;
    Program current = signature == null ? null : programs.find(signature, wakeTask);
    return current == null
            || current.getNode().inputSchema().size() > own.getNode().inputSchema().size()
        ? current
        : own;
  }

  /** Wakes the inputs that wait for another one's rows from before the upgrade. */
  void onInputStopped() {
    if (!log.getItem().conversion().formerInputEnds().isEmpty()) {
      wakeLanes.run();
    }
  }

  /** Returns whether a barrier below {@code revision} waits for the partition. */
  boolean awaitsPartitionBefore(long partitionId, long revision) {
    return alignment.awaitsPartitionBefore(partitionId, revision);
  }

  /**
   * Returns whether the rows of {@code partitionId} wait for those from before the upgrade in
   * {@code otherId}.
   */
  boolean followsFormerInput(long partitionId, long otherId) {
    return state.getStream(partitionId).head().revisions() != null
        && alignment.isFormerInput(otherId);
  }

  /** Takes note that an input has advanced, perhaps past the last row that it held. */
  void onInputAdvanced() {
    if (sweptRevision == getRevision() && services.results().getOwnStream().holdsOlderRows()) {
      wake();
    }
  }

  boolean hasWaitingPartition() {
    return alignment.hasWaitingPartition();
  }

  /** Takes note that {@code revision} is active on an input, and so are its earlier barriers. */
  void onInputActive(long partitionId, long revision) {
    activation.onInputActive(partitionId, revision);
  }

  @Nullable String getError() {
    return error != null ? error : alignment.getError();
  }

  void close() {
    isClosed = true;
  }

  private long getRevision() {
    return services.results().getOwnStream().barrierRevision();
  }

  private void advanceToBarrier(StreamBarrier due) {
    boolean endsHeldRows = due.release() == StreamChange.Release.SPLIT || due.release().isDrain();
    if (!(endsHeldRows
        ? services.handover().hasAllEntries()
        : services.handover().hasSharedEntries())) {
      return;
    }
    long revision = due.barrier().revision();
    if (endsHeldRows && !isDraining && overdueRows.delaysBarrier(revision, wakeTask)) {
      return;
    }
    List<StreamAlignment.Arrival> arrivals = alignment.listArrivals(revision);
    Program previous =
        arrivals.stream()
            .flatMap(arrival -> Stream.ofNullable(arrival.program()))
            .findFirst()
            .orElse(null);
    String signature = previous == null ? findCurrentSignature() : null;
    if (signature != null && (previous = programs.find(signature, wakeTask)) == null) {
      return;
    }
    state.getStoreTasks().finishAll();
    boolean wasPassed =
        alignment.isConverted(revision)
            && arrivals.stream().noneMatch(arrival -> arrival.header().mark().revisions() == null);
    StreamChange.Release release = wasPassed ? StreamChange.Release.KEEP : due.release();
    // What an earlier release has stored belongs to the last barrier that its inputs had passed.
    boolean precedesState =
        getRevision() == 0 || (wasPassed && !Holder.hasPassedBarrier(state.getStore()));
    Holder holder = previous == null || precedesState ? null : previous.getHolder();
    long oldestHeldRevision = revision;
    if (previous != null && holder != null) {
      boolean isTransfer = release == StreamChange.Release.TRANSFER;
      boolean drains = isTransfer || release.isDrain();
      boolean passesOlderRecords = release == StreamChange.Release.DRAIN_INTO_HOLDER;
      if (drains && drainedRevision < revision) {
        drainStartNanos = isDraining ? drainStartNanos : context.loop().getEpochNanos();
        isDraining = true;
        emitRows(
            previous,
            isTransfer
                ? holder::emitOldParts
                : (stateContext, nowNanos, rowCount) ->
                    holder.drain(stateContext, nowNanos, rowCount, passesOlderRecords),
            MAX_STEP_ROW_COUNT,
            () -> drainedRevision = revision);
        return;
      }
      // A kept window emits the held rows of its inputs under the current revision.
      List<Long> holdingIds =
          release == StreamChange.Release.SPLIT || previous.hasSort()
              ? alignment.listHoldingInputIds(revision)
              : List.of();
      Holder.recordHeldInputs(state.getStore(), holdingIds, getRevision(), revision);
      boolean awaitsInputs =
          Holder.advanceHeldInputs(state.getStore(), mapOldestInputRevisions(arrivals));
      holder.passBarrier(
          services.state().createContext(previous, getRevision()),
          revision,
          endsHeldRows && !wasPassed);
      if (!drains || awaitsInputs) {
        oldestHeldRevision =
            holder.getOldestHeldRevision(services.state().createContext(previous, revision));
      }
    }
    recordInputChange(due, arrivals);
    Holder.recordSourceChanges(state.getStore(), revision, due.sourceChanges());
    long watermarkNanos = services.watermark().getLowWatermarkNanos(0);
    OutputHeldTimes heldTimes = services.results().getHeldTimes();
    heldTimes.onBarrier(
        previous == null || holder == null
            ? null
            : holder.getHeldTimes(services.state().createContext(previous, revision)));
    BarrierWriter.appendOwnBarrier(
        log.getWriter(),
        due.barrier(),
        oldestHeldRevision,
        watermarkNanos,
        heldTimes.computeAfter(services.results().getOwnStream().head(), watermarkNanos, null),
        arrivals.stream().anyMatch(StreamAlignment.Arrival::followsRecords),
        services.state().drainUpdates());
    arrivals.stream()
        .filter(StreamAlignment.Arrival::changesFlow)
        .forEach(arrival ->
            flowRevisionsByInputKey.put(
                FlowNode.getNodeKey(arrival.header().origin().partitionId()), revision));
    if (!wasPassed && previous != null && previous.getNode().getLogic().hasWindow()) {
      if (endsHeldRows) {
        splits.reportSplit(due);
      } else if (services.handover().hasAllEntries()) {
        splits.reportKeptWindows(revision, previous.getNode().logCount());
      }
    }
    alignment.removeArrivals(revision);
    activation.addBarrier(due);
    if (isDraining) {
      reportDrain(revision);
    }
    isDraining = false;
    wakeTask.run();
  }

  /** All inputs wait during a drain, so it counts as a pause at a gate of the junction's stream. */
  private void reportDrain(long revision) {
    context
        .reports()
        .accept(
            new Report.GatePassed(
                revision,
                log.getItem().nodeId(),
                log.getLogId(),
                drainStartNanos,
                drainStartNanos,
                context.loop().getEpochNanos()));
  }

  /** A barrier stops being due if a forced partition becomes aligned again. */
  private void stopDraining() {
    if (isDraining) {
      isDraining = false;
      drainedRevision = 0;
      wakeLanes.run();
    }
  }

  /** A barrier without arrivals was forced or lost, and its inputs may have had any records. */
  private void recordInputChange(StreamBarrier barrier, List<StreamAlignment.Arrival> arrivals) {
    long timeNanos =
        arrivals.stream()
                .mapToLong(this::findChangeNanos)
                .max()
                .orElse(context.loop().getEpochNanos())
            + barrier.excessSkewNanos();
    boolean mayMoveKeys = arrivals.stream().anyMatch(StreamAlignment.Arrival::mayMoveKeys);
    if (mayMoveKeys) {
      Holder.recordInputChange(state.getStore(), barrier.barrier().revision(), timeNanos);
    }
    if (barrier.gainsRecords() && (mayMoveKeys || arrivals.isEmpty())) {
      Holder.recordGap(state.getStore(), timeNanos);
    }
  }

  /**
   * The time of a stream without a clock stands still while nothing asks for it, so its barrier can
   * precede the records that took another path before the change.
   */
  private long findChangeNanos(StreamAlignment.Arrival arrival) {
    long timeNanos = arrival.header().origin().ingestTimeNanos();
    if (arrival.header().mark().revisions() == null) {
      return timeNanos;
    }
    return Math.max(
        timeNanos,
        services
            .state()
            .findCommitNanos(arrival.getRevision())
            .orElse(context.loop().getEpochNanos()));
  }

  private void sweepOldParts() {
    long revision = getRevision();
    if (sweptRevision == revision) {
      return;
    }
    if (!services.results().getOwnStream().holdsOlderRows()) {
      sweptRevision = revision;
      services.state().dropUnusedTables();
      return;
    }
    String signature = findCurrentSignature();
    Program program = signature == null ? null : programs.find(signature, wakeTask);
    Holder holder = program == null ? null : program.getHolder();
    if (program != null && holder != null) {
      int rowCount = pacer.admitStep(MAX_STEP_ROW_COUNT);
      if (rowCount > 0) {
        emitRows(program, holder::emitOldParts, rowCount, () -> sweptRevision = revision);
      }
    }
  }

  /** Appends an entry without rows when the inputs have passed the rows that they held. */
  private void advanceHeldInputs() {
    if (sweptRevision != getRevision() || !services.results().getOwnStream().holdsOlderRows()) {
      return;
    }
    Map<Long, Long> revisions = mapOldestInputRevisions(List.of());
    String signature = revisions.equals(storedInputRevisions) ? null : findCurrentSignature();
    Program program = signature == null ? null : programs.find(signature, wakeTask);
    Holder holder = program == null ? null : program.getHolder();
    if (program != null && holder != null) {
      var _ = Holder.advanceHeldInputs(state.getStore(), revisions);
      long oldestHeldRevision =
          holder.getOldestHeldRevision(services.state().createContext(program, getRevision()));
      services.state().appendUpdates();
      services
          .results()
          .appendToOwnStream(
              null,
              0,
              services
                  .runner()
                  .encodeResult(
                      new Holder.Emission(List.of(), List.of(), 0, oldestHeldRevision, null)),
              0,
              false);
      storedInputRevisions = revisions;
    }
  }

  /** Returns the lowest revision of the unprocessed rows of each input that is a node's stream. */
  private Map<Long, Long> mapOldestInputRevisions(List<StreamAlignment.Arrival> arrivals) {
    Map<Long, Mark> marksById = new HashMap<>();
    state.getStreams().forEach(stream -> marksById.put(stream.partitionId(), stream.head()));
    arrivals.forEach(
        arrival -> marksById.put(arrival.header().origin().partitionId(), arrival.header().mark()));
    Map<Long, Long> revisionsById = new HashMap<>();
    marksById.forEach((id, mark) -> {
      if (mark.revisions() != null) {
        revisionsById.put(id, mark.revisions().oldestHeldRevision());
      }
    });
    return revisionsById;
  }

  /** {@link Holder#drain} or {@link Holder#emitOldParts}. */
  private interface RowSource {
    Holder.@Nullable Emission emitRows(Junction.StateContext state, long nowNanos, int maxRowCount);
  }

  /**
   * Appends one step of {@code source}, or runs {@code onEmpty}. The stream is then polled again.
   */
  private void emitRows(Program program, RowSource source, int maxRowCount, Runnable onEmpty) {
    if (!services.capacity().admitsRows(log.getLogId())
        || !services.results().admitsFailures()
        || !share.getWriteWindow().tryAdmit(wakeTask)) {
      return;
    }
    long nowNanos =
        state.getStreams().stream()
            .mapToLong(stream -> stream.head().ingestTimeNanos())
            .max()
            .orElseThrow();
    var _ =
        services
            .runner()
            .runSweep(
                new JunctionRunner.Call(
                    log.getLogId(),
                    Mark.START,
                    maxRowCount,
                    Division.WINDOWS,
                    _ -> services.state().createContext(program, getRevision()),
                    (stateContext, rowCount) -> source.emitRows(stateContext, nowNanos, rowCount),
                    result -> {
                      services.results().appendToOwnStream(null, 0, result, 0, false);
                      services.requestDueTime();
                      pacer.finishStep();
                      if (result.emission() == null) {
                        onEmpty.run();
                      }
                      wake();
                    }),
                wakeTask);
  }

  /** Returns the junction's version at the stream's revision, or null if the slice has none. */
  private @Nullable String findCurrentSignature() {
    long revision = getRevision();
    for (SliceItem.Flow flow : flows) {
      for (SliceItem.Segment segment : flow.segments()) {
        if (segment.openRevision() >= flowRevisionsByInputKey.getOrDefault(flow.ingestorKey(), 0L)
            && segment.openRevision() <= revision
            && (!segment.closed() || revision < segment.closeRevision())) {
          return segment.signature();
        }
      }
    }
    return null;
  }
}
