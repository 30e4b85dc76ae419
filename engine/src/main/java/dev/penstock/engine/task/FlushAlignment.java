package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a partition at a barrier that splits windows until the other ingestors' earlier records are
 * in them, and likewise after the barrier that connects it. A lane waits only for lanes that have
 * not reached a barrier of its revision or a later one, so waits cannot form a cycle in one
 * junction.
 */
final class FlushAlignment {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A barrier that its partition appended at the ingest time {@code timeNanos}.
   *
   * @param change null if the barrier connects the partition
   * @param awaitsTime whether the ingestors without this barrier must reach {@code timeNanos}
   */
  record Flush(
      long revision, long timeNanos, Barrier.@Nullable FlowChange change, boolean awaitsTime) {}

  private final EventLoop loop;
  private final LogState state;
  private final InputWatermark watermark;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;

  /** By partition, the flush that its lane has reached and not finished. */
  private final Map<Long, Flush> reachedFlushes = new LinkedHashMap<>();

  /** Those that may not start yet. */
  private final Map<Long, Flush> waitingFlushes = new LinkedHashMap<>();

  /** By partition, the revision of the connection for which it no longer waits. */
  private final Map<Long, Long> admittedConnections = new HashMap<>();

  /** By waiting partition whose time a consumer has requested, the partitions that it awaits. */
  private final Map<Long, List<Long>> urgentPartitionIds = new HashMap<>();

  /** By partition, the others for whose unfinished flushes it waits at a barrier. */
  private final Map<Long, List<Long>> flushingPartitionIds = new HashMap<>();

  private EventLoop.@Nullable Timer timer;
  private long waitStartNanos;

  FlushAlignment(
      TaskContext context,
      LogState state,
      InputWatermark watermark,
      Collection<Lane> lanes,
      Runnable wakeLanes) {
    loop = context.loop();
    this.state = state;
    this.watermark = watermark;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
  }

  /** Returns whether the flush may start. Otherwise it wakes the lanes when to ask again. */
  boolean admitsFlush(long partitionId, Flush flush) {
    reachedFlushes.put(partitionId, flush);
    if (listAwaitedLanes(partitionId, flush).isEmpty()) {
      waitingFlushes.remove(partitionId);
      if (!waitingFlushes.isEmpty()) {
        scheduleCheck(0);
      }
      return true;
    }
    if (waitingFlushes.isEmpty()) {
      waitStartNanos = loop.getMonotonicNanos();
      scheduleCheck(0);
    }
    waitingFlushes.put(partitionId, flush);
    return false;
  }

  /**
   * Returns false while a newly connected partition would change the windows of an earlier backlog.
   * Its own windows could not complete before that backlog has passed either.
   */
  boolean admitsRecords(long partitionId) {
    StreamState stream = state.getStream(partitionId);
    long revision = stream.openRevision();
    if (!isWaiting(partitionId)
        && stream.head().ingestTimeNanos() <= stream.connectedNanos()
        && admittedConnections.getOrDefault(partitionId, 0L) < revision
        && admitsFlush(partitionId, new Flush(revision, stream.connectedNanos(), null, true))) {
      admittedConnections.put(partitionId, revision);
    }
    return !isWaiting(partitionId);
  }

  /** Notes that a junction downstream needs the time of the partition. */
  void onHeartbeatRequested(long partitionId) {
    Flush flush = waitingFlushes.get(partitionId);
    if (flush != null && flush.change() != null) {
      urgentPartitionIds.put(
          partitionId,
          listAwaitedLanes(partitionId, flush).stream().map(Lane::getPartitionId).toList());
    } else if (flushingPartitionIds.containsKey(partitionId)) {
      urgentPartitionIds.put(partitionId, flushingPartitionIds.get(partitionId));
    }
  }

  /**
   * Returns whether the partition may exceed {@code maxBacklog} on its way to a barrier. A junction
   * downstream may not read it until a partition that waits for it here has advanced.
   */
  boolean mayExceedBacklog(long partitionId) {
    urgentPartitionIds
        .keySet()
        .removeIf(id -> !waitingFlushes.containsKey(id) && !flushingPartitionIds.containsKey(id));
    return urgentPartitionIds.values().stream().anyMatch(ids -> ids.contains(partitionId));
  }

  boolean isWaitingAtFlush(long partitionId) {
    Flush flush = waitingFlushes.get(partitionId);
    return flush != null && flush.change() != null;
  }

  /**
   * Returns whether the partition must wait at its barrier of {@code revision}, because another
   * ingestor's flush of an earlier revision has started and not finished.
   */
  boolean awaitsUnfinishedFlush(long partitionId, long revision) {
    List<Long> ids =
        lanes.stream()
            .filter(lane -> isFlushingBefore(lane, revision))
            .map(Lane::getPartitionId)
            .filter(id -> FlowNode.getNodeKey(id) != FlowNode.getNodeKey(partitionId))
            .toList();
    flushingPartitionIds.compute(partitionId, (_, _) -> ids.isEmpty() ? null : ids);
    return !ids.isEmpty();
  }

  /**
   * Uses the log's state, because after a failover a lane with a full backlog does not reach its
   * barrier again. A forced barrier counts only once reached, because its partition may be lost.
   */
  private boolean isFlushingBefore(Lane lane, long revision) {
    StreamState stream = state.getStream(lane.getPartitionId());
    long requiredRevision = stream.requiredRevision();
    Flush flush = reachedFlushes.get(lane.getPartitionId());
    long flushRevision;
    if (flush != null && flush.change() != null) {
      flushRevision = flush.revision();
    } else if (lane.hasInput() && lane.getForcedRevision() < requiredRevision) {
      flushRevision = requiredRevision;
    } else {
      return false;
    }
    return flushRevision < revision
        && stream.barrierRevision() < flushRevision
        && flushRevision <= requiredRevision;
  }

  boolean hasWaitingPartition() {
    return !waitingFlushes.isEmpty();
  }

  boolean isWaiting(long partitionId) {
    return !waitingFlushes.isEmpty() && waitingFlushes.containsKey(partitionId);
  }

  void onBarrierPassed(long partitionId) {
    reachedFlushes.remove(partitionId);
    admittedConnections.remove(partitionId);
    urgentPartitionIds.remove(partitionId);
    flushingPartitionIds.remove(partitionId);
  }

  @Nullable String getError() {
    for (Map.Entry<Long, Flush> entry : waitingFlushes.entrySet()) {
      List<Lane> awaitedLanes = listAwaitedLanes(entry.getKey(), entry.getValue());
      if (!awaitedLanes.isEmpty()) {
        return BarrierAlignment.describeWait(
            loop.getMonotonicNanos() - waitStartNanos,
            entry.getValue().revision(),
            awaitedLanes.getFirst().getPartitionId());
      }
    }
    return null;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleCheck(long delayNanos) {
    close();
    timer = loop.schedule(delayNanos, this::checkWaitingFlushes);
  }

  private void checkWaitingFlushes() {
    Set<Lane> allAwaitedLanes = new LinkedHashSet<>();
    boolean isAnyAdmitted =
        waitingFlushes
            .entrySet()
            .removeIf(entry -> {
              List<Lane> awaitedLanes = listAwaitedLanes(entry.getKey(), entry.getValue());
              allAwaitedLanes.addAll(awaitedLanes);
              return awaitedLanes.isEmpty();
            });
    allAwaitedLanes.forEach(Lane::requestHeartbeat);
    if (!waitingFlushes.isEmpty()) {
      long waitNanos = loop.getMonotonicNanos() - waitStartNanos;
      scheduleCheck(Math.clamp(waitNanos / 4, MIN_RETRY_NANOS, MAX_RETRY_NANOS));
    }
    if (isAnyAdmitted) {
      wakeLanes.run();
    }
  }

  private List<Lane> listAwaitedLanes(long partitionId, Flush flush) {
    StreamState stream = state.getStream(partitionId);
    boolean hasStarted =
        flush.change() != null
            && Math.max(stream.requiredRevision(), stream.barrierRevision()) >= flush.revision();
    // The partitions of one ingestor share no key.
    long ingestorKey = FlowNode.getNodeKey(partitionId);
    if (hasStarted
        || lanes.stream()
            .allMatch(lane -> FlowNode.getNodeKey(lane.getPartitionId()) == ingestorKey)) {
      return List.of();
    }
    return lanes.stream().filter(lane -> isAwaited(lane, partitionId, flush)).toList();
  }

  private boolean isAwaited(Lane lane, long partitionId, Flush flush) {
    StreamState stream = state.getStream(lane.getPartitionId());
    Flush reached = reachedFlushes.get(lane.getPartitionId());
    if (Math.max(stream.barrierRevision(), reached == null ? 0 : reached.revision())
        >= flush.revision()) {
      return false;
    }
    long ingestorKey = FlowNode.getNodeKey(lane.getPartitionId());
    for (SliceItem.Segment segment : lane.listUnfinishedSegments()) {
      if (segment.openRevision() >= flush.revision()
          || (segment.closed() && segment.alignedRevision() == 0)) {
        return false;
      }
      if (segment.closed() && segment.alignedRevision() <= stream.barrierRevision()) {
        continue;
      }
      return (segment.closed() && segment.alignedRevision() <= flush.revision())
          || (flush.change() != null && flush.change().ingestorKeysInScope().contains(ingestorKey))
          || (flush.awaitsTime()
              && !watermark.hasReachedTime(lane, partitionId, flush.timeNanos()));
    }
    return false;
  }
}
