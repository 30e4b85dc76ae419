package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a partition that has been connected to a window or a sort until the earlier inputs are read
 * up to that moment, so that its records change no window of their backlog. A partition waits only
 * for segments of lower revisions, so the waits cannot form a cycle.
 */
final class ConnectionAlignment {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final LogState state;
  private final InputWatermark watermark;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;
  private final Set<Long> waitingPartitionIds = new LinkedHashSet<>();
  private EventLoop.@Nullable Timer timer;
  private long waitStartNanos;

  ConnectionAlignment(
      EventLoop loop,
      LogState state,
      InputWatermark watermark,
      Collection<Lane> lanes,
      Runnable wakeLanes) {
    this.loop = loop;
    this.state = state;
    this.watermark = watermark;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
  }

  /** Returns whether the partition may pass entries. Otherwise the lanes are woken once it may. */
  boolean admitsEntries(long partitionId) {
    StreamState stream = state.getStream(partitionId);
    if (stream.head().ingestTimeNanos() > stream.connectedNanos()
        || (!waitingPartitionIds.contains(partitionId)
            && listAwaitedLanes(partitionId).isEmpty())) {
      return true;
    }
    waitingPartitionIds.add(partitionId);
    if (timer == null) {
      waitStartNanos = loop.getMonotonicNanos();
      timer = loop.schedule(0, this::checkWaitingPartitions);
    }
    return false;
  }

  boolean hasWaitingPartition() {
    return !waitingPartitionIds.isEmpty();
  }

  @Nullable String getError() {
    for (long partitionId : waitingPartitionIds) {
      List<Lane> awaited = listAwaitedLanes(partitionId);
      if (!awaited.isEmpty()) {
        return BarrierAlignment.describeWait(
            loop.getMonotonicNanos() - waitStartNanos,
            state.getStream(partitionId).openRevision(),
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

  private void checkWaitingPartitions() {
    Set<Lane> awaitedLanes = new LinkedHashSet<>();
    boolean isAnyAdmitted =
        waitingPartitionIds.removeIf(partitionId -> {
          List<Lane> awaited = listAwaitedLanes(partitionId);
          awaitedLanes.addAll(awaited);
          return awaited.isEmpty();
        });
    awaitedLanes.forEach(Lane::requestHeartbeat);
    long delayNanos =
        Math.clamp(
            (loop.getMonotonicNanos() - waitStartNanos) / 4, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
    timer =
        waitingPartitionIds.isEmpty()
            ? null
            : loop.schedule(delayNanos, this::checkWaitingPartitions);
    if (isAnyAdmitted) {
      wakeLanes.run();
    }
  }

  private List<Lane> listAwaitedLanes(long partitionId) {
    StreamState stream = state.getStream(partitionId);
    return lanes.stream()
        .filter(
            lane -> FlowNode.getNodeKey(lane.getPartitionId()) != FlowNode.getNodeKey(partitionId))
        .filter(lane -> isBeforeRevision(lane, stream.openRevision()))
        .filter(lane -> !watermark.hasReachedTime(lane, partitionId, stream.connectedNanos()))
        .toList();
  }

  /** A partition whose barrier was forced may be lost, so it does not count. */
  private boolean isBeforeRevision(Lane lane, long revision) {
    long passedRevision = state.getStream(lane.getPartitionId()).barrierRevision();
    return lane.hasInput()
        && passedRevision < revision
        && lane.getForcedRevision() <= passedRevision
        && lane.listUnfinishedSegments().stream()
            .anyMatch(segment -> segment.openRevision() < revision)
        && lane.listUnfinishedSegments().stream().noneMatch(StreamAlignment::isForced);
  }
}
