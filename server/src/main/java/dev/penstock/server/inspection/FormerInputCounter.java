package dev.penstock.server.inspection;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.server.response.HttpProblem;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Counts the records of deleted or disconnected ingestors that wait in the logs of other nodes.
 * Their partitions may no longer exist, so only those logs' entries show their revisions. Blocks;
 * confined to one thread.
 */
final class FormerInputCounter {
  private final RecordRevisions revisions = new RecordRevisions();

  private boolean isComplete;

  FormerInputCounter(Inspector inspector, List<InputCursors.Cursor> cursors) {
    isComplete = cursors.stream().allMatch(cursor -> cursor.backlog().range() != null);
    cursors.stream()
        .filter(cursor -> cursor.backlog().range() != null)
        .collect(Collectors.groupingBy(InputCursors.Cursor::log))
        .forEach((log, logCursors) -> {
          try {
            isComplete &=
                InputCursors.scanEntries(
                    new LogReader(inspector, log),
                    logCursors,
                    entry -> addEntry(logCursors, entry));
          } catch (HttpProblem _) {
            isComplete = false;
          }
        });
  }

  /** Returns false if the counts are only lower bounds. */
  boolean isComplete() {
    return isComplete;
  }

  /** Counts a partition's waiting records in {@code segment}, from {@code firstNumber} on. */
  long countRecords(NodeFlows.Segment segment, long partitionId, long firstNumber) {
    return revisions.countRecords(
        partitionId, firstNumber, Long.MAX_VALUE, segment::containsRevision);
  }

  private void addEntry(List<InputCursors.Cursor> cursors, LogReader.Entry entry) {
    for (InputCursors.Cursor cursor : cursors) {
      if (cursor.containsEntry(entry)) {
        revisions.addEntry(entry, cursor.backlog().nextRecordNumber());
      }
    }
  }
}
