package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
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
import org.jspecify.annotations.Nullable;

/**
 * Restores the barriers that the log of a junction or relay has lost in a declared loss. Its task
 * does not read them again, because its cursors upstream have passed them.
 *
 * <p>A restored barrier gets the lowest free position, which is at most its original one. So it
 * never follows a later record of another log, and {@link InputMerger} defers it past earlier ones.
 */
final class LostBarriers {
  static final String MISSING_RECOVERY_ERROR =
      "No replica has kept the node's log; it continues after admin finalize-upgrade";

  private LostBarriers() {}

  /**
   * Appends the missing barriers that precede {@code entry}, which the task processes next. Returns
   * false if the log has lost them all, with its consumers' cursors, and has no recovery yet.
   */
  static boolean restoreBefore(ServingLog log, FeedEntry entry, boolean opensSegment) {
    LogRecovery recovery = log.getItem().recovery();
    Origin first = entry.getHeader().origin();
    long revision =
        entry.getBarrier() == null ? entry.getHeader().getStreamRevision() : first.revision();
    Origin origin =
        new Origin(
            first.partitionId(), first.firstRecordNumber(), revision, first.ingestTimeNanos());
    if (recovery == null) {
      return opensSegment
          || log.getWriter().getState().getStream(origin.partitionId()).barrierRevision() > 0;
    }
    RevisionRange revisions = entry.getHeader().mark().revisions();
    appendBarriers(
        log,
        recovery,
        origin,
        revisions == null ? null : revisions.includeRevision(first.revision()));
    return true;
  }

  /** Appends the missing barriers of the ingestors that have no flow in {@code flows}. */
  static void restoreRemovedFlows(
      ServingLog log, SliceItem.Task task, Collection<SliceItem.Flow> flows) {
    LogRecovery recovery = log.getItem().recovery();
    if (recovery == null) {
      return;
    }
    for (long partitionId : recovery.partitionIds()) {
      long ingestorKey = FlowNode.getNodeKey(partitionId);
      if (ingestorKey != log.getNodeKey()
          && FlowNode.getLogId(log.getNodeKey(), task.instanceCount(), partitionId)
              == log.getLogId()
          && flows.stream().noneMatch(flow -> flow.ingestorKey() == ingestorKey)) {
        Mark head = log.getWriter().getState().getStream(partitionId).head();
        Origin next =
            new Origin(
                partitionId, head.nextRecordNumber(), recovery.revision(), head.ingestTimeNanos());
        appendBarriers(log, recovery, next, null);
      }
    }
  }

  /** Appends the missing barriers up to the revision of {@code next}. */
  private static void appendBarriers(
      ServingLog log, LogRecovery recovery, Origin next, @Nullable RevisionRange revisions) {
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

        Mark head = stream.head();
        log.getWriter()
            .appendBarrier(
                new Origin(
                    partitionId,
                    head.nextRecordNumber(),
                    stream.barrierRevision(),
                    head.equals(Mark.START) ? next.ingestTimeNanos() : head.ingestTimeNanos()),
                head.getNextEntryPosition(),
                revisions == null
                    ? null
                    : new RevisionRange(
                        Math.min(revisions.oldestHeldRevision(), barrier.revision()),
                        barrier.revision()),
                head.getHeldTimes(),
                barrier,
                List.of());
      }
    }
  }
}
