package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.LogRecovery;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.List;

/**
 * Restores the barriers that the log of a junction or relay has lost in a declared loss. Its task
 * does not read them again, because its cursors upstream have passed them.
 */
final class LostBarriers {
  private LostBarriers() {}

  /** Appends the missing barriers that precede {@code entry}, which the task processes next. */
  static void restoreBefore(ServingLog log, FeedEntry entry, boolean opensSegment) {
    LogRecovery recovery = log.getItem().recovery();
    if (recovery == null) {
      return;
    }
    Origin origin = entry.getHeader().origin();
    // As late as possible, so that a consumer of several logs reads the original barriers first.
    long minPosition = entry.getPosition() - entry.getPosition() % Mark.POSITIONS_PER_ENTRY;
    appendBarriers(log, recovery, origin, minPosition);
    Barrier barrier = entry.getBarrier();
    if (opensSegment && barrier != null) {
      startWindowEpoch(log, origin.partitionId(), barrier);
    }
  }

  /** Appends the missing barriers of the ingestors that have no flow in {@code flows}. */
  static void restoreRemovedFlows(ServingLog log, Collection<SliceItem.Flow> flows) {
    LogRecovery recovery = log.getItem().recovery();
    if (recovery == null) {
      return;
    }
    for (long partitionId : recovery.partitionIds()) {
      long ingestorKey = FlowNode.getNodeKey(partitionId);
      if (flows.stream().noneMatch(flow -> flow.ingestorKey() == ingestorKey)) {
        Mark head = log.getWriter().getState().getStream(partitionId).head();
        Origin next =
            new Origin(
                partitionId, head.nextRecordNumber(), recovery.revision(), head.ingestTimeNanos());
        appendBarriers(log, recovery, next, 0);
      }
    }
  }

  /** Appends the missing barriers up to the revision of {@code next}. */
  private static void appendBarriers(
      ServingLog log, LogRecovery recovery, Origin next, long minPosition) {
    LogState state = log.getWriter().getState();
    long partitionId = next.partitionId();
    if (next.revision() <= state.getStream(partitionId).barrierRevision()) {
      return;
    }
    for (Barrier barrier : recovery.barriers()) {
      StateUpdate.StreamState stream = state.getStream(partitionId);
      if (barrier.ingestorKey() == FlowNode.getNodeKey(partitionId)
          && barrier.revision() > stream.barrierRevision()
          && barrier.revision() <= next.revision()) {
        startWindowEpoch(log, partitionId, barrier);
        log.getWriter()
            .appendBarrier(
                new Origin(
                    partitionId,
                    next.firstRecordNumber(),
                    stream.barrierRevision(),
                    next.ingestTimeNanos()),
                Math.max(minPosition, stream.head().position() + 1),
                barrier,
                List.of());
      }
    }
  }

  /** Keeps later records out of the windows that {@code barrier} had flushed before the loss. */
  private static void startWindowEpoch(ServingLog log, long partitionId, Barrier barrier) {
    for (Barrier.FlowChange change : barrier.flows()) {
      if (change.nodeKey() == log.getLogId()) {
        List<StateUpdate> updates =
            WindowEpochs.createDrainUpdates(
                log.getWriter().getState(), partitionId, barrier.revision(), change);
        if (!updates.isEmpty()) {
          log.getWriter().appendUpdates(updates, false);
        }
      }
    }
  }
}
