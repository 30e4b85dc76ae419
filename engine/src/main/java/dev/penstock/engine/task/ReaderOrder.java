package dev.penstock.engine.task;

import dev.penstock.engine.link.OrderedSender;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Orders the overlapping segments of a lane. They follow the stream, unless one waits for
 * predecessors: those can be older segments of the lane or of its shared sink, or can wait for
 * them. It is then <i>deferred</i>, with all later ones, until the older segments have finished.
 */
final class ReaderOrder {
  private static final long NONE = Long.MAX_VALUE;

  /** The lane's readers, oldest first. */
  private final List<SegmentReader> readers;

  private final SinkSharing sharing;

  /** The opening revision of the first deferred segment. */
  private long deferredRevision = NONE;

  ReaderOrder(List<SegmentReader> readers, SinkSharing sharing) {
    this.readers = readers;
    this.sharing = sharing;
  }

  /** Returns whether no other reader has a step that must precede that of {@code reader}. */
  boolean isNext(SegmentReader reader) {
    for (int i = 0; i < readers.size(); i++) {
      SegmentReader other = readers.get(i);
      if (other.getOpenRevision() > reader.getOpenRevision() && isDeferred(other)) {
        break;
      }
      if (other.getPendingRank() < reader.getPendingRank()) {
        return false;
      }
    }
    return true;
  }

  boolean isDeferred(SegmentReader reader) {
    return reader.getOpenRevision() >= deferredRevision;
  }

  boolean hasDeferredSegment() {
    return deferredRevision != NONE;
  }

  boolean hasOlderReader(SegmentReader reader) {
    return !readers.getFirst().equals(reader);
  }

  /**
   * Returns whether the lane must restart, because the rows of a deferred segment would occupy the
   * memory that the older ones need.
   *
   * @param oldestRevision the opening revision of the lane's oldest unfinished segment, or {@link
   *     Long#MAX_VALUE} unless that is closed
   */
  boolean updateDeferredSegments(long oldestRevision) {
    if (deferredRevision <= oldestRevision) {
      deferredRevision = NONE;
    }
    OrderedSender sender = sharing.findSender();
    long revision =
        LongStream.concat(
                readers.stream()
                    .filter(SegmentReader::waitsBeforeHeldRows)
                    .mapToLong(SegmentReader::getOpenRevision),
                LongStream.of(sender == null ? NONE : sender.getDeferredRevision()))
            .filter(waiting -> waiting > oldestRevision)
            .min()
            .orElse(NONE);
    if (revision >= deferredRevision) {
      return false;
    }
    deferredRevision = revision;
    return sender != null && sender.holdsRowsFrom(revision);
  }

  /** Tells a shared sink how far the readers that are not deferred have come. */
  void reportProgress(long passedRevision) {
    SegmentReader first = readers.isEmpty() ? null : readers.getFirst();
    long nextNumber = first == null ? 0 : first.getNextRecordNumber();
    for (int i = 1; i < readers.size() && !isDeferred(readers.get(i)); i++) {
      if (readers.get(i).getState() != SegmentReader.State.EXHAUSTED) {
        nextNumber = Math.min(nextNumber, readers.get(i).getNextRecordNumber());
      }
    }
    long waitingRevision =
        first != null && first.waitsBeforeHeldRows() ? first.getOpenRevision() : deferredRevision;
    sharing.reportProgress(
        passedRevision, nextNumber, waitingRevision == NONE ? 0 : waitingRevision);
  }
}
