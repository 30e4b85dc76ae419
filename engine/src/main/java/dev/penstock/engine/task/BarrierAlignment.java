package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.StreamLogic;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Aligns the barriers of a stateful junction's partitions, which share its state. A segment starts
 * only when the partitions with earlier logic have passed their barriers up to the last revision
 * that has changed what it writes, so no record sees state that a later version of its logic has
 * written. Like a predecessor, an awaited segment has closed by the revision at which the waiting
 * one opens, so waits cannot form a cycle. The exception is a segment that held rows follow, so it
 * awaits no lane whose predecessors can be those rows. Its stateful steps are unchanged.
 */
final class BarrierAlignment {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * What one or more lanes wait for.
   *
   * @param revision the other partitions must have passed their barriers up to this one
   */
  private record WaitingSegment(
      Program program, long revision, long inputLogRevision, boolean precedesHeldRows) {}

  private final EventLoop loop;
  private final Programs programs;
  private final LogState state;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;

  /** The barriers in scope that each lane has yet to pass, if it has any. */
  private final Map<Lane, NavigableSet<Long>> pendingRevisions = new LinkedHashMap<>();

  private boolean isStale = true;
  private final Set<WaitingSegment> waitingSegments = new LinkedHashSet<>();

  /** Set while a lane waits. */
  private EventLoop.@Nullable Timer timer;

  private long waitStartNanos;

  BarrierAlignment(
      TaskContext context, LogState state, Collection<Lane> lanes, Runnable wakeLanes) {
    this.state = state;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
    loop = context.loop();
    programs = context.programs();
  }

  /** Returns whether a segment may start. Otherwise it wakes the lanes when to ask again. */
  boolean admitsSegment(Program program, long partitionId, long openRevision) {
    StreamState stream = state.getStream(partitionId);
    StreamLogic logic = resolveLogic(stream, program, openRevision);
    return admitsLane(
        new WaitingSegment(
            program, logic.revision(), logic.inputLogRevision(), stream.holdsOlderRows()));
  }

  /** Returns the logic of the segment that follows the last closed one of {@code stream}. */
  static StreamLogic resolveLogic(StreamState stream, Program program, long openRevision) {
    StreamLogic previous = stream.logic();
    long hash = program.getStateLogicHash();
    List<Long> logKeys = program.getInputLogKeys();
    return new StreamLogic(
        hash,
        previous != null && previous.hash() == hash ? previous.revision() : openRevision,
        logKeys,
        previous != null && previous.inputLogKeys().equals(logKeys)
            ? previous.inputLogRevision()
            : openRevision);
  }

  private boolean admitsLane(WaitingSegment segment) {
    if (isStale) {
      scanLanes();
    }
    if (findAwaitedLane(segment) == null) {
      return true;
    }
    waitingSegments.add(segment);
    if (timer == null) {
      waitStartNanos = loop.getMonotonicNanos();
      scheduleCheck(RETRY_NANOS);
    }
    return false;
  }

  boolean hasWaitingPartition() {
    return !waitingSegments.isEmpty();
  }

  /** Call it when a lane passes a barrier, and when the slice changes. */
  void onLanesChanged() {
    if (timer != null && !isStale) {
      scheduleCheck(0);
    }
    isStale = true;
  }

  @Nullable String getError() {
    for (WaitingSegment segment : waitingSegments) {
      Lane lane = findAwaitedLane(segment);
      if (lane != null) {
        return describeWait(
            loop.getMonotonicNanos() - waitStartNanos, segment.revision(), lane.getPartitionId());
      }
    }
    return null;
  }

  /** Returns the junction's error, or null for a short wait. */
  static @Nullable String describeWait(long waitNanos, long revision, long partitionId) {
    return waitNanos < REPORT_DELAY_NANOS
        ? null
        : "Later records wait until a lagging input has finished its backlog from before revision=%d: partitionId=%d"
            .formatted(revision, partitionId);
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleCheck(long delayNanos) {
    close();
    timer = loop.schedule(delayNanos, this::checkWaitingLanes);
  }

  private void checkWaitingLanes() {
    scanLanes();
    boolean isAnyAdmitted = waitingSegments.removeIf(segment -> findAwaitedLane(segment) == null);
    if (waitingSegments.isEmpty()) {
      timer = null;
    } else {
      scheduleCheck(RETRY_NANOS);
    }
    if (isAnyAdmitted) {
      wakeLanes.run();
    }
  }

  private @Nullable Lane findAwaitedLane(WaitingSegment segment) {
    for (Map.Entry<Lane, NavigableSet<Long>> entry : pendingRevisions.entrySet()) {
      Long revision = entry.getValue().floor(segment.revision());
      if (revision != null
          && !(segment.precedesHeldRows() && entry.getKey().awaitsPredecessors())
          && (revision == segment.revision() || !isIndependent(entry.getKey(), segment))) {
        return entry.getKey();
      }
    }
    return null;
  }

  /**
   * Returns whether the backlog of a lane outside the change's scope has no earlier version of any
   * node of {@code segment}.
   */
  private boolean isIndependent(Lane lane, WaitingSegment segment) {
    List<SliceItem.Segment> segments = lane.listUnfinishedSegments();
    for (SliceItem.Segment known : segments) {
      if (known.omittedRevision() != 0) {
        return false;
      }
      if (known.closed() && known.alignedRevision() < segment.revision()) {
        Program earlier = programs.find(known.signature(), wakeLanes);
        Program latest = programs.find(segments.getLast().signature(), wakeLanes);
        if (earlier == null
            || latest == null
            || earlier.lacksSharedNode(latest, segment.program())
            || earlier.mayConflictWith(
                segment.program(), segment.inputLogRevision() < known.alignedRevision())) {
          return false;
        }
      }
    }
    return true;
  }

  private void scanLanes() {
    isStale = false;
    pendingRevisions.clear();
    for (Lane lane : lanes) {
      streamPendingRevisions(lane)
          .forEach(revision ->
              pendingRevisions.computeIfAbsent(lane, _ -> new TreeSet<>()).add(revision));
    }
  }

  private LongStream streamPendingRevisions(Lane lane) {
    StreamState stream = state.getStream(lane.getPartitionId());
    List<SliceItem.Segment> segments = lane.listUnfinishedSegments();
    LongStream revisions = segments.stream().mapToLong(SliceItem.Segment::alignedRevision);
    if (lane.isInSegment(stream.openRevision())
        && segments.stream()
            .noneMatch(known -> known.closed() && known.openRevision() == stream.openRevision())) {
      // Another partition's barrier can arrive before the slice.
      revisions = LongStream.concat(revisions, LongStream.of(stream.requiredRevision()));
    }
    return revisions.filter(revision -> revision > stream.barrierRevision());
  }
}
