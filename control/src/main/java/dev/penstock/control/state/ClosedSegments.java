package dev.penstock.control.state;

import java.util.Collections;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The opening revisions of one flow's closed segments that have one destination. */
public final class ClosedSegments {
  private final NavigableSet<Long> revisions = new TreeSet<>();
  private final NavigableSet<Long> predecessorRevisions = new TreeSet<>();
  private final NavigableSet<Long> departureRevisions = new TreeSet<>();

  public NavigableSet<Long> getRevisions() {
    return Collections.unmodifiableNavigableSet(revisions);
  }

  /** Returns those after which the flow has changed its selection or ever left the destination. */
  NavigableSet<Long> getPredecessorRevisions() {
    return Collections.unmodifiableNavigableSet(predecessorRevisions);
  }

  /** Returns those after which the flow has left the destination. */
  NavigableSet<Long> getDepartureRevisions() {
    return Collections.unmodifiableNavigableSet(departureRevisions);
  }

  void addSegment(Long openRevision, boolean isPredecessor, boolean hasLeft) {
    revisions.add(openRevision);
    if (isPredecessor) {
      predecessorRevisions.add(openRevision);
    }
    if (hasLeft) {
      departureRevisions.add(openRevision);
    }
  }

  void removeSegment(Long openRevision) {
    revisions.remove(openRevision);
    predecessorRevisions.remove(openRevision);
    departureRevisions.remove(openRevision);
  }
}
