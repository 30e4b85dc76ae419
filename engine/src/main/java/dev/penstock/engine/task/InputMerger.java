package dev.penstock.engine.task;

import dev.penstock.engine.entry.Mark;
import dev.penstock.engine.feed.FeedBudget;
import dev.penstock.engine.feed.FeedEntry;
import dev.penstock.engine.feed.FeedReader;
import dev.penstock.engine.link.LogLink;
import dev.penstock.engine.link.RemoteCursor;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one partition's stream from a segment's input logs, merged by position. */
final class InputMerger {
  private final TaskContext context;
  private final FeedBudget.Borrower borrower;
  private final long partitionId;
  private final Runnable wakeLane;
  private List<Long> logKeys = List.of();
  private List<@Nullable FeedReader> readers = List.of();

  /** Every entry up to this position has been processed, here or by an earlier generation. */
  private long position = -1;

  /** The record number that follows {@link #position}, which can be inside an entry. */
  private long nextRecordNumber;

  private boolean hasSkipped;

  InputMerger(
      TaskContext context, FeedBudget.Borrower borrower, long partitionId, Runnable wakeLane) {
    this.borrower = borrower;
    this.context = context;
    this.partitionId = partitionId;
    this.wakeLane = wakeLane;
  }

  /** Switches to a segment's logs. A log that the previous segment read needs no round trip. */
  SegmentCursors openSegment(CursorKey key, long generation, List<Long> newLogKeys) {
    List<@Nullable FeedReader> newReaders = new ArrayList<>();
    List<RemoteCursor> cursors = new ArrayList<>();
    for (long logKey : newLogKeys) {
      int index = logKeys.indexOf(logKey);
      FeedReader reader = index < 0 ? null : readers.set(index, null);
      LogLink link = context.links().getLink(getLogId(logKey));
      newReaders.add(reader);
      cursors.add(
          reader == null
              ? RemoteCursor.open(link, key, generation, wakeLane)
              : RemoteCursor.adopt(link, key, generation, wakeLane));
    }
    close();
    logKeys = newLogKeys;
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
            i,
            context
                .feeds()
                .openReader(getLogId(logKeys.get(i)), partitionId, mark, borrower, wakeLane));
        if (mark.position() > position) {
          setPosition(mark);
        }
      }
    }
    return !readers.contains(null);
  }

  /** Returns the next step, or null until every log has an entry beyond the last step. */
  @Nullable Step peekStep() {
    @Nullable FeedEntry[] entries = new FeedEntry[readers.size()];
    FeedEntry first = null;
    boolean isComplete = true;
    for (int i = 0; i < entries.length; i++) {
      FeedReader reader = getReader(i);
      FeedEntry entry = reader.peek();
      for (; entry != null && entry.getPosition() <= position; entry = reader.peek()) {
        reader.advance(entry);
        hasSkipped = true;
      }
      entries[i] = entry;
      isComplete &= entry != null;
      if (entry != null && (first == null || entry.getPosition() < first.getPosition())) {
        first = entry;
      }
    }
    if (!isComplete || first == null) {
      return null;
    }
    long endNumber = first.getHeader().mark().nextRecordNumber();
    for (int i = 0; i < entries.length; i++) {
      // A later entry has records of this step if another log has divided them.
      FeedEntry entry = Objects.requireNonNull(entries[i]);
      if (entry.getPosition() != first.getPosition()
          && (!entry.isDivisible()
              || entry.getHeader().origin().firstRecordNumber() >= endNumber)) {
        entries[i] = null;
      }
    }
    boolean isStarted =
        first.isDivisible()
            && nextRecordNumber > first.getHeader().origin().firstRecordNumber()
            && first.getPosition() - position == endNumber - nextRecordNumber;
    return new Step(
        logKeys, entries, isStarted ? first.getPart(nextRecordNumber, endNumber) : first, position);
  }

  /** Moves past {@code step}, and returns each log's mark. */
  Mark[] advance(Step step) {
    if (step.isPartial()) {
      return takeMarks();
    }
    setPosition(step.getEntry().getHeader().mark());
    for (int i = 0; i < readers.size(); i++) {
      FeedEntry entry = step.findEntry(i);
      if (entry != null && entry.getPosition() == position) {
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
    return position + 1;
  }

  long getActiveRevision() {
    long revision = 0;
    for (FeedReader reader : readers) {
      revision = reader == null ? revision : Math.max(revision, reader.getActiveRevision());
    }
    return revision;
  }

  boolean isCaughtUp() {
    return readers.stream().allMatch(reader -> reader != null && reader.isCaughtUp());
  }

  /** Any one log suffices, because every log upstream has an entry for each of the partition's. */
  void requestHeartbeat() {
    long logId = getLogId(logKeys.getFirst());
    context.links().getLink(logId).send(new LogRequest.RequestHeartbeat(logId, partitionId));
  }

  void markBlocked() {
    for (FeedReader reader : readers) {
      if (reader != null) {
        reader.markBlocked();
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

  long getLogId(long logKey) {
    return logKey == FlowNode.getNodeKey(partitionId) ? partitionId : logKey;
  }

  /** Closes the readers and forgets the position. */
  void reset() {
    close();
    position = -1;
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

  private void setPosition(Mark mark) {
    position = mark.position();
    nextRecordNumber = mark.nextRecordNumber();
  }

  private FeedReader getReader(int inputIndex) {
    return Objects.requireNonNull(readers.get(inputIndex));
  }
}
