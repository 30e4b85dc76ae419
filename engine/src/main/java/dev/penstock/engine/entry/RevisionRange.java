package dev.penstock.engine.entry;

/**
 * The revisions that entries can have from one point of a junction's own stream to its next
 * barrier.
 *
 * @param oldestHeldRevision no later entry has a lower revision
 * @param barrierRevision the revision of the stream's latest barrier
 */
public record RevisionRange(long oldestHeldRevision, long barrierRevision) {

  /** Returns the range while rows of {@code revision} are still to come. */
  public RevisionRange includeRevision(long revision) {
    return new RevisionRange(Math.min(oldestHeldRevision, revision), barrierRevision);
  }
}
