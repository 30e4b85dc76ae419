package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.StreamChange;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.LogRecovery;
import dev.penstock.slice.SliceItem;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next barrier of a junction's own stream is due: once every unforced partition of
 * its inputs has reached it. Those wait there until it is appended. Barriers are due in the order
 * of their revisions, so the waits cannot form a cycle.
 */
final class StreamAlignment {
  /**
   * A partition at the input barrier that carries {@code barrier}.
   *
   * @param program null if the barrier connects the partition
   * @param changesFlow whether it opens, changes or closes the partition's flow into the junction
   * @param followsRecords whether the partition's keys may have had records
   */
  record Arrival(
      StreamBarrier barrier,
      StreamHeader header,
      @Nullable Program program,
      boolean changesFlow,
      boolean followsRecords) {
    long getRevision() {
      return barrier.barrier().revision();
    }

    /** Returns whether keys can have moved to the junction from elsewhere. */
    boolean mayMoveKeys() {
      return changesFlow && followsRecords && barrier.release() != StreamChange.Release.CONTINUE;
    }
  }

  private final EventLoop loop;
  private final ServingLog log;
  private final LogState state;
  private final Collection<Lane> lanes;
  private final Map<Long, Arrival> arrivalsByPartitionId = new LinkedHashMap<>();
  private Set<Long> flowKeys = Set.of();
  private Set<Long> repartitionedKeys = Set.of();
  private Collection<StreamBarrier> announcedBarriers = List.of();
  private long waitStartNanos;

  StreamAlignment(EventLoop loop, ServingLog log, Collection<Lane> lanes) {
    this.loop = loop;
    this.log = log;
    this.lanes = lanes;
    state = log.getWriter().getState();
  }

  /**
   * Returns the barrier that the stream must have before a partition passes {@code input}, or null.
   */
  @Nullable StreamBarrier findRequiredBarrier(Barrier input) {
    StreamBarrier carried = input.findStream(log.getNodeKey());
    if (carried == null) {
      carried = log.getItem().conversion().findBarrier(input.revision());
    }
    return carried != null
        ? carried
        : streamLostBarriers()
            .filter(lost -> lost.revision() <= input.revision())
            .max(Comparator.comparingLong(Barrier::revision))
            .map(this::restoreBarrier)
            .orElse(null);
  }

  void setFlows(Collection<SliceItem.Flow> flows) {
    flowKeys = flows.stream().map(SliceItem.Flow::ingestorKey).collect(Collectors.toSet());
    repartitionedKeys =
        flows.stream()
            .filter(flow -> !flow.formerKeys().isEmpty())
            .map(SliceItem.Flow::ingestorKey)
            .collect(Collectors.toSet());
  }

  Arrival createArrival(
      StreamBarrier barrier, StreamHeader header, @Nullable Program program, boolean changesFlow) {
    Origin origin = header.origin();
    return new Arrival(
        barrier,
        header,
        program,
        changesFlow,
        origin.firstRecordNumber() > 0
            || repartitionedKeys.contains(FlowNode.getNodeKey(origin.partitionId())));
  }

  /** Sets the barriers at which the lanes of the node's other instances wait. */
  void setAnnouncedBarriers(Collection<StreamBarrier> barriers) {
    announcedBarriers = barriers;
  }

  /** Returns whether the partition was not waiting yet. */
  boolean addArrival(Arrival arrival) {
    if (arrivalsByPartitionId.isEmpty()) {
      waitStartNanos = loop.getMonotonicNanos();
    }
    return arrivalsByPartitionId.put(arrival.header.origin().partitionId(), arrival) == null;
  }

  List<Arrival> listArrivals(long revision) {
    return arrivalsByPartitionId.values().stream()
        .filter(arrival -> arrival.getRevision() == revision)
        .toList();
  }

  /**
   * Returns the connected partitions that hold older rows across the barrier of {@code revision}.
   */
  List<Long> listHoldingInputIds(long revision) {
    return listArrivals(revision).stream()
        .filter(arrival -> arrival.header.mark().holdsRowsBefore(revision))
        .map(arrival -> arrival.header.origin().partitionId())
        .filter(id -> state.getStream(id).openRevision() > 0)
        .toList();
  }

  void removeArrivals(long revision) {
    arrivalsByPartitionId.values().removeIf(arrival -> arrival.getRevision() <= revision);
  }

  boolean hasWaitingPartition() {
    return !arrivalsByPartitionId.isEmpty();
  }

  boolean awaitsPartitionBefore(long partitionId, long revision) {
    long passedRevision = state.getStream(partitionId).barrierRevision();
    return arrivalsByPartitionId.values().stream()
        .anyMatch(arrival ->
            arrival.getRevision() < revision
                && arrival.getRevision() > passedRevision
                && arrival.barrier.inputKeys().contains(FlowNode.getNodeKey(partitionId)));
  }

  /** Returns the barrier that the stream must get now, or null. */
  @Nullable StreamBarrier findDueBarrier() {
    StreamBarrier next = findNextBarrier();
    return next != null
            && (next.previousRevision() <= getStreamRevision()
                || isBeforeLoss(next.previousRevision()))
            && findAwaitedPartition(next) == 0
        ? next
        : null;
  }

  /**
   * Returns whether the stream lacks a barrier that the partition has passed, after a declared loss
   * or an upgrade.
   */
  boolean lacksPassedBarrier(long partitionId) {
    StreamBarrier converted = findConvertedBarrier();
    if (converted != null
        && converted.barrier().revision() <= state.getStream(partitionId).barrierRevision()) {
      return true;
    }
    return log.getItem().recovery() != null
        && streamLostBarriers()
            .anyMatch(lost -> lost.revision() <= state.getStream(partitionId).barrierRevision());
  }

  /**
   * Returns whether a junction upstream has unread rows from before the upgrade, which come first
   * within each revision. An input that waits for a barrier of this stream has none of the current
   * one.
   */
  boolean awaitsFormerRows() {
    return !log.getItem().conversion().formerInputEnds().isEmpty()
        && lanes.stream()
            .anyMatch(lane -> {
              long partitionId = lane.getPartitionId();
              return isFormerInput(partitionId)
                  && !arrivalsByPartitionId.containsKey(partitionId)
                  && !lacksPassedBarrier(partitionId)
                  && lane.listUnfinishedSegments().stream()
                      .anyMatch(segment -> segment.openRevision() <= getStreamRevision());
            });
  }

  /**
   * Returns whether the partition has what a window or a sort upstream wrote before the upgrade.
   */
  boolean isFormerInput(long partitionId) {
    return state.getStream(partitionId).barrierRevision()
        < log.getItem()
            .conversion()
            .formerInputEnds()
            .getOrDefault(FlowNode.getNodeKey(partitionId), 0L);
  }

  boolean isConverted(long revision) {
    return log.getItem().conversion().findBarrier(revision) != null;
  }

  private @Nullable StreamBarrier findConvertedBarrier() {
    return log.getItem().conversion().findNextBarrier(getStreamRevision());
  }

  @Nullable String getError() {
    StreamBarrier next = hasWaitingPartition() ? findNextBarrier() : null;
    return next == null || findDueBarrier() != null
        ? null
        : BarrierAlignment.describeWait(
            loop.getMonotonicNanos() - waitStartNanos,
            next.barrier().revision(),
            findAwaitedPartition(next));
  }

  private boolean isBeforeLoss(long revision) {
    LogRecovery recovery = log.getItem().recovery();
    return recovery != null && revision <= recovery.revision();
  }

  private long getStreamRevision() {
    return state.getStream(log.getLogId()).barrierRevision();
  }

  /**
   * The slice has the barriers that no input may deliver. Of equal revisions, the first source
   * wins.
   */
  private @Nullable StreamBarrier findNextBarrier() {
    return Stream.of(
            arrivalsByPartitionId.values().stream().map(Arrival::barrier),
            announcedBarriers.stream(),
            Stream.ofNullable(findConvertedBarrier()),
            log.getItem().forcedBarriers().stream()
                .flatMap(forced -> Stream.ofNullable(forced.findStream(log.getNodeKey()))),
            streamLostBarriers().map(this::restoreBarrier))
        .flatMap(barriers -> barriers)
        .filter(candidate -> candidate.barrier().revision() > getStreamRevision())
        .min(Comparator.comparingLong(candidate -> candidate.barrier().revision()))
        .orElse(null);
  }

  /**
   * Draining is safe whatever the change did. Any input with that barrier or a later one can have
   * carried it.
   */
  private StreamBarrier restoreBarrier(Barrier lost) {
    List<Long> inputKeys =
        Objects.requireNonNull(log.getItem().recovery()).barriers().stream()
            .filter(barrier -> barrier.revision() >= lost.revision())
            .map(Barrier::ingestorKey)
            .filter(flowKeys::contains)
            .distinct()
            .toList();
    // Any key can have had records in the lost windows.
    return new StreamBarrier(
        lost, inputKeys, StreamChange.Release.DRAIN, 0, false, true, true, List.of(), 0);
  }

  private Stream<Barrier> streamLostBarriers() {
    LogRecovery recovery = log.getItem().recovery();
    return recovery == null
        ? Stream.empty()
        : recovery.barriers().stream()
            .filter(barrier ->
                barrier.ingestorKey() == log.getNodeKey()
                    && barrier.revision() > getStreamRevision());
  }

  /** Returns the id of a partition that must reach {@code next} first, or 0. */
  private long findAwaitedPartition(StreamBarrier next) {
    long revision = next.barrier().revision();
    for (Lane lane : lanes) {
      long partitionId = lane.getPartitionId();
      Arrival arrival = arrivalsByPartitionId.get(partitionId);
      long reachedRevision =
          arrival != null ? arrival.getRevision() : state.getStream(partitionId).barrierRevision();
      if (reachedRevision < revision && isAligned(lane, next)) {
        return partitionId;
      }
    }
    // A barrier can arrive before the slice that has the flow of a new input.
    return isBeforeLoss(revision) || isConverted(revision)
        ? 0
        : next.inputKeys().stream().filter(key -> !flowKeys.contains(key)).findFirst().orElse(0L);
  }

  private boolean isAligned(Lane lane, StreamBarrier next) {
    long revision = next.barrier().revision();
    // A segment that only awaits held rows has passed its closing barrier.
    long passedRevision = state.getStream(lane.getPartitionId()).barrierRevision();
    List<SliceItem.Segment> segments =
        lane.listUnfinishedSegments().stream()
            .filter(segment -> !segment.closed() || segment.closeRevision() > passedRevision)
            .toList();
    if (segments.isEmpty()) {
      return false;
    }
    SliceItem.Segment first = segments.getFirst();
    boolean hasBarrier = next.inputKeys().contains(FlowNode.getNodeKey(lane.getPartitionId()));
    boolean isForced =
        lane.getForcedRevision() >= revision
            || segments.stream()
                .anyMatch(segment ->
                    isForced(segment) && (segment.closeRevision() == revision || !hasBarrier));
    // After the stream's last barrier, the records of a forced partition would have no consumer.
    if (isForced && !next.endsStream()) {
      return false;
    }
    if (first.closed() && first.closeRevision() <= revision) {
      return true;
    }
    // An input of a later change has no earlier rows, and can await the consumers of this barrier.
    if (first.openRevision() > revision && isBeforeLoss(revision)) {
      return false;
    }
    // A new input has no earlier rows. Only a stream without records must learn whether it has had
    // any.
    return hasBarrier
        && (first.openRevision() < revision
            || state.getStream(log.getLogId()).head().nextRecordNumber() == 0);
  }

  static boolean isForced(SliceItem.Segment segment) {
    return segment.closed() && segment.alignedRevision() == 0;
  }
}
