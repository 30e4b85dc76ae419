package dev.penstock.control.state;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A flow and its unretired segments, oldest first. Only the last one can be open. */
public record FlowRecord(FlowId id, String ingestorId, int partitionCount, List<Segment> segments) {

  /**
   * The node version that a segment runs.
   *
   * @param programSignatures {@code signature} and everything upstream as far as the log owners
   * @param inputLogKeys the node keys of those log owners
   */
  public record Version(
      String signature,
      @Nullable String destination,
      List<String> programSignatures,
      List<Long> inputLogKeys) {}

  /**
   * The part of a flow between two barriers.
   *
   * @param closeRevision 0 while the segment is open
   * @param predecessors at least one segment, which may have retired since, of each ingestor whose
   *     {@linkplain PredecessorFinder#listPredecessors predecessors} must finish first
   * @param overtakenAt the destinations that the emitter has used after this segment and has left,
   *     and which may therefore have later records
   * @param consumed for a stateless node, whether a consumer has finished its part of this segment
   *     without a discard, and has therefore dropped the records that fail
   * @param awaitedJunctionKeys the junctions whose {@link JunctionPredecessors} must finish first
   */
  public record Segment(
      long openRevision,
      long closeRevision,
      Version version,
      List<SegmentId> predecessors,
      List<String> overtakenAt,
      boolean consumed,
      List<Long> awaitedJunctionKeys) {
    public Segment(
        long openRevision,
        long closeRevision,
        Version version,
        List<SegmentId> predecessors,
        List<String> overtakenAt) {
      this(openRevision, closeRevision, version, predecessors, overtakenAt, false, List.of());
    }

    public boolean isClosed() {
      return closeRevision != 0;
    }

    public boolean hasPredecessors() {
      return !predecessors.isEmpty() || !awaitedJunctionKeys.isEmpty();
    }

    Segment withAwaitedJunctions(List<Long> keys) {
      return new Segment(
          openRevision, closeRevision, version, predecessors, overtakenAt, consumed, keys);
    }

    Segment withPredecessors(List<SegmentId> ids) {
      return new Segment(
          openRevision, closeRevision, version, ids, overtakenAt, consumed, awaitedJunctionKeys);
    }

    Segment withClose(long revision) {
      return new Segment(
          openRevision,
          revision,
          version,
          predecessors,
          overtakenAt,
          consumed,
          awaitedJunctionKeys);
    }

    /** A repair that moves the segment to a destination has accepted the order there. */
    public Segment withVersion(Version newVersion) {
      List<String> others =
          overtakenAt.stream()
              .filter(destination -> !destination.equals(newVersion.destination()))
              .toList();
      return new Segment(
          openRevision,
          closeRevision,
          newVersion,
          predecessors,
          others,
          consumed,
          awaitedJunctionKeys);
    }

    Segment withOvertakenAt(List<String> destinations) {
      return new Segment(
          openRevision,
          closeRevision,
          version,
          predecessors,
          destinations,
          consumed,
          awaitedJunctionKeys);
    }

    public Segment withConsumed() {
      return new Segment(
          openRevision,
          closeRevision,
          version,
          predecessors,
          overtakenAt,
          true,
          awaitedJunctionKeys);
    }
  }

  /** Returns the newest revision that has had this flow in scope. */
  long getLastRevision() {
    return Math.max(segments.getLast().openRevision(), segments.getLast().closeRevision());
  }

  public @Nullable Segment findSegment(long openRevision) {
    int index = countSegmentsBefore(openRevision);
    return index < segments.size() && segments.get(index).openRevision() == openRevision
        ? segments.get(index)
        : null;
  }

  public Segment getSegment(long openRevision) {
    return Objects.requireNonNull(
        findSegment(openRevision), () -> "No segment: id=" + id + ", openRevision=" + openRevision);
  }

  /** Returns the number of segments that opened before {@code revision}. */
  public int countSegmentsBefore(long revision) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).openRevision() < revision) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns whether one barrier closes the segment at {@code index} and opens one in its group. */
  boolean isContinued(int index) {
    if (index < 0 || index + 1 >= segments.size()) {
      return false;
    }
    Segment segment = segments.get(index);
    Segment next = segments.get(index + 1);
    return segment.closeRevision() == next.openRevision()
        && Objects.equals(segment.version().destination(), next.version().destination());
  }

  /**
   * Returns the id of the log in which {@code logKey}'s node keeps one of this flow's partitions.
   */
  public long getInputLogId(long logKey, int partitionIndex) {
    return logKey == id.ingestorKey() ? logKey + partitionIndex : logKey;
  }

  public FlowRecord withSegments(List<Segment> newSegments) {
    return new FlowRecord(id, ingestorId, partitionCount, List.copyOf(newSegments));
  }
}
