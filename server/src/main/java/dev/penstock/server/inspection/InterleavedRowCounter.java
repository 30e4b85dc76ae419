package dev.penstock.server.inspection;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.server.response.HttpProblem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Attributes the rows of a junction's stream to segments. A cursor there also covers rows of other
 * segments, because held rows follow later barriers. Blocks; confined to one thread.
 */
final class InterleavedRowCounter {
  private final Inspector inspector;
  private final Map<Long, Long> endPositions;

  private final RecordRevisions scannedRows = new RecordRevisions();

  /** The cursors in the logs of which only the start has been read. */
  private final List<InputCursors.Cursor> longCursors = new ArrayList<>();

  private boolean isComplete = true;

  /** {@code cursors} are in streams of junctions, and count up to {@code endPositions}. */
  InterleavedRowCounter(
      Inspector inspector, List<InputCursors.Cursor> cursors, Map<Long, Long> endPositions) {
    this.inspector = inspector;
    this.endPositions = endPositions;
    cursors.stream()
        .filter(cursor -> cursor.backlog().recordCount() > 0)
        .collect(Collectors.groupingBy(InputCursors.Cursor::log))
        .forEach((log, logCursors) -> {
          try {
            if (!InputCursors.scanEntries(
                new LogReader(inspector, log), logCursors, this::addEntry)) {
              longCursors.addAll(logCursors);
            }
          } catch (HttpProblem _) {
            isComplete = false;
          }
        });
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Counts the rows that {@code cursor} covers and that do not belong to {@code segment}. */
  long countOtherRows(NodeFlows.Segment segment, Inspector.Backlog cursor) {
    long partitionId = cursor.cursor().partitionId();
    if (segment.closeRevision() != 0) {
      longCursors.stream()
          .filter(other ->
              other.getKey().partitionId() == partitionId && segment.containsCursor(other.getKey()))
          .forEach(other -> scanFromBarrier(other, segment.closeRevision()));
    }
    return scannedRows.countRecords(
        partitionId,
        cursor.nextRecordNumber(),
        cursor.endRecordNumber(),
        revision -> !segment.containsRevision(revision));
  }

  /** Counts the rows of {@code segment} in the junction's own log, from {@code firstNumber} on. */
  long countOwnRows(
      NodeFlows.Segment segment,
      long partitionId,
      LogReader reader,
      Inspector.EntryPage bounds,
      long firstNumber) {
    LogReader.Entry first =
        reader.searchStream(
            partitionId,
            bounds.startOffset(),
            bounds.endOffset(),
            entry -> entry.header().mark().nextRecordNumber() > firstNumber);
    if (first == null) {
      return 0;
    }
    if (segment.closeRevision() == 0
        && first.getOrigin().revision() >= segment.openRevision()
        && !first.header().mark().holdsRowsBefore(segment.openRevision())) {
      return bounds.head().nextRecordNumber() - firstNumber;
    }
    isComplete &=
        InputCursors.scanEntries(reader, first.getOffset(), bounds.endOffset(), this::addEntry);
    return scannedRows.countRecords(
        partitionId, firstNumber, Long.MAX_VALUE, segment::containsRevision);
  }

  private void scanFromBarrier(InputCursors.Cursor cursor, long revision) {
    LogReader reader = new LogReader(inspector, cursor.log());
    Inspector.CursorRange range = cursor.getRange();
    try {
      LogReader.Entry barrier =
          reader.searchStream(
              cursor.getKey().partitionId(),
              range.startOffset(),
              range.endOffset(),
              entry -> {
                RevisionRange revisions = entry.header().mark().revisions();
                return revisions != null && revisions.barrierRevision() >= revision;
              });
      isComplete &=
          barrier == null
              || InputCursors.scanEntries(
                  reader, barrier.getOffset(), range.endOffset(), this::addEntry);
    } catch (HttpProblem _) {
      isComplete = false;
    }
  }

  private void addEntry(LogReader.Entry entry) {
    long partitionId = entry.getOrigin().partitionId();
    Mark mark = entry.header().mark();
    if (mark.position() <= endPositions.getOrDefault(partitionId, Long.MAX_VALUE)) {
      scannedRows.addEntry(entry, 0);
    }
  }
}
