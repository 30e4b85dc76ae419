package dev.penstock.engine.task;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.clock.InputCuts;
import dev.penstock.engine.clock.UpstreamHeads;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.ShuffleMessage;
import dev.penstock.engine.shuffle.ShuffleGroup;
import dev.penstock.engine.shuffle.ShuffleMember;
import dev.penstock.engine.shuffle.ShuffleSender;
import dev.penstock.engine.state.InputClockSteps;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StreamBarrier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The barriers and the time of one partition of a keyed relay's stream. Any lane of the relay can
 * send it rows, so it appends a barrier once the lanes of all partitions are aligned on it.
 *
 * <p>Rows that a sort upstream holds across a barrier keep their revision in this stream. The
 * {@code requiredRevision} of an input is the last barrier across which it has held any.
 */
final class RelayStream implements ShuffleMember {
  private static final long HELD_ROW_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final Consumer<Report> reports;
  private final ServingLog log;
  private final LogState state;
  private final LogCapacity capacity;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;
  private final StreamAlignment alignment;
  private final StreamActivation activation;
  private final ShuffleGroup group;
  private final ShuffleSender sender;
  private final InputCuts cuts;
  private final UpstreamHeads inputHeads;

  /** Partition 0 asks all partitions for the heads of their inputs, and the others ask it. */
  private final UpstreamHeads relayHeads;

  private final Map<Long, StreamBarrier> awaitedBarriersByInputId = new TreeMap<>();

  /** The last step that each lane has passed or waits at. */
  private final Map<Long, Mark> marksByInputId = new HashMap<>();

  private final InputClockSteps clockSteps = new InputClockSteps();
  private long readyRevision;

  /** The latest ready revision that has connected an ingestor upstream. */
  private long connectingRevision;

  private long committedRevision;
  private boolean followsRecords;
  private boolean hasFlows;

  /** The latest published time, while another partition waits for a later one; otherwise -1. */
  private long outdatedNanos = -1;

  /** The same for the floor. */
  private long outdatedFloorNanos = -1;

  private long publishedNanos;
  private long publishedFloorNanos;
  private boolean isHeartbeatRequested;
  private long waitStartNanos;
  private long publishedHeldRevision;

  /** Set while the stream holds rows of an older revision. */
  private EventLoop.@Nullable Timer heldRowTimer;

  RelayStream(
      TaskContext context,
      ServingLog log,
      int partitionCount,
      Collection<Lane> lanes,
      Runnable wakeLanes) {
    this.log = log;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
    loop = context.loop();
    reports = context.reports();
    state = log.getWriter().getState();
    capacity = new LogCapacity(loop, log, () -> {});
    activation = new StreamActivation(log);
    inputHeads = new UpstreamHeads(context.links(), this::listInputIds, false);
    Set<Long> askedIds =
        LongStream.range(0, getIndex() == 0 ? partitionCount : 1)
            .mapToObj(index -> log.getNodeKey() + index)
            .collect(Collectors.toSet());
    relayHeads = new UpstreamHeads(context.links(), () -> askedIds, getIndex() == 0);
    alignment = new StreamAlignment(loop, log, lanes);
    group = context.shuffles().openGroup(log.getNodeKey(), partitionCount);
    cuts =
        new InputCuts(
            context.links(),
            log.getWriter(),
            this::listProgress,
            this::getGroupFloorNanos,
            this::onCut);
    alignment.setAnnouncedBarriers(group.getBarriers());
    sender = group.addMember(getIndex(), this, this::onRowsCommitted);
    reportCommit();
    checkHeldRows();
    if (state.getStreams().isEmpty()) {
      reports.accept(new Report.SuccessorReady(log.getLogId()));
    }
  }

  ShuffleSender getSender() {
    return sender;
  }

  void setFlows(Collection<SliceItem.Flow> flows) {
    hasFlows = !flows.isEmpty();
    alignment.setFlows(flows);
    Set<Long> inputIds = lanes.stream().map(Lane::getPartitionId).collect(Collectors.toSet());
    marksByInputId.keySet().retainAll(inputIds);
    awaitedBarriersByInputId.keySet().retainAll(inputIds);
    appendDueBarriers();
  }

  /** Sends the re-keyed {@code records} of {@code step} to their partitions. */
  void sendRows(Step step, Records records, Runnable onCommitted) {
    Origin origin = step.getHeader().origin();
    StateUpdate.StreamState input = state.getStream(origin.partitionId());
    sender.sendRows(
        new ShuffleSender.Rows(
            step.getHeader(),
            records,
            input.openRevision(),
            step.hasDiscardedRows() ? step.getGapNanos() : 0,
            origin.revision() < input.requiredRevision() ? origin.revision() : 0),
        onCommitted);
  }

  /** Takes note that a lane has passed all rows up to {@code header} to the sender. */
  void advanceTime(StreamHeader header) {
    clockSteps.addEntry(header.origin());
    marksByInputId.merge(
        header.origin().partitionId(),
        header.mark(),
        (previous, next) -> next.position() > previous.position() ? next : previous);
    publishRequestedTime();
  }

  /**
   * Returns whether a lane may pass its barrier, which is once all partitions have committed their
   * own. Otherwise the lanes are woken when to ask again.
   */
  boolean admitsBarrier(FeedEntry entry) {
    Origin origin = entry.getHeader().origin();
    advanceTime(entry.getHeader());
    Barrier input = Objects.requireNonNull(entry.getBarrier());
    StreamBarrier own = alignment.findRequiredBarrier(input);
    long revision = own == null ? 0 : own.barrier().revision();
    if (own == null
        || revision <= Math.min(group.getSummary().committedRevision(), committedRevision)) {
      awaitedBarriersByInputId.remove(origin.partitionId());
      return true;
    }
    if (awaitedBarriersByInputId.isEmpty()) {
      waitStartNanos = loop.getMonotonicNanos();
    }
    if (awaitedBarriersByInputId.put(origin.partitionId(), own) == null) {
      group.publishStatuses();
    }
    if (revision > getStream().barrierRevision() && !sender.hasPendingSteps(origin.partitionId())) {
      StreamAlignment.Arrival arrival =
          alignment.createArrival(own, entry.getHeader(), null, false);
      followsRecords |= arrival.followsRecords();
      if (alignment.addArrival(arrival)) {
        appendDueBarriers();
      }
    }
    return false;
  }

  void appendDueBarriers() {
    for (StreamBarrier due; (due = alignment.findDueBarrier()) != null; ) {
      long revision = due.barrier().revision();
      if (revision > readyRevision) {
        readyRevision = revision;
        if (due.gainsIngestor()) {
          connectingRevision = revision;
          cuts.discardCuts();
        }
        group.publishStatuses();
      }
      ShuffleGroup.Summary summary = group.getSummary();
      if (summary.readyRevision() < revision) {
        return;
      }
      // The windows that this time completes then leave under the old revision.
      var _ = group.tryAppendHeartbeat(this);
      List<StateUpdate> updates =
          alignment.listHoldingInputIds(revision).stream()
              .<StateUpdate>map(id -> state.getStream(id).withRequiredRevision(revision))
              .toList();
      updates.forEach(state::apply);
      BarrierWriter.appendOwnBarrier(
          log.getWriter(),
          due.barrier(),
          summary.getOldestHeldRevisionAfter(getStream().head(), revision),
          summary.timeNanos(),
          summary.getHeldTimesAfter(getStream().head()),
          summary.hasRecords(),
          updates);
      alignment.removeArrivals(revision);
      activation.addBarrier(due);
      reportCommit();
      checkHeldRows();
    }
  }

  void onInputActive(long partitionId, long revision) {
    long previous = activation.getActiveRevision();
    activation.onInputActive(partitionId, revision);
    if (activation.getActiveRevision() > previous) {
      group.publishStatuses();
    }
  }

  /** Appends an entry without rows as soon as that advances the stream's time. */
  void requestHeartbeat(boolean releasesHeldRows) {
    var _ = group.tryAppendHeartbeat(this);
    isHeartbeatRequested = true;
    group.requestTime(releasesHeldRows);
  }

  void readUpstreamHeads(LogRequest.ReadHead request, Consumer<HeadTimes> onHeads) {
    (request.isFromSibling() ? inputHeads : relayHeads).readHeads(onHeads);
  }

  boolean delaysHeldRows() {
    return capacity.delaysHeldRows(log.getLogId());
  }

  @Nullable String getError() {
    String error = capacity.getError();
    error = error != null ? error : alignment.getError();
    if (error != null || awaitedBarriersByInputId.isEmpty()) {
      return error;
    }
    return loop.getMonotonicNanos() - waitStartNanos < ShuffleOutput.REPORT_DELAY_NANOS
        ? null
        : "Later records wait until all inputs and partitions of the relay have reached revision="
            + awaitedBarriersByInputId.values().iterator().next().barrier().revision();
  }

  void close() {
    if (heldRowTimer != null) {
      heldRowTimer.cancel();
    }
    cuts.close();
    inputHeads.close();
    relayHeads.close();
    group.removeMember(getIndex());
  }

  @Override
  public ServingLog getLog() {
    return log;
  }

  @Override
  public ShuffleMessage.Status getStatus() {
    cuts.updateInputs();
    publishedFloorNanos = cuts.getFloorNanos();
    publishedNanos = computeTimeNanos();
    publishedHeldRevision = computeOldestHeldRevision();
    return new ShuffleMessage.Status(
        getIndex(),
        log.getWriter().getGeneration(),
        Math.max(readyRevision, getStream().barrierRevision()),
        committedRevision,
        activation.getActiveRevision(),
        followsRecords || getStream().head().nextRecordNumber() > 0,
        publishedNanos,
        publishedFloorNanos,
        listInputIds().stream()
            .map(id -> marksByInputId.getOrDefault(id, Mark.START).getHeldTimes())
            .reduce(sender.getPendingTimes(), HeldTimes::addAll),
        publishedHeldRevision,
        clockSteps.listSteps());
  }

  @Override
  public Collection<StreamBarrier> getAwaitedBarriers() {
    return awaitedBarriersByInputId.values();
  }

  @Override
  public boolean admitsRows(long minRevision) {
    long revision = getStream().barrierRevision();
    if (revision == 0) {
      // No lane sends a row before every partition has committed a barrier.
      log.requestRecovery(reports);
    }
    return revision >= Math.max(1, minRevision) && capacity.admitsRows(log.getLogId());
  }

  @Override
  public void onGroupChanged() {
    appendDueBarriers();
    log.publishActiveRevision(log.getLogId(), group.getSummary().activeRevision());
    if ((isHeartbeatRequested
            || getStream()
                .head()
                .holdsRowsBefore(
                    Math.min(
                        group.getSummary().oldestHeldRevision(), getStream().barrierRevision())))
        && group.tryAppendHeartbeat(this)) {
      isHeartbeatRequested = false;
    }
    if (!awaitedBarriersByInputId.isEmpty()) {
      wakeLanes.run();
    }
  }

  @Override
  public void requestTime(boolean releasesHeldRows) {
    if (releasesHeldRows) {
      capacity.suspendBacklogLimit();
    }
    cuts.updateInputs();
    cuts.requestCuts();
    outdatedFloorNanos = cuts.getFloorNanos();
    lanes.forEach(Lane::requestHeartbeat);
    outdatedNanos = computeTimeNanos();
    group.publishStatuses();
  }

  /** The floor of a partition that is not ready for a new ingestor may not cover that one. */
  private long getGroupFloorNanos() {
    ShuffleGroup.Summary summary = group.getSummary();
    return summary.readyRevision() < Math.max(connectingRevision, getStream().barrierRevision())
        ? 0
        : summary.floorNanos();
  }

  /** Returns a lower bound on the revisions of the rows that the lanes have yet to commit. */
  private long computeOldestHeldRevision() {
    long revision =
        Math.min(
            Math.max(readyRevision, getStream().barrierRevision()), sender.getOldestHeldRevision());
    List<Long> arrivedIds = alignment.listHoldingInputIds(readyRevision);
    for (StateUpdate.StreamState input : state.getStreams()) {
      long id = input.partitionId();
      long awaitedRevision = arrivedIds.contains(id) ? readyRevision : input.requiredRevision();
      // An input is drained before it is disconnected.
      if (id != log.getLogId() && input.openRevision() > 0) {
        RevisionRange revisions = marksByInputId.getOrDefault(id, input.head()).revisions();
        if (revisions != null && revisions.oldestHeldRevision() < awaitedRevision) {
          revision = Math.min(revision, revisions.oldestHeldRevision());
        }
      }
    }
    return revision;
  }

  /** Publishes the progress of held rows, and repeats that until none is left. */
  private void checkHeldRows() {
    if (heldRowTimer != null || !getStream().holdsOlderRows()) {
      return;
    }
    if (computeOldestHeldRevision() != publishedHeldRevision) {
      group.publishStatuses();
    }
    // After a failover, the cursor of a lane can be behind the last entry of its input.
    lanes.stream()
        .filter(lane -> !marksByInputId.containsKey(lane.getPartitionId()))
        .forEach(Lane::requestHeartbeat);
    heldRowTimer =
        loop.schedule(
            HELD_ROW_CHECK_NANOS,
            () -> {
              heldRowTimer = null;
              checkHeldRows();
            });
  }

  private void onRowsCommitted() {
    publishRequestedTime();
    wakeLanes.run();
  }

  private void onCut() {
    if (cuts.getFloorNanos() != publishedFloorNanos || computeTimeNanos() != publishedNanos) {
      group.publishStatuses();
    }
  }

  private void publishRequestedTime() {
    if (outdatedFloorNanos >= 0 && cuts.getFloorNanos() > outdatedFloorNanos) {
      outdatedFloorNanos = -1;
      group.publishStatuses();
    }
    if (outdatedNanos >= 0 && computeTimeNanos() > outdatedNanos) {
      outdatedNanos = -1;
      group.publishStatuses();
    }
  }

  private Set<Long> listInputIds() {
    return lanes.stream()
        .filter(Lane::hasInput)
        .map(Lane::getPartitionId)
        .collect(Collectors.toSet());
  }

  /** Every lane counts as connected, because it holds the stream's time back from its start. */
  private List<InputCuts.Progress> listProgress() {
    long committedNanos = sender.getCommittedNanos();
    List<InputCuts.Progress> progress = new ArrayList<>(lanes.size());
    for (Lane lane : lanes) {
      if (lane.hasInput()) {
        Mark mark = marksByInputId.getOrDefault(lane.getPartitionId(), Mark.START);
        // A row counts as read once its partition of the relay has committed it.
        progress.add(
            sender.hasPendingSteps(lane.getPartitionId())
                ? new InputCuts.Progress(
                    lane.getPartitionId(), Math.min(mark.ingestTimeNanos(), committedNanos), -1, 1)
                : new InputCuts.Progress(
                    lane.getPartitionId(), mark.ingestTimeNanos(), mark.nextRecordNumber(), 1));
      }
    }
    return progress;
  }

  private long computeTimeNanos() {
    long timeNanos = hasFlows ? sender.getCommittedNanos() : 0;
    for (InputCuts.Progress lane : listProgress()) {
      timeNanos = Math.min(timeNanos, Math.min(lane.timeNanos(), cuts.getConfirmedNanos(lane)));
    }
    return timeNanos;
  }

  private void reportCommit() {
    long revision = getStream().barrierRevision();
    log.getWriter()
        .runAfterCommit(() -> {
          committedRevision = revision;
          group.publishStatuses();
        });
  }

  private StateUpdate.StreamState getStream() {
    return state.getStream(log.getLogId());
  }

  private int getIndex() {
    return (int) (log.getLogId() - log.getNodeKey());
  }
}
