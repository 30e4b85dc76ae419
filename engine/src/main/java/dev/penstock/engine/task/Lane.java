package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.engine.feed.FeedBudget;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.engine.link.SendLease;
import dev.penstock.engine.program.Program;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's progress on one partition towards one destination. It works through the flow's
 * segments with that destination in barrier order; for each it compiles the program, opens the
 * cursors, waits at the gate, and processes steps up to the closing barrier. All of that is derived
 * from the logs and the slice, so a successor resumes at any point. Only a {@link Gate} makes a
 * lane wait for another one.
 */
final class Lane implements Scheduler.Pollable {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);
  private static final long GAP_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long NEW_LANE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The segment that the lane is in. */
  private static final class Segment {
    final CursorKey key;
    final String signature;
    final Gate gate;
    @Nullable Program program;
    @Nullable SegmentCursors cursors;
    boolean hasReaders;
    boolean awaitsPredecessors;
    long closedNanos;

    /** Whether a stateless node leaves the rest of its reprocessed segment to its consumers. */
    boolean isDelegated;

    /** Why the flow is suspended. Its backlog stays in the log. */
    @Nullable String error;

    Segment(CursorKey key, String signature, Gate gate) {
      this.key = key;
      this.signature = signature;
      this.gate = gate;
    }
  }

  private final TaskContext context;
  private final SliceItem.Task task;
  private final long partitionId;

  /** Null unless the task is an emitter. */
  private final @Nullable String destination;

  private final TaskOutput output;
  private final long createdNanos;
  private final Runnable wake = this::wake;
  private final Scheduler.Share share;
  private final CongestionMonitor.PartitionLanes partitionLanes;
  private final InputMerger inputs;
  private final StepEvaluator evaluator;
  private final SinkSharing sharing;
  private final CompletionQueue completions = new CompletionQueue();
  private final List<SegmentCursors> finishingCursors = new ArrayList<>();
  private List<SliceItem.Segment> sliceSegments = List.of();
  private long forcedRevision;
  private @Nullable Segment segment;
  private long lastOpenRevision;

  /** The opening revision of the last segment that was reported as finished. */
  private long finishedRevision;

  /** The opening revision of the newest segment that an earlier generation can have started. */
  private long inheritedRevision;

  /** Covers an emitter's deliveries since the last restart. */
  private @Nullable SendLease lease;

  /** The record number that follows the last step of which an emitter did not get every record. */
  private long droppedNumber;

  private long reportedOvertakenNumber;
  private long activeRevision;

  /** Whether an operator has paused a junction that the lane evaluates. */
  private boolean isPaused;

  private boolean isScheduled;
  private boolean isWoken;
  private boolean isHeartbeatDeferred;
  private boolean isClosed;

  Lane(
      TaskContext context,
      SliceItem.Task task,
      long partitionId,
      @Nullable String destination,
      TaskOutput output,
      Scheduler.Share share) {
    this.share = share;
    this.context = context;
    this.task = task;
    this.partitionId = partitionId;
    this.destination = destination;
    this.output = output;
    createdNanos = context.loop().getMonotonicNanos();
    inputs =
        new InputMerger(
            context,
            new FeedBudget.Borrower(task.taskId(), destination),
            partitionId,
            output,
            wake);
    sharing = new SinkSharing(context, task, partitionId, destination, wake);
    evaluator = new StepEvaluator(context.evaluators(), share.getAccount(), output, wake);
    partitionLanes = context.congestion().addLane(partitionId, this);
  }

  /** Sets the flow's unretired segments, including those with another destination. */
  void setFlow(SliceItem.Flow flow) {
    sharing.setFlow(flow);
    List<SliceItem.Segment> segments = flow.segments();
    if (sliceSegments.isEmpty() && !segments.isEmpty()) {
      inheritedRevision = segments.getLast().openRevision();
    }
    sliceSegments = segments;
    forcedRevision = flow.forcedRevision();
    boolean wasPaused = isPaused;
    isPaused = segments.stream().anyMatch(SliceItem.Segment::paused);
    if (isPaused) {
      evaluator.cancelJob();
    } else if (wasPaused && segment != null) {
      segment.error = null;
    }
    long firstRevision = streamOwnRevisions().findFirst().orElse(0);
    // A retired segment's logs may be deleted, and then its cursors would never answer.
    dropCursors(cursors -> cursors.getKey().openRevision() < firstRevision);
    if (segment != null && segment.key.openRevision() < firstRevision) {
      restart();
    } else if (segment != null
        && segment.cursors == null
        && isOmitted(segment.key.openRevision())) {
      // The program never arrives if the segment had another destination and has retired.
      lastOpenRevision = segment.key.openRevision() - 1;
      segment = null;
      inputs.close();
    }
    wake();
  }

  void wake() {
    isWoken = true;
    if (!isScheduled && !isClosed) {
      isScheduled = true;
      partitionLanes.addReadyLanes(1);
      share.addLane(this);
    }
  }

  @Override
  public boolean poll() {
    isWoken = false;
    if (!isClosed) {
      sharing.runSender(completions, isPaused || output.isPaused());
      advance();
      sharing.reportProgress(
          segment == null ? lastOpenRevision : segment.key.openRevision() - 1,
          inputs.getNextRecordNumber());
    }
    isScheduled = isWoken;
    if (!isScheduled) {
      partitionLanes.addReadyLanes(-1);
    }
    return isScheduled;
  }

  private void advance() {
    reportFinishedSegments();
    Segment current = segment != null ? segment : startSliceSegment();
    if (current != null && current.error == null && prepareSegment(current)) {
      try {
        processStep(
            current,
            Objects.requireNonNull(current.program),
            Objects.requireNonNull(current.cursors));
      } catch (TaskOutput.RewindException _) {
        restart();
        wake();
      } catch (StepFailedException e) {
        if (output instanceof StatelessOutput && task.repair().isSegmentReprocessed(current.key)) {
          // No consumer has passed this record under the earlier logic either.
          current.isDelegated = true;
          evaluator.reset();
          wake();
          return;
        }
        LOG.error("Suspending a flow: nodeId={}, partitionId={}", task.nodeId(), partitionId, e);
        current.error =
            "Suspended until it is resumed, reprocessed or discarded: " + e.getMessage();
        evaluator.forgetOutcome();
      }
    }
  }

  /** A new lane has a live lane's priority, because a failover lasts until it has caught up. */
  @Override
  public boolean isNew(long nowNanos) {
    return nowNanos - createdNanos < NEW_LANE_NANOS;
  }

  /** Thread-safe. */
  String getNodeId() {
    return task.nodeId();
  }

  long getPartitionId() {
    return partitionId;
  }

  /** Returns whether the lane has a segment to finish, so that further records may follow. */
  boolean hasInput() {
    return segment != null
        || (!sliceSegments.isEmpty() && sliceSegments.getLast().openRevision() > lastOpenRevision);
  }

  long getForcedRevision() {
    return forcedRevision;
  }

  boolean isInSegment(long openRevision) {
    return segment != null && segment.key.openRevision() == openRevision;
  }

  /** Returns the slice's segments from the current one on. */
  List<SliceItem.Segment> listUnfinishedSegments() {
    return sliceSegments.stream()
        .filter(
            known -> known.openRevision() > lastOpenRevision || isInSegment(known.openRevision()))
        .toList();
  }

  /** Asks the partition for its ingest time, as soon as the lane has no unread entries. */
  void requestHeartbeat() {
    isHeartbeatDeferred = !hasReaders() || !inputs.isCaughtUp();
    if (!isHeartbeatDeferred) {
      inputs.requestHeartbeat();
    }
  }

  boolean hasReaders() {
    return segment != null && segment.hasReaders;
  }

  /** Asks the partition to leave {@code intervalNanos} between its next entries. */
  void requestPacing(long intervalNanos) {
    if (hasReaders()) {
      inputs.requestPacing(intervalNanos);
    }
  }

  void collectReports(List<Report> reports) {
    if (destination != null && reportedOvertakenNumber > 0) {
      reports.add(createPartialReport(destination));
    }
    streamOwnRevisions()
        .map(revision -> Math.min(revision, finishedRevision))
        .filter(revision -> revision >= sliceSegments.getFirst().openRevision())
        .distinct()
        .forEach(revision ->
            reports.add(new Report.SegmentFinished(createKey(revision), task.generation())));
  }

  void collectInputLogIds(Set<Long> logIds) {
    for (SliceItem.Segment sliceSegment : sliceSegments) {
      context
          .programs()
          .getInputLogKeys(sliceSegment.signature())
          .forEach(logKey -> logIds.add(inputs.getLogId(logKey)));
    }
  }

  @Nullable String getError() {
    if (isPaused) {
      return "An operator has paused this junction or one that it evaluates, or is repairing a backlog";
    }
    if (segment == null) {
      return sharing.getError();
    }
    String error =
        segment.error != null ? segment.error : context.programs().findError(segment.signature);
    return error != null ? error : sharing.getError();
  }

  boolean isPaused() {
    return isPaused;
  }

  Inspector.LaneProgress getProgress() {
    return new Inspector.LaneProgress(
        createKey(lastOpenRevision),
        destination,
        segment == null || !segment.hasReaders
            ? Long.MAX_VALUE
            : Math.max(
                inputs.getNextRecordNumber(),
                output.getProcessedMark(partitionId).nextRecordNumber()),
        lease == null ? 0 : Math.min(droppedNumber, lease.getArrivalBound()));
  }

  void close() {
    isClosed = true;
    partitionLanes.removeLane(this);
    share.getWriteWindow().removeWaiter(wake);
    restart();
  }

  private @Nullable Segment startSliceSegment() {
    for (SliceItem.Segment next : sliceSegments) {
      if (next.openRevision() > lastOpenRevision
          && Objects.equals(next.destination(), destination)) {
        return next.omittedRevision() > lastOpenRevision
            ? null
            : startSegment(next.openRevision(), next.signature());
      }
    }
    return null;
  }

  private Segment startSegment(long openRevision, String signature) {
    CursorKey key = createKey(openRevision);
    lastOpenRevision = openRevision;
    // A redirect or a reprocess replaces, in the slice, the version that the barrier names.
    SliceItem.Segment known = findSliceSegment(openRevision);
    segment =
        new Segment(
            key,
            known == null ? signature : known.signature(),
            new Gate(context, task.nodeId(), key, wake));
    return segment;
  }

  /** Returns whether the segment has its program, cursors and readers. */
  private boolean prepareSegment(Segment current) {
    if (current.hasReaders) {
      return true;
    }
    if (current.cursors == null) {
      current.program = context.programs().find(current.signature, wake);
      if (current.program == null) {
        return false;
      }
      if (!Objects.equals(current.program.getNode().destination(), destination)) {
        // The barrier has moved the emitter, so another lane takes the segment.
        segment = null;
        inputs.close();
        wake();
        return false;
      }
      current.cursors =
          inputs.openSegment(current.key, task.generation(), current.program.getInputLogKeys());
    }
    if (current.cursors.isAnyFinished()) {
      completions.add(completions.create(current.cursors), null, false);
      endSegment(current, current.cursors);
      inputs.close();
      wake();
      return false;
    }
    current.hasReaders = inputs.openReaders(current.cursors);
    return current.hasReaders;
  }

  private void processStep(Segment current, Program program, SegmentCursors cursors) {
    if (inputs.getActiveRevision() > activeRevision) {
      activeRevision = inputs.getActiveRevision();
      output.onActive(partitionId, activeRevision);
    }
    if (!output.isAvailable(partitionId, wake)) {
      return;
    }
    long openRevision = current.key.openRevision();
    // A repeated segment appends nothing. The output's waits belong to a later segment, which may
    // depend on this one through the gate of another lane.
    boolean isRepeated = output.hasClosedSegment(partitionId, openRevision);
    boolean isAdmitted =
        current.gate.isOpen()
            || isRepeated
            || output.admitsSegment(program, partitionId, openRevision);
    boolean isOpen =
        current.gate.isOpen()
            || (isAdmitted && current.gate.tryOpen(findSliceSegment(openRevision), activeRevision));
    // A blocked lane borrows no feed budget, which the lanes that it waits for may need.
    // A new flow first passes its opening barrier, because eviction needs its time.
    boolean isBlocked =
        (!isAdmitted && output.hasPassedBarrier(partitionId, openRevision))
            || (!isOpen && current.awaitsPredecessors)
            || (isOpen
                && ((isPaused && output.hasPassedBarrier(partitionId, openRevision))
                    || (!isRepeated && !output.hasCapacity(program, partitionId))
                    || !sharing.admitsRecords(output.isPaused())));
    if (isBlocked && !isDiscarded(current, inputs.getNextPosition())) {
      inputs.markBlocked();
      if (output.isWaitingAtFlush(partitionId)) {
        // The awaited lanes may need the task's loan to read their own barriers.
        inputs.releaseLoans();
      }
      return;
    }
    Step step = inputs.peekStep(current.key);
    if (inputs.hasSkipped()) {
      completions.add(completions.create(cursors), inputs.takeMarks(), false);
    }
    if (step == null) {
      if (isHeartbeatDeferred) {
        requestHeartbeat();
      }
      if (inputs.hasGap()) {
        restart();
        context.loop().schedule(GAP_RETRY_NANOS, wake);
      }
      return;
    }
    FeedEntry entry = step.getEntry();
    Barrier barrier = entry.getBarrier();
    if (barrier != null) {
      sharing.readBarrier(barrier);
    }
    boolean opensSegment = barrier != null && barrier.revision() == current.key.openRevision();
    if (!output.prepareEntry(entry, opensSegment)) {
      return;
    }
    boolean isDiscarded = isDiscarded(current, entry.getPosition());
    if (!isDiscarded && (isBlocked || (!isOpen && !opensSegment))) {
      // Until the change is active, the lane needs its subscription to hear of that.
      if (!isOpen && current.gate.isActive(findSliceSegment(openRevision), activeRevision)) {
        current.awaitsPredecessors = true;
        inputs.markBlocked();
      }
      return;
    }
    if (!isDiscarded && barrier == null && !admitsRecords(program, step)) {
      return;
    }
    Barrier.FlowChange change = entry.findClosingChange(current.key);
    if (barrier == null) {
      boolean isDelegated =
          current.isDelegated
              || task.repair().isDelegated(entry.getHeader().origin(), entry.getRecordCount());
      passRecords(current, program, cursors, step, isDiscarded || isDelegated);
    } else if (change != null) {
      closeSegment(current, program, cursors, step, barrier.revision(), change);
    } else if (opensSegment || output.drain(program, entry, wake)) {
      if (opensSegment) {
        current.gate.setTimes(context.loop().getEpochNanos(), context.loop().getEpochNanos());
      }
      CompletionQueue.Completion completion = completions.create(cursors);
      boolean isPending = output.processBarrier(entry, completion);
      completions.add(completion, inputs.advance(step), isPending);
      wake();
    }
  }

  private boolean isDiscarded(Segment current, long position) {
    return task.repair().isDiscarded(current.key, position)
        || selectProgram(current, position) == null;
  }

  /**
   * Returns the program without the junctions that discard the position, or null if none remains.
   */
  private @Nullable Program selectProgram(Segment current, long position) {
    return Objects.requireNonNull(current.program)
        .omitNodes(task.repair().findDiscardingJunctions(current.key, position));
  }

  private boolean admitsRecords(Program program, Step step) {
    return output.admitsStep(program, step)
        && (!output.usesWriteWindow() || !step.hasRows() || share.getWriteWindow().tryAdmit(wake));
  }

  private void passRecords(
      Segment current, Program program, SegmentCursors cursors, Step whole, boolean isDiscarded) {
    FeedEntry entry = whole.getEntry();
    Step step =
        isDiscarded
            ? whole
            : evaluator.evaluateStep(
                Objects.requireNonNull(selectProgram(current, entry.getPosition())),
                whole,
                task.repair().isReprocessed(entry.getHeader().origin()));
    if (step != null) {
      if (destination != null) {
        step.setLease(useLease());
        step.setSender(sharing.findSender());
        if (!isDiscarded && step.changesRowCount()) {
          droppedNumber = step.getHeader().mark().nextRecordNumber();
        }
      }
      CompletionQueue.Completion completion = completions.create(cursors);
      boolean isPending =
          isDiscarded
              ? output.skipRecords(step, !isDiscarded(current, entry.getPosition() + 1), completion)
              : output.processRecords(program, step, completion);
      completions.add(completion, inputs.advance(step), isPending);
      wake();
    }
  }

  private SendLease useLease() {
    if (lease == null) {
      lease =
          context
              .leases()
              .createLease(
                  this::findEarliestOpenCursor,
                  () -> {
                    restart();
                    wake();
                  },
                  this::reportPartialDelivery);
    }
    lease.markUsed();
    return lease;
  }

  /** Tells the leader what a reprocess must know, in case another task continues the lane. */
  private void reportPartialDelivery() {
    long number = lease == null ? 0 : Math.min(droppedNumber, lease.getAcknowledgedNumber());
    if (destination != null && number > reportedOvertakenNumber) {
      reportedOvertakenNumber = number;
      context.reports().accept(createPartialReport(destination));
    }
  }

  private Report createPartialReport(String ownDestination) {
    return new Report.PartlyDelivered(
        FlowNode.getNodeKey(task.taskId()), partitionId, ownDestination, reportedOvertakenNumber);
  }

  private @Nullable RemoteCursor findEarliestOpenCursor() {
    return Stream.concat(
            finishingCursors.stream(), Stream.ofNullable(segment == null ? null : segment.cursors))
        .map(cursors -> cursors.getCursor(0))
        .filter(RemoteCursor::isOpen)
        .findFirst()
        .orElse(null);
  }

  private void closeSegment(
      Segment current,
      Program program,
      SegmentCursors cursors,
      Step step,
      long revision,
      Barrier.FlowChange change) {
    if (current.closedNanos == 0) {
      current.closedNanos = context.loop().getEpochNanos();
    }
    if (!output.drain(program, step.getEntry(), wake)) {
      return;
    }
    wake();
    CompletionQueue.Completion completion = completions.create(cursors);
    boolean isPending = output.processBarrier(step.getEntry(), completion);
    inputs.advance(step);
    completions.add(completion, null, isPending);
    endSegment(current, cursors);
    long drainedNanos = context.loop().getEpochNanos();
    if (change.signature() == null) {
      inputs.close();
      context
          .reports()
          .accept(
              new Report.GatePassed(
                  revision,
                  task.nodeId(),
                  partitionId,
                  current.closedNanos,
                  drainedNanos,
                  drainedNanos));
    } else if (isOmitted(revision) || isLastClosedSegment(current)) {
      inputs.close();
    } else {
      Segment next = startSegment(revision, change.signature());
      next.gate.setTimes(current.closedNanos, drainedNanos);
      next.gate.continueFrom(current.gate, change);
      if (!next.signature.equals(change.signature())
          || (destination != null && revision <= inheritedRevision)) {
        // Before a repair, another lane may have advanced or finished the
        // cursors. Adopting them would resend records for which no successor waits.
        inputs.close();
      }
    }
  }

  private void endSegment(Segment current, SegmentCursors cursors) {
    current.gate.close();
    finishingCursors.add(cursors);
    segment = null;
  }

  private void reportFinishedSegments() {
    while (!finishingCursors.isEmpty() && finishingCursors.getFirst().isEveryFinished()) {
      SegmentCursors cursors = finishingCursors.removeFirst();
      cursors.close();
      finishedRevision = cursors.getKey().openRevision();
      context.reports().accept(new Report.SegmentFinished(cursors.getKey(), task.generation()));
    }
  }

  /** Forgets all progress, so that the next poll starts from the committed cursors. */
  private void restart() {
    if (segment != null) {
      segment.gate.close();
      if (segment.cursors != null) {
        segment.cursors.close();
      }
    }
    if (lease != null) {
      lease.cancel();
      lease = null;
    }
    dropCursors(_ -> true);
    completions.clear();
    sharing.reset();
    inputs.reset();
    evaluator.reset();
    segment = null;
    lastOpenRevision = finishedRevision;
  }

  private void dropCursors(Predicate<SegmentCursors> shouldDrop) {
    finishingCursors.stream().filter(shouldDrop).forEach(SegmentCursors::close);
    finishingCursors.removeIf(shouldDrop);
  }

  private SliceItem.@Nullable Segment findSliceSegment(long openRevision) {
    return sliceSegments.stream()
        .filter(candidate -> candidate.openRevision() == openRevision)
        .findAny()
        .orElse(null);
  }

  /**
   * Returns whether the slice has a later segment but not this one, which has retired or is beyond
   * the leader's window. A repair may have replaced the version that its barrier names.
   */
  private boolean isOmitted(long openRevision) {
    return openRevision < sliceSegments.getLast().openRevision()
        && findSliceSegment(openRevision) == null;
  }

  /** Returns whether every segment after {@code current} has retired. */
  private boolean isLastClosedSegment(Segment current) {
    SliceItem.Segment last = sliceSegments.getLast();
    return last.closed() && last.openRevision() == current.key.openRevision();
  }

  /** Returns the opening revisions of the slice's segments that have this lane's destination. */
  private LongStream streamOwnRevisions() {
    return sliceSegments.stream()
        .filter(candidate -> Objects.equals(candidate.destination(), destination))
        .mapToLong(SliceItem.Segment::openRevision);
  }

  private CursorKey createKey(long openRevision) {
    return new CursorKey(FlowNode.getNodeKey(task.taskId()), partitionId, openRevision);
  }
}
