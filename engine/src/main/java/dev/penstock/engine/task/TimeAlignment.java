package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Aligns a change of some inputs of a window or a sort with the other inputs, which have no
 * barrier, by ingest time. A partition waits only for those that have not reached the change's
 * revision, so the waits cannot form a cycle.
 */
final class TimeAlignment {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Other inputs must be read up to {@code timeNanos}, or to a barrier from {@code revision} on.
   *
   * @param isInScope whether the waiting partition has that barrier. Otherwise it awaits only those
   *     that have it.
   */
  private record Wait(long revision, long timeNanos, boolean isInScope) {}

  private final EventLoop loop;
  private final LogState state;
  private final InputWatermark watermark;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;
  private final Map<Long, Wait> waitsByPartitionId = new LinkedHashMap<>();
  private final Map<Long, Long> reachedRevisionsByPartitionId = new HashMap<>();

  /** The unforced revisions that close a segment of the slice. */
  private final NavigableSet<Long> closeRevisions = new TreeSet<>();

  private EventLoop.@Nullable Timer timer;
  private long waitStartNanos;

  TimeAlignment(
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
    StreamState stream = state.getStream(partitionId);
    return stream.head().ingestTimeNanos() > stream.connectedNanos()
        || admitsPartition(
            partitionId, new Wait(stream.openRevision(), stream.connectedNanos(), true));
  }

  /** A sort's drain waits, so that it overtakes no record that was ingested before the change. */
  boolean admitsDrain(Origin barrier, long revision) {
    return admitsPartition(
        barrier.partitionId(), new Wait(revision, barrier.ingestTimeNanos(), true));
  }

  /**
   * An entry waits for inputs that lag behind a change, so that a drain releases no later record.
   */
  boolean admitsSortedEntry(Origin entry, long streamRevision) {
    Long revision = closeRevisions.higher(streamRevision);
    return revision == null
        || lanes.stream()
            .anyMatch(
                lane -> lane.getPartitionId() == entry.partitionId() && closesBy(lane, revision))
        || admitsPartition(entry.partitionId(), new Wait(revision, entry.ingestTimeNanos(), false));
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
      waitsByPartitionId.remove(partitionId, wait);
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
    return lanes.stream()
        .filter(
            lane -> FlowNode.getNodeKey(lane.getPartitionId()) != FlowNode.getNodeKey(partitionId))
        .filter(lane ->
            isBeforeRevision(lane, wait.revision)
                && (wait.isInScope || closesBy(lane, wait.revision)))
        .filter(lane -> !watermark.hasReachedTime(lane, partitionId, wait.timeNanos))
        .toList();
  }

  private static boolean closesBy(Lane lane, long revision) {
    return lane.listUnfinishedSegments().stream()
        .anyMatch(segment -> segment.closed() && segment.closeRevision() <= revision);
  }

  /** A partition whose barrier was forced may be lost, so it does not count. */
  private boolean isBeforeRevision(Lane lane, long revision) {
    long reachedRevision = getReachedRevision(lane.getPartitionId());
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
