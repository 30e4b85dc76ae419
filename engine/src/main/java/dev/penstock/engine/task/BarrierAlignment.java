package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.StreamLogic;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.program.Programs;
import dev.penstock.engine.protocol.RecordKeys;
import dev.penstock.engine.state.LogState;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aligns the barriers of a stateful junction's partitions, which share its state. A segment starts
 * only when the partitions with earlier logic have passed their barriers up to the last revision
 * that has changed what it writes, so no record sees state that a later version of its logic has
 * written. Like a predecessor, an awaited segment has closed by the revision at which the waiting
 * one opens, so waits cannot form a cycle. The exception is a segment that held rows follow, so it
 * awaits no lane whose predecessors can be those rows. Its stateful steps are unchanged.
 *
 * <p>Meanwhile, a segment passes its records up to the first with a key of those backlogs.
 */
final class BarrierAlignment {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * What one or more lanes wait for.
   *
   * @param revision the other partitions must have passed their barriers up to this one
   * @param isFirst whether its lane has closed no segment in this log
   */
  private record WaitingSegment(
      Program program,
      long revision,
      long inputLogRevision,
      boolean precedesHeldRows,
      boolean isFirst) {}

  private record LaneSegment(long partitionId, long openRevision) {}

  private final EventLoop loop;
  private final BacklogKeys backlogKeys;
  private final Programs programs;
  private final LogState state;
  private final Collection<Lane> lanes;
  private final Runnable wakeLanes;

  /** The barriers in scope that each lane has yet to pass, if it has any. */
  private final Map<Lane, NavigableSet<Long>> pendingRevisions = new LinkedHashMap<>();

  private boolean isStale = true;
  private final Set<WaitingSegment> waitingSegments = new LinkedHashSet<>();

  /** For each segment that is at a key of a backlog, how many lanes it awaited at that time. */
  private final Map<LaneSegment, Integer> blockingLaneCounts = new HashMap<>();

  /** Set while a lane waits. */
  private EventLoop.@Nullable Timer timer;

  private long waitStartNanos;

  BarrierAlignment(
      TaskContext context,
      LogState state,
      Collection<Lane> lanes,
      BacklogKeys backlogKeys,
      Runnable wakeLanes) {
    this.backlogKeys = backlogKeys;
    this.state = state;
    this.lanes = lanes;
    this.wakeLanes = wakeLanes;
    loop = context.loop();
    programs = context.programs();
  }

  /** Returns whether a segment may start. Otherwise it wakes the lanes when to ask again. */
  boolean admitsSegment(Program program, long partitionId, long openRevision) {
    return admitsLane(createSegment(program, partitionId, openRevision));
  }

  /** See {@link TaskOutput#admitsUnalignedSegment}. */
  boolean admitsUnalignedSegment(Program program, long partitionId, long openRevision) {
    WaitingSegment segment = createSegment(program, partitionId, openRevision);
    List<Lane> awaitedLanes = streamAwaitedLanes(segment).toList();
    return awaitedLanes.size()
            < blockingLaneCounts.getOrDefault(
                new LaneSegment(partitionId, openRevision), Integer.MAX_VALUE)
        && awaitedLanes.stream().noneMatch(lane -> lane.getPartitionId() == partitionId)
        && hasKnownBacklogs(segment);
  }

  /** See {@link TaskOutput#admitsUnalignedStep}. */
  boolean admitsUnalignedStep(Program program, long partitionId, long openRevision, Step step) {
    WaitingSegment segment = createSegment(program, partitionId, openRevision);
    boolean isAdmitted =
        Arrays.stream(step.readLogRecords())
            .filter(Objects::nonNull)
            .map(output -> RecordKeys.fromRecords(findStateKeyField(program), output.records()))
            .allMatch(keys -> isIndependentOf(segment, keys));
    blockingLaneCounts.compute(
        new LaneSegment(partitionId, openRevision),
        (_, _) -> isAdmitted ? null : (int) streamAwaitedLanes(segment).count());
    return isAdmitted;
  }

  private WaitingSegment createSegment(Program program, long partitionId, long openRevision) {
    StreamState stream = state.getStream(partitionId);
    StreamLogic logic = resolveLogic(stream, program, openRevision);
    return new WaitingSegment(
        program,
        logic.revision(),
        logic.inputLogRevision(),
        stream.holdsOlderRows(),
        stream.logic() == null);
  }

  /** The stream of a {@code window} or {@code sort} has one barrier for all keys. */
  private boolean hasKnownBacklogs(WaitingSegment segment) {
    return segment.program().getHolder() == null
        && isIndependentOf(segment, RecordKeys.createEmpty(findStateKeyField(segment.program())));
  }

  /** Asks for every awaited backlog, so that their scans run concurrently. */
  private boolean isIndependentOf(WaitingSegment segment, RecordKeys keys) {
    boolean isIndependent = true;
    for (Lane lane : streamAwaitedLanes(segment).toList()) {
      long revision =
          Objects.requireNonNull(
              Objects.requireNonNull(pendingRevisions.get(lane)).floor(segment.revision()));
      isIndependent &=
          !(segment.isFirst() && backlogKeys.needsHorizon(lane, revision, segment.program()))
              && backlogKeys.isIndependentOf(lane, revision, keys);
    }
    return isIndependent;
  }

  /** The planner gives a junction several logs only if its keys share no state. */
  private static @Nullable String findStateKeyField(Program program) {
    return program.getNode().logCount() > 1 ? "" : program.findStateKeyField();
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
      if (lane != null && !(blockingLaneCounts.isEmpty() && hasKnownBacklogs(segment))) {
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
      blockingLaneCounts.clear();
    } else {
      scheduleCheck(RETRY_NANOS);
    }
    if (waitingSegments.stream().anyMatch(this::hasKnownBacklogs) || isAnyAdmitted) {
      wakeLanes.run();
    }
  }

  private @Nullable Lane findAwaitedLane(WaitingSegment segment) {
    return streamAwaitedLanes(segment).findFirst().orElse(null);
  }

  private Stream<Lane> streamAwaitedLanes(WaitingSegment segment) {
    if (isStale) {
      scanLanes();
    }
    return pendingRevisions.entrySet().stream()
        .filter(entry -> {
          Long revision = entry.getValue().floor(segment.revision());
          return revision != null
              && !(segment.precedesHeldRows() && entry.getKey().awaitsPredecessors())
              && (revision == segment.revision() || !isIndependent(entry.getKey(), segment));
        })
        .map(Map.Entry::getKey);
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
