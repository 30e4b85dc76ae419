package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.FailureOutbox;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateAccount.Allowance;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.task.JunctionRunner.Division;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import dev.penstock.protocol.Release;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The task of a stateful junction or a replicated relay. One entry of its log holds the output, the
 * state update and the input position, so an input that is read again is recognized and skipped.
 */
final class LogOutput implements TaskOutput {
  private static final int MAX_FLUSH_ROW_COUNT = 4096;
  private static final int MAX_SWEEP_KEY_COUNT = 32_768;

  /** A heartbeat examines as many keys for idle windows as a batch of this size. */
  private static final int HEARTBEAT_ROW_COUNT = 32_768;

  private static final long FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long EMPTY_SWEEP_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SHORTAGE_REPORT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final String DISK_SHORTAGE =
      "The log has used its share of the disk; end its consumers' backlog or add disk space";

  private final TaskContext context;
  private final ServingLog log;
  private final LogWriter writer;
  private final LogState state;

  /** Usable only in a store task, or while there is none. */
  private final StateStore store;

  private final JunctionRunner runner;

  private final InputWatermark watermark;
  private final BarrierAlignment alignment;
  private final FlushAlignment flushes;
  private final StateEvictor evictor;
  private final SkippedSteps skippedSteps;
  private final Counters counters;
  private final WriteWindow.Usage usage;
  private final FailureOutbox failures;
  private final Runnable wakeLanes;
  private final Runnable onProgramReady;

  /** For each partition, the position that precedes the step of its latest sweep. */
  private final Map<Long, Long> sweptPositions = new HashMap<>();

  /** For each waiting partition whose sweep found nothing, the monotonic time of its next one. */
  private final Map<Long, Long> nextSweepTimes = new HashMap<>();

  private Collection<SliceItem.Flow> flows = List.of();
  private boolean isRetryScheduled;

  /**
   * Why a lane last had to wait for memory or disk space, and when. It tries again until it passes.
   */
  private @Nullable String shortage;

  private long shortageNanos;
  private boolean isClosed;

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
    store = state.getStore();
    usage = share.getWriteWindow().openUsage();
    runner =
        new JunctionRunner(
            context, share.getAccount(), usage, state.getStoreTasks(), store, wakeLanes);
    watermark = new InputWatermark(context.links(), state, log.getStateAccount(), lanes);
    alignment = new BarrierAlignment(context, state, lanes, wakeLanes);
    flushes = new FlushAlignment(context, state, watermark, lanes, wakeLanes);
    evictor = new StateEvictor(context.loop(), log);
    skippedSteps = new SkippedSteps(context.loop(), writer);
    failures = new FailureOutbox(context.links(), log, usage, wakeLanes);
    onProgramReady = () -> context.loop().execute(this::dropUnusedTables);
  }

  @Override
  public boolean usesWriteWindow() {
    return true;
  }

  /** A successor at feature level 1 would process all of a divided entry's windows again. */
  @Override
  public boolean usesWindowPositions() {
    return context.links().getFeatureLevel() >= Release.SECOND_FEATURE_LEVEL;
  }

  @Override
  public boolean cutsWindows() {
    return usesWindowPositions();
  }

  @Override
  public List<StateUpdate.WindowCut> getWindowCuts(long partitionId) {
    return state.getWindowCuts(partitionId);
  }

  @Override
  public boolean admitsSegment(Program program, long partitionId, long openRevision) {
    return program.getJunction() == null
        || alignment.admitsSegment(program, partitionId, openRevision);
  }

  @Override
  public boolean hasPassedBarrier(long partitionId, long revision) {
    return state.getStream(partitionId).barrierRevision() >= revision;
  }

  @Override
  public boolean hasClosedSegment(long partitionId, long openRevision) {
    StateUpdate.StreamState stream = state.getStream(partitionId);
    return stream.openRevision() > openRevision
        || (stream.openRevision() == 0 && stream.barrierRevision() > openRevision);
  }

  @Override
  public boolean hasCapacity(Program program, long partitionId) {
    watermark.startHeartbeats(program);
    boolean isLogFull = log.isLogFull() && !log.mayUseDiskReserve(partitionId);
    if (isLogFull && writer.getLog().isOutOfSpace()) {
      shortage = DISK_SHORTAGE;
      shortageNanos = context.loop().getMonotonicNanos();
    }
    if (!isLogFull && (!log.isBacklogFull(partitionId) || flushes.mayExceedBacklog(partitionId))) {
      Junction junction = program.getJunction();
      return !failures.isFull()
          && (junction == null
              || !junction.hasWindow()
              || ((flushes.admitsRecords(partitionId)
                      || (flushes.isWaitingAtFlush(partitionId) && lacksMemory()))
                  && (alignment.admitsRecords(program, partitionId) || lacksMemory())));
    }
    scheduleRetry(isLogFull ? FULL_RETRY_NANOS : BACKLOG_RETRY_NANOS);
    return false;
  }

  @Override
  public void onHeartbeatRequested(long partitionId) {
    flushes.onHeartbeatRequested(partitionId);
  }

  @Override
  public boolean isWaitingAtFlush(long partitionId) {
    return flushes.isWaitingAtFlush(partitionId);
  }

  /** Only new records wait for memory. Heartbeats pass, because eviction needs their time. */
  @Override
  public boolean admitsStep(Program program, Step step) {
    Junction junction = program.getJunction();
    StreamHeader header = step.getEntry().getHeader();
    if (junction == null
        || log.getStateAccount()
                .findShortage(junction.hasWindow() ? Allowance.LEADING_PARTITION : Allowance.SHARE)
            == null
        || isAppended(header)
        || !step.hasRows()) {
      return true;
    }
    Origin origin = header.origin();
    String found =
        log.getStateAccount()
            .findShortage(
                isLeading(junction, step)
                    ? Allowance.LEADING_PARTITION
                    : selectAllowance(junction, origin));
    if (found != null) {
      shortage = found;
      shortageNanos = context.loop().getMonotonicNanos();
    } else if (!junction.hasWindow() || alignment.admitsRecords(program, origin.partitionId())) {
      return true;
    }
    if (state.getStoreTasks().isEmpty()) {
      watermark.onWaiting(origin);
      evictor.startEviction(program, watermark.getOldestPendingNanos(origin));
      if (step.getEntry().getRecordCount() > 0) {
        sweepWhileWaiting(program, step.getEntry());
      }
    }
    scheduleRetry(BACKLOG_RETRY_NANOS);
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
    if (LostBarriers.restoreBefore(log, entry, opensSegment)) {
      return true;
    }
    shortage = LostBarriers.MISSING_RECOVERY_ERROR;
    shortageNanos = context.loop().getMonotonicNanos();
    log.requestRecovery(context.links().getFeatureLevel(), context.reports());
    scheduleRetry(BACKLOG_RETRY_NANOS);
    return false;
  }

  @Override
  public Mark getProcessedMark(long partitionId) {
    Mark pending = runner.findPendingMark(partitionId);
    return pending != null ? pending : state.getStream(partitionId).head();
  }

  @Override
  public boolean applyRecords(Program program, Step step, Runnable wakeLane) {
    boolean isApplied = applyStep(program, step, wakeLane);
    if (isApplied && !step.getWindowCuts().isEmpty()) {
      // A lane that restarts needs the cuts of every step that counts as processed.
      runner.finishTasks(step.getHeader().origin().partitionId());
    }
    return isApplied;
  }

  private boolean applyStep(Program program, Step step, Runnable wakeLane) {
    StreamHeader header = step.getHeader();
    Origin origin = header.origin();
    Junction junction = program.getJunction();
    Records input = step.getInputRecords();
    List<RecordFailure> inputFailures = step.getInputFailures();
    boolean sweepsSeparately = usesWindowPositions();
    if (junction != null && sweepsSeparately && !sweepBefore(program, junction, step, wakeLane)) {
      return false;
    }
    if (junction == null || (input == null && !inputFailures.isEmpty())) {
      runner.finishTasks(origin.partitionId());
      Junction.Output output = step.getResult().input();
      appendStep(step, input == null ? 0 : input.getRowCount(), runner.encodeResult(output));
      return true;
    }
    if (input == null) {
      return advanceTime(program, junction, step, !sweepsSeparately, wakeLane);
    }
    return runner.runBatch(
        junction,
        new JunctionRunner.Call(
            origin.partitionId(),
            header.mark(),
            input.getRowCount(),
            step.getEntry().isDivisible()
                ? Division.RECORDS
                : step.hasDivisibleWindows() ? Division.INPUT_WINDOWS : Division.NONE,
            createContexts(program, origin, WindowEpochs.getEpoch(state, origin.partitionId())),
            (stateContext, _) ->
                addFailures(
                    sweepsSeparately
                        ? junction.processWithoutSweep(input, stateContext)
                        : junction.process(input, stateContext),
                    inputFailures),
            result -> appendStep(step, input.getRowCount(), result)),
        input.getSizeBytes(),
        wakeLane);
  }

  @Override
  public boolean processRecords(Program program, Step step, Runnable onDone) {
    runner.runAfterTasks(
        step.getEntry().getHeader().origin().partitionId(), () -> writer.runAfterCommit(onDone));
    return true;
  }

  @Override
  public boolean skipRecords(Step step, boolean isLast, Runnable onDone) {
    StreamHeader header = step.getEntry().getHeader();
    runner.finishTasks(header.origin().partitionId());
    skippedSteps.addStep(header, onDone);
    if (isLast) {
      skippedSteps.appendEntry(header.origin().partitionId());
    }
    return true;
  }

  @Override
  public boolean drain(Program program, FeedEntry barrier, Runnable wakeLane) {
    runner.finishTasks(barrier.getHeader().origin().partitionId());
    skippedSteps.appendEntry(barrier.getHeader().origin().partitionId());
    Junction junction = program.getJunction();
    StreamHeader header = barrier.getHeader();
    if (junction == null) {
      return true;
    }
    Origin origin = header.origin();
    long revision = Objects.requireNonNull(barrier.getBarrier()).revision();
    if (revision <= state.getStream(origin.partitionId()).barrierRevision()) {
      return true;
    }
    if (junction.hasWindow()
        && lacksMemory()
        && !alignment.admitsRecords(program, origin.partitionId())) {
      return deferBarrier(program, barrier);
    }
    Barrier.FlowChange closing = barrier.findFlowChange(log.getLogId());
    Barrier.FlowChange windowChange = barrier.getBarrier().findWindowChange(log.getLogId());
    Barrier.FlowChange change = closing != null ? closing : windowChange;
    if (closing == null
        && (change == null || change.keepsWindows())
        && junction.hasWindow()
        && WindowEpochs.mayOwnSplitWindows(state, origin.partitionId())) {
      // An unfinished flush has yet to move the records outside its scope into the new epoch.
      if (program.getNode().hasStep("sort")
          && flushes.awaitsUnfinishedFlush(origin.partitionId(), revision)) {
        return deferBarrier(program, barrier);
      }
      if (!flushWindows(program, barrier, null, wakeLane)) {
        return false;
      }
    }
    if (change == null) {
      return true;
    }
    if (junction.hasWindow() && !change.keepsWindows()) {
      boolean wasWaiting = flushes.isWaiting(origin.partitionId());
      // A sort fails the records that a flush overtakes, so it also awaits flows without a barrier.
      FlushAlignment.Flush flush =
          new FlushAlignment.Flush(
              revision, origin.ingestTimeNanos(), change, program.getNode().hasStep("sort"));
      if (!flushes.admitsFlush(origin.partitionId(), flush)) {
        watermark.onWaiting(origin);
        sweepWhileWaiting(program, barrier);
        if (!wasWaiting) {
          // The lane then finds no capacity, and offers its feed budget to the others.
          wakeLane.run();
        }
        return false;
      }
    }
    if (closing != null) {
      StateUpdate.StreamState stream = state.getStream(origin.partitionId());
      StateUpdate.StreamLogic logic =
          closing.signature() == null
              ? null
              : BarrierAlignment.resolveLogic(stream, program, stream.openRevision());
      if (!Objects.equals(logic, stream.logic())) {
        writer.appendUpdates(List.of(stream.withLogic(logic)), false);
      }
      junction.finalizeExpiry(
          new Junction.StateContext(store, program.getNode().stateId(), 0),
          stream.openRevision(),
          origin.ingestTimeNanos());
    }
    appendDrainUpdates(origin.partitionId(), revision, change);
    if (closing != null && windowChange != null && windowChange.keepsWindows()) {
      appendDrainUpdates(origin.partitionId(), revision, windowChange);
    }
    return change.keepsWindows() || flushWindows(program, barrier, change, wakeLane);
  }

  /** Retries {@link #drain} later, and returns false as its result. */
  private boolean deferBarrier(Program program, FeedEntry barrier) {
    watermark.onWaiting(barrier.getHeader().origin());
    sweepWhileWaiting(program, barrier);
    scheduleRetry(BACKLOG_RETRY_NANOS);
    return false;
  }

  private void appendDrainUpdates(long partitionId, long revision, Barrier.FlowChange change) {
    List<StateUpdate> updates = drainStore();
    updates.addAll(WindowEpochs.createDrainUpdates(state, partitionId, revision, change));
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, false);
      watermark.onLanesChanged();
    }
  }

  /**
   * Runs one step of a flush, and returns whether it has ended. Without a {@code change}, it emits
   * only the windows that the barriers of other ingestors have left.
   */
  private boolean flushWindows(
      Program program, FeedEntry entry, Barrier.@Nullable FlowChange change, Runnable wakeLane) {
    Junction junction = Objects.requireNonNull(program.getJunction());
    Barrier barrier = Objects.requireNonNull(entry.getBarrier());
    StreamHeader header = entry.getHeader();
    Origin origin = header.origin();
    long firstPosition = getBarrierPosition(entry) + 1 - Mark.POSITIONS_PER_ENTRY;
    long position =
        Math.max(firstPosition, state.getStream(origin.partitionId()).head().position() + 1);
    String suffix =
        createIdSuffix("r" + barrier.revision() + "p" + (position - firstPosition), program);
    Barrier.FlowChange windowChange = barrier.findWindowChange(log.getLogId());
    Junction.FlushRequest request =
        new Junction.FlushRequest(
            getPreviousRecord(origin),
            suffix,
            change != null && windowChange != null && !windowChange.keepsOrder(),
            change == null ? Set.of() : WindowEpochs.findUnaffectedPartitions(state, change),
            WindowEpochs.findContinuingPartitions(state, origin.partitionId(), barrier, change));
    JunctionRunner.Result result =
        runner.runSweep(
            new JunctionRunner.Call(
                origin.partitionId(),
                header.mark(),
                MAX_FLUSH_ROW_COUNT,
                Division.WINDOWS,
                createContexts(program, origin, state.getWindowEpoch()),
                (stateContext, rowCount) -> junction.flushWindows(request, stateContext, rowCount),
                flushed -> {
                  watermark.requestTime(store.getEarliestDueNanos());
                  if (flushed.output() != null) {
                    appendResult(
                        header,
                        WindowPositions.getFlushPosition(position - 1, flushed.getRowCount()),
                        0,
                        flushed);
                    wakeLane.run();
                  } else if (!flushed.updates().isEmpty()) {
                    writer.appendUpdates(flushed.updates(), false);
                  }
                }),
            wakeLane);
    return result != null && result.output() == null;
  }

  @Override
  public boolean processBarrier(FeedEntry entry, Runnable onDone) {
    StreamHeader header = entry.getHeader();
    runner.finishTasks(header.origin().partitionId());
    Barrier barrier = Objects.requireNonNull(entry.getBarrier());
    Barrier.FlowChange change = entry.findFlowChange(log.getLogId());
    if (!isAppended(header)
        || barrier.revision() > state.getStream(header.origin().partitionId()).barrierRevision()) {
      writer.appendBarrier(header.origin(), getBarrierPosition(entry), barrier, List.of());
      watermark.onLanesChanged();
      alignment.onLanesChanged();
      flushes.onBarrierPassed(header.origin().partitionId());
    }
    // A finished segment lets the control plane delete this log, so it waits for the dead letters.
    boolean removesFlow = change != null && change.signature() == null;
    writer.runAfterCommit(removesFlow ? () -> failures.runWhenEmpty(onDone) : onDone);
    return true;
  }

  @Override
  public void onActive(long partitionId, long revision) {
    log.publishActiveRevision(partitionId, revision);
  }

  @Override
  public void onSliceChanged(SliceItem.Task item, Collection<SliceItem.Flow> newFlows) {
    flows = newFlows;
    LostBarriers.restoreRemovedFlows(log, flows);
    sweptPositions
        .keySet()
        .removeIf(partitionId -> state.getStream(partitionId).openRevision() == 0);
    if (state.getStoreTasks().isLent()
        && flows.stream()
            .flatMap(flow -> flow.segments().stream())
            .anyMatch(SliceItem.Segment::paused)) {
      // This stops a costly call.
      state.getStoreTasks().finishAll();
    }
    watermark.onFlowsChanged(flows, context.predecessors());
    alignment.onLanesChanged();
    dropUnusedTables();
  }

  @Override
  public @Nullable String getError() {
    boolean isWaiting =
        shortage != null
            && context.loop().getMonotonicNanos() - shortageNanos < SHORTAGE_REPORT_NANOS;
    String error = isWaiting ? shortage : failures.getError();
    error = error != null ? error : flushes.getError();
    return error != null ? error : alignment.getError();
  }

  @Override
  public void close() {
    isClosed = true;
    // A deposed primary cannot append, and its standby keeps the store.
    state.getStoreTasks().undoAll();
    watermark.close();
    alignment.close();
    flushes.close();
    evictor.close();
    skippedSteps.close();
    failures.close();
    usage.close();
  }

  /**
   * Runs one sweep for each entry of the partition, before its first records. The windows get an
   * entry of their own, so that they share no record's limits. Returns whether the step may follow.
   * Otherwise {@code wakeLane} runs when to ask again.
   */
  private boolean sweepBefore(Program program, Junction junction, Step step, Runnable wakeLane) {
    StreamHeader header = step.getHeader();
    Origin origin = header.origin();
    long partitionId = origin.partitionId();
    long previousPosition = step.getPreviousPosition();
    long recordCount = step.getEntry().getRecordCount();
    long laterCount = WindowPositions.countLaterRecords(header.mark().position());
    long freeCount = header.mark().position() - recordCount - previousPosition - 1;
    boolean isFromUpstreamWindow = recordCount == 0 && (laterCount > 0 || step.hasRows());
    if (!junction.hasWindow()
        || freeCount <= 0
        || isFromUpstreamWindow
        || getProcessedMark(partitionId).position() > previousPosition
        || sweptPositions.getOrDefault(partitionId, Long.MIN_VALUE) == previousPosition) {
      return true;
    }
    Records input = step.getInputRecords();
    Junction.SweepRequest request =
        (input == null
                ? createSweepRequest(program, header)
                : Junction.SweepRequest.fromInput(input, 0, input.getRowCount() + (int) laterCount))
            .withOrigin(getPreviousRecord(origin));
    JunctionRunner.Call call =
        createSweepCall(
            program,
            header,
            (stateContext, keyCount) -> junction.emitIdleWindows(request, stateContext, keyCount),
            result -> {
              sweptPositions.put(partitionId, previousPosition);
              appendSweep(
                  header,
                  previousPosition,
                  WindowPositions.getSweepPosition(
                      previousPosition, freeCount, result.getRowCount()),
                  result);
              if (result.output() != null && input == null) {
                watermark.continueSweep(partitionId);
              }
            });
    return runner.runLeadingSweep(call, input == null ? 0 : input.getSizeBytes(), wakeLane);
  }

  private boolean lacksMemory() {
    return log.getStateAccount().findShortage(Allowance.SHARE) != null;
  }

  /**
   * Emits complete windows at the free positions before {@code entry}, at which the partition
   * waits. Only it can release the memory of its keys, which a lagging ingestor needs to catch up.
   */
  private void sweepWhileWaiting(Program program, FeedEntry entry) {
    Junction junction = Objects.requireNonNull(program.getJunction());
    StreamHeader header = entry.getHeader();
    Origin origin = header.origin();
    long partitionId = origin.partitionId();
    long nowNanos = context.loop().getMonotonicNanos();
    if (!junction.hasWindow()
        || !usesWindowPositions()
        || log.getStateAccount().findShortage(Allowance.LEADING_PARTITION) == null
        || !watermark.hasOtherIngestors(origin)
        || nowNanos < nextSweepTimes.getOrDefault(partitionId, Long.MIN_VALUE)) {
      return;
    }
    runner.finishTasks(partitionId);
    long previousPosition =
        Math.max(
            WindowPositions.getBasePosition(entry.getPosition()),
            state.getStream(partitionId).head().position());
    long maxPosition = entry.getPosition() - entry.getRecordCount() - 1;
    if (previousPosition >= maxPosition) {
      return;
    }
    Junction.SweepRequest request =
        new Junction.SweepRequest(
            getPreviousRecord(origin),
            0,
            createIdSuffix("h" + (previousPosition + 1), program),
            HEARTBEAT_ROW_COUNT,
            false);
    var _ =
        runner.runSweep(
            createSweepCall(
                program,
                header,
                (stateContext, keyCount) ->
                    junction.emitIdleWindows(request, stateContext, keyCount),
                result -> {
                  if (result.output() == null) {
                    nextSweepTimes.put(partitionId, nowNanos + EMPTY_SWEEP_RETRY_NANOS);
                  }
                  appendSweep(
                      header,
                      previousPosition,
                      Math.min(
                          maxPosition,
                          WindowPositions.getFlushPosition(previousPosition, result.getRowCount())),
                      result);
                  log.getStateAccount().updateUsage();
                }),
            wakeLanes);
  }

  /** Appends the result of a sweep that precedes the entry of {@code header}. */
  private void appendSweep(
      StreamHeader header, long previousPosition, long position, JunctionRunner.Result result) {
    if (result.output() != null) {
      long number = header.origin().firstRecordNumber();
      appendResult(
          header.selectRange(number, number, previousPosition, position), position, 0, result);
    } else if (!result.updates().isEmpty()) {
      writer.appendUpdates(result.updates(), false);
    }
  }

  /** Returns the request for an entry that has no records for this junction. */
  private static Junction.SweepRequest createSweepRequest(Program program, StreamHeader header) {
    Origin origin = header.origin();
    int recordCount = (int) (header.mark().nextRecordNumber() - origin.firstRecordNumber());
    // All outputs at one position need the same origin, because a diamond merges them.
    return new Junction.SweepRequest(
        recordCount == 0 ? getPreviousRecord(origin) : origin,
        0,
        createIdSuffix("h" + header.mark().position(), program),
        recordCount == 0 ? HEARTBEAT_ROW_COUNT : recordCount,
        false);
  }

  private JunctionRunner.Call createSweepCall(
      Program program,
      StreamHeader header,
      JunctionRunner.Invocation invocation,
      Consumer<JunctionRunner.Result> onResult) {
    Origin origin = header.origin();
    return new JunctionRunner.Call(
        origin.partitionId(),
        header.mark(),
        MAX_SWEEP_KEY_COUNT,
        Division.WINDOWS,
        createContexts(program, origin, WindowEpochs.getEpoch(state, origin.partitionId())),
        invocation,
        onResult);
  }

  /** Handles an entry that has no records for this junction, but still advances ingest time. */
  private boolean advanceTime(
      Program program, Junction junction, Step step, boolean runsSweep, Runnable wakeLane) {
    StreamHeader header = step.getHeader();
    Origin origin = header.origin();
    JunctionRunner.Call call =
        createSweepCall(
            program,
            header,
            (stateContext, keyCount) ->
                runsSweep
                    ? junction.emitIdleWindows(
                        createSweepRequest(program, header), stateContext, keyCount)
                    : null,
            result -> {
              appendStep(step, 0, result);
              if (result.output() != null) {
                watermark.continueSweep(origin.partitionId());
              }
              if (header.mark().nextRecordNumber() == origin.firstRecordNumber()) {
                evictor.startEviction(program, watermark.getOldestPendingNanos(origin));
              }
            });
    return runner.runSweep(call, wakeLane) != null;
  }

  private static Junction.Output addFailures(Junction.Output output, List<RecordFailure> failures) {
    return failures.isEmpty()
        ? output
        : new Junction.Output(
            output.records(),
            output.routes(),
            Stream.concat(failures.stream(), output.failures().stream()).toList());
  }

  /**
   * Windows that no record emits take the id of the last one before {@code origin}, with a unique
   * suffix.
   */
  private static Origin getPreviousRecord(Origin origin) {
    return new Origin(
        origin.partitionId(),
        Math.max(0, origin.firstRecordNumber() - 1),
        origin.revision(),
        origin.ingestTimeNanos());
  }

  /**
   * Returns the start of the id suffix of windows that no input record emits. Every junction behind
   * a partition sees the same {@code event}, whatever routes lead to it, so the suffix names this
   * one.
   */
  private static String createIdSuffix(String event, Program program) {
    return "/" + event + "/" + program.getNode().nodeId();
  }

  private void scheduleRetry(long delayNanos) {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      context
          .loop()
          .schedule(
              delayNanos,
              () -> {
                isRetryScheduled = false;
                wakeLanes.run();
              });
    }
  }

  /**
   * Returns whether the step should leave the remaining memory to a lagging ingestor. It does not
   * while another partition may be waiting for it, or if it could not sweep meanwhile.
   */
  private boolean isLeading(Junction junction, Step step) {
    Origin origin = step.getEntry().getHeader().origin();
    return junction.hasWindow()
        && usesWindowPositions()
        && step.getEntry().getRecordCount() > 0
        && !flushes.hasWaitingPartition()
        && !alignment.hasWaitingPartition()
        && watermark.isLeadingPartition(junction, origin)
        && !isInClosedSegment(origin);
  }

  private Allowance selectAllowance(Junction junction, Origin origin) {
    // The backlog of a closed segment is finite, and one older than the timeout lets state expire.
    if (context.loop().getEpochNanos() - origin.ingestTimeNanos() > junction.getTimeoutNanos()) {
      return watermark.isSlowestPartition(origin) ? Allowance.SLOWEST_PARTITION : Allowance.RESERVE;
    }
    if (junction.hasWindow()
        && watermark.hasOtherIngestors(origin)
        && watermark.isSlowestPartition(origin)) {
      // The windows of all ingestors wait for this partition.
      return Allowance.SLOWEST_PARTITION;
    }
    return isInClosedSegment(origin) ? Allowance.RESERVE : Allowance.SHARE;
  }

  private boolean isInClosedSegment(Origin origin) {
    long openRevision = state.getStream(origin.partitionId()).openRevision();
    return flows.stream()
        .filter(flow -> flow.ingestorKey() == FlowNode.getNodeKey(origin.partitionId()))
        .flatMap(flow -> flow.segments().stream())
        .anyMatch(segment ->
            segment.omittedRevision() >= Math.max(1, openRevision)
                || (segment.openRevision() == openRevision && segment.closed()));
  }

  /** An input log can have restored the barrier at a position that this log has passed. */
  private long getBarrierPosition(FeedEntry barrier) {
    Mark head = state.getStream(barrier.getHeader().origin().partitionId()).head();
    return Math.max(barrier.getPosition(), head.getNextEntryPosition());
  }

  private boolean isAppended(StreamHeader header) {
    return header.mark().position()
        <= state.getStream(header.origin().partitionId()).head().position();
  }

  private JunctionRunner.ContextFactory createContexts(Program program, Origin origin, long epoch) {
    return isSnapshot ->
        new Junction.StateContext(
            store,
            program.getNode().stateId(),
            epoch,
            watermark.getOldestPendingNanos(origin),
            isSnapshot
                ? WindowEpochs.copyEpochs(state)
                : partitionId -> WindowEpochs.getEpoch(state, partitionId),
            watermark.getInputPartitionIds(),
            watermark.getOtherIngestorsNanos(origin),
            context.links().getFeatureLevel() >= Release.SECOND_FEATURE_LEVEL);
  }

  private void appendStep(Step step, int inputRowCount, JunctionRunner.Result result) {
    StreamHeader header = step.getHeader();
    if (!step.getWindowCuts().isEmpty() && !step.isPartial()) {
      result
          .updates()
          .add(new StateUpdate.WindowCuts(header.origin().partitionId(), step.getWindowCuts()));
    }
    appendResult(header, header.mark().position(), inputRowCount, result);
  }

  private void appendResult(
      StreamHeader input, long position, int inputRowCount, JunctionRunner.Result result) {
    Junction.Output output = result.output();
    if (output != null) {
      counters.add(inputRowCount, output);
    }
    watermark.requestTime(store.getEarliestDueNanos());
    long previousBytes = writer.getAppendedBytes();
    failures.appendWithFailures(
        failures.stageLargeFailures(
            input.origin().partitionId(), position, output == null ? List.of() : output.failures()),
        result.updates(),
        () ->
            writer.appendRecords(
                input.origin(),
                position,
                input.mark().nextRecordNumber(),
                result.body(),
                result.updates()));
    long sizeBytes = writer.getAppendedBytes() - previousBytes;
    usage.addBytes(sizeBytes);
    writer.runAfterCommit(() -> usage.releaseBytes(sizeBytes));
  }

  private List<StateUpdate> drainStore() {
    return runner.encodeResult(null).updates();
  }

  /** Drops the state of steps that no unretired segment has. */
  private void dropUnusedTables() {
    if (isClosed || state.getStoreTasks().waitIfLent(onProgramReady)) {
      return;
    }
    Set<String> tableNames = new TreeSet<>();
    Map<Long, Long> latestRevisions = new HashMap<>();
    for (SliceItem.Flow flow : flows) {
      for (SliceItem.Segment segment : flow.segments()) {
        Program program = context.programs().find(segment.signature(), onProgramReady);
        if (program == null || program.getJunction() == null || segment.omittedRevision() != 0) {
          return;
        }
        tableNames.addAll(program.getJunction().getStateTableNames(program.getNode().stateId()));
        latestRevisions.put(flow.ingestorKey(), segment.openRevision());
      }
    }
    for (StateUpdate.StreamState stream : state.getStreams()) {
      if (stream.openRevision()
          > latestRevisions.getOrDefault(FlowNode.getNodeKey(stream.partitionId()), 0L)) {
        // The log is ahead of the slice, so it may hold tables of a segment that is unknown here.
        return;
      }
    }
    state.getStore().retainTables(tableNames);
    List<StateUpdate> updates = drainStore();
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, false);
      log.getStateAccount().updateUsage();
    }
  }
}
