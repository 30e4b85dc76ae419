package dev.penstock.engine.task;

import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.link.OrderedSender;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.protocol.RowOrder;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Orders the rows of a lane's overlapping segments. They follow the stream, unless a segment of the
 * lane or of its shared sink waits for predecessors that in turn wait for older rows that follow in
 * the stream. All rows from its revision on are then <i>deferred</i>, in whichever segment, until
 * the older ones are delivered.
 */
final class ReaderOrder {
  private static final long NONE = Long.MAX_VALUE;

  /** The lane's readers, oldest first. */
  private final List<SegmentReader> readers;

  private final SinkSharing sharing;

  /** The lowest revision of a deferred row. */
  private long deferredRevision = NONE;

  /** The sink has acknowledged the lane's rows below this revision. */
  private long deliveredRevision;

  ReaderOrder(List<SegmentReader> readers, SinkSharing sharing) {
    this.readers = readers;
    this.sharing = sharing;
  }

  /** Returns whether no other reader has a step that must precede that of {@code reader}. */
  boolean isNext(SegmentReader reader) {
    for (int i = 0; i < readers.size(); i++) {
      SegmentReader other = readers.get(i);
      if (other.getPendingRank() < reader.getPendingRank() && !isDeferred(other)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@code entry} can belong to the segment of a reader other than {@code reader}.
   */
  boolean hasOtherOwner(SegmentReader reader, FeedEntry entry) {
    return streamUnexhaustedReaders()
        .anyMatch(other -> !other.equals(reader) && other.mayOwnEntry(entry));
  }

  /** Returns whether all further rows of {@code reader} are deferred. */
  boolean isDeferred(SegmentReader reader) {
    return deferredRevision != NONE && isDeferred(reader.getOldestRevision());
  }

  boolean isDeferred(long revision) {
    return revision >= deferredRevision;
  }

  boolean isDelivered(long revision) {
    return revision < deliveredRevision;
  }

  boolean mayDeferRows() {
    return deferredRevision != NONE || getSharedDeferredRevision() != NONE;
  }

  boolean hasOlderReader(SegmentReader reader) {
    return !readers.getFirst().equals(reader);
  }

  /**
   * Defers the rows from the revision of the first waiting segment on. Returns whether the lane
   * must restart, because such rows would occupy the memory that the older ones need.
   *
   * @param oldestRevision the opening revision of the lane's oldest unfinished segment
   */
  boolean startDeferral(long oldestRevision) {
    long revision =
        LongStream.concat(
                readers.stream()
                    .filter(SegmentReader::waitsBeforeHeldRows)
                    .mapToLong(SegmentReader::getOpenRevision),
                LongStream.of(getSharedDeferredRevision()))
            .filter(waiting -> waiting > Math.max(oldestRevision, deliveredRevision))
            .min()
            .orElse(NONE);
    if (revision >= deferredRevision) {
      return false;
    }
    deferredRevision = revision;
    OrderedSender sender = sharing.findSender();
    return sender != null && sender.holdsRowsFrom(revision);
  }

  /** Returns whether rows are deferred, and the readers have passed all others. */
  boolean hasReadOlderRows() {
    return deferredRevision != NONE
        && !readers.isEmpty()
        && streamUnexhaustedReaders().allMatch(this::isDeferred);
  }

  /**
   * Call it once the sink has acknowledged all rows that are not deferred, and then restart the
   * lane.
   */
  void endDeferral() {
    deliveredRevision = deferredRevision;
    deferredRevision = NONE;
  }

  /** Tells a shared sink how far the lane has read its older rows, or else its deferred ones. */
  void reportProgress(OrderedSender sender, long passedRevision) {
    boolean hasReadOlderRows = hasReadOlderRows();
    long nextNumber = Long.MAX_VALUE;
    long oldestRevision = deferredRevision;
    for (int i = 0; i < readers.size(); i++) {
      SegmentReader reader = readers.get(i);
      if (reader.getState() != SegmentReader.State.EXHAUSTED
          && (hasReadOlderRows || !isDeferred(reader))) {
        nextNumber =
            Math.min(
                nextNumber,
                hasReadOlderRows ? reader.getFirstUnreadNumber() : reader.getNextRecordNumber());
        oldestRevision = Math.min(oldestRevision, reader.getOldestRevision());
      }
    }
    SegmentReader first = readers.isEmpty() ? null : readers.getFirst();
    long waitingRevision =
        first != null && first.waitsBeforeHeldRows()
            ? Math.min(first.getOpenRevision(), deferredRevision)
            : deferredRevision;
    sender.setProgress(
        new LogRequest.LaneProgress(
            passedRevision,
            RowOrder.of(first == null ? 0 : nextNumber),
            waitingRevision == NONE ? 0 : waitingRevision,
            Math.max(deliveredRevision, first == null ? passedRevision + 1 : oldestRevision)));
  }

  private Stream<SegmentReader> streamUnexhaustedReaders() {
    return readers.stream().filter(reader -> reader.getState() != SegmentReader.State.EXHAUSTED);
  }

  private long getSharedDeferredRevision() {
    OrderedSender sender = sharing.findSender();
    return sender == null ? NONE : sender.getDeferredRevision();
  }
}
