package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.feed.FeedBudget;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.feed.FeedReader;
import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.engine.program.Program;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.slice.Barrier;
import dev.penstock.slice.CursorKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one partition's stream from a segment's input logs, merged by position. */
final class InputMerger {
  /**
   * The order of positions, except for a barrier that {@link LostBarriers} has restored below its
   * original position. Of several copies of one barrier, the highest is closest to the original.
   */
  private static final Comparator<FeedEntry> ENTRY_ORDER =
      Comparator.comparingLong(InputMerger::getRevisionRank)
          .thenComparingLong(
              entry -> entry.getBarrier() == null ? entry.getPosition() : -entry.getPosition());

  private final TaskContext context;
  private final FeedBudget.Borrower borrower;
  private final long partitionId;
  private final Runnable wakeLane;

  private List<Long> logKeys = List.of();
  private List<Long> logIds = List.of();
  private List<@Nullable FeedReader> readers = List.of();

  /**
   * Everything up to this point has been processed, here or by an earlier generation. It can be
   * inside an entry.
   */
  private Mark passed = Mark.START;

  private boolean hasSkipped;

  InputMerger(
      TaskContext context, FeedBudget.Borrower borrower, long partitionId, Runnable wakeLane) {

    this.borrower = borrower;
    this.context = context;
    this.partitionId = partitionId;
    this.wakeLane = wakeLane;
  }

  /** Switches to a segment's logs. A log that the previous segment read needs no round trip. */
  SegmentCursors openSegment(CursorKey key, long generation, Program program) {
    List<Long> newLogIds = program.listInputLogIds(partitionId);
    List<@Nullable FeedReader> newReaders = new ArrayList<>();
    List<RemoteCursor> cursors = new ArrayList<>();
    // After a declared loss, a barrier has different positions in different logs.
    passed = Mark.START;
    for (long logId : newLogIds) {
      int index = logIds.indexOf(logId);
      FeedReader reader = index < 0 ? null : readers.set(index, null);
      LogLink link = context.links().getLink(logId);
      newReaders.add(reader);
      if (reader != null && reader.getMark().position() > passed.position()) {
        passed = reader.getMark();
      }
      cursors.add(
          reader == null
              ? RemoteCursor.open(link, key, generation, wakeLane)
              : RemoteCursor.adopt(link, key, generation, wakeLane));
    }
    close();
    logKeys = program.getInputLogKeys();
    logIds = newLogIds;
    readers = newReaders;
    hasSkipped = true;
    return new SegmentCursors(key, cursors);
  }

  /** Opens a reader for each cursor whose mark has arrived, and returns whether all have one. */
  boolean openReaders(SegmentCursors cursors) {
    for (int i = 0; i < readers.size(); i++) {
      Mark mark = cursors.getCursor(i).getMark();
      if (readers.get(i) == null && mark != null) {
        readers.set(
            i, context.feeds().openReader(logIds.get(i), partitionId, mark, borrower, wakeLane));
        if (mark.position() > passed.position()) {
          passed = mark;
        }
      }
    }
    return !readers.contains(null);
  }

  /**
   * Returns the next step, or null until every log has an entry beyond the last step.
   *
   * @param key the segment, unless its closing barrier has been passed
   */
  @Nullable Step peekStep(@Nullable CursorKey key) {
    @Nullable FeedEntry[] entries = new FeedEntry[readers.size()];
    boolean isComplete = true;
    for (int i = 0; i < entries.length; i++) {
      FeedReader reader = getReader(i);
      FeedEntry entry = reader.peek();
      while (entry != null
          && entry.getPosition() <= passed.position()
          && (key == null || entry.findClosingChange(key) == null)) {
        reader.advance(entry);
        entry = reader.peek();
        hasSkipped = true;
      }
      entries[i] = entry;
      isComplete &= entry != null;
    }
    if (!isComplete) {
      requestLargeEntries(entries);
    }
    FeedEntry first = isComplete ? findFirstEntry(entries) : null;
    if (first == null) {
      return null;
    }
    boolean hasDiscardedRows = false;
    long endNumber = first.getHeader().mark().nextRecordNumber();
    for (int i = 0; i < entries.length; i++) {
      // A later entry has records of this step if another log has divided them.
      FeedEntry entry = Objects.requireNonNull(entries[i]);
      hasDiscardedRows |= entry.marksGap();
      if (getRevisionRank(entry) != getRevisionRank(first)
          || (entry.getPosition() != first.getPosition()
              && (!entry.isDivisible()
                  || entry.getHeader().origin().firstRecordNumber() >= endNumber))) {
        entries[i] = null;
      }
    }
    boolean isStarted =
        first.isDivisible()
            && passed.nextRecordNumber() > first.getHeader().origin().firstRecordNumber()
            && first.getPosition() - passed.position() == endNumber - passed.nextRecordNumber();
    return new Step(
        logKeys,
        entries,
        isStarted ? first.getPart(passed.nextRecordNumber(), endNumber) : first,
        hasDiscardedRows);
  }

  /**
   * Borrows credit for the null {@code entries} once every log has its entry. A loan that waited
   * for another log would keep the task's other partitions from borrowing, and that log may await
   * them.
   */
  private void requestLargeEntries(@Nullable FeedEntry[] entries) {
    boolean isStepAnnounced = true;
    for (int i = 0; i < entries.length; i++) {
      isStepAnnounced &= entries[i] != null || getReader(i).isEntryAnnounced();
    }
    for (int i = 0; i < entries.length; i++) {
      // A reader below the position may only have to skip its entry, which needs no other log.
      if (entries[i] == null
          && (isStepAnnounced || getReader(i).getMark().position() < passed.position())) {
        getReader(i).requestLargeEntry();
      }
    }
  }

  /** Moves past {@code step}, and returns each log's mark. */
  Mark[] advance(Step step) {
    if (step.isPartial()) {
      return takeMarks();
    }

    passed = step.getEntry().getHeader().mark();
    for (int i = 0; i < readers.size(); i++) {
      FeedEntry entry = step.findEntry(i);
      if (entry != null && entry.getPosition() == passed.position()) {
        getReader(i).advance(entry);
      }
    }
    return takeMarks();
  }

  /** Returns whether a reader has passed an entry outside a step since the marks were taken. */
  boolean hasSkipped() {
    return hasSkipped;
  }

  Mark[] takeMarks() {
    hasSkipped = false;
    Mark[] marks = new Mark[readers.size()];
    Arrays.setAll(marks, i -> getReader(i).getMark());
    return marks;
  }

  /** Returns a position at or below that of the next step. */
  long getNextPosition() {
    return passed.position() + 1;
  }

  /** Returns the point after the last step. Its offset and byte count are those of any log. */
  Mark getPassedMark() {
    return passed;
  }

  /** Returns the mark in the log in which the stream starts, if that is an open input. */
  @Nullable Mark findPartitionLogMark() {
    int index = readers.isEmpty() ? -1 : logIds.indexOf(partitionId);
    FeedReader reader = index < 0 ? null : readers.get(index);
    return reader == null ? null : reader.getMark();
  }

  long getActiveRevision() {
    long revision = 0;
    for (FeedReader reader : readers) {
      revision = reader == null ? revision : Math.max(revision, reader.getActiveRevision());
    }
    return revision;
  }

  /**
   * Returns false if it has unread entries instead. Any one log suffices, because every log
   * upstream has an entry for each of the partition's. But any of them can be the full one that
   * delays held rows, also before it has the barrier that opens the segment.
   */
  boolean tryRequestHeartbeat(boolean releasesHeldRows) {
    int[] idleIndexes =
        IntStream.range(0, readers.size())
            .filter(i -> readers.get(i) == null ? releasesHeldRows : getReader(i).isCaughtUp())
            .toArray();
    int requestCount =
        releasesHeldRows || readers.isEmpty()
            ? idleIndexes.length
            : idleIndexes.length == readers.size() ? 1 : 0;
    for (int i = 0; i < requestCount; i++) {
      long logId = logIds.get(idleIndexes[i]);
      context
          .links()
          .getLink(logId)
          .send(new LogRequest.RequestHeartbeat(logId, partitionId, releasesHeldRows));
    }
    return requestCount > 0;
  }

  void requestPacing(long intervalNanos) {
    LogLink link = context.links().getLink(logIds.getFirst());
    link.send(new LogRequest.PaceEntries(link.getLogId(), partitionId, intervalNanos));
  }

  void markBlocked() {
    for (FeedReader reader : readers) {
      if (reader != null) {
        reader.markBlocked();
      }
    }
  }

  void releaseLoans() {
    for (FeedReader reader : readers) {
      if (reader != null) {
        reader.releaseLoan();
      }
    }
  }

  boolean hasGap() {
    for (FeedReader reader : readers) {
      if (reader != null && reader.hasGap()) {
        return true;
      }
    }
    return false;
  }

  void close() {
    for (FeedReader reader : readers) {
      if (reader != null) {
        reader.close();
      }
    }
    logKeys = List.of();
    readers = List.of();
  }

  private static @Nullable FeedEntry findFirstEntry(@Nullable FeedEntry[] entries) {
    FeedEntry first = null;
    for (FeedEntry entry : entries) {
      if (first == null || ENTRY_ORDER.compare(entry, first) < 0) {
        first = entry;
      }
    }
    return first;
  }

  /** Ranks a barrier above the records that precede it, and below those that follow it. */
  private static long getRevisionRank(FeedEntry entry) {
    Barrier barrier = entry.getBarrier();
    return barrier == null ? 2 * entry.getHeader().getStreamRevision() + 1 : 2 * barrier.revision();
  }

  private FeedReader getReader(int inputIndex) {
    return Objects.requireNonNull(readers.get(inputIndex));
  }
}
