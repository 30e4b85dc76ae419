package dev.penstock.engine.task;

import com.google.common.collect.Sets;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.clock.AvailabilityReader;
import dev.penstock.engine.clock.ClockLeads;
import dev.penstock.engine.clock.IngestorRanking;
import dev.penstock.engine.clock.InputCuts;
import dev.penstock.engine.clock.PartitionClocks;
import dev.penstock.engine.clock.SkewTracker;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.link.LogLinks;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.ClockSkew;
import dev.penstock.operator.InputAvailability;
import dev.penstock.operator.InputLineage;
import dev.penstock.operator.Junction;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ingest time that all of a junction's partitions have reached. Only an entry advances a
 * partition's time, so a stall at any depth upstream holds it back.
 */
final class InputWatermark {
  /** An earlier value remains a lower bound, so most batches need no scan of the partitions. */
  private static final long MAX_STALENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_IDLE_ROUND_COUNT = 4;

  /** The clocks of healthy servers differ by less. */
  private static final long MIN_SKEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * No record of the partition precedes {@code timeNanos}; its segment opens at {@code revision}.
   */
  private record Connection(long revision, long timeNanos) {}

  private final EventLoop loop;
  private final ServingLog log;
  private final LogState state;
  private final long ownStreamId;
  private final Collection<Lane> lanes;
  private final ClockLeads leads;
  private final PartitionClocks clocks;
  private final AvailabilityReader availability;
  private final InputCuts cuts;
  private final InputHeldTimes heldTimes;
  private final HeartbeatScheduler heartbeats;
  private final SkewTracker skew = new SkewTracker();
  private final SuccessorFlows successors = new SuccessorFlows();
  private final Map<Long, Connection> connections = new HashMap<>();

  /** For each partition that has had to wait, the entry at which it did. */
  private final Map<Long, Mark> waitingMarks = new HashMap<>();

  private @Nullable Junction junction;
  private Set<Long> inputPartitionIds = Set.of();
  private Map<Long, Long> nextKeys = Map.of();
  private boolean importsState;
  private boolean hasClockSkew;
  private boolean readsOnlyIngestors;
  private long oldestPendingNanos;
  private long oldestLaggingRevision;
  private long lastConnectedNanos;
  private long lowWatermarkNanos;

  /** The partition at {@link #lowWatermarkNanos}, or 0 if it is unknown. */
  private long slowestPartitionId;

  // Windows complete by the confirmed progress. The estimate from clocks only shares out memory.
  private IngestorRanking confirmedRanking = new IngestorRanking();
  private IngestorRanking estimatedRanking = new IngestorRanking();

  private long clockRequestNanos;
  private long scanTimeNanos;
  private boolean isStale = true;

  InputWatermark(LogLinks links, ServingLog log, Collection<Lane> lanes) {
    this.log = log;
    ownStreamId = log.getLogId();
    loop = links.getLoop();
    state = log.getWriter().getState();
    this.lanes = lanes;
    clockRequestNanos = loop.getMonotonicNanos() - HeartbeatScheduler.MIN_INTERVAL_NANOS;
    availability = new AvailabilityReader(links);
    leads = new ClockLeads(loop);
    heldTimes = new InputHeldTimes(lanes, this::getProgressMark);
    clocks = new PartitionClocks(links, this::onLanesChanged);
    cuts =
        new InputCuts(
            links,
            log.getWriter(),
            this::listComparedLanes,
            this::getFloorNanos,
            () -> isStale = true);
    heartbeats =
        new HeartbeatScheduler(
            links,
            log,
            lanes,
            cuts,
            lane -> getProgressNanos(state.getStream(lane.getPartitionId())));
  }

  /**
   * Returns a lower bound on the ingest times of {@code input} and all unprocessed entries. It is 0
   * while a partition is still under earlier logic, whose state may expire later.
   */
  long getOldestPendingNanos(Origin input) {
    leads.observeEntry(input);
    if (isStale || loop.getMonotonicNanos() - scanTimeNanos > MAX_STALENESS_NANOS) {
      scanLanes(input);
    }
    // A repeated copy would restore the open windows of an evicted key.
    return oldestLaggingRevision < state.getStream(input.partitionId()).openRevision()
            || (importsState && state.getStream(ownStreamId).barrierRevision() > 0)
        ? 0
        : Math.min(oldestPendingNanos, input.ingestTimeNanos());
  }

  /** Returns {@link Junction.StateContext#lineage}, after {@link #getOldestPendingNanos}. */
  InputLineage getLineage() {
    return new SliceLineage(nextKeys, log.getItem(), readsOnlyIngestors);
  }

  /** Returns {@link Junction.StateContext#availability} for the entry {@code input}. */
  InputAvailability getAvailability(Program program, Origin input) {
    return program.getNode().getLogic().hasSilence()
        ? availability.readAvailability(
            input,
            state.getStream(input.partitionId()).connectedNanos(),
            HeartbeatScheduler.getIntervalNanos(Objects.requireNonNull(program.getJunction())))
        : InputAvailability.NONE;
  }

  /** See {@link AvailabilityReader#awaitsReading}. */
  boolean awaitsAvailability(Program program, Origin input, Runnable wakeLanes) {
    return program.getNode().getLogic().hasSilence()
        && availability.awaitsReading(
            input,
            HeartbeatScheduler.getIntervalNanos(Objects.requireNonNull(program.getJunction())),
            wakeLanes);
  }

  /** Returns the partitions that had input at the latest {@link #getOldestPendingNanos}. */
  Set<Long> getInputPartitionIds() {
    return inputPartitionIds;
  }

  /**
   * Returns the progress of all ingestors but that of {@code input}, as of the same call. An
   * ingestor whose first records wait for those of {@code input} does not count, nor does one that
   * was connected after {@code input}.
   */
  long getOtherIngestorsNanos(Origin input) {
    if (precedesConvertedBarrier()) {
      return findSlowestOtherNanos(input, estimatedRanking, this::getCorrectedNanos);
    }
    long otherNanos = findSlowestOtherNanos(input, confirmedRanking, this::getConfirmedNanos);
    // The windows of the others must also wait for this partition, whose clock may be ahead.
    return otherNanos == Long.MAX_VALUE
        ? otherNanos
        : Math.min(
            otherNanos, cuts.getConfirmedNanos(getProgress(state.getStream(input.partitionId()))));
  }

  /** Returns {@link Junction.StateContext#clockSkew}, after {@link #getOldestPendingNanos}. */
  ClockSkew getClockSkew(Origin input) {
    if (!hasClockSkew || precedesConvertedBarrier()) {
      return ClockSkew.NONE;
    }
    long confirmedNanos = getOtherIngestorsNanos(input);
    return state.getStream(input.partitionId()).hasClock() && confirmedNanos != Long.MAX_VALUE
        ? skew.addEntry(input, cuts.getNextCutNanos(), confirmedNanos)
        : skew.getSkew(cuts.getNextCutNanos());
  }

  /** A release that took no cuts has stored those entries, and it compared their times. */
  private boolean precedesConvertedBarrier() {
    return log.getItem()
            .conversion()
            .findNextBarrier(state.getStream(ownStreamId).barrierRevision())
        != null;
  }

  /** Call it before a lane passes a barrier that connects an ingestor upstream of its stream. */
  void onIngestorConnected() {
    cuts.discardCuts();
    skew.clearTimes();
    isStale = true;
  }

  boolean hasOtherIngestors(Origin input) {
    long ingestorKey = FlowNode.getNodeKey(input.partitionId());
    return lanes.stream()
        .anyMatch(
            lane -> lane.hasInput() && FlowNode.getNodeKey(lane.getPartitionId()) != ingestorKey);
  }

  /** Returns whether another ingestor has a lane that need not wait for {@code input}. */
  boolean hasConcurrentIngestor(Origin input) {
    long ingestorKey = FlowNode.getNodeKey(input.partitionId());
    Set<Long> waitingKeys =
        successors.findWaitingIngestors(
            ingestorKey, state.getStream(input.partitionId()).openRevision());
    return lanes.stream()
        .filter(Lane::hasInput)
        .filter(lane -> findConnection(lane, state.getStream(lane.getPartitionId())).revision() > 0)
        .map(lane -> FlowNode.getNodeKey(lane.getPartitionId()))
        .anyMatch(key -> key != ingestorKey && !waitingKeys.contains(key));
  }

  private long findSlowestOtherNanos(
      Origin input, IngestorRanking ranking, ToLongFunction<StreamState> progress) {
    long ingestorKey = FlowNode.getNodeKey(input.partitionId());
    Set<Long> waitingKeys =
        successors.findWaitingIngestors(
            ingestorKey, state.getStream(input.partitionId()).openRevision());
    if (!waitingKeys.isEmpty() || input.ingestTimeNanos() < lastConnectedNanos) {
      return inputPartitionIds.stream()
          .filter(id -> FlowNode.getNodeKey(id) != ingestorKey)
          .map(state::getStream)
          .filter(stream -> !isConnectedAfter(stream.partitionId(), input))
          .filter(stream ->
              stream.head().getRecordCount() > 0
                  || !waitingKeys.contains(FlowNode.getNodeKey(stream.partitionId())))
          .mapToLong(progress)
          .min()
          .orElse(Long.MAX_VALUE);
    }
    return ranking.getSlowestOtherNanos(ingestorKey);
  }

  private boolean isConnectedAfter(long partitionId, Origin input) {
    Connection connection = Objects.requireNonNull(connections.get(partitionId));
    return connection.timeNanos() > input.ingestTimeNanos()
        && connection.revision() > input.revision();
  }

  /**
   * Returns whether no other partition is behind {@code input}, and one has processed or waits past
   * it.
   */
  boolean isSlowestPartition(Origin input) {
    boolean hasLaterEntry = false;
    for (Lane lane : lanes) {
      if (lane.getPartitionId() != input.partitionId()) {
        StreamState stream = state.getStream(lane.getPartitionId());
        if (lane.hasInput() && getProgressNanos(stream) < input.ingestTimeNanos()) {
          return false;
        }
        hasLaterEntry |=
            stream.head().ingestTimeNanos() > input.ingestTimeNanos()
                || getWaitingNanos(lane.getPartitionId()) >= input.ingestTimeNanos();
      }
    }
    return hasLaterEntry;
  }

  /** Returns whether {@code input} is further ahead of another ingestor than idleness explains. */
  boolean isLeadingPartition(Junction current, Origin input) {
    var _ = getOldestPendingNanos(input);
    long otherNanos = findSlowestOtherNanos(input, estimatedRanking, this::getCorrectedNanos);
    return otherNanos != Long.MAX_VALUE
        && correctTime(input.partitionId(), input.ingestTimeNanos()) - otherNanos
            > MAX_IDLE_ROUND_COUNT * HeartbeatScheduler.getIntervalNanos(current);
  }

  /** Notes that {@code next} is its partition's first unprocessed entry, and has to wait. */
  void onWaiting(StreamHeader next) {
    waitingMarks.put(next.origin().partitionId(), next.mark());
    slowestPartitionId = 0;
  }

  boolean isWaitingAt(long partitionId, long timeNanos) {
    return getWaitingNanos(partitionId) == timeNanos;
  }

  private long getWaitingNanos(long partitionId) {
    return waitingMarks.getOrDefault(partitionId, Mark.START).ingestTimeNanos();
  }

  private Mark getProgressMark(long partitionId) {
    Mark head = state.getStream(partitionId).head();
    Mark waiting = waitingMarks.getOrDefault(partitionId, Mark.START);
    return waiting.position() > head.position() ? waiting : head;
  }

  InputHeldTimes getHeldTimes() {
    return heldTimes;
  }

  void onSliceChanged(
      SliceItem.Task item, Collection<SliceItem.Flow> flows, PredecessorWatches predecessors) {
    importsState = item.stateParent() != null;
    nextKeys = SliceLineage.mapNextKeys(flows);
    availability.setFlows(flows);
    successors.setFlows(flows, predecessors);
    onLanesChanged();
  }

  /** Call it when a lane reaches or passes a barrier. */
  void onLanesChanged() {
    isStale = true;
    slowestPartitionId = 0;
    heartbeats.onLanesChanged();
    heldTimes.onLanesChanged();
  }

  /**
   * Returns the ingest time that every input has reached, after an entry of {@code partitionId}.
   */
  long getLowWatermarkNanos(long partitionId) {
    if (slowestPartitionId == 0 || slowestPartitionId == partitionId) {
      slowestPartitionId = 0;
      for (Lane lane : lanes) {
        long progressNanos = getProgressNanos(state.getStream(lane.getPartitionId()));
        if (lane.hasInput() && (slowestPartitionId == 0 || progressNanos < lowWatermarkNanos)) {
          slowestPartitionId = lane.getPartitionId();
          lowWatermarkNanos = progressNanos;
        }
      }
    }
    return lowWatermarkNanos;
  }

  /** Starts to request heartbeats if {@code program} has state that depends on time. */
  void startHeartbeats(Program program) {
    Junction current = program.getJunction();
    if (current != null && current.getTimeoutNanos() != Long.MAX_VALUE) {
      junction = current;
      heartbeats.start(current, program.getNode().stateId());
      // After a pause, the readings should precede the first entries.
      if (loop.getMonotonicNanos() - clockRequestNanos >= HeartbeatScheduler.MIN_INTERVAL_NANOS) {
        requestClocks(listInputPartitionIds());
      }
    }
  }

  /**
   * Requests heartbeats when the inputs can have {@code dueNanos}, whatever the local clock says.
   */
  void requestTime(long dueNanos) {
    heartbeats.requestTime(dueNanos == Long.MAX_VALUE ? dueNanos : leads.toLocalTime(dueNanos));
  }

  HeartbeatScheduler getHeartbeats() {
    return heartbeats;
  }

  void close() {
    heartbeats.close();
    availability.close();
    clocks.requestReadings(Set.of());
    cuts.close();
  }

  Set<Long> listInputPartitionIds() {
    return lanes.stream()
        .filter(Lane::hasInput)
        .map(Lane::getPartitionId)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Only windows compare the times of two ingestors. */
  private boolean comparesTimes(Set<Long> partitionIds) {
    return junction != null
        && junction.hasWindow()
        && partitionIds.stream().map(FlowNode::getNodeKey).distinct().count() > 1;
  }

  private void requestClocks(Set<Long> partitionIds) {
    clockRequestNanos = loop.getMonotonicNanos();
    cuts.updateInputs();
    clocks.requestReadings(
        comparesTimes(partitionIds)
            ? Sets.filter(partitionIds, id -> state.getStream(id).hasClock())
            : Set.of());
  }

  private boolean awaitsClock(Lane lane) {
    long partitionId = lane.getPartitionId();
    return clocks.awaitsReading(partitionId, lane::isDisconnected)
        && state.getStream(partitionId).openRevision() > 0;
  }

  private void scanLanes(Origin input) {
    Set<Long> previousIds = inputPartitionIds;
    inputPartitionIds = listInputPartitionIds();
    if (!inputPartitionIds.equals(previousIds)) {
      skew.clearTimes();
    }
    hasClockSkew = false;
    readsOnlyIngestors =
        inputPartitionIds.stream()
            .map(state::getStream)
            .allMatch(stream -> stream.barrierRevision() > 0 && stream.hasClock());
    requestClocks(inputPartitionIds);

    waitingMarks.keySet().retainAll(inputPartitionIds);
    connections.clear();
    leads.updateBase(inputPartitionIds);
    isStale = false;
    scanTimeNanos = loop.getMonotonicNanos();
    oldestPendingNanos = input.ingestTimeNanos();
    oldestLaggingRevision = Long.MAX_VALUE;
    confirmedRanking = new IngestorRanking();
    estimatedRanking = new IngestorRanking();
    for (Lane lane : lanes) {
      StreamState stream = state.getStream(lane.getPartitionId());
      if (lane.hasInput()) {
        Connection connection = findConnection(lane, stream);
        connections.put(lane.getPartitionId(), connection);
        lastConnectedNanos = Math.max(lastConnectedNanos, connection.timeNanos());
        confirmedRanking.addPartition(lane.getPartitionId(), getConfirmedNanos(stream));
        estimatedRanking.addPartition(lane.getPartitionId(), getCorrectedNanos(stream));
        long progressNanos = getProgressNanos(stream);
        hasClockSkew |=
            progressNanos - clocks.correctTime(lane.getPartitionId(), progressNanos)
                >= MIN_SKEW_NANOS;
      }
      if (lane.hasInput() && lane.getPartitionId() != input.partitionId()) {
        oldestPendingNanos = Math.min(oldestPendingNanos, getProgressNanos(stream));
      }
      if (lane.hasInput() && stream.isLagging()) {
        oldestLaggingRevision = Math.min(oldestLaggingRevision, stream.openRevision());
      }
    }
  }

  /** Until the connecting barrier arrives, its commit is a lower bound on its time. */
  private static Connection findConnection(Lane lane, StreamState stream) {
    if (stream.openRevision() == 0) {
      for (SliceItem.Segment segment : lane.listUnfinishedSegments()) {
        if (segment.openRevision() > stream.barrierRevision()) {
          return new Connection(segment.openRevision(), segment.committedNanos());
        }
      }
    }
    return new Connection(stream.openRevision(), stream.connectedNanos());
  }

  /**
   * Returns whether {@code lane} has been read up to the moment when {@code basePartitionId} had
   * the ingest time {@code timeNanos}.
   */
  boolean hasReachedTime(Lane lane, long basePartitionId, long timeNanos) {
    long partitionId = lane.getPartitionId();
    long progressNanos = getProgressNanos(state.getStream(partitionId));
    return !awaitsClock(lane)
        && !clocks.awaitsReading(basePartitionId, () -> true)
        && leads.correctTime(partitionId, progressNanos) >= timeNanos
        && clocks.correctTime(partitionId, progressNanos, basePartitionId) >= timeNanos;
  }

  /** Returns the progress of {@code stream}, for a comparison with other partitions' times. */
  private long getCorrectedNanos(StreamState stream) {
    return correctTime(stream.partitionId(), getProgressNanos(stream));
  }

  private long correctTime(long partitionId, long timeNanos) {
    return Math.min(
        leads.correctTime(partitionId, timeNanos), clocks.correctTime(partitionId, timeNanos));
  }

  private long getProgressNanos(StreamState stream) {
    return Math.max(stream.head().ingestTimeNanos(), getWaitingNanos(stream.partitionId()));
  }

  /** Returns a time before whose entries, in any partition, {@code stream} has no unread record. */
  private long getConfirmedNanos(StreamState stream) {
    return Math.min(getProgressNanos(stream), cuts.getConfirmedNanos(getProgress(stream)));
  }

  private long getFloorNanos() {
    return cuts.getFloorNanos();
  }

  private List<InputCuts.Progress> listComparedLanes() {
    Set<Long> partitionIds = listInputPartitionIds();
    return comparesTimes(partitionIds)
        ? partitionIds.stream().map(state::getStream).map(this::getProgress).toList()
        : List.of();
  }

  private InputCuts.Progress getProgress(StreamState stream) {
    return new InputCuts.Progress(
        stream.partitionId(),
        getProgressNanos(stream),
        stream.head().nextRecordNumber(),
        stream.openRevision() == 0 ? 0 : Math.max(1, stream.connectedNanos()));
  }
}
