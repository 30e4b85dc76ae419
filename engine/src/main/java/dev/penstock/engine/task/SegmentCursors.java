package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.engine.protocol.TaskHandover.CursorMark;
import dev.penstock.slice.CursorKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One segment's cursors on one partition, one in each input log. */
final class SegmentCursors {
  private final CursorKey key;
  private final List<RemoteCursor> cursors;

  SegmentCursors(CursorKey key, List<RemoteCursor> cursors) {
    this.key = key;
    this.cursors = cursors;
  }

  CursorKey getKey() {
    return key;
  }

  RemoteCursor getCursor(int inputIndex) {
    return cursors.get(inputIndex);
  }

  /** A task finishes a cursor only after the whole segment, so one finished cursor proves that. */
  boolean isAnyFinished() {
    return cursors.stream().anyMatch(RemoteCursor::isFinished);
  }

  boolean isEveryFinished() {
    return cursors.stream().allMatch(RemoteCursor::isFinished);
  }

  /** See {@link RemoteCursor#pollCommittedPosition}. */
  long pollCommittedPosition() {
    return cursors.stream().mapToLong(RemoteCursor::pollCommittedPosition).min().orElse(-1);
  }

  /** Advances each cursor to its mark, or finishes all if {@code marks} is null. */
  void commit(Mark @Nullable [] marks) {
    for (int i = 0; i < cursors.size(); i++) {
      if (marks == null) {
        cursors.get(i).finish();
      } else if (i < marks.length) {
        cursors.get(i).advance(marks[i]);
      }
    }
  }

  /**
   * Calls {@link RemoteCursor#deferAdvance} on each cursor, and returns whether any should advance.
   */
  boolean deferAdvance(Mark[] readMarks, long delayNanos, Runnable onLogFull) {
    boolean shouldAdvance = false;
    for (int i = 0; i < readMarks.length; i++) {
      shouldAdvance |= cursors.get(i).deferAdvance(readMarks[i], delayNanos, onLogFull);
    }
    return shouldAdvance;
  }

  void collectMarks(List<CursorMark> marks) {
    for (RemoteCursor cursor : cursors) {
      Mark mark = cursor.getMark();
      if (mark != null) {
        marks.add(new CursorMark(cursor.getLogId(), key, mark));
      }
    }
  }

  /**
   * Advances each cursor that its log has fenced to the previous task's mark. Returns false while
   * those marks are awaited.
   */
  boolean tryInheritMarks(IncomingMove move, Runnable wakeLane) {
    if (!move.awaitMarks(wakeLane)) {
      return false;
    }
    for (RemoteCursor cursor : cursors) {
      Mark committed = cursor.getMark();
      if (committed != null) {
        Mark inherited = move.takeMark(cursor.getLogId(), key);
        if (inherited != null && inherited.position() > committed.position()) {
          cursor.advance(inherited);
        }
      }
    }
    return true;
  }

  void close() {
    cursors.forEach(RemoteCursor::close);
  }
}
