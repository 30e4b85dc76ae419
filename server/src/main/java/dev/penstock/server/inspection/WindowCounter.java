package dev.penstock.server.inspection;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.operator.Junction;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Counts the windows that a release before 0.4.0 has left in a backlog at positions without a
 * record, so that only their entries show them. Blocks; confined to one thread.
 */
final class WindowCounter {
  private final Inspector inspector;

  /** By log id, for each cursor that has windows. */
  private final Map<CursorKey, Map<Long, Long>> countsByCursor = new HashMap<>();

  private boolean isComplete = true;

  /** Counts each partition's entries up to its element of {@code endPositions}. */
  WindowCounter(
      Inspector inspector, List<InputCursors.Cursor> cursors, Map<Long, Long> endPositions) {
    this.inspector = inspector;
    cursors.stream()
        .filter(cursor ->
            cursor.log().logId() != cursor.getKey().partitionId()
                && cursor.backlog().sizeBytes() > 0
                && cursor.backlog().range() != null)
        .collect(Collectors.groupingBy(InputCursors.Cursor::log))
        .forEach((log, logCursors) -> {
          try {
            scanLog(log, logCursors, endPositions);
          } catch (HttpProblem _) {
            isComplete = false;
          }
        });
  }

  /** Returns false if the counts are only lower bounds. */
  boolean isComplete() {
    return isComplete;
  }

  /** A window that arrives through several logs counts once. */
  long countWindows(NodeFlows.Segment segment) {
    return countsByCursor.entrySet().stream()
        .filter(entry -> segment.containsCursor(entry.getKey()))
        .mapToLong(entry -> Collections.max(entry.getValue().values()))
        .sum();
  }

  private void scanLog(
      SliceItem.Location log, List<InputCursors.Cursor> cursors, Map<Long, Long> endPositions) {
    LogReader reader = new LogReader(inspector, log);
    boolean isScanned =
        InputCursors.scanEntries(
            reader,
            cursors,
            entry -> {
              if (entry.getRecordCount() == 0
                  && entry.header().mark().position()
                      <= endPositions.getOrDefault(
                          entry.getOrigin().partitionId(), Long.MAX_VALUE)) {
                for (Junction.Output output : reader.decodeRecords(entry)) {
                  addWindows(cursors, entry, output.records().getRowCount());
                }
              }
            });
    if (!isScanned) {
      // A long backlog of records without any window is that of a junction that has none.
      isComplete &=
          countsByCursor.isEmpty()
              && cursors.stream().anyMatch(cursor -> cursor.backlog().recordCount() > 0);
    }
  }

  private void addWindows(List<InputCursors.Cursor> cursors, LogReader.Entry entry, long rowCount) {
    for (InputCursors.Cursor cursor : cursors) {
      if (cursor.containsEntry(entry)) {
        countsByCursor
            .computeIfAbsent(cursor.getKey(), _ -> new HashMap<>())
            .merge(cursor.log().logId(), rowCount, Long::sum);
      }
    }
  }
}
