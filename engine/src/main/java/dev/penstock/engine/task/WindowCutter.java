package dev.penstock.engine.task;

import dev.penstock.engine.entry.StateUpdate.WindowCut;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.operator.Junction;
import dev.penstock.operator.WindowOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of windows that were emitted together, where only one of a lane's input logs has
 * divided them. A step with such a part also takes the windows that precede it in the other logs.
 */
final class WindowCutter {
  /**
   * The rows {@code [startRows[i], endRows[i])} that a step takes of the next entry of input log i.
   *
   * @param cuts the entries that remain partly read after the step
   */
  record Selection(int[] startRows, int[] endRows, List<WindowCut> cuts) {}

  private final TaskOutput output;
  private final long partitionId;
  private List<WindowCut> passedCuts = List.of();

  /** Fixed for each step, so that all of its evaluations have the same rows. */
  private @Nullable Boolean isEnabled;

  WindowCutter(TaskOutput output, long partitionId) {
    this.output = output;
    this.partitionId = partitionId;
  }

  /**
   * Returns null if the step of {@code first} takes no part of any of the logs' next {@code
   * entries}.
   */
  @Nullable Selection selectRows(
      List<Long> logKeys, @Nullable FeedEntry[] entries, FeedEntry first) {
    if (entries.length == 1 || first.getRecordCount() != 0) {
      return null;
    }
    isEnabled = isEnabled == null ? output.cutsWindows() : isEnabled;
    long position = first.getPosition();
    // The output's own cuts tell which rows a processed step has had.
    boolean mayCut = isEnabled && position > output.getProcessedMark(partitionId).position();
    Selection selection =
        new Selection(new int[entries.length], new int[entries.length], new ArrayList<>());
    boolean isCut = false;
    for (int i = 0; i < entries.length; i++) {
      FeedEntry entry = Objects.requireNonNull(entries[i]);
      int startRow = countPassedRows(logKeys.get(i), entry.getPosition());
      int endRow = startRow;
      if (entry.getPosition() == position) {
        Junction.Output rows = entry.getRecords();
        endRow = rows == null ? 0 : rows.records().getRowCount();
      } else if (mayCut) {
        endRow = Math.max(startRow, countPrecedingRows(entry, entries, position));
      }
      if (entry.getPosition() != position && endRow > 0) {
        selection.cuts.add(new WindowCut(logKeys.get(i), entry.getPosition(), endRow));
      }
      selection.startRows[i] = startRow;
      selection.endRows[i] = endRow;
      isCut |= startRow > 0;
    }
    return isCut || !selection.cuts.isEmpty() ? selection : null;
  }

  /** Starts the next step after {@code cuts}. */
  void setPassedCuts(List<WindowCut> cuts) {
    passedCuts = cuts;
    isEnabled = null;
  }

  private int countPassedRows(long logKey, long position) {
    return Stream.concat(passedCuts.stream(), output.getWindowCuts(partitionId).stream())
        .filter(cut -> cut.logKey() == logKey && cut.position() == position)
        .mapToInt(WindowCut::rowCount)
        .max()
        .orElse(0);
  }

  private static int countPrecedingRows(
      FeedEntry later, @Nullable FeedEntry[] entries, long position) {
    if (later.getRecordCount() != 0
        || WindowPositions.getBasePosition(later.getPosition())
            != WindowPositions.getBasePosition(position)
        || later.getHeader().previousPosition() >= position) {
      return 0;
    }
    Junction.Output rows = later.getRecords();
    int count = 0;
    for (FeedEntry entry : entries) {
      Junction.Output part =
          entry != null && entry.getPosition() == position ? entry.getRecords() : null;
      if (rows != null && part != null) {
        count = Math.max(count, WindowOrder.countRowsUntil(rows.records(), part.records()));
      }
    }
    return count;
  }
}
