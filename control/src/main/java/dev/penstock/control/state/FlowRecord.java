package dev.penstock.control.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
   */
  public record Segment(
      long openRevision,
      long closeRevision,
      Version version,
      List<SegmentId> predecessors,
      List<String> overtakenAt) {
    public boolean isClosed() {
      return closeRevision != 0;
    }

    Segment withPredecessors(List<SegmentId> ids) {
      return new Segment(openRevision, closeRevision, version, ids, overtakenAt);
    }

    Segment withClose(long revision) {
      return new Segment(openRevision, revision, version, predecessors, overtakenAt);
    }

    /** A repair that moves the segment to a destination has accepted the order there. */
    Segment withVersion(Version newVersion) {
      List<String> others =
          overtakenAt.stream()
              .filter(destination -> !destination.equals(newVersion.destination()))
              .toList();
      return new Segment(openRevision, closeRevision, newVersion, predecessors, others);
    }

    Segment withOvertakenAt(List<String> destinations) {
      return new Segment(openRevision, closeRevision, version, predecessors, destinations);
    }
  }

  public @Nullable Segment findSegment(long openRevision) {
    for (Segment segment : segments) {
      if (segment.openRevision() == openRevision) {
        return segment;
      }
    }
    return null;
  }

  /**
   * Returns the id of the log in which {@code logKey}'s node keeps one of this flow's partitions.
   */
  public long getInputLogId(long logKey, int partitionIndex) {
    return logKey == id.ingestorKey() ? logKey + partitionIndex : logKey;
  }

  /** Returns the ids of the logs that {@code segment} reads. */
  public Set<Long> getInputLogIds(Segment segment) {
    Set<Long> logIds = new LinkedHashSet<>();
    for (long logKey : segment.version().inputLogKeys()) {
      for (int index = 0; index < partitionCount; index++) {
        logIds.add(getInputLogId(logKey, index));
      }
    }
    return logIds;
  }

  FlowRecord withSegments(List<Segment> newSegments) {
    return new FlowRecord(id, ingestorId, partitionCount, List.copyOf(newSegments));
  }
}
