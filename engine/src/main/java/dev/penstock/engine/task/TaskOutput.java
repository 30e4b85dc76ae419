package dev.penstock.engine.task;

import dev.penstock.engine.clock.HeadTimes;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a task does with the entries that its lanes read. An output that has refused capacity wakes
 * the task's lanes when it has some again.
 */
interface TaskOutput {
  /** Tells a lane to start again from its committed cursors. */
  final class RewindException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RewindException() {
      super("The lane must repeat its uncommitted steps", null, false, false);
    }
  }

  /** Returns whether a lane may pass one more step of {@code program} on the partition. */
  boolean hasCapacity(Program program, long partitionId);

  /** Returns whether the output is a log, which needs every step of a partition in stream order. */
  default boolean isLog() {
    return false;
  }

  /**
   * Returns whether the task, or one downstream, needs ingest time to release rows of an older
   * revision.
   */
  default boolean delaysHeldRows() {
    return false;
  }

  /** Takes note that {@link #delaysHeldRows} is true for a consumer of the task's log. */
  default void onHeldRowsWaiting() {}

  /** Returns false if {@code request} must go to the inputs of the task's own lanes instead. */
  default boolean tryAnswerHeartbeat(LogRequest.RequestHeartbeat request) {
    return false;
  }

  /** Reads the head times of the partitions upstream of the task's own stream. */
  default void readUpstreamHeads(LogRequest.ReadHead request, Consumer<HeadTimes> onHeads) {}

  /** Takes note that a lane opens the cursors of a segment, whose barrier may be yet to come. */
  default void onSegmentOpening(Program program) {}

  /** Returns whether a lane may start the segment that opens at {@code openRevision}. */
  default boolean admitsSegment(Program program, long partitionId, long openRevision) {
    return true;
  }

  /**
   * Returns whether a segment that {@link #admitsSegment} has refused can have a step that {@link
   * #admitsUnalignedStep} admits.
   */
  default boolean admitsUnalignedSegment(Program program, long partitionId, long openRevision) {
    return false;
  }

  /** Returns whether {@code step} shares no state with the backlogs that its segment awaits. */
  default boolean admitsUnalignedStep(
      Program program, long partitionId, long openRevision, Step step) {
    return false;
  }

  /** Returns whether an operator or the leader has paused an emitter. */
  default boolean isPaused() {
    return false;
  }

  /** Returns whether the output has the partition's barrier of {@code revision}. */
  default boolean hasPassedBarrier(long partitionId, long revision) {
    return true;
  }

  /** Returns whether the output has the closing barrier of the segment at {@code openRevision}. */
  default boolean hasClosedSegment(long partitionId, long openRevision) {
    return false;
  }

  /** Returns whether records must wait for the pipeline's {@code WriteWindow}. */
  default boolean usesWriteWindow() {
    return false;
  }

  /**
   * Takes note, possibly several times, that {@code entry} is the next of its partition. Returns
   * false if the lane must wait until it is woken.
   */
  default boolean prepareEntry(FeedEntry entry, boolean opensSegment) {
    return true;
  }

  /** Returns whether a lane may pass {@code step}, which is no barrier, now. */
  default boolean admitsStep(Program program, Step step) {
    return true;
  }

  /**
   * Returns whether a lane may use the output now. Otherwise {@code wakeLane} runs when to ask
   * again.
   *
   * @throws RewindException if the lane has passed steps that the output could not apply
   */
  default boolean isAvailable(long partitionId, Runnable wakeLane) {
    return true;
  }

  /** Returns the point up to which the partition's steps need no evaluation. */
  default Mark getProcessedMark(long partitionId) {
    return Mark.START;
  }

  /**
   * Does the work for an evaluated step that can take long, or that can throw {@code
   * BatchLimit.ExceededException}. Returns whether {@link #processRecords} may follow. Otherwise
   * {@code wakeLane} runs when to ask again.
   */
  default boolean applyRecords(Program program, Step step, Runnable wakeLane) {
    return true;
  }

  /**
   * Passes a step that is discarded or belongs to no segment. The result is that of {@link
   * #processRecords}.
   */
  default boolean skipRecords(Step step, boolean isLast, Runnable onDone) {
    return false;
  }

  /**
   * * Processes records. Returns true if {@code onDone} will run on the event loop once the result
   * is safe outside the input logs, and false if there is nothing to wait for.
   */
  boolean processRecords(Program program, Step step, Runnable onDone);

  /**
   * Does what must precede {@code barrier}, which a segment of {@code program} has reached. Returns
   * whether {@link #processBarrier} may follow. Otherwise the lanes are woken when to ask again.
   */
  default boolean prepareBarrier(Program program, FeedEntry barrier) {
    return true;
  }

  /** Passes a barrier on, in scope or not. The result is that of {@link #processRecords}. */
  default boolean processBarrier(FeedEntry barrier, Runnable onDone) {
    return false;
  }

  /**
   * Takes note that an emitter's lane has read up to {@code marks}, or to the end of the segment if
   * that is null. The cursors follow once the sink has acknowledged the records.
   */
  default void onStepPassed(String destination, SegmentCursors cursors, Mark @Nullable [] marks) {}

  /** Passes on that {@code revision} is active on the partition. */
  default void onActive(long partitionId, long revision) {}

  /** Takes note of a change to the task's slice item or flows. */
  default void onSliceChanged(SliceItem.Task item, Collection<SliceItem.Flow> flows) {}

  @Nullable String getError();

  /** Returns a risk or loss at an external system that does not stop the task, or null. */
  default @Nullable String getWarning() {
    return null;
  }

  /** Returns the failure that is being retried for each destination that has one. */
  default Map<String, String> getSinkErrors() {
    return Map.of();
  }

  void close();
}
