package dev.penstock.engine.owner;

import dev.penstock.engine.api.Inspector;
import dev.penstock.slice.CursorKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;

/**
 * Bounds a log's status. A stalled flow has a cursor for each change upstream, and those that it
 * has not started are reported as one.
 */
final class BacklogMerger {
  /** The first cursors of each flow are always reported separately. */
  private static final int SEPARATE_CURSOR_COUNT = 16;

  private BacklogMerger() {}

  /**
   * Merges {@code cursors}, which are in table order, except across one of {@code splitRevisions}.
   */
  static List<Inspector.Backlog> mergeCursors(
      List<Inspector.Backlog> cursors, NavigableSet<Long> splitRevisions) {
    List<Inspector.Backlog> merged = new ArrayList<>();
    int flowStart = 0;
    for (Inspector.Backlog cursor : cursors) {
      if (!merged.isEmpty() && !isSameFlow(merged.getLast().cursor(), cursor.cursor())) {
        flowStart = merged.size();
      }
      boolean isMerged =
          merged.size() - flowStart > SEPARATE_CURSOR_COUNT
              && canMerge(merged.getLast(), cursor, splitRevisions);
      merged.add(isMerged ? mergePair(merged.removeLast(), cursor) : cursor);
    }
    return merged;
  }

  private static boolean isSameFlow(CursorKey first, CursorKey second) {
    return first.nodeKey() == second.nodeKey() && first.partitionId() == second.partitionId();
  }

  /** The result must have no finished record inside it, and start with its first record. */
  private static boolean canMerge(
      Inspector.Backlog first, Inspector.Backlog second, NavigableSet<Long> splitRevisions) {
    Long splitRevision = splitRevisions.higher(first.cursor().openRevision());
    return (splitRevision == null || splitRevision > second.cursor().openRevision())
        && (first.recordCount() > 0 || second.recordCount() == 0)
        && first.endRecordNumber() == second.nextRecordNumber()
        && getRange(first).endOffset() >= getRange(second).startOffset()
        && getRange(first).generation() == getRange(second).generation();
  }

  private static Inspector.Backlog mergePair(Inspector.Backlog first, Inspector.Backlog second) {
    Inspector.CursorRange range = getRange(first);
    return new Inspector.Backlog(
        first.cursor(),
        first.recordCount() + second.recordCount(),
        first.sizeBytes() + second.sizeBytes(),
        Math.max(first.ageNanos(), second.ageNanos()),
        first.nextRecordNumber(),
        second.endRecordNumber(),
        new Inspector.CursorRange(
            range.startOffset(),
            getRange(second).endOffset(),
            range.generation(),
            range.position()));
  }

  private static Inspector.CursorRange getRange(Inspector.Backlog cursor) {
    return Objects.requireNonNull(cursor.range());
  }
}
