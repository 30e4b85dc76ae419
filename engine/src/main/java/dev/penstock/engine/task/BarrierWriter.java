package dev.penstock.engine.task;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.entry.StateUpdate.StreamState;
import dev.penstock.engine.entry.StreamHeader;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.slice.Barrier;
import java.util.List;
import java.util.Objects;

/** Appends barriers to the log of a junction or a relay. */
final class BarrierWriter {
  private BarrierWriter() {}

  /** Copies the barrier {@code entry} of an input. Returns false if the log already has it. */
  static boolean appendInputBarrier(LogWriter writer, FeedEntry entry) {
    StreamHeader header = entry.getHeader();
    Barrier barrier = Objects.requireNonNull(entry.getBarrier());
    StreamState stream = writer.getState().getStream(header.origin().partitionId());
    if (entry.getPosition() <= stream.head().position()
        && barrier.revision() <= stream.barrierRevision()) {
      return false;
    }
    // An input log can have restored the barrier at a position that this log has passed.
    long position = Math.max(entry.getPosition(), stream.head().getNextEntryPosition());
    writer.appendBarrier(
        header.origin(),
        position,
        header.mark().revisions(),
        header.mark().getHeldTimes(),
        barrier,
        List.of());
    return true;
  }

  /**
   * Appends {@code barrier} to the node's own stream.
   *
   * @param followsRecords whether an input has had records. A record number above 0 tells that to
   *     the windows downstream.
   */
  static void appendOwnBarrier(
      LogWriter writer,
      Barrier barrier,
      long oldestHeldRevision,
      long watermarkNanos,
      HeldTimes heldTimes,
      boolean followsRecords,
      List<StateUpdate> updates) {
    StreamState stream = writer.getState().getStream(writer.getLog().getLogId());
    Mark head = stream.head();
    writer.appendBarrier(
        new Origin(
            stream.partitionId(),
            Math.max(head.nextRecordNumber(), followsRecords ? 1 : 0),
            stream.barrierRevision(),
            Math.max(
                head.ingestTimeNanos(),
                OverdueRows.limitBarrierTime(writer.getState(), watermarkNanos))),
        Mark.getPosition(writer.getUniqueEndOffset()),
        new RevisionRange(oldestHeldRevision, barrier.revision()),
        heldTimes,
        barrier,
        updates);
  }
}
