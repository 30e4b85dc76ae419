package dev.penstock.slice;

import dev.penstock.core.data.Origin;
import dev.penstock.graph.FlowNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What operator commands have ordered for one emitter. Any change but a pause comes with a new
 * generation.
 *
 * @param discardedSegments by ingestor key, the open revision of the newest discarded segment
 * @param discardedPositions by partition id, the highest discarded position
 * @param reprocessedRevisions by ingestor key, the close revision of the newest reprocessed segment
 * @param pauseRevision the revision that was current when the pause began; 0 if that is unknown
 * @param heldBarriers for a paused stateless junction, by ingestor key, the revision of the
 *     ingestor's newest barrier when the pause began
 * @param delegatedStarts for a stateless node, by partition id, where the reprocessed records begin
 *     whose dead letters its consumers write, so that its own task skips them
 * @param junctionDiscards the discards of the stateless junctions that the node evaluates
 * @param unchangedRanges the segments before {@code reprocessedRevisions} that keep their logic
 * @param unrepairedRevisions by ingestor key, the revision that follows all repaired records
 */
public record EmitterRepair(
    boolean paused,
    Map<Long, Long> discardedSegments,
    Map<Long, Long> discardedPositions,
    Map<Long, Long> reprocessedRevisions,
    long pauseRevision,
    Map<Long, Long> heldBarriers,
    Map<Long, Start> delegatedStarts,
    List<JunctionDiscard> junctionDiscards,
    List<UnchangedRange> unchangedRanges,
    Map<Long, Long> unrepairedRevisions) {
  /**
   * One ingestor's segments that opened at the revisions {@code [fromRevision, beforeRevision)}.
   */
  public record UnchangedRange(long ingestorKey, long fromRevision, long beforeRevision) {}

  /**
   * The entries of one partition that do not pass a stateless junction: those after {@code
   * startPosition} whose segment opened before {@code beforeRevision} or whose position is at most
   * {@code endPosition}. It applies to the segments that opened from {@code fromRevision} to {@code
   * lastRevision}.
   */
  public record JunctionDiscard(
      long junctionKey,
      long partitionId,
      long startPosition,
      long endPosition,
      long fromRevision,
      long beforeRevision,
      long lastRevision) {
    boolean containsEntry(CursorKey cursor, long position) {
      return cursor.partitionId() == partitionId
          && cursor.openRevision() >= fromRevision
          && cursor.openRevision() <= lastRevision
          && position > startPosition
          && (cursor.openRevision() < beforeRevision || position <= endPosition);
    }
  }

  /** The lowest revision and record number of a range of one partition's records. */
  public record Start(long revision, long recordNumber) {}

  /** The state of a node that no command has affected. */
  public static final EmitterRepair NONE =
      new EmitterRepair(
          false, Map.of(), Map.of(), Map.of(), 0, Map.of(), Map.of(), List.of(), List.of(),
          Map.of());

  /** Returns whether the flow's whole segment that opened at {@code openRevision} is discarded. */
  public boolean isSegmentDiscarded(long ingestorKey, long openRevision) {
    return !discardedSegments.isEmpty()
        && openRevision <= discardedSegments.getOrDefault(ingestorKey, 0L);
  }

  /** Returns whether the entry at {@code position} in the cursor's segment is discarded. */
  public boolean isDiscarded(CursorKey cursor, long position) {
    return isSegmentDiscarded(FlowNode.getNodeKey(cursor.partitionId()), cursor.openRevision())
        || (!discardedPositions.isEmpty()
            && position <= discardedPositions.getOrDefault(cursor.partitionId(), -1L));
  }

  /**
   * Returns the keys of the junctions upstream that have discarded the entry at {@code position}.
   */
  public Set<Long> findDiscardingJunctions(CursorKey cursor, long position) {
    return junctionDiscards.isEmpty()
        ? Set.of()
        : junctionDiscards.stream()
            .filter(discard -> discard.containsEntry(cursor, position))
            .map(JunctionDiscard::junctionKey)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns whether the records of {@code origin} run under a later revision than their own. */
  public boolean isReprocessed(Origin origin) {
    return !reprocessedRevisions.isEmpty()
        && origin.revision()
            < reprocessedRevisions.getOrDefault(FlowNode.getNodeKey(origin.partitionId()), 0L);
  }

  /** Returns whether a reprocess has included the cursor's segment. */
  public boolean isSegmentReprocessed(CursorKey cursor) {
    return cursor.openRevision()
        < reprocessedRevisions.getOrDefault(FlowNode.getNodeKey(cursor.partitionId()), 0L);
  }

  /** Returns whether an entry with {@code recordCount} of the ingestor's records is delegated. */
  public boolean isDelegated(Origin origin, long recordCount) {
    Start start = delegatedStarts.isEmpty() ? null : delegatedStarts.get(origin.partitionId());
    // An entry that holds only windows has the number of the record that follows it.
    return start != null
        && isReprocessed(origin)
        && origin.revision() >= start.revision()
        && origin.firstRecordNumber() - (recordCount == 0 ? 1 : 0) >= start.recordNumber();
  }

  /** Returns the first revision of the ingestor's records that no repair has affected, or 0. */
  public long getUnrepairedRevision(long ingestorKey) {
    return unrepairedRevisions.getOrDefault(ingestorKey, 0L);
  }

  /** Returns whether the node has been paused since before {@code revision} was committed. */
  public boolean isPausedBefore(long revision) {
    return paused && pauseRevision != 0 && pauseRevision < revision;
  }

  public EmitterRepair withDiscarded(Map<Long, Long> segments, Map<Long, Long> positions) {
    Builder copy = new Builder(this);
    copy.discardedSegments = segments;
    copy.discardedPositions = positions;
    return copy.build();
  }

  public EmitterRepair withReprocessed(Map<Long, Long> revisions, Map<Long, Start> starts) {
    Builder copy = new Builder(this);
    copy.reprocessedRevisions = revisions;
    copy.delegatedStarts = starts;
    return copy.build();
  }

  /** Pauses or resumes the node while {@code revision} is current. */
  public EmitterRepair withPaused(boolean newPaused, long revision) {
    long startRevision = paused ? pauseRevision : revision;
    Builder copy = new Builder(this);
    copy.paused = newPaused;
    copy.pauseRevision = newPaused ? startRevision : 0;
    copy.heldBarriers = newPaused ? heldBarriers : Map.of();
    return copy.build();
  }

  public EmitterRepair withHeldBarriers(Map<Long, Long> revisions) {
    Builder copy = new Builder(this);
    copy.heldBarriers = revisions;
    return copy.build();
  }

  public EmitterRepair withJunctionDiscards(List<JunctionDiscard> discards) {
    Builder copy = new Builder(this);
    copy.junctionDiscards = discards;
    return copy.build();
  }

  public EmitterRepair withUnchangedRanges(List<UnchangedRange> ranges) {
    Builder copy = new Builder(this);
    copy.unchangedRanges = ranges;
    return copy.build();
  }

  public EmitterRepair withUnrepairedRevisions(Map<Long, Long> revisions) {
    Builder copy = new Builder(this);
    copy.unrepairedRevisions = revisions;
    return copy.build();
  }

  private static final class Builder {
    boolean paused;
    Map<Long, Long> discardedSegments;
    Map<Long, Long> discardedPositions;
    Map<Long, Long> reprocessedRevisions;
    long pauseRevision;
    Map<Long, Long> heldBarriers;
    Map<Long, Start> delegatedStarts;
    List<JunctionDiscard> junctionDiscards;
    List<UnchangedRange> unchangedRanges;
    Map<Long, Long> unrepairedRevisions;

    Builder(EmitterRepair repair) {
      paused = repair.paused;
      discardedSegments = repair.discardedSegments;
      discardedPositions = repair.discardedPositions;
      reprocessedRevisions = repair.reprocessedRevisions;
      pauseRevision = repair.pauseRevision;
      heldBarriers = repair.heldBarriers;
      delegatedStarts = repair.delegatedStarts;
      junctionDiscards = repair.junctionDiscards;
      unchangedRanges = repair.unchangedRanges;
      unrepairedRevisions = repair.unrepairedRevisions;
    }

    EmitterRepair build() {
      return new EmitterRepair(
          paused,
          discardedSegments,
          discardedPositions,
          reprocessedRevisions,
          pauseRevision,
          heldBarriers,
          delegatedStarts,
          junctionDiscards,
          unchangedRanges,
          unrepairedRevisions);
    }
  }
}
