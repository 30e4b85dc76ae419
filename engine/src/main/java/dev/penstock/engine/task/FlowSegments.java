package dev.penstock.engine.task;

import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A flow's unretired segments as the slice lists them, for the lane of one destination. */
record FlowSegments(List<SliceItem.Segment> all, @Nullable String destination) {
  SliceItem.@Nullable Segment findSegment(long openRevision) {
    for (SliceItem.Segment segment : all) {
      if (segment.openRevision() == openRevision) {
        return segment;
      }
    }
    return null;
  }

  /** Returns the destination's segment after {@code openRevision}, unless the slice lacks it. */
  SliceItem.@Nullable Segment findNextSegment(long openRevision) {
    for (SliceItem.Segment next : all) {
      if (next.openRevision() > openRevision && Objects.equals(next.destination(), destination)) {
        return next.omittedRevision() > openRevision ? null : next;
      }
    }
    return null;
  }

  /**
   * Returns whether the slice has a later segment but not this one, which has retired or is beyond
   * the leader's window. A repair may have replaced the version that its barrier names.
   */
  boolean isOmitted(long openRevision) {
    return openRevision < all.getLast().openRevision() && findSegment(openRevision) == null;
  }

  /**
   * Returns whether the slice ends the flow by {@code openRevision}. That segment has then retired,
   * or a later slice brings it.
   */
  boolean followsEnd(long openRevision) {
    return all.getLast().closed() && all.getLast().closeRevision() <= openRevision;
  }

  /** Returns the opening revisions of the destination's segments. */
  LongStream streamOwnRevisions() {
    return all.stream()
        .filter(segment -> Objects.equals(segment.destination(), destination))
        .mapToLong(SliceItem.Segment::openRevision);
  }
}
