package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.Program;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.Report;
import dev.penstock.slice.SliceItem;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one segment on one partition. It compiles the program, opens the cursors, waits at the
 * gate, and passes the entries of the segment's revisions to the task's output. In a junction's own
 * stream those can follow the closing barrier, between the entries of later segments, which it
 * skips. It also skips its own entries that {@link ReaderOrder} defers, and then commits no cursor,
 * so that the lane can read them again.
 */
final class SegmentReader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);
  private static final Mark[] NO_MARKS = {};

  /**
   * A deferral interrupts the order of a sort, and a cycle of waits can have ended before it
   * retires.
   */
  private static final long DEFERRAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A reader moves through the states in this order, and can skip to {@link #EXHAUSTED}. */
  enum State {
    COMPILING,
    OPENING_CURSORS,
    READING,
    /** It has passed the segment's last entry, or an earlier generation has. */
    EXHAUSTED,
    /** Follows {@link #COMPILING} if the program has the destination of another lane. */
    OTHER_DESTINATION
  }

  private final Lane lane;
  private final LaneContext context;
  private final TaskOutput output;
  private final SegmentRepair repair;
  private final CursorKey key;
  private final String signature;
  private final Gate gate;
  private final GateBypass bypass;
  private final StepEvaluator evaluator;
  private InputMerger inputs;
  private State state = State.COMPILING;
  private @Nullable Program program;
  private @Nullable SegmentCursors cursors;

  /** The revision of the closing barrier once the reader has passed it; otherwise 0. */
  private long closeRevision;

  /** See {@link #getPendingRank}. */
  private long pendingRank = Long.MIN_VALUE;

  /** The record number of the first deferred entry that it has skipped. */
  private long firstDeferredNumber = Long.MAX_VALUE;

  private boolean awaitsPredecessors;
  private boolean hasDeferralDelayExpired;
  private boolean hasUncommittedMarks;
  private long closedNanos;

  /** Why the flow is suspended. Its backlog stays in the log. */
  private @Nullable String error;

  SegmentReader(Lane lane, LaneContext context, long openRevision, String signature) {
    this.lane = lane;
    this.context = context;
    this.signature = signature;
    output = context.output();
    key = context.createKey(openRevision);
    repair = new SegmentRepair(context.task().repair(), key);
    gate = new Gate(context.server(), context.task().nodeId(), key, context.wake());
    bypass = new GateBypass(lane, output, key);
    inputs = context.createMerger();
    evaluator =
        new StepEvaluator(
            context.server().evaluators(), context.share().getAccount(), output, context.wake());
  }

  long getOpenRevision() {
    return key.openRevision();
  }

  long getNextRecordNumber() {
    return inputs.getPassedMark().nextRecordNumber();
  }

  /** Returns the record number below which it has passed all its rows, deferred ones included. */
  long getFirstUnreadNumber() {
    return Math.min(firstDeferredNumber, getNextRecordNumber());
  }

  private boolean hasDeferredRows() {
    return firstDeferredNumber != Long.MAX_VALUE;
  }

  /** Returns a lower bound on the revisions of its further entries. */
  long getOldestRevision() {
    RevisionRange revisions = inputs.getPassedMark().revisions();
    return Math.max(key.openRevision(), revisions == null ? 0 : revisions.oldestHeldRevision());
  }

  State getState() {
    return state;
  }

  InputMerger getInputs() {
    return inputs;
  }

  @Nullable SegmentCursors getCursors() {
    return cursors;
  }

  /**
   * Returns a lower bound on the rank of the next step. Ranks follow the stream's entries, and put
   * the segment that evaluates an entry before those that skip it.
   */
  long getPendingRank() {
    return state == State.EXHAUSTED ? Long.MAX_VALUE : pendingRank;
  }

  /**
   * Returns whether its predecessors can wait for rows of older segments that follow in the stream.
   */
  boolean waitsBeforeHeldRows() {
    SliceItem.Segment known = hasDeferralDelayExpired ? findSliceSegment() : null;
    return known != null
        && !gate.isOpen()
        && known.closesWaitCycle()
        && inputs.getPassedMark().holdsRowsBefore(key.openRevision());
  }

  boolean hasPendingPredecessors() {
    SliceItem.Segment known = findSliceSegment();
    return known != null && !gate.isOpen() && !known.predecessorKeys().isEmpty();
  }

  @Nullable String getError() {
    return error != null ? error : context.server().programs().findError(signature);
  }

  void pause() {
    evaluator.cancelJob();
  }

  void resume() {
    error = null;
  }

  /** Passes at most one step. */
  void advance() {
    if (error != null || (state != State.READING && !tryStartReading())) {
      return;
    }
    try {
      readStep(Objects.requireNonNull(program));
    } catch (StepFailedException e) {
      if (output instanceof StatelessOutput && repair.tryDelegateRest()) {
        evaluator.reset();
        lane.wake();
        return;
      }
      LOG.error(
          "Suspending a flow: nodeId={}, partitionId={}",
          context.task().nodeId(),
          key.partitionId(),
          e);
      error = "Suspended until it is resumed, reprocessed or discarded: " + e.getMessage();
      evaluator.forgetOutcome();
    }
  }

  /** Releases everything but the cursors. */
  void close() {
    gate.close();
    inputs.close();
    evaluator.reset();
  }

  private boolean tryStartReading() {
    if (state == State.COMPILING) {
      program = context.server().programs().find(signature, context.wake());
      if (program != null
          && Objects.equals(program.getNode().destination(), context.destination())) {
        cursors = inputs.openSegment(key, context.task().generation(), program);
        state = State.OPENING_CURSORS;
        output.onSegmentOpening(program);
        SliceItem.Segment known = findSliceSegment();
        if (context.destination() != null && known != null && !known.active()) {
          lane.acquireLeaseAhead(cursors);
        }
      } else if (program != null
          && (findSliceSegment() != null || !lane.getOrder().hasOlderReader(this))) {
        // Until the slice arrives, older segments wait: the change may have redirected them.
        stopReading(State.OTHER_DESTINATION);
      }
    }
    if (state == State.OPENING_CURSORS) {
      SegmentCursors opening = Objects.requireNonNull(cursors);
      if (opening.isAnyFinished()) {
        stopReading(State.EXHAUSTED);
      } else if (context.tryInheritMarks(opening) && inputs.openReaders(opening)) {
        state = State.READING;
        setPendingRank(getRank(inputs.getNextPosition(), true));
        recallPassedBarriers();
      }
    }
    return state == State.READING;
  }

  /** Takes from the slice what the barriers before the cursors have closed and opened. */
  private void recallPassedBarriers() {
    RevisionRange revisions = inputs.getPassedMark().revisions();
    SliceItem.Segment known = findSliceSegment();
    if (revisions != null
        && known != null
        && known.closed()
        && known.closeRevision() <= revisions.barrierRevision()) {
      closeRevision = known.closeRevision();
      lane.startSliceSegments(revisions.barrierRevision());
      if (revisions.oldestHeldRevision() >= closeRevision) {
        stopReading(State.EXHAUSTED);
      }
    }
  }

  private void readStep(Program current) {
    lane.observeActiveRevision(inputs.getActiveRevision());
    if (!output.isAvailable(key.partitionId(), context.wake())) {
      return;
    }
    // A blocked reader borrows no feed budget, which the lanes that it waits for may need.
    boolean isBlocked = checkBlocked(current);
    if (isBlocked && !isDiscarded(inputs.getNextPosition())) {
      inputs.markBlocked();
      return;
    }
    Step step = inputs.peekStep(closeRevision == 0 ? key : null);
    if (inputs.hasSkipped() || hasUncommittedMarks) {
      addCompletion(createCompletion(), inputs.takeMarks(), false);
    }
    if (step == null) {
      lane.onInputMissing(inputs.hasGap());
      return;
    }
    FeedEntry entry = step.getEntry();
    Barrier barrier = entry.getBarrier();
    if (barrier != null) {
      context.sharing().readBarrier(barrier);
    }
    boolean opensSegment = barrier != null && barrier.revision() == key.openRevision();
    boolean isOwn = barrier == null ? selectEntry(entry.getHeader()) : closeRevision == 0;
    boolean isDiscarded = isDiscarded(entry.getPosition());
    setPendingRank(getRank(entry.getPosition(), isOwn));
    // A later segment can wait for capacity before an entry that the log already has.
    boolean needsOrder =
        output.isLog()
            ? barrier != null
                || entry.getPosition() > output.getProcessedMark(key.partitionId()).position()
            : isOwn && !isDiscarded && barrier == null;
    if ((needsOrder && !lane.getOrder().isNext(this) && !continuesLog(entry))
        || !output.prepareEntry(entry, opensSegment)) {
      return;
    }
    if (!isDiscarded
        && (isBlocked
            || (!gate.isOpen() && !opensSegment && !tryBypassGate(current, step, isOwn)))) {
      // Until the change is active, the reader needs its subscription to hear of that.
      if (!gate.isOpen() && gate.isActive(findSliceSegment(), lane.getActiveRevision())) {
        if (!awaitsPredecessors && inputs.getPassedMark().holdsRowsBefore(key.openRevision())) {
          context.server().loop().schedule(DEFERRAL_DELAY_NANOS, this::expireDeferralDelay);
        }
        awaitsPredecessors = true;
        inputs.markBlocked();
      }
    } else if (barrier != null) {
      passBarrier(current, step, barrier);
    } else if (isDiscarded || !isOwn) {
      if (isOwn) {
        step.markDiscarded();
      }
      skipRecords(step);
    } else if (admitsRecords(current, step)) {
      passRecords(current, step);
    }
  }

  /**
   * Returns whether {@code entry} is the next one of the task's log, and no other reader evaluates
   * it. The other readers need not have reached it: their input logs can be downstream of this log
   * in the revision of {@code entry}.
   */
  private boolean continuesLog(FeedEntry entry) {
    return output.isLog()
        && entry.getHeader().origin().firstRecordNumber()
            <= output.getProcessedMark(key.partitionId()).nextRecordNumber()
        && !lane.getOrder().hasOtherOwner(this, entry);
  }

  /** Returns whether {@code entry} belongs to the segment, as far as the reader knows its end. */
  boolean mayOwnEntry(FeedEntry entry) {
    return entry.getBarrier() == null
        ? containsRevision(entry.getHeader().origin().revision())
        : closeRevision == 0;
  }

  private boolean containsRevision(long revision) {
    return revision >= key.openRevision() && (closeRevision == 0 || revision < closeRevision);
  }

  private void expireDeferralDelay() {
    hasDeferralDelayExpired = true;
    lane.wake();
  }

  /** Opens the gate if it can, and returns whether the reader may not even read a barrier. */
  private boolean checkBlocked(Program current) {
    long partitionId = key.partitionId();
    long openRevision = key.openRevision();
    // A repeated segment appends nothing. The output's waits belong to a later segment, which may
    // depend on this one through the gate of another lane.
    boolean isRepeated = output.hasClosedSegment(partitionId, openRevision);
    if (!gate.isOpen()) {
      boolean isAligned = isRepeated || output.admitsSegment(current, partitionId, openRevision);
      boolean ignoresPredecessors = ignoresPredecessors(current);
      if (!(isAligned
              && gate.tryOpen(findSliceSegment(), lane.getActiveRevision(), ignoresPredecessors))
          && !bypass.update(current, gate, isAligned, ignoresPredecessors)) {
        // A new flow first passes its opening barrier, because eviction needs its time.
        return awaitsPredecessors
            || (!isAligned && output.hasPassedBarrier(partitionId, openRevision));
      }
    }
    return (lane.isPaused() && output.hasPassedBarrier(partitionId, openRevision))
        || (!isRepeated && !output.hasCapacity(current, partitionId))
        || lane.getOrder().isDeferred(this)
        || !context.sharing().admitsRecords(output.isPaused());
  }

  /** Returns whether {@code step} may pass although the gate is closed. */
  private boolean tryBypassGate(Program current, Step step, boolean isOwn) {
    if (!bypass.isEnabled()) {
      return false;
    }
    boolean isAdmitted = !isOwn || bypass.admitsStep(current, step);
    if (!isAdmitted) {
      // The awaited lanes may need the task's loan.
      inputs.releaseLoans();
    }
    return isAdmitted;
  }

  /**
   * A replicated relay keeps its streams apart, and its consumers order them. Its predecessor can
   * be the flow from a sort that the relay now feeds, which would wait for the relay's ingest time.
   * In another log, segments overlap only if no key moves, and a predecessor may wait for the older
   * one.
   */
  private boolean ignoresPredecessors(Program current) {
    FlowNode node = current.getNode();
    return (node.kind() == NodeKind.RELAY && node.getLogic().relayKey() == null)
        || (output.isLog()
            && lane.getOrder().hasOlderReader(this)
            && inputs.getPassedMark().holdsRowsBefore(key.openRevision()));
  }

  /** Returns whether the reader evaluates the entry now, and takes note if it is deferred. */
  private boolean selectEntry(StreamHeader header) {
    if (header.mark().revisions() == null) {
      return true;
    }
    long revision = header.origin().revision();
    if (!containsRevision(revision) || lane.getOrder().isDelivered(revision)) {
      return false;
    }
    if (lane.getOrder().isDeferred(revision)) {
      firstDeferredNumber = getFirstUnreadNumber();
      return false;
    }
    return true;
  }

  private static long getRank(long position, boolean isOwn) {
    return 2 * Mark.getEntryOffset(position) + (isOwn ? 0 : 1);
  }

  private void setPendingRank(long rank) {
    if (rank > pendingRank) {
      lane.wakeOtherReaders();
    }
    pendingRank = rank;
  }

  private boolean isDiscarded(long position) {
    return repair.isDiscarded(Objects.requireNonNull(program), position);
  }

  private boolean admitsRecords(Program current, Step step) {
    return output.admitsStep(current, step)
        && (!output.usesWriteWindow()
            || !step.hasRows()
            || context.share().getWriteWindow().tryAdmit(context.wake()));
  }

  private void skipRecords(Step step) {
    CompletionQueue.Completion completion = createCompletion();
    boolean isLast = !isDiscarded(step.getEntry().getPosition() + 1);
    finishStep(step, completion, output.skipRecords(step, isLast, completion));
  }

  private void passRecords(Program current, Step whole) {
    FeedEntry entry = whole.getEntry();
    if (repair.isDelegated(entry)) {
      skipRecords(whole);
      return;
    }
    Program selected = Objects.requireNonNull(repair.selectProgram(current, entry.getPosition()));
    if (!selected.equals(current)) {
      whole.markDiscarded();
    }
    Step step = evaluator.evaluateStep(selected, whole, repair.isReprocessed(entry));
    if (step != null) {
      step.setCursors(Objects.requireNonNull(cursors));
      if (context.destination() != null) {
        step.setLease(lane.useLease());
        step.setSender(context.sharing().findSender());
      }
      CompletionQueue.Completion completion = createCompletion();
      finishStep(step, completion, output.processRecords(current, step, completion));
    }
  }

  private void passBarrier(Program current, Step step, Barrier barrier) {
    FeedEntry entry = step.getEntry();
    Barrier.FlowChange change = entry.findClosingChange(key);
    boolean closesSegment = change != null && closeRevision == 0;
    long nowNanos = context.server().loop().getEpochNanos();
    if (closesSegment && closedNanos == 0) {
      closedNanos = nowNanos;
    } else if (barrier.revision() == key.openRevision()) {
      gate.setTimes(nowNanos, nowNanos);
    }
    if (!output.prepareBarrier(current, entry)) {
      // The awaited lanes may need the task's loan to read their own barriers.
      inputs.markBlocked();
      inputs.releaseLoans();
      return;
    }
    CompletionQueue.Completion completion = createCompletion();
    boolean isPending = output.processBarrier(entry, completion);
    Mark[] marks = inputs.advance(step);
    SegmentReader next =
        change == null ? null : lane.startBarrierSegment(barrier.revision(), change);
    if (change != null && closesSegment) {
      closeSegment(barrier.revision(), change, next, nowNanos);
    }
    finishMarks(completion, marks, isPending, entry.getHeader().mark());
  }

  private void closeSegment(
      long revision, Barrier.FlowChange change, @Nullable SegmentReader next, long nowNanos) {
    closeRevision = revision;
    if (change.signature() == null) {
      context
          .server()
          .reports()
          .accept(
              new Report.GatePassed(
                  revision,
                  context.task().nodeId(),
                  key.partitionId(),
                  closedNanos,
                  nowNanos,
                  nowNanos));
    } else if (next != null) {
      next.gate.setTimes(closedNanos, nowNanos);
      next.gate.continueFrom(gate, change);
      // Before a repair, another lane may have advanced or finished the next cursors. Adopting them
      // would resend records for which no successor waits.
      if (!inputs.getPassedMark().holdsRowsBefore(revision)
          && !hasDeferredRows()
          && next.signature.equals(change.signature())
          && !lane.isInheritedDelivery(revision)) {
        InputMerger unused = next.inputs;
        next.inputs = inputs;
        inputs = unused;
      }
    }
  }

  private void finishStep(Step step, CompletionQueue.Completion completion, boolean isPending) {
    finishMarks(completion, inputs.advance(step), isPending, inputs.getPassedMark());
  }

  private void finishMarks(
      CompletionQueue.Completion completion, Mark[] marks, boolean isPending, Mark passed) {
    if (closeRevision != 0 && !passed.holdsRowsBefore(closeRevision) && !hasDeferredRows()) {
      context.completions().add(completion, NO_MARKS, isPending);
      stopReading(State.EXHAUSTED);
    } else {
      addCompletion(completion, marks, isPending);
      pendingRank = getRank(inputs.getNextPosition(), true);
      lane.wake();
    }
  }

  /**
   * A cursor passes its closing barrier only if {@link #recallPassedBarriers} could resume there.
   */
  private void addCompletion(
      CompletionQueue.Completion completion, Mark[] marks, boolean isPending) {
    hasUncommittedMarks = hasDeferredRows() || (closeRevision != 0 && !lane.isClosedInSlice(this));
    context.completions().add(completion, hasUncommittedMarks ? NO_MARKS : marks, isPending);
    reportPassedStep(marks);
  }

  private void reportPassedStep(Mark @Nullable [] marks) {
    String destination = context.destination();
    if (destination != null && cursors != null) {
      output.onStepPassed(destination, cursors, marks);
    }
  }

  private CompletionQueue.Completion createCompletion() {
    return context.completions().create(Objects.requireNonNull(cursors));
  }

  private void stopReading(State finalState) {
    state = finalState;
    reportPassedStep(null);
    close();
    lane.wake();
  }

  private SliceItem.@Nullable Segment findSliceSegment() {
    return lane.getSegments().findSegment(key.openRevision());
  }
}
