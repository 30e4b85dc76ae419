package dev.penstock.engine.task;

import dev.penstock.engine.link.OrderedSender;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.SliceItem;
import org.jspecify.annotations.Nullable;

/** Gives a lane an {@link OrderedSender} for as long as it is a member of a shared sink. */
final class SinkSharing {
  private final TaskContext context;
  private final SliceItem.Task task;
  private final long partitionId;
  private final @Nullable String destination;
  private final Runnable wakeLane;
  private @Nullable OrderedSender sender;
  private boolean isMember;
  private long sliceRevision;

  /** The last barrier that has listed the emitter as a member, perhaps for another destination. */
  private long announcedRevision;

  SinkSharing(
      TaskContext context,
      SliceItem.Task task,
      long partitionId,
      @Nullable String destination,
      Runnable wakeLane) {
    this.context = context;
    this.task = task;
    this.partitionId = partitionId;
    this.destination = destination;
    this.wakeLane = wakeLane;
  }

  void setFlow(SliceItem.Flow flow) {
    isMember = destination != null && flow.sharedDestinations().contains(destination);
    sliceRevision = flow.barrierRevision();
  }

  /** A barrier can arrive before the slice that says the same. */
  void readBarrier(Barrier barrier) {
    if (barrier.sharingNodeKeys().contains(FlowNode.getNodeKey(task.taskId()))) {
      announcedRevision = Math.max(announcedRevision, barrier.revision());
    }
  }

  /** Starts or ends the sender once the rows of the other mode cannot be overtaken, and runs it. */
  void runSender(CompletionQueue completions, boolean isPaused) {
    if (sender != null) {
      if (!isMember) {
        sender.close();
      }
      if (!isPaused) {
        sender.sendGrantedRows();
      }
      if (sender.isClosed() && !sender.hasUndeliveredRows()) {
        sender = null;
      }
    }
    if (sender == null && isMember && destination != null && completions.awaitEmpty(wakeLane)) {
      sender =
          new OrderedSender(
              context.links().getLink(partitionId),
              FlowNode.getNodeKey(task.taskId()),
              task.generation(),
              destination,
              task.repair().getUnrepairedRevision(FlowNode.getNodeKey(partitionId)),
              wakeLane);
    }
  }

  /** A paused member goes on reporting rows, so that the others can deliver other keys. */
  boolean admitsRecords(boolean isPaused) {
    return sender == null
        ? !isPaused && !isMember && sliceRevision >= announcedRevision
        : !sender.isClosed() && !sender.isFull();
  }

  @Nullable OrderedSender findSender() {
    return sender;
  }

  @Nullable String getError() {
    return sender != null && sender.isStalled()
        ? "Waiting for earlier records that another emitter, or this one through a former address, must deliver to "
            + destination
        : null;
  }

  /** Drops the held rows, because the lane starts again from its cursors. */
  void reset() {
    if (sender != null) {
      sender.abandonRows();
      sender = null;
    }
  }
}
