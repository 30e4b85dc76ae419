package dev.penstock.control.state;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A flow and its unretired segments, oldest first. Only the last one can be open. */
public record FlowRecord(FlowId id, String ingestorId, int partitionCount, List<Segment> segments) {

  /**
   * The node version that a segment runs.
   *
   * @param programSignatures {@code signature} and everything upstream as far as the log owners
   * @param inputLogKeys the node keys of those log owners
   * @param upstreamIngestorIds if the flow's stream is a junction's, the ingestors that feed it;
   *     otherwise empty
   */
  public record Version(
      String signature,
      @Nullable String destination,
      List<String> programSignatures,
      List<Long> inputLogKeys,
      List<String> upstreamIngestorIds) {
    /** Creates a version of a flow from an ingestor. */
    public Version(
        String signature,
        @Nullable String destination,
        List<String> programSignatures,
        List<Long> inputLogKeys) {
      this(signature, destination, programSignatures, inputLogKeys, List.of());
    }

    // The generated methods are several times slower without the optimizing compiler.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Version version
          && signature.equals(version.signature)
          && Objects.equals(destination, version.destination)
          && programSignatures.equals(version.programSignatures)
          && inputLogKeys.equals(version.inputLogKeys)
          && upstreamIngestorIds.equals(version.upstreamIngestorIds);
    }

    @Override
    public int hashCode() {
      return signature.hashCode();
    }
  }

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
   * @param inheritedRevisions for each stream that it awaits only because an earlier segment does,
   *     by key, the opening revision of that segment
   * @param exemptIngestorKeys the ingestors of a junction's or relay's stream whose records need
   *     not wait for the predecessors
   */
  public record Segment(
      long openRevision,
      long closeRevision,
      Version version,
      List<SegmentId> predecessors,
      List<String> overtakenAt,
      boolean consumed,
      Map<Long, Long> inheritedRevisions,
      List<Long> exemptIngestorKeys) {
    public Segment(
        long openRevision,
        long closeRevision,
        Version version,
        List<SegmentId> predecessors,
        List<String> overtakenAt) {
      this(
          openRevision,
          closeRevision,
          version,
          predecessors,
          overtakenAt,
          false,
          Map.of(),
          List.of());
    }

    public boolean isClosed() {
      return closeRevision != 0;
    }

    public boolean hasPredecessors() {
      return !predecessors.isEmpty();
    }

    /**
     * Returns whether this segment continues one of its {@link #predecessors()} in the same
     * revisions, because an upgrade has moved the flow to a junction's stream.
     */
    public boolean mirrors(SegmentId predecessor) {
      return predecessor.openRevision() == openRevision;
    }

    public Segment withPredecessors(List<SegmentId> ids) {
      return withPredecessors(ids, inheritedRevisions, List.of());
    }

    Segment withPredecessors(
        List<SegmentId> ids, Map<Long, Long> inherited, List<Long> exemptKeys) {
      return new Segment(
          openRevision, closeRevision, version, ids, overtakenAt, consumed, inherited, exemptKeys);
    }

    /** Returns the revision by which the awaited segments of a predecessor's stream have closed. */
    public long getWaitRevision(SegmentId predecessor) {
      return inheritedRevisions.getOrDefault(predecessor.flowId().ingestorKey(), openRevision);
    }

    Segment withClose(long revision) {
      return new Segment(
          openRevision,
          revision,
          version,
          predecessors,
          overtakenAt,
          consumed,
          inheritedRevisions,
          exemptIngestorKeys);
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
          inheritedRevisions,
          exemptIngestorKeys);
    }

    Segment withOvertakenAt(List<String> destinations) {
      return new Segment(
          openRevision,
          closeRevision,
          version,
          predecessors,
          destinations,
          consumed,
          inheritedRevisions,
          exemptIngestorKeys);
    }

    public Segment withConsumed() {
      return new Segment(
          openRevision,
          closeRevision,
          version,
          predecessors,
          overtakenAt,
          true,
          inheritedRevisions,
          exemptIngestorKeys);
    }
  }

  /**
   * Returns whether the flow's stream is a junction's, whose entries can belong to closed segments.
   */
  public boolean readsJunctionStream() {
    return !segments.getLast().version().upstreamIngestorIds().isEmpty();
  }

  /** Returns the ids that the ingestors of {@code segment} had when it opened. */
  public List<String> getIngestorIds(Segment segment) {
    return readsJunctionStream() ? segment.version().upstreamIngestorIds() : List.of(ingestorId);
  }

  /** Returns the ingestors of the closed segments, or of the open one, with {@code destination}. */
  Set<String> collectIngestorIds(@Nullable String destination, boolean isClosed) {
    return segments.stream()
        .filter(segment ->
            segment.isClosed() == isClosed
                && Objects.equals(segment.version().destination(), destination))
        .flatMap(segment -> getIngestorIds(segment).stream())
        .collect(Collectors.toSet());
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

  public FlowRecord withSegments(List<Segment> newSegments) {
    return new FlowRecord(id, ingestorId, partitionCount, List.copyOf(newSegments));
  }
}
