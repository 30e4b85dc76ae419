package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.link.OrderedSender;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.engine.link.SendLease;
import dev.penstock.engine.protocol.TaskHandover.CursorMark;
import dev.penstock.engine.task.SegmentReader.State;
import dev.penstock.runtime.ThrottledTask;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One task's progress on one partition towards one destination. It starts a {@link SegmentReader}
 * for each of the flow's segments with that destination, keeps those that overlap in stream order,
 * and finishes them oldest first. All of that is derived from the logs and the slice, so a
 * successor resumes at any point.
 */
final class Lane implements Scheduler.Pollable {
  private static final long GAP_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FORWARD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long NEW_LANE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TaskContext server;
  private final LaneContext context;
  private final ReaderOrder order;
  private final long createdNanos;
  private final ThrottledTask forwardedHeartbeats;
  private final CongestionMonitor.PartitionLanes partitionLanes;

  /** Oldest first. There are several only while a junction upstream holds rows of an older one. */
  private final List<SegmentReader> readers = new ArrayList<>(1);

  private final List<SegmentCursors> finishingCursors = new ArrayList<>();
  private FlowSegments segments;
  private long forcedRevision;
  private long lastOpenRevision;

  /** The opening revision of the last segment that was reported as finished. */
  private long finishedRevision;

  /** The opening revision of the newest segment that an earlier generation can have started. */
  private long inheritedRevision;

  /** Covers an emitter's deliveries since the last restart. */
  private @Nullable SendLease lease;

  /** The cursor that the next renewal may claim although the log has not answered for it. */
  private @Nullable RemoteCursor openingCursor;

  private long activeRevision;

  /** Whether an operator has paused a junction that the lane evaluates. */
  private boolean isPaused;

  private boolean isScheduled;
  private boolean isWoken;
  private boolean isHeartbeatDeferred;
  private boolean isClosed;

  Lane(
      TaskContext server,
      SliceItem.Task task,
      long partitionId,
      @Nullable String destination,
      TaskOutput output,
      Scheduler.Share share,
      @Nullable IncomingMove move) {
    this.server = server;
    Runnable wake = this::wake;
    SinkSharing sharing = new SinkSharing(server, task, partitionId, destination, wake);
    context =
        new LaneContext(
            server,
            task,
            partitionId,
            destination,
            output,
            share,
            new CompletionQueue(),
            sharing,
            move,
            wake);
    order = new ReaderOrder(readers, sharing);
    segments = new FlowSegments(List.of(), destination);
    forwardedHeartbeats =
        new ThrottledTask(server.loop(), FORWARD_INTERVAL_NANOS, this::requestHeartbeat);
    createdNanos = server.loop().getMonotonicNanos();
    partitionLanes = server.congestion().addLane(partitionId, this);
  }

  /** Sets the flow's unretired segments, including those with another destination. */
  void setFlow(SliceItem.Flow flow) {
    context.sharing().setFlow(flow);
    if (segments.all().isEmpty() && !flow.segments().isEmpty()) {
      inheritedRevision = flow.segments().getLast().openRevision();
    }
    segments = new FlowSegments(flow.segments(), context.destination());
    forcedRevision = flow.forcedRevision();
    boolean wasPaused = isPaused;
    isPaused = flow.segments().stream().anyMatch(SliceItem.Segment::paused);
    if (isPaused || wasPaused) {
      readers.forEach(isPaused ? SegmentReader::pause : SegmentReader::resume);
    }
    long firstRevision = segments.streamOwnRevisions().findFirst().orElse(0);
    // A retired segment's logs may be deleted, and then its cursors would never answer.
    dropCursors(cursors -> cursors.getKey().openRevision() < firstRevision);
    if (!readers.isEmpty() && readers.getFirst().getOpenRevision() < firstRevision) {
      restart();
    }
    for (SegmentReader reader : List.copyOf(readers)) {
      long openRevision = reader.getOpenRevision();
      if (reader.getState() == State.COMPILING
          && (segments.isOmitted(openRevision) || segments.followsEnd(openRevision))) {
        // The program never arrives if the segment had another destination and has retired.
        lastOpenRevision -= lastOpenRevision == openRevision ? 1 : 0;
        reader.close();
        readers.remove(reader);
      }
    }
    RevisionRange passed =
        hasReaders() ? readers.getFirst().getInputs().getPassedMark().revisions() : null;
    if (passed != null) {
      startSliceSegments(passed.barrierRevision());
    }
    wake();
  }

  void wake() {
    isWoken = true;
    if (!isScheduled && !isClosed) {
      isScheduled = true;
      partitionLanes.addReadyLanes(1);
      context.share().addLane(this);
    }
  }

  @Override
  public boolean poll() {
    isWoken = false;
    if (!isClosed) {
      context.sharing().runSender(context.completions(), isPaused || context.output().isPaused());
      advanceReaders();
      OrderedSender sender = context.sharing().findSender();
      if (sender != null) {
        order.reportProgress(sender, getPassedRevision());
      }
    }
    isScheduled = isWoken;
    if (!isScheduled) {
      partitionLanes.addReadyLanes(-1);
    }
    return isScheduled;
  }

  /** A new lane has a live lane's priority, because a failover lasts until it has caught up. */
  @Override
  public boolean isNew(long nowNanos) {
    return nowNanos - createdNanos < NEW_LANE_NANOS;
  }

  /** Thread-safe. */
  String getNodeId() {
    return context.task().nodeId();
  }

  long getPartitionId() {
    return context.partitionId();
  }

  FlowSegments getSegments() {
    return segments;
  }

  long getForcedRevision() {
    return forcedRevision;
  }

  long getActiveRevision() {
    return activeRevision;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Returns whether the lane has a segment to finish, so that further records may follow. */
  boolean hasInput() {
    return !readers.isEmpty()
        || (!segments.all().isEmpty()
            && segments.all().getLast().openRevision() > lastOpenRevision);
  }

  /** Returns whether a change has removed the flow, so that the partition's log may be deleted. */
  boolean isDisconnected() {
    return listUnfinishedSegments().stream().allMatch(SliceItem.Segment::closed);
  }

  boolean awaitsPredecessors() {
    return !readers.isEmpty() && readers.getFirst().hasPendingPredecessors();
  }

  boolean isInSegment(long openRevision) {
    return readers.stream().anyMatch(reader -> reader.getOpenRevision() == openRevision);
  }

  /** Returns the slice's segments from the current one on. */
  List<SliceItem.Segment> listUnfinishedSegments() {
    long firstRevision = getPassedRevision() + 1;
    return segments.all().stream().filter(known -> known.openRevision() >= firstRevision).toList();
  }

  boolean hasReaders() {
    return !readers.isEmpty() && readers.getFirst().getState() == State.READING;
  }

  /** See {@link InputMerger#findPartitionLogMark}. */
  @Nullable Mark findPartitionLogMark() {
    return hasReaders() ? readers.getFirst().getInputs().findPartitionLogMark() : null;
  }

  /** Asks the partition for its ingest time, as soon as the lane has no unread entries. */
  void requestHeartbeat() {
    isHeartbeatDeferred =
        readers.isEmpty()
            || isEndingSegment()
            || !readers
                .getFirst()
                .getInputs()
                .tryRequestHeartbeat(context.output().delaysHeldRows());
  }

  /** Passes on a consumer's request. Throttled, because each path through the graph repeats it. */
  void forwardHeartbeat() {
    forwardedHeartbeats.requestRun();
  }

  /**
   * Returns whether the log has yet to commit the end of a segment. Its consumers then still read
   * it in that segment, and would forward a request back if the next segment reads their log.
   */
  private boolean isEndingSegment() {
    return context.output().isLog()
        && !finishingCursors.isEmpty()
        && !context.completions().awaitEmpty(context.wake());
  }

  /** Asks the partition to leave {@code intervalNanos} between its next entries. */
  void requestPacing(long intervalNanos) {
    if (hasReaders()) {
      readers.getFirst().getInputs().requestPacing(intervalNanos);
    }
  }

  void collectReports(List<Report> reports) {
    segments
        .streamOwnRevisions()
        .map(revision -> Math.min(revision, finishedRevision))
        .filter(revision -> revision >= segments.all().getFirst().openRevision())
        .distinct()
        .forEach(revision -> reports.add(createFinishReport(revision)));
  }

  void collectInputLogIds(Set<Long> logIds) {
    for (SliceItem.Segment segment : segments.all()) {
      logIds.addAll(server.programs().listInputLogIds(segment.signature(), getPartitionId()));
    }
  }

  @Nullable String getError() {
    if (isPaused) {
      return "An operator has paused this junction or one that it evaluates, or is repairing a backlog";
    }
    for (SegmentReader reader : readers) {
      String error = reader.getError();
      if (error != null) {
        return error;
      }
    }
    return context.sharing().getError();
  }

  Inspector.LaneProgress getProgress() {
    long readNumber =
        readers.stream()
            .filter(reader -> reader.getState() != State.EXHAUSTED)
            .mapToLong(reader ->
                reader.getState() == State.READING ? reader.getNextRecordNumber() : Long.MAX_VALUE)
            .max()
            .orElse(Long.MAX_VALUE);
    return new Inspector.LaneProgress(
        context.createKey(lastOpenRevision),
        context.destination(),
        Math.max(
            readNumber, context.output().getProcessedMark(getPartitionId()).nextRecordNumber()));
  }

  /** Passes no further records. Those in flight still complete. */
  void startDrain() {
    isClosed = true;
    streamCursors().forEach(SegmentCursors::close);
    if (lease != null) {
      lease.stopRenewing();
    }
  }

  boolean isDrained() {
    return lease == null || !lease.hasPermittedDeliveries();
  }

  void collectMarks(List<CursorMark> marks) {
    streamCursors().forEach(cursors -> cursors.collectMarks(marks));
  }

  void close() {
    isClosed = true;
    partitionLanes.removeLane(this);
    context.share().getWriteWindow().removeWaiter(context.wake());
    restart();
  }

  /** Starts the slice's segments that have opened by {@code barrierRevision}. */
  void startSliceSegments(long barrierRevision) {
    SliceItem.Segment next;
    while ((next = segments.findNextSegment(lastOpenRevision)) != null
        && next.openRevision() <= barrierRevision) {
      startReader(next.openRevision(), next.signature());
    }
  }

  /** Starts the segment that a barrier opens. Returns null if it has started, or must not start. */
  @Nullable SegmentReader startBarrierSegment(long revision, Barrier.FlowChange change) {
    String signature = change.signature();
    if (signature == null
        || revision <= lastOpenRevision
        || segments.isOmitted(revision)
        || segments.followsEnd(revision)) {
      return null;
    }
    // A redirect or a reprocess replaces, in the slice, the version that the barrier names.
    SliceItem.Segment known = segments.findSegment(revision);
    return startReader(revision, known == null ? signature : known.signature());
  }

  ReaderOrder getOrder() {
    return order;
  }

  /**
   * Returns whether the slice has the end of the segment of {@code reader}, and all later readers.
   */
  boolean isClosedInSlice(SegmentReader reader) {
    SliceItem.Segment known = segments.findSegment(reader.getOpenRevision());
    return known != null
        && known.closed()
        && segments.findSegment(readers.getLast().getOpenRevision()) != null;
  }

  /**
   * Returns whether an earlier generation can have delivered the segment of {@code openRevision}.
   */
  boolean isInheritedDelivery(long openRevision) {
    return context.destination() != null && openRevision <= inheritedRevision;
  }

  void wakeOtherReaders() {
    if (readers.size() > 1) {
      wake();
    }
  }

  void observeActiveRevision(long revision) {
    if (revision > activeRevision) {
      activeRevision = revision;
      context.output().onActive(getPartitionId(), revision);
      wakeOtherReaders();
    }
  }

  /** Takes note that a reader has no next entry, which a log has released if {@code hasGap}. */
  void onInputMissing(boolean hasGap) {
    if (isHeartbeatDeferred) {
      requestHeartbeat();
    }
    if (hasGap) {
      restart();
      server.loop().schedule(GAP_RETRY_NANOS, context.wake());
    }
  }

  /** Acquires the lease while the log opens {@code cursors}, so that no record waits for it. */
  void acquireLeaseAhead(SegmentCursors cursors) {
    if (lease == null) {
      openingCursor = cursors.getCursor(0);
      useLease();
    }
  }

  SendLease useLease() {
    if (lease == null) {
      lease = server.leases().createLease(this::selectClaimedCursor, this::rewind);
    }
    lease.markUsed();
    return lease;
  }

  private void advanceReaders() {
    reportFinishedSegments();
    if (!context.output().isLog()
        && (readers.size() > 1 || !finishingCursors.isEmpty() || order.mayDeferRows())) {
      updateDeferredRows();
    }
    SliceItem.Segment next = readers.isEmpty() ? segments.findNextSegment(lastOpenRevision) : null;
    if (next != null) {
      startReader(next.openRevision(), next.signature());
    }
    try {
      // A reader can start others, which wait for the next poll, or restart the lane.
      int readerCount = readers.size();
      for (int i = 0; i < readerCount && !readers.isEmpty(); i++) {
        readers.get(i).advance();
      }
    } catch (TaskOutput.RewindException _) {
      rewind();
    }
    readers.removeIf(reader -> reader.getState() == State.OTHER_DESTINATION);
    while (!readers.isEmpty() && readers.getFirst().getState() == State.EXHAUSTED) {
      SegmentCursors cursors = Objects.requireNonNull(readers.removeFirst().getCursors());
      context.completions().add(context.completions().create(cursors), null, false);
      finishingCursors.add(cursors);
    }
  }

  private SegmentReader startReader(long openRevision, String signature) {
    lastOpenRevision = openRevision;
    readers.add(new SegmentReader(this, context, openRevision, signature));
    wakeOtherReaders();
    return readers.getLast();
  }

  private void updateDeferredRows() {
    SliceItem.Segment oldest = segments.findNextSegment(finishedRevision);
    long oldestRevision = oldest == null ? Long.MAX_VALUE : oldest.openRevision();
    if (order.hasReadOlderRows() && context.completions().awaitEmpty(context.wake())) {
      order.endDeferral();
      rewind();
    } else if (order.startDeferral(oldestRevision)) {
      rewind();
    }
  }

  /**
   * Returns the revision by which only segments have opened that the lane has read to their end.
   */
  private long getPassedRevision() {
    return readers.isEmpty() ? lastOpenRevision : readers.getFirst().getOpenRevision() - 1;
  }

  private @Nullable RemoteCursor selectClaimedCursor() {
    RemoteCursor opening = openingCursor;
    openingCursor = null;
    return streamCursors()
        .map(cursors -> cursors.getCursor(0))
        .filter(RemoteCursor::isOpen)
        .findFirst()
        .orElse(opening);
  }

  private Stream<SegmentCursors> streamCursors() {
    return Stream.concat(finishingCursors.stream(), streamReaderCursors());
  }

  private Stream<SegmentCursors> streamReaderCursors() {
    return readers.stream().flatMap(reader -> Stream.ofNullable(reader.getCursors()));
  }

  private void reportFinishedSegments() {
    while (!finishingCursors.isEmpty() && finishingCursors.getFirst().isEveryFinished()) {
      SegmentCursors cursors = finishingCursors.removeFirst();
      cursors.close();
      finishedRevision = cursors.getKey().openRevision();
      server.reports().accept(createFinishReport(finishedRevision));
    }
  }

  private Report createFinishReport(long openRevision) {
    return new Report.SegmentFinished(context.createKey(openRevision), context.task().generation());
  }

  private void rewind() {
    restart();
    wake();
  }

  /** Forgets all progress, so that the next poll starts from the committed cursors. */
  private void restart() {
    streamReaderCursors().forEach(SegmentCursors::close);
    if (lease != null) {
      lease.cancel();
      lease = null;
    }
    dropCursors(_ -> true);
    context.completions().clear();
    context.sharing().reset();
    readers.forEach(SegmentReader::close);
    readers.clear();
    lastOpenRevision = finishedRevision;
  }

  private void dropCursors(Predicate<SegmentCursors> shouldDrop) {
    finishingCursors.stream().filter(shouldDrop).forEach(SegmentCursors::close);
    finishingCursors.removeIf(shouldDrop);
  }
}
