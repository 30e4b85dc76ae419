package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds a partition at a barrier that splits windows until the other ingestors' earlier records are
 * in them. A lane waits only for lanes that have not reached a barrier of its revision or a later
 * one, so waits cannot form a cycle.
 */
final class FlushAlignment {
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A closing barrier, which its partition appended at the ingest time {@code timeNanos}. */
  record Flush(long revision, long timeNanos, Barrier.FlowChange change, boolean isSort) {}

  private final EventLoop loop;
  private final LogState state;
  private final Programs programs;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;

  /** By partition, the flush that its lane has reached and not finished. */
  private final Map<Long, Flush> reachedFlushes = new LinkedHashMap<>();

  /** Those that may not start yet. */
  private final Map<Long, Flush> waitingFlushes = new LinkedHashMap<>();

  private EventLoop.@Nullable Timer timer;
  private long waitStartNanos;

  FlushAlignment(TaskContext context, LogState state, Collection<Lane> lanes, Runnable wakeLanes) {
    loop = context.loop();
    programs = context.programs();
    this.state = state;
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

  boolean isWaiting(long partitionId) {
    return !waitingFlushes.isEmpty() && waitingFlushes.containsKey(partitionId);
  }

  void onBarrierPassed(long partitionId) {
    reachedFlushes.remove(partitionId);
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
              if (entry.getValue().isSort()) {
                allAwaitedLanes.addAll(awaitedLanes);
              }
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
        Math.max(stream.requiredRevision(), stream.barrierRevision()) >= flush.revision();
    // The partitions of one ingestor share no key.
    long ingestorKey = FlowNode.getNodeKey(partitionId);
    if (hasStarted
        || lanes.stream()
            .allMatch(lane -> FlowNode.getNodeKey(lane.getPartitionId()) == ingestorKey)) {
      return List.of();
    }
    return lanes.stream().filter(lane -> isAwaited(lane, flush)).toList();
  }

  private boolean isAwaited(Lane lane, Flush flush) {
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
      if ((segment.closed() && segment.alignedRevision() <= flush.revision())
          || flush.change().ingestorKeysInScope().contains(ingestorKey)) {
        return true;
      }
      // A sort fails the records that a flush overtakes, so it also awaits flows without a barrier.
      // One behind another log owner may be waiting there for this partition in turn.
      return flush.isSort()
          && stream.head().ingestTimeNanos() < flush.timeNanos()
          && List.copyOf(programs.getInputLogKeys(segment.signature()))
              .equals(List.of(ingestorKey));
    }
    return false;
  }
}
