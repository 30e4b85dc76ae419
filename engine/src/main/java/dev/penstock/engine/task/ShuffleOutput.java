package dev.penstock.engine.task;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.execution.WriteWindow;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.DeadLetterWriter;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Rekeying;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.LogState;
import dev.penstock.operator.Junction;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The task of one partition of a keyed relay. It sends the rows of its lanes to the partitions of
 * their new keys, and a step is complete when those have committed them.
 */
final class ShuffleOutput implements TaskOutput {
  static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final TaskContext context;
  private final ServingLog log;
  private final LogState state;
  private final Counters counters;
  private final Runnable wakeLanes;
  private final WriteWindow.Usage usage;
  private final DeadLetterWriter deadLetters;
  private final RelayStream stream;

  ShuffleOutput(
      TaskContext context,
      SliceItem.Task item,
      ServingLog log,
      Counters counters,
      Runnable wakeLanes,
      Collection<Lane> lanes,
      WriteWindow window) {
    this.context = context;
    this.log = log;
    this.counters = counters;
    this.wakeLanes = wakeLanes;
    state = log.getWriter().getState();
    usage = window.openUsage();
    deadLetters = new DeadLetterWriter(context.links(), item.taskId(), item.nodeId(), true, usage);
    stream = new RelayStream(context, log, item.instanceCount(), lanes, wakeLanes);
  }

  @Override
  public boolean isLog() {
    return true;
  }

  @Override
  public boolean usesWriteWindow() {
    return true;
  }

  @Override
  public boolean delaysHeldRows() {
    return stream.delaysHeldRows();
  }

  @Override
  public boolean tryAnswerHeartbeat(LogRequest.RequestHeartbeat request) {
    stream.requestHeartbeat(request.releasesHeldRows());
    return true;
  }

  @Override
  public void readUpstreamHeads(LogRequest.ReadHead request, Consumer<HeadTimes> onHeads) {
    stream.readUpstreamHeads(request, onHeads);
  }

  @Override
  public boolean hasCapacity(Program program, long partitionId) {
    return stream.getSender().hasCapacity() && !deadLetters.isFull();
  }

  @Override
  public boolean hasPassedBarrier(long partitionId, long revision) {
    return state.getStream(partitionId).barrierRevision() >= revision;
  }

  @Override
  public boolean prepareEntry(FeedEntry entry, boolean opensSegment) {
    if (!LostBarriers.restoreBefore(log, entry, opensSegment)) {
      log.requestRecovery(context.reports());
      return false;
    }
    if (log.getItem().recovery() != null) {
      stream.appendDueBarriers();
    }
    return true;
  }

  @Override
  public boolean processRecords(Program program, Step step, Runnable onDone) {
    Junction.Output input = step.getResult().input();
    if (input == null) {
      return skipRecords(step, true, onDone);
    }
    Junction.Output output =
        Rekeying.replaceKeys(
            input, Objects.requireNonNull(program.getNode().getLogic().relayKey()));
    counters.add(input.records().getRowCount(), output);
    if (output.failures().isEmpty()) {
      return sendRows(step, output.records(), onDone);
    }
    deadLetters.write(
        step.getLetters().createGroup(step.getHeader().origin().partitionId(), output.failures()),
        wakeLanes);
    Runnable onCommitted = () -> deadLetters.runWhenWritten(onDone);
    if (!sendRows(step, output.records(), onCommitted)) {
      onCommitted.run();
    }
    return true;
  }

  @Override
  public boolean skipRecords(Step step, boolean isLast, Runnable onDone) {
    Records none =
        Records.of(
            step.getHeader().origin(),
            new Batch(Schema.of(), 0, List.of()),
            Column.createNulls(FieldType.INT, 0));
    return sendRows(step, none, onDone);
  }

  @Override
  public boolean prepareBarrier(Program program, FeedEntry barrier) {
    return stream.admitsBarrier(barrier);
  }

  @Override
  public boolean processBarrier(FeedEntry barrier, Runnable onDone) {
    if (BarrierWriter.appendInputBarrier(log.getWriter(), barrier)) {
      stream.appendDueBarriers();
    }
    log.getWriter().runAfterCommit(onDone);
    return true;
  }

  @Override
  public void onActive(long partitionId, long revision) {
    stream.onInputActive(partitionId, revision);
  }

  @Override
  public void onSliceChanged(SliceItem.Task item, Collection<SliceItem.Flow> flows) {
    LostBarriers.restoreRemovedFlows(log, item, flows);
    stream.setFlows(flows);
  }

  @Override
  public @Nullable String getError() {
    String error = deadLetters.getError();
    error = error != null ? error : stream.getError();
    return error != null
        ? error
        : stream
            .getSender()
            .findStalledIndexes(REPORT_DELAY_NANOS)
            .map(indexes ->
                "Records wait for a partition of the relay that is full or unavailable: indexes="
                    + indexes)
            .orElse(null);
  }

  @Override
  public void close() {
    stream.close();
    deadLetters.close();
    usage.close();
  }

  /** Returns whether {@code onCommitted} will run, which is false if there is nothing to send. */
  private boolean sendRows(Step step, Records records, Runnable onCommitted) {
    StreamHeader header = step.getHeader();
    boolean isSent = records.getRowCount() > 0 || step.hasDiscardedRows();
    if (isSent) {
      long sizeBytes = records.getSizeBytes();
      usage.addBytes(sizeBytes);
      stream.sendRows(
          step,
          records,
          () -> {
            usage.releaseBytes(sizeBytes);
            onCommitted.run();
          });
    }
    stream.advanceTime(header);
    return isSent;
  }
}
