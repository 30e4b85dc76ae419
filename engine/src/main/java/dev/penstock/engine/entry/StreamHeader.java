package dev.penstock.engine.entry;

import dev.penstock.core.data.Origin;

/**
 * Describes an entry that consumers read: records or a barrier of one partition.
 *
 * @param origin for a barrier, the next record number and the revision that the barrier ends
 * @param previousPosition the position of the stream's previous entry in this log
 */
public record StreamHeader(Origin origin, long previousPosition, Mark mark) {
  /**
   * Returns the revisions that this entry's records and later ones before the next barrier can
   * have.
   */
  public RevisionRange getRevisionRange() {
    RevisionRange revisions = mark.revisions();
    return revisions == null
        ? new RevisionRange(origin.revision(), origin.revision())
        : revisions.includeRevision(origin.revision());
  }

  /** Returns the revision of the last barrier before this entry, which must not be a barrier. */
  public long getStreamRevision() {
    RevisionRange revisions = mark.revisions();
    return revisions == null ? origin.revision() : revisions.barrierRevision();
  }

  /**
   * Returns the header of the records {@code [firstNumber, endNumber)}. Its mark is not valid for a
   * cursor.
   */
  public StreamHeader selectRange(
      long firstNumber, long endNumber, long newPreviousPosition, long position) {
    RevisionRange revisions = mark.revisions();
    return new StreamHeader(
        new Origin(
            origin.partitionId(),
            firstNumber,
            origin.revision(),
            origin.ingestTimeNanos(),
            origin.clockStepNanos()),
        newPreviousPosition,
        new Mark(
            position,
            mark.nextOffset(),
            endNumber,
            mark.byteCount(),
            mark.ingestTimeNanos(),
            mark.skippedNumberCount(),
            revisions == null || position == mark.position()
                ? revisions
                : revisions.includeRevision(origin.revision()),
            mark.getHeldTimes()));
  }
}
