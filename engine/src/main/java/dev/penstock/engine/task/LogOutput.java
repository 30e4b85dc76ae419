package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.clock.UpstreamHeads;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.FailureOutbox;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.task.JunctionRunner.Division;
import dev.penstock.engine.transfer.StateHandover;
import dev.penstock.operator.Holder;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ClockSteps;
import dev.penstock.operator.state.OverdueWindow;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The task of a stateful junction or a replicated relay. A junction with a window or a sort appends
 * its outputs to its own stream. Any other node appends them to the stream of their input.
 */
final class LogOutput implements TaskOutput {
  private final TaskContext context;
  private final ServingLog log;
  private final Counters counters;
  private final LogWriter writer;
  private final LogState state;
  private final WriteWindow.Usage usage;
  private final FailureOutbox failures;
  private final LogCapacity capacity;
  private final ResultWriter results;
  private final SkippedSteps skippedSteps;
  private final JunctionRunner runner;
  private final JunctionState junctionState;
  private final InputWatermark watermark;
  private final UpstreamHeads upstreamHeads;
  private final JunctionServices services;
  private final BacklogKeys backlogKeys;
  private final BarrierAlignment alignment;
  private final TimeAlignment times;
  private final MemoryAdmission memory;
  private final StateEvictor evictor;
  private final WindowSweeper sweeper;
  private final OverdueRows overdueRows;
  private final JunctionStream ownStream;
  private final StateHandover handover;
  private final Runnable wakeLanes;

  LogOutput(
      TaskContext context,
      ServingLog log,
      Counters counters,
      Runnable wakeLanes,
      Collection<Lane> lanes,
      Scheduler.Share share) {
    this.context = context;
    this.log = log;
    this.counters = counters;
    this.wakeLanes = wakeLanes;
    writer = log.getWriter();
    state = writer.getState();
    usage = share.getWriteWindow().openUsage();
    failures = new FailureOutbox(context.links(), log, usage, this::wakeTask);
    capacity = new LogCapacity(context.loop(), log, this::wakeTask);

    skippedSteps = new SkippedSteps(context.loop(), writer);
    runner =
        new JunctionRunner(
            context, share.getAccount(), usage, state.getStoreTasks(), state.getStore(), wakeLanes);
    watermark = new InputWatermark(context.links(), log, lanes);
    upstreamHeads = new UpstreamHeads(context.links(), watermark::listInputPartitionIds, false);
    backlogKeys = new BacklogKeys(context, log, lanes, share, this::onBacklogScanned);
    handover = new StateHandover(context.stateExchange(), log, backlogKeys, this::wakeTask);
    results =
        new ResultWriter(
            log,
            counters,
            usage,
            failures,
            new OutputHeldTimes(watermark.getHeldTimes(), handover));
    junctionState = new JunctionState(context, log, watermark, handover);
    services = new JunctionServices(runner, junctionState, watermark, results, capacity, handover);
    alignment = new BarrierAlignment(context, state, lanes, backlogKeys, wakeLanes);
    memory = new MemoryAdmission(context.loop(), log, watermark);
    evictor = new StateEvictor(context.loop(), log);
    sweeper = new WindowSweeper(context.loop(), log.getStateAccount(), services);
    overdueRows =
        new OverdueRows(
            context.loop(),
            state,
            watermark,
            lanes,
            () -> hasWaitingPartition() || delaysHeldRows());
    ownStream = new JunctionStream(context, log, share, services, overdueRows, lanes, wakeLanes);
    times = new TimeAlignment(context.loop(), state, watermark, lanes, ownStream, wakeLanes);
  }

  @Override
  public boolean isLog() {
    return true;
  }

  @Override
  public boolean delaysHeldRows() {
    return capacity.delaysHeldRows(log.getLogId()) || times.hasWaitingPartition();
  }

  @Override
  public void onHeldRowsWaiting() {
    capacity.suspendBacklogLimit();
  }

  @Override
  public void readUpstreamHeads(LogRequest.ReadHead request, Consumer<HeadTimes> onHeads) {
    upstreamHeads.readHeads(onHeads);
  }

  @Override
  public boolean usesWriteWindow() {
    return true;
  }

  @Override
  public void onSegmentOpening(Program program) {
    if (results.getOwnStream().holdsOlderRows()) {
      watermark.startHeartbeats(program);
    }
  }

  @Override
  public boolean admitsSegment(Program program, long partitionId, long openRevision) {
    return program.getJunction() == null
        || alignment.admitsSegment(program, partitionId, openRevision);
  }

  @Override
  public boolean admitsUnalignedSegment(Program program, long partitionId, long openRevision) {
    return alignment.admitsUnalignedSegment(program, partitionId, openRevision);
  }

  @Override
  public boolean admitsUnalignedStep(
      Program program, long partitionId, long openRevision, Step step) {
    return alignment.admitsUnalignedStep(program, partitionId, openRevision, step);
  }

  @Override
  public boolean hasPassedBarrier(long partitionId, long revision) {
    return state.getStream(partitionId).barrierRevision() >= revision;
  }

  @Override
  public boolean hasClosedSegment(long partitionId, long openRevision) {
    StreamState stream = state.getStream(partitionId);
    long laterRevision =
        stream.openRevision() == 0 ? stream.barrierRevision() : stream.openRevision();
    return laterRevision > openRevision && !stream.head().holdsRowsBefore(laterRevision);
  }

  @Override
  public boolean hasCapacity(Program program, long partitionId) {
    watermark.startHeartbeats(program);
    return capacity.admitsRows(program.getHolder() == null ? partitionId : log.getLogId())
        && results.admitsFailures();
  }

  /** Only new records wait for memory. Heartbeats pass, because eviction needs their time. */
  @Override
  public boolean admitsStep(Program program, Step step) {
    Junction junction = program.getJunction();
    Origin origin = step.getHeader().origin();
    if (junction == null) {
      return true;
    }
    if (junction.hasWindow() && !admitsHeldEntry(program, step.getHeader())) {
      return isAppended(step.getHeader());
    }
    if (!memory.isMemoryShort(junction) || isAppended(step.getHeader()) || !step.hasRows()) {
      return true;
    }
    String shortage = memory.findShortage(junction, origin, hasWaitingPartition());
    if (shortage == null) {
      return true;
    }
    capacity.reportShortage(shortage);
    if (state.getStoreTasks().isEmpty()) {
      watermark.onWaiting(step.getHeader());
      evictor.startEviction(program, watermark.getOldestPendingNanos(origin));
      sweepWhileWaiting(program, step.getHeader());
    }
    return false;
  }

  @Override
  public boolean isAvailable(long partitionId, Runnable wakeLane) {
    if (state.getStoreTasks().waitIfLent(wakeLane)) {
      return false;
    }
    runner.checkRewind(partitionId);
    return true;
  }

  @Override
  public boolean prepareEntry(FeedEntry entry, boolean opensSegment) {
    long partitionId = entry.getHeader().origin().partitionId();
    long barrierRevision = state.getStream(partitionId).barrierRevision();
    if (!LostBarriers.restoreBefore(log, entry, opensSegment)) {
      capacity.reportShortage(LostBarriers.MISSING_RECOVERY_ERROR);
      log.requestRecovery(context.reports());
      return false;
    }
    if (state.getStream(partitionId).barrierRevision() > barrierRevision) {
      ownStream.wake();
    }
    recordClockStep(entry.getHeader());
    return true;
  }

  @Override
  public Mark getProcessedMark(long partitionId) {
    Mark pending = runner.findPendingMark(partitionId);
    return pending != null ? pending : state.getStream(partitionId).head();
  }

  @Override
  public boolean applyRecords(Program program, Step step, Runnable wakeLane) {
    if (program.getHolder() == null) {
      return applyStep(program, step, step.getInputRecords(), wakeLane);
    }
    if (step.hasDiscardedRows()) {
      recordGap(step);
    }
    Program current = ownStream.selectProgram(program, step.getHeader().origin().partitionId());
    if (current == null
        || (!followsClosingBarrier(step.getHeader())
            && !sweeper.sweepBefore(current, step, wakeLane))) {
      return false;
    }
    Records input = step.getInputRecords();
    if (input != null && !current.equals(program)) {
      input = input.withBatch(input.batch().project(current.getNode().inputSchema()));
    }
    return applyStep(current, step, input, wakeLane);
  }

  @Override
  public boolean processRecords(Program program, Step step, Runnable onDone) {
    counters.addStep(step);
    runner.runAfterTasks(
        step.getHeader().origin().partitionId(), () -> writer.runAfterCommit(onDone));
    return true;
  }

  @Override
  public boolean skipRecords(Step step, boolean isLast, Runnable onDone) {
    StreamHeader header = step.getHeader();
    runner.finishTasks(header.origin().partitionId());
    if (results.getOwnStream().barrierRevision() > 0
        && (step.hasDiscardedRows() || step.getEntry().getRecordCount() > 0)) {
      recordGap(step);
    }
    skippedSteps.addStep(step, onDone);
    if (isLast) {
      skippedSteps.appendEntry(header.origin().partitionId());
    }
    return true;
  }

  @Override
  public boolean prepareBarrier(Program program, FeedEntry entry) {
    StreamHeader header = entry.getHeader();
    long partitionId = header.origin().partitionId();
    runner.finishTasks(partitionId);
    skippedSteps.appendEntry(partitionId);
    Barrier barrier = Objects.requireNonNull(entry.getBarrier());
    Junction junction = program.getJunction();
    if (junction == null || hasPassedBarrier(partitionId, barrier.revision())) {
      return true;
    }
    boolean isConnected = state.getStream(partitionId).openRevision() > 0;
    Barrier.FlowChange change = entry.findFlowChange(log.getNodeKey());
    if (program.hasSort()) {
      // Otherwise another input seems to wait for this partition, and the drain skips that input.
      watermark.onWaiting(header);
    }
    times.onBarrierReached(partitionId, barrier.revision());
    if (!admitsDrain(program, header.origin(), barrier)
        || !ownStream.admitsBarrier(entry, isConnected ? program : null)) {
      watermark.onWaiting(header);
      if (isConnected
          && watermark.hasOtherIngestors(header.origin())
          && (memory.isMemoryShort(junction) || overdueRows.hasOverdueKey())) {
        sweepWhileWaiting(program, header);
      }
      return false;
    }
    StreamBarrier own = barrier.findStream(log.getNodeKey());
    if (own != null && own.gainsIngestor() && isConnected && header.mark().revisions() != null) {
      watermark.onIngestorConnected();
    }
    if (change != null && isConnected) {
      junctionState.closeSegment(program, entry, change);
    } else if (change != null) {
      junctionState.recordClockLag(program, entry);
    }
    return true;
  }

  @Override
  public boolean processBarrier(FeedEntry entry, Runnable onDone) {
    if (BarrierWriter.appendInputBarrier(writer, entry)) {
      ownStream.onInputStopped();
      watermark.onLanesChanged();
      alignment.onLanesChanged();
      backlogKeys.onLanesChanged();
    }
    // A finished segment lets the control plane delete this log, so it waits for the dead letters.
    Barrier.FlowChange change = entry.findFlowChange(log.getNodeKey());
    boolean removesFlow = change != null && change.signature() == null;
    if (removesFlow) {
      sweeper.removePartition(entry.getHeader().origin().partitionId());
      handover.checkExport();
    }
    writer.runAfterCommit(removesFlow ? () -> failures.runWhenEmpty(onDone) : onDone);
    return true;
  }

  @Override
  public void onActive(long partitionId, long revision) {
    log.publishActiveRevision(partitionId, revision);
    ownStream.onInputActive(partitionId, revision);
  }

  @Override
  public void onSliceChanged(SliceItem.Task item, Collection<SliceItem.Flow> flows) {
    handover.setItem(item);

    LostBarriers.restoreRemovedFlows(log, item, flows);
    if (state.getStoreTasks().isLent()
        && flows.stream()
            .flatMap(flow -> flow.segments().stream())
            .anyMatch(SliceItem.Segment::paused)) {
      state.getStoreTasks().revokeAnyLoan();
    }
    watermark.onSliceChanged(item, flows, context.predecessors());
    alignment.onLanesChanged();
    backlogKeys.onLanesChanged();
    memory.setFlows(flows);
    times.setFlows(flows);
    ownStream.setFlows(flows);
    junctionState.setFlows(flows);
  }

  @Override
  public @Nullable String getError() {
    String error = capacity.getError();
    error = error != null ? error : handover.getError();
    error = error != null ? error : failures.getError();
    error = error != null ? error : ownStream.getError();
    error = error != null ? error : times.getError();
    return error != null ? error : alignment.getError();
  }

  /** A barrier can have emitted the window, so a report of an earlier revision does not count. */
  @Override
  public @Nullable String getWarning() {
    OverdueWindow window = state.getOverdueWindow();
    return window != null && window.streamRevision() == results.getOwnStream().barrierRevision()
        ? window.description()
        : null;
  }

  @Override
  public void close() {
    handover.close();
    junctionState.close();
    ownStream.close();
    // A deposed primary cannot append, and its standby keeps the store.
    state.getStoreTasks().undoAll();
    state.getStore().setOverdueWindow(null);
    watermark.close();
    upstreamHeads.close();
    alignment.close();
    backlogKeys.close();
    times.close();
    overdueRows.close();
    evictor.close();
    skippedSteps.close();
    failures.close();
    usage.close();
  }

  private boolean admitsHeldEntry(Program program, StreamHeader header) {
    Origin entry = header.origin();
    if (!ownStream.admitsRecords(entry.partitionId())
        || watermark.awaitsAvailability(program, entry, wakeLanes)) {
      return false;
    }
    if (times.admitsConnection(entry.partitionId())
        && (!program.hasSort()
            || times.admitsSortedEntry(entry, results.getOwnStream().barrierRevision()))) {
      return true;
    }
    if (runner.findPendingMark(entry.partitionId()) != null) {
      runner.finishTasks(entry.partitionId());
    }
    watermark.onWaiting(header);
    if (!isAppended(header) && overdueRows.hasOverdueKey()) {
      sweepWhileWaiting(program, header);
    }
    return false;
  }

  private boolean admitsDrain(Program program, Origin origin, Barrier barrier) {
    StreamBarrier own = program.hasSort() ? barrier.findStream(log.getNodeKey()) : null;
    return own == null
        || !own.release().isDrain()
        || hasPassedBarrier(log.getLogId(), barrier.revision())
        || times.admitsDrain(origin, own, results.getOwnStream().barrierRevision());
  }

  private void recordClockStep(StreamHeader header) {
    Origin input = header.origin();
    if (input.clockStepNanos() > 0
        && results.getOwnStream().barrierRevision() > 0
        && !isAppended(header)) {
      state.getInputClockSteps().addEntry(input);
      runner.finishTasks(input.partitionId());
      Holder.recordClockSteps(state.getStore(), ClockSteps.NONE.addEntry(input));
      junctionState.appendUpdates();
    }
  }

  private void recordGap(Step step) {
    runner.finishTasks(step.getHeader().origin().partitionId());
    Holder.recordGap(state.getStore(), step.getGapNanos());
    junctionState.appendUpdates();
  }

  private boolean hasWaitingPartition() {
    return ownStream.hasWaitingPartition()
        || alignment.hasWaitingPartition()
        || times.hasWaitingPartition();
  }

  private void onBacklogScanned() {
    wakeLanes.run();
    handover.checkExport();
  }

  private void wakeTask() {
    wakeLanes.run();
    ownStream.wake();
  }

  private boolean applyStep(
      Program program, Step step, @Nullable Records input, Runnable wakeLane) {
    Origin origin = step.getHeader().origin();
    Junction junction = program.getJunction();
    List<RecordFailure> inputFailures = step.getInputFailures();
    if (junction == null || input == null) {
      runner.finishTasks(origin.partitionId());
      List<Junction.Output> runs =
          input == null ? List.of() : List.of(new Junction.Output(input, null, List.of()));
      appendStep(program, step, runner.encodeResult(new Holder.Emission(runs, inputFailures)));
      if (junction != null && step.getEntry().getRecordCount() == 0) {
        evictor.startEviction(program, watermark.getOldestPendingNanos(origin));
      }
      return true;
    }
    return handover.prepareKeys(program, input, step::listEntries)
        && runner.runBatch(
            junction,
            new JunctionRunner.Call(
                origin.partitionId(),
                step.getHeader().mark(),
                input.getRowCount(),
                step.getEntry().isDivisible() ? Division.RECORDS : Division.NONE,
                junctionState.createContexts(
                    program, step.getHeader(), input.getLatestIngestTimeNanos()),
                (stateContext, _) ->
                    addFailures(invokeJunction(junction, input, stateContext), inputFailures),
                result -> appendStep(program, step, result)),
            input.getSizeBytes(),
            wakeLane);
  }

  private static Holder.Emission invokeJunction(
      Junction junction, Records input, Junction.StateContext stateContext) {
    Holder holder = junction.getHolder();
    if (holder != null) {
      return holder.processRecords(input, stateContext);
    }
    Junction.Output output = junction.process(input, stateContext);
    return new Holder.Emission(List.of(output), output.failures());
  }

  private static Holder.Emission addFailures(
      Holder.Emission emission, List<RecordFailure> earlier) {
    return earlier.isEmpty()
        ? emission
        : new Holder.Emission(
            emission.runs(),
            Stream.concat(earlier.stream(), emission.failures().stream()).toList(),
            emission.reorderedCount(),
            emission.oldestHeldRevision(),
            emission.heldTimes());
  }

  private void appendStep(Program program, Step step, JunctionRunner.Result result) {
    Records input = step.getInputRecords();
    int inputRowCount = input == null ? 0 : input.getRowCount();
    StreamHeader header = step.getHeader();
    if (program.getHolder() == null) {
      results.appendAtInput(step, inputRowCount, result);
      return;
    }
    long watermarkNanos = watermark.getLowWatermarkNanos(header.origin().partitionId());
    results.appendToOwnStream(
        header,
        inputRowCount,
        result,
        overdueRows.limitTime(
            header.origin().partitionId(), watermarkNanos, junctionState.getEarliestDueNanos()),
        step.getEntry().getRecordCount() == 0);
    services.requestDueTime();
    if (hasWaitingPartition() && overdueRows.hasOverdueKey()) {
      // A partition that waits for a barrier then sweeps its keys.
      wakeLanes.run();
    }
    if (header.mark().revisions() != null) {
      ownStream.onInputAdvanced();
    }
  }

  private void sweepWhileWaiting(Program program, StreamHeader next) {
    long partitionId = next.origin().partitionId();
    Program current =
        program.getHolder() != null
                && ownStream.admitsRecords(partitionId)
                && !followsClosingBarrier(next)
            ? ownStream.selectProgram(program, partitionId)
            : null;
    if (current != null) {
      sweeper.sweepWhileWaiting(current, next, wakeLanes);
    }
  }

  /**
   * Returns whether the entry has held rows of a closed segment. The program of that segment must
   * not emit the windows of a later one.
   */
  private boolean followsClosingBarrier(StreamHeader header) {
    return header.mark().revisions() != null
        && header.origin().revision()
            < state.getStream(header.origin().partitionId()).openRevision();
  }

  private boolean isAppended(StreamHeader header) {
    return header.mark().position()
        <= state.getStream(header.origin().partitionId()).head().position();
  }
}
