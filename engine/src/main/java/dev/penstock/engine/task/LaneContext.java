package dev.penstock.engine.task;

import dev.penstock.engine.execution.Scheduler;
import dev.penstock.engine.feed.FeedBudget;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import org.jspecify.annotations.Nullable;

/**
 * What the segments of one lane share.
 *
 * @param destination null unless the task is an emitter
 * @param move the planned move that has started the task, if any
 * @param wake schedules the lane
 */
record LaneContext(
    TaskContext server,
    SliceItem.Task task,
    long partitionId,
    @Nullable String destination,
    TaskOutput output,
    Scheduler.Share share,
    CompletionQueue completions,
    SinkSharing sharing,
    @Nullable IncomingMove move,
    Runnable wake) {
  /** Returns false while the marks of a planned move are awaited. */
  boolean tryInheritMarks(SegmentCursors cursors) {
    return move == null || cursors.tryInheritMarks(move, wake);
  }

  CursorKey createKey(long openRevision) {
    return new CursorKey(FlowNode.getNodeKey(task.taskId()), partitionId, openRevision);
  }

  InputMerger createMerger() {
    return new InputMerger(
        server, new FeedBudget.Borrower(task.taskId(), destination), partitionId, wake);
  }
}
