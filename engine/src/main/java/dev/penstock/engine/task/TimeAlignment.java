package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Aligns a change of some inputs of a window or a sort with the other inputs, which have no
 * barrier, by ingest time. A partition waits only for those that have not reached the change's
 * revision, so the waits cannot form a cycle.
 */
final class TimeAlignment {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The inputs that match {@code isAwaited} must be read up to {@code timeNanos}. */
  private record Wait(
      long revision, long timeNanos, Predicate<Lane> isAwaited, boolean followsChange) {}

  private final EventLoop loop;
  private final LogState state;
  private final InputWatermark watermark;
  private final Collection<Lane> lanes;
  private final JunctionStream stream;
  private final Runnable wakeLanes;
  private final Map<Long, Wait> waitsByPartitionId = new LinkedHashMap<>();
  private final Map<Long, Long> reachedRevisionsByPartitionId = new HashMap<>();

  /** The unforced revisions that close a segment of the slice. */
  private final NavigableSet<Long> closeRevisions = new TreeSet<>();

  /** The drains that a partition has reached, by revision. A paused one does not ask again. */
  private final NavigableMap<Long, StreamBarrier> drains = new TreeMap<>();

  private EventLoop.@Nullable Timer timer;
  private long waitStartNanos;

  TimeAlignment(
      EventLoop loop,
      LogState state,
      InputWatermark watermark,
      Collection<Lane> lanes,
      JunctionStream stream,
      Runnable wakeLanes) {
    this.stream = stream;
    this.loop = loop;
    this.state = state;
    this.watermark = watermark;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
  }

  void setFlows(Collection<SliceItem.Flow> flows) {
    closeRevisions.clear();
    flows.forEach(
        flow -> flow.segments().forEach(segment -> closeRevisions.add(segment.alignedRevision())));
    Set<Long> partitionIds = watermark.listInputPartitionIds();
    reachedRevisionsByPartitionId.keySet().retainAll(partitionIds);
    waitsByPartitionId.keySet().retainAll(partitionIds);
  }

  void onBarrierReached(long partitionId, long revision) {
    if (revision > getReachedRevision(partitionId)) {
      reachedRevisionsByPartitionId.put(partitionId, revision);
      waitsByPartitionId.remove(partitionId);
      if (timer != null) {
        scheduleCheck(0);
      }
    }
  }

  /**
   * A newly connected partition waits, so that its records change no window of an earlier backlog.
   */
  boolean admitsConnection(long partitionId) {
    StreamState input = state.getStream(partitionId);
    return input.head().ingestTimeNanos() > input.connectedNanos()
        || admitsPartition(
            partitionId, createChangeWait(input.openRevision(), input.connectedNanos()));
  }

  /** A sort's drain waits, so that it overtakes no record that was ingested before the change. */
  boolean admitsDrain(Origin input, StreamBarrier drain, long streamRevision) {
    drains.headMap(streamRevision, true).clear();

    drains.put(drain.barrier().revision(), drain);
    return admitsPartition(
        input.partitionId(), createChangeWait(drain.barrier().revision(), input.ingestTimeNanos()));
  }

  /**
   * An entry waits for the inputs of an earlier change, so that a drain releases no later record.
   */
  boolean admitsSortedEntry(Origin entry, long streamRevision) {
    long partitionId = entry.partitionId();
    Map.Entry<Long, StreamBarrier> next = drains.higherEntry(streamRevision);
    if (next != null && next.getValue().previousRevision() <= streamRevision) {
      StreamBarrier drain = next.getValue();
      Predicate<Lane> hasBarrier =
          lane ->
              drain.inputKeys().contains(FlowNode.getNodeKey(lane.getPartitionId()))
                  && isUnforcedBefore(
                      lane,
                      state.getStream(lane.getPartitionId()).barrierRevision(),
                      drain.barrier().revision());
      return drain.inputKeys().contains(FlowNode.getNodeKey(partitionId))
          || admitsPartition(
              partitionId,
              new Wait(drain.barrier().revision(), entry.ingestTimeNanos(), hasBarrier, true));
    }
    // Until a partition reaches the barrier, only the slice tells of it.
    Long revision = closeRevisions.higher(streamRevision);
    return revision == null
        || lanes.stream()
            .anyMatch(lane -> lane.getPartitionId() == partitionId && closesBy(lane, revision))
        || admitsPartition(
            partitionId,
            new Wait(
                revision,
                entry.ingestTimeNanos(),
                lane -> isBeforeRevision(lane, revision) && closesBy(lane, revision),
                true));
  }

  boolean hasWaitingPartition() {
    return !waitsByPartitionId.isEmpty();
  }

  @Nullable String getError() {
    for (Map.Entry<Long, Wait> entry : waitsByPartitionId.entrySet()) {
      List<Lane> awaited = listAwaitedLanes(entry.getKey(), entry.getValue());
      if (!awaited.isEmpty()) {
        return BarrierAlignment.describeWait(
            loop.getMonotonicNanos() - waitStartNanos,
            entry.getValue().revision,
            awaited.getFirst().getPartitionId());
      }
    }
    return null;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  /** Returns whether {@code wait} has ended. Otherwise the lanes are woken once it has. */
  private boolean admitsPartition(long partitionId, Wait wait) {
    if (listAwaitedLanes(partitionId, wait).isEmpty()) {
      waitsByPartitionId.remove(partitionId);
      return true;
    }
    waitsByPartitionId.put(partitionId, wait);
    if (timer == null) {
      waitStartNanos = loop.getMonotonicNanos();
      scheduleCheck(0);
    }
    return false;
  }

  private void scheduleCheck(long delayNanos) {
    close();
    timer = loop.schedule(delayNanos, this::checkWaitingPartitions);
  }

  private void checkWaitingPartitions() {
    timer = null;
    Set<Lane> awaitedLanes = new LinkedHashSet<>();
    boolean isAnyAdmitted =
        waitsByPartitionId
            .entrySet()
            .removeIf(entry -> {
              List<Lane> awaited = listAwaitedLanes(entry.getKey(), entry.getValue());
              awaitedLanes.addAll(awaited);
              return awaited.isEmpty();
            });
    awaitedLanes.forEach(Lane::requestHeartbeat);
    if (!waitsByPartitionId.isEmpty()) {
      scheduleCheck(
          Math.clamp(
              (loop.getMonotonicNanos() - waitStartNanos) / 4, MIN_RETRY_NANOS, MAX_RETRY_NANOS));
    }
    if (isAnyAdmitted) {
      wakeLanes.run();
    }
  }

  private List<Lane> listAwaitedLanes(long partitionId, Wait wait) {
    // The other inputs cannot advance while an earlier barrier waits for this partition.
    if (wait.followsChange && stream.awaitsPartitionBefore(partitionId, wait.revision)) {
      return List.of();
    }
    return lanes.stream()
        .filter(
            lane -> FlowNode.getNodeKey(lane.getPartitionId()) != FlowNode.getNodeKey(partitionId))
        .filter(lane -> !stream.followsFormerInput(lane.getPartitionId(), partitionId))
        .filter(wait.isAwaited)
        .filter(lane -> !watermark.hasReachedTime(lane, partitionId, wait.timeNanos))
        .toList();
  }

  private Wait createChangeWait(long revision, long timeNanos) {
    return new Wait(
        revision,
        timeNanos,
        lane -> isBeforeRevision(lane, revision) && !isWaitingBehindChange(lane),
        false);
  }

  /**
   * With clocks that differ, each of two partitions could otherwise seem to be behind the other.
   */
  private boolean isWaitingBehindChange(Lane lane) {
    Wait wait = waitsByPartitionId.get(lane.getPartitionId());
    return wait != null
        && wait.followsChange
        // The lane rewinds instead if a call for an earlier entry was stopped.
        && watermark.isWaitingAt(lane.getPartitionId(), wait.timeNanos)
        && !listAwaitedLanes(lane.getPartitionId(), wait).isEmpty();
  }

  private static boolean closesBy(Lane lane, long revision) {
    return lane.listUnfinishedSegments().stream()
        .anyMatch(segment -> segment.closed() && segment.closeRevision() <= revision);
  }

  private boolean isBeforeRevision(Lane lane, long revision) {
    return isUnforcedBefore(lane, getReachedRevision(lane.getPartitionId()), revision);
  }

  /** A partition whose barrier was forced may be lost, so it does not count. */
  private static boolean isUnforcedBefore(Lane lane, long reachedRevision, long revision) {
    List<SliceItem.Segment> segments = lane.listUnfinishedSegments();
    return reachedRevision < revision
        && lane.getForcedRevision() <= reachedRevision
        && segments.stream().anyMatch(segment -> segment.openRevision() < revision)
        && segments.stream().noneMatch(StreamAlignment::isForced);
  }

  private long getReachedRevision(long partitionId) {
    return Math.max(
        state.getStream(partitionId).barrierRevision(),
        reachedRevisionsByPartitionId.getOrDefault(partitionId, 0L));
  }
}
