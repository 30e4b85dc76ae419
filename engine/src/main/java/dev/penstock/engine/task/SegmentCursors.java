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
  private final List<Long> logIds;
  private final List<RemoteCursor> cursors;

  SegmentCursors(CursorKey key, List<Long> logIds, List<RemoteCursor> cursors) {
    this.logIds = logIds;
    this.key = key;
    this.cursors = cursors;
  }

  CursorKey getKey() {
    return key;
  }

  RemoteCursor getCursor(int inputIndex) {
    return cursors.get(inputIndex);
  }

  void setHistoryOwner(RemoteCursor.HistoryOwner owner) {
    cursors.forEach(cursor -> cursor.setHistoryOwner(owner));
  }

  /** A task finishes a cursor only after the whole segment, so one finished cursor proves that. */
  boolean isAnyFinished() {
    return cursors.stream().anyMatch(RemoteCursor::isFinished);
  }

  boolean isEveryFinished() {
    return cursors.stream().allMatch(RemoteCursor::isFinished);
  }

  /** Advances each cursor to its mark, or finishes all if {@code marks} is null. */
  void commit(Mark @Nullable [] marks) {
    for (int i = 0; i < cursors.size(); i++) {
      if (marks == null) {
        cursors.get(i).finish();
      } else {
        cursors.get(i).advance(marks[i]);
      }
    }
  }

  void collectMarks(List<CursorMark> marks) {
    for (int i = 0; i < cursors.size(); i++) {
      Mark mark = cursors.get(i).getMark();
      if (mark != null) {
        marks.add(new CursorMark(logIds.get(i), key, mark));
      }
    }
  }

  /** Advances each cursor whose log has answered with a mark before the inherited one. */
  void skipTo(InheritedMarks inherited) {
    for (int i = 0; i < cursors.size(); i++) {
      Mark committed = cursors.get(i).getMark();
      Mark mark = inherited.findMark(logIds.get(i), key);
      if (committed != null && mark != null && mark.position() > committed.position()) {
        cursors.get(i).advance(mark);
      }
    }
  }

  void close() {
    cursors.forEach(RemoteCursor::close);
  }
}
