package dev.penstock.control.state;

/** The opening revisions of one flow's closed segments that have one destination. */
public final class ClosedSegments {
  private final RevisionList revisions = new RevisionList();
  private final RevisionList predecessorRevisions = new RevisionList();
  private final RevisionList departureRevisions = new RevisionList();

  public RevisionList getRevisions() {
    return revisions;
  }

  /** Returns those after which the flow has changed its selection or ever left the destination. */
  RevisionList getPredecessorRevisions() {
    return predecessorRevisions;
  }

  /** Returns those after which the flow has left the destination. */
  RevisionList getDepartureRevisions() {
    return departureRevisions;
  }

  void addSegment(long openRevision, boolean isPredecessor, boolean hasLeft) {
    revisions.addRevision(openRevision);
    if (isPredecessor) {
      predecessorRevisions.addRevision(openRevision);
    }
    if (hasLeft) {
      departureRevisions.addRevision(openRevision);
    }
  }

  void removeSegment(long openRevision) {
    revisions.removeRevision(openRevision);
    predecessorRevisions.removeRevision(openRevision);
    departureRevisions.removeRevision(openRevision);
  }
}
