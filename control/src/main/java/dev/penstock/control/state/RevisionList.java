package dev.penstock.control.state;

import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import org.agrona.collections.LongArrayList;

/** Distinct revisions in ascending order, at 8 bytes each. Read-only outside this package. */
public final class RevisionList extends AbstractList<Long> implements RandomAccess {
  private final LongArrayList revisions = new LongArrayList();

  @Override
  public Long get(int index) {
    return revisions.getLong(index);
  }

  @Override
  public int size() {
    return revisions.size();
  }

  /** Returns a view of those below {@code revision}, which is valid until the next update. */
  public List<Long> listBefore(long revision) {
    return subList(0, countBefore(revision));
  }

  /** Returns a view of those above {@code revision}, which is valid until the next update. */
  public List<Long> listAfter(long revision) {
    return subList(countBefore(revision + 1), size());
  }

  void addRevision(long revision) {
    int index = Collections.binarySearch(this, revision);
    if (index < 0) {
      revisions.addLong(-index - 1, revision);
    }
  }

  void removeRevision(long revision) {
    int index = Collections.binarySearch(this, revision);
    if (index >= 0) {
      revisions.removeAt(index);
    }
  }

  private int countBefore(long revision) {
    int index = Collections.binarySearch(this, revision);
    return index < 0 ? -index - 1 : index;
  }
}
