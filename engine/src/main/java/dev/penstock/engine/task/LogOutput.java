package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.entry.EntryBody;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.FailureOutbox;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.state.LogState;
import dev.penstock.engine.state.StoreTasks;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.UndoLog;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The task of a stateful junction or a replicated relay. One entry of its log holds the output, the
 * state update and the input position, so an input that is read again is recognized and skipped.
 */
final class LogOutput implements TaskOutput {
  private static final int MAX_FLUSH_ROW_COUNT = 4096;

  /** A heartbeat examines as many keys for idle windows as a batch of this size. */
  private static final int HEARTBEAT_ROW_COUNT = 32_768;

  private static final long FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long BACKLOG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Result(
      Junction.@Nullable Output output, EntryBody body, List<StateUpdate> updates) {}

  /** Runs the junction on one batch off the event loop, and then appends the result on it. */
  private final class BatchTask implements StoreTasks.Task {
    private final Junction junction;
    private final Junction.StateContext stateContext;
    private final StreamHeader header;
    private final Records input;
    private final Runnable onDone;
    private @Nullable UndoLog undoLog;
    private @Nullable Result result;

    BatchTask(Program program, StreamHeader header, Records input, Runnable onDone) {
      this.header = header;
      this.input = input;
      this.onDone = onDone;
      junction = Objects.requireNonNull(program.getJunction());
      long epoch = WindowEpochs.getEpoch(state, header.origin().partitionId());
      stateContext = createContext(program, header.origin(), epoch, WindowEpochs.copyEpochs(state));
    }

    @Override
    public void run() {
      undoLog = new UndoLog(input.getRowCount());
      result =
          encodeResult(store.runWithUndoLog(undoLog, () -> junction.process(input, stateContext)));
    }

    @Override
    public void finish() {
      Result finished = Objects.requireNonNull(result);
      pendingPositions.remove(header.origin().partitionId(), header.mark().position());
      counters.add(input.getRowCount(), Objects.requireNonNull(finished.output));
      appendResult(header, header.mark().position(), finished);
      writer.runAfterCommit(onDone);
    }

    @Override
    public void undo() {
      Objects.requireNonNull(undoLog).rollBack();
    }
  }

  private final TaskContext context;
  private final ServingLog log;
  private final LogWriter writer;
  private final LogState state;

  /** Usable only in a store task, or while there is none. */
  private final StateStore store;

  /** For each partition with unfinished batches, the position of the last. */
  private final Map<Long, Long> pendingPositions = new HashMap<>();

  private final InputWatermark watermark;
  private final Counters counters;
  private final FailureOutbox failures;
  private final Runnable wakeLanes;
  private final Runnable onProgramReady;
  private Collection<SliceItem.Flow> flows = List.of();
  private boolean isRetryScheduled;
  private boolean isClosed;

  LogOutput(
      TaskContext context,
      ServingLog log,
      Counters counters,
      Runnable wakeLanes,
      Collection<Lane> lanes) {
    this.context = context;
    this.log = log;
    this.counters = counters;
    this.wakeLanes = wakeLanes;
    writer = log.getWriter();
    state = writer.getState();
    store = state.getStore();
    watermark = new InputWatermark(context.loop(), state, lanes);
    failures = new FailureOutbox(context.links(), log, wakeLanes);
    onProgramReady = () -> context.loop().execute(this::dropUnusedTables);
  }

  @Override
  public boolean hasCapacity(Program program, long partitionId) {
    watermark.startHeartbeats(program);
    boolean isLogFull = log.isLogFull();
    if (!isLogFull && !log.isBacklogFull(partitionId) && log.findStateLimit() == null) {
      return !failures.isFull();
    }
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      context
          .loop()
          .schedule(
              isLogFull ? FULL_RETRY_NANOS : BACKLOG_RETRY_NANOS,
              () -> {
                isRetryScheduled = false;
                wakeLanes.run();
              });
    }
    return false;
  }

  @Override
  public boolean processRecords(Program program, Step step, Runnable onDone) {
    StreamHeader header = step.getEntry().getHeader();
    long partitionId = header.origin().partitionId();
    StoreTasks tasks = state.getStoreTasks();
    if (header.mark().position() <= pendingPositions.getOrDefault(partitionId, -1L)) {
      // The lane has restarted.
      tasks.finishAll();
    }
    if (isAppended(header)) {
      writer.runAfterCommit(onDone);
      return true;
    }
    Records input = program.evaluateInput(step);
    Junction junction = program.getJunction();
    if (input != null
        && junction != null
        && !program.hasMacro()
        && (!tasks.isEmpty() || input.getSizeBytes() >= context.storeWorker().minBytes())) {
      pendingPositions.put(partitionId, header.mark().position());
      tasks.submitTask(
          context.storeWorker().worker(), new BatchTask(program, header, input, onDone));
      return true;
    }
    tasks.finishAll();
    Junction.Output output = null;
    if (input != null) {
      long epoch = WindowEpochs.getEpoch(state, partitionId);
      output =
          junction == null
              ? new Junction.Output(input, null, List.of())
              : junction.process(input, createContext(program, header.origin(), epoch));
      counters.add(input.getRowCount(), output);
    } else if (junction != null) {
      output = emitIdleWindows(program, junction, header);
    }
    appendResult(header, header.mark().position(), encodeResult(output));
    writer.runAfterCommit(onDone);
    return true;
  }

  @Override
  public boolean drain(Program program, FeedEntry barrier) {
    state.getStoreTasks().finishAll();
    Junction junction = program.getJunction();
    StreamHeader header = barrier.getHeader();
    if (junction == null || isAppended(header)) {
      return true;
    }
    Origin origin = header.origin();
    long revision = Objects.requireNonNull(barrier.getBarrier()).revision();
    Barrier.FlowChange change = Objects.requireNonNull(barrier.findFlowChange(log.getLogId()));
    junction.finalizeExpiry(
        new Junction.StateContext(store, program.getNode().stateId(), 0),
        state.getStream(origin.partitionId()).openRevision(),
        origin.ingestTimeNanos());
    List<StateUpdate> updates = drainStore();
    updates.addAll(WindowEpochs.createDrainUpdates(state, origin.partitionId(), revision, change));
    if (!updates.isEmpty()) {
      writer.appendUpdates(updates, false);
      watermark.onLanesChanged();
    }
    if (WindowEpochs.keepsWindows(state, revision, change)) {
      return true;
    }
    long firstPosition = barrier.getPosition() + 1 - Mark.POSITIONS_PER_ENTRY;
    long position =
        Math.max(firstPosition, state.getStream(origin.partitionId()).head().position() + 1);
    Junction.Output output =
        junction.flushWindows(
            getPreviousRecord(origin),
            createIdSuffix("r" + revision + "p" + (position - firstPosition), program),
            createContext(program, origin, state.getWindowEpoch()),
            MAX_FLUSH_ROW_COUNT);
    if (output != null) {
      counters.add(0, output);
      appendResult(header, position, encodeResult(output));
    }
    return output == null;
  }

  @Override
  public boolean processBarrier(FeedEntry entry, Runnable onDone) {
    state.getStoreTasks().finishAll();
    StreamHeader header = entry.getHeader();
    Barrier barrier = Objects.requireNonNull(entry.getBarrier());
    Barrier.FlowChange change = entry.findFlowChange(log.getLogId());
    if (!isAppended(header)) {
      writer.appendBarrier(header.origin(), entry.getPosition(), barrier, List.of());
      watermark.onLanesChanged();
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
    watermark.onLanesChanged();
    dropUnusedTables();
  }

  @Override
  public @Nullable String getError() {
    String stateLimit = log.findStateLimit();
    return stateLimit != null ? stateLimit : failures.getError();
  }

  @Override
  public void close() {
    isClosed = true;
    // A deposed primary cannot append, and its standby keeps the store.
    state.getStoreTasks().undoAll();
    watermark.close();
    failures.close();
  }

  /** Handles an entry that has no records for this junction, but still advances ingest time. */
  private Junction.@Nullable Output emitIdleWindows(
      Program program, Junction junction, StreamHeader header) {
    Origin origin = header.origin();
    int rowCount = (int) (header.mark().nextRecordNumber() - origin.firstRecordNumber());
    // All outputs at one position need the same origin, because a diamond merges them.
    Junction.Output output =
        junction.emitIdleWindows(
            rowCount == 0 ? getPreviousRecord(origin) : origin,
            createIdSuffix("h" + header.mark().position(), program),
            createContext(program, origin, WindowEpochs.getEpoch(state, origin.partitionId())),
            rowCount == 0 ? HEARTBEAT_ROW_COUNT : rowCount);
    if (output != null) {
      counters.add(0, output);
      watermark.continueSweep();
    }
    return output;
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

  private boolean isAppended(StreamHeader header) {
    return header.mark().position()
        <= state.getStream(header.origin().partitionId()).head().position();
  }

  private Junction.StateContext createContext(Program program, Origin origin, long epoch) {
    return createContext(
        program, origin, epoch, partitionId -> WindowEpochs.getEpoch(state, partitionId));
  }

  private Junction.StateContext createContext(
      Program program, Origin origin, long epoch, LongUnaryOperator partitionEpochs) {
    return new Junction.StateContext(
        store,
        program.getNode().stateId(),
        epoch,
        watermark.getOldestPendingNanos(origin),
        partitionEpochs,
        watermark.getInputPartitionIds());
  }

  private Result encodeResult(Junction.@Nullable Output output) {
    return new Result(output, EntryBody.encode(output), drainStore());
  }

  private void appendResult(StreamHeader input, long position, Result result) {
    failures.appendWithFailures(
        failures.stageLargeFailures(
            input.origin().partitionId(),
            position,
            result.output == null ? List.of() : result.output.failures()),
        result.updates,
        () ->
            writer.appendRecords(
                input.origin(),
                position,
                input.mark().nextRecordNumber(),
                result.body,
                result.updates));
  }

  private List<StateUpdate> drainStore() {
    List<StateUpdate> updates = new ArrayList<>(2);
    byte[] delta = store.drainDelta();
    if (delta.length > 0) {
      updates.add(new StateUpdate.StoreDelta(delta));
    }
    return updates;
  }

  /** Drops the state of steps that no unretired segment has. */
  private void dropUnusedTables() {
    if (isClosed || flows.isEmpty()) {
      return;
    }
    Set<String> tableNames = new TreeSet<>();
    Map<Long, Long> latestRevisions = new HashMap<>();
    for (SliceItem.Flow flow : flows) {
      for (SliceItem.Segment segment : flow.segments()) {
        Program program = context.programs().find(segment.signature(), onProgramReady);
        if (program == null || program.getJunction() == null) {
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
    }
  }
}
