package dev.penstock.server.inspection;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.RevisionRange;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * The cursors of all nodes in one node's input logs at one time. Blocks; confined to one thread.
 */
public final class InputCursors {
  private static final int MAX_SCAN_PAGE_COUNT = 64;

  /** One cursor, and the log that holds it. */
  public record Cursor(SliceItem.Location log, Inspector.Backlog backlog) {
    public CursorKey getKey() {
      return backlog.cursor();
    }

    /** The cursor must have a range. */
    Inspector.CursorRange getRange() {
      return Objects.requireNonNull(backlog.range());
    }

    boolean containsEntry(LogReader.Entry entry) {
      return getKey().partitionId() == entry.getOrigin().partitionId()
          && entry.getOffset() >= getRange().startOffset()
          && entry.getOffset() < getRange().endOffset();
    }
  }

  private final Inspector inspector;
  private final List<Cursor> cursors = new ArrayList<>();
  private boolean isComplete = true;

  public InputCursors(Inspector inspector, NodeFlows flows) {
    this(
        inspector,
        flows,
        new ClusterSample(
            inspector,
            flows.inputLogs().stream().map(SliceItem.Location::primary),
            flows.segments()));
  }

  public InputCursors(Inspector inspector, NodeFlows flows, ClusterSample sample) {
    this.inspector = inspector;
    for (SliceItem.Location location : flows.inputLogs()) {
      Inspector.LogUsage log = sample.findLog(location.primary(), location.logId());
      if (log == null) {
        isComplete = false;
      } else {
        log.backlogs().forEach(backlog -> cursors.add(new Cursor(location, backlog)));
      }
    }
  }

  /**
   * Passes {@code visitor} the entries from the first to the last range of one log's {@code
   * cursors}. Returns false if they are too many, so that it has stopped early.
   */
  static boolean scanEntries(
      LogReader reader, List<Cursor> cursors, Consumer<LogReader.Entry> visitor) {
    long offset =
        cursors.stream().mapToLong(cursor -> cursor.getRange().startOffset()).min().orElseThrow();
    long endOffset =
        cursors.stream().mapToLong(cursor -> cursor.getRange().endOffset()).max().orElseThrow();
    return scanEntries(reader, offset, endOffset, visitor);
  }

  /** As the other {@code scanEntries}, for the entries from {@code offset} to {@code endOffset}. */
  static boolean scanEntries(
      LogReader reader, long offset, long endOffset, Consumer<LogReader.Entry> visitor) {
    for (int pageCount = 0; offset < endOffset && pageCount < MAX_SCAN_PAGE_COUNT; pageCount++) {
      Inspector.EntryPage page = reader.readPage(offset);
      LogReader.getEntries(page).forEach(visitor);
      offset = page.nextOffset() > offset ? page.nextOffset() : endOffset;
    }
    return offset >= endOffset;
  }

  /** Returns, by partition id, the position up to which the nodes have finished every entry. */
  public Map<Long, Long> findStartPositions(Set<Long> nodeKeys) {
    if (!isComplete) {
      throw new HttpProblem(
          503, "An input log did not answer, so nothing was done; repeat the command");
    }
    Map<Long, Long> positions = new TreeMap<>();
    for (Cursor cursor : listCursors(nodeKeys)) {
      positions.merge(
          cursor.getKey().partitionId(),
          Objects.requireNonNull(cursor.backlog().range()).position(),
          Math::min);
    }
    return positions;
  }

  /** Returns whether every input log has answered. */
  public boolean isComplete() {
    return isComplete;
  }

  public List<Cursor> listCursors(Set<Long> nodeKeys) {
    return cursors.stream().filter(cursor -> nodeKeys.contains(cursor.getKey().nodeKey())).toList();
  }

  /** Returns a lower bound of the revisions of the records that the nodes have not finished. */
  public long findFirstRevision(Set<Long> nodeKeys) {
    Map<List<Long>, Cursor> slowestByStream = new HashMap<>();
    for (Cursor cursor : listCursors(nodeKeys)) {
      if (cursor.backlog().recordCount() > 0) {
        slowestByStream.merge(
            List.of(cursor.log().logId(), cursor.getKey().partitionId()),
            cursor,
            BinaryOperator.minBy(
                Comparator.comparingLong(other -> other.backlog().nextRecordNumber())));
      }
    }
    return isComplete
        ? slowestByStream.values().stream().mapToLong(this::readRevision).min().orElse(0)
        : 0;
  }

  private long readRevision(Cursor cursor) {
    Inspector.CursorRange range = cursor.backlog().range();
    if (range == null) {
      return 0;
    }
    long revision = 0;
    for (LogReader.Entry entry :
        LogReader.getEntries(
            new LogReader(inspector, cursor.log()).readPage(range.startOffset()))) {
      if (entry.getOrigin().partitionId() == cursor.getKey().partitionId()) {
        revision = entry.getOrigin().revision();
        RevisionRange revisions = entry.header().mark().revisions();
        if (revisions != null) {
          return Math.min(revision, revisions.oldestHeldRevision());
        }
        // Only a node's log has windows, which belong to none of the ingestor's records.
        if (entry.getRecordCount() > 0 || cursor.log().logId() != cursor.getKey().partitionId()) {
          break;
        }
      }
    }
    return revision;
  }
}
