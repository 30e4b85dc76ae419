package dev.penstock.engine.owner;

import dev.penstock.core.data.RecordFailure;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.EntryFormat;
import dev.penstock.engine.entry.StateUpdate;
import dev.penstock.engine.protocol.LogRequest;
import dev.penstock.engine.state.LogState;
import dev.penstock.operator.FailedRecords;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Appends to and reads from a serving dead-letter log. */
public final class DeadLetterStore {
  /** Beyond this size of its dead letters, a node waits instead of adding more. */
  private static final long MAX_BYTES_PER_NODE = 1L << 30;

  private static final int MAX_PAGE_LETTER_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int READ_BYTES = 256 << 10;

  private final EventLoop loop;
  private final LogWriter writer;

  DeadLetterStore(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
  }

  /** Returns the approximate encoded size of {@code failures}. */
  public static long estimateSizeBytes(List<RecordFailure> failures) {
    return FailedRecords.estimateSizeBytes(failures);
  }

  /** Passes true once the letters are durable, or false if a limit refuses them. */
  void appendLetters(LogRequest.AppendLetters request, Consumer<Boolean> callback) {
    LogState state = writer.getState();
    StateUpdate.LetterRange range = state.findLetterRange(request.nodeId());
    if (writer.getLog().isFull() || (range != null && range.sizeBytes() > MAX_BYTES_PER_NODE)) {
      callback.accept(false);
      return;
    }
    List<StateUpdate> updates = new ArrayList<>();
    List<RecordFailure> failures = new ArrayList<>();
    for (LogRequest.LetterGroup group : request.groups()) {
      if (group.position() < 0) {
        failures.addAll(group.failures());
      } else if (group.position()
          > state.getWriterPosition(request.writerId(), group.partitionId())) {
        int endIndex = group.firstIndex() + group.failures().size();
        int writtenCount =
            state.getWrittenLetterCount(request.writerId(), group.partitionId(), group.position());
        group.failures().stream()
            .skip(Math.max(0, writtenCount - group.firstIndex()))
            .forEach(failures::add);
        updates.add(
            group.isLast()
                ? new StateUpdate.WriterPosition(
                    request.writerId(), group.partitionId(), group.position())
                : new StateUpdate.WriterProgress(
                    request.writerId(),
                    group.partitionId(),
                    group.position(),
                    Math.max(writtenCount, endIndex)));
      }
    }
    if (!failures.isEmpty()) {
      long offset = writer.getLog().getEndOffset();
      long sizeBytes = estimateSizeBytes(failures) + (range == null ? 0 : range.sizeBytes());
      updates.add(new StateUpdate.Letters(request.nodeId(), failures));
      updates.add(
          new StateUpdate.LetterRange(
              request.nodeId(),
              range == null ? offset : range.startOffset(),
              offset + 1,
              sizeBytes));
      writer.appendUpdates(updates, false);
    }
    writer.runAfterCommit(() -> callback.accept(true));
  }

  /** Removes a node's letters below {@code endOffset}. The size of the rest is an estimate. */
  public void purgeLetters(String nodeId, long endOffset, Runnable onDurable) {
    StateUpdate.LetterRange range = writer.getState().findLetterRange(nodeId);
    if (range != null && endOffset > range.startOffset()) {
      long startOffset = Math.min(endOffset, range.endOffset());
      double keptShare =
          (double) (range.endOffset() - startOffset) / (range.endOffset() - range.startOffset());
      writer.appendUpdates(
          List.of(
              new StateUpdate.LetterRange(
                  nodeId, startOffset, range.endOffset(), (long) (range.sizeBytes() * keptShare))),
          true);
    }
    writer.runAfterCommit(onDurable);
  }

  /** Reads a page of a node's committed letters. The page is empty only at their end. */
  public void readLetters(String nodeId, long offset, Consumer<Inspector.DeadLetterPage> callback) {
    StateUpdate.LetterRange range = writer.getState().findLetterRange(nodeId);
    if (range == null) {
      callback.accept(new Inspector.DeadLetterPage(List.of(), offset));
      return;
    }
    long endOffset = Math.min(range.endOffset(), writer.getLog().getCommitOffset());
    scanLetters(
        nodeId, Math.max(offset, range.startOffset()), endOffset, new ArrayList<>(), callback);
  }

  private void scanLetters(
      String nodeId,
      long offset,
      long endOffset,
      List<RecordFailure> letters,
      Consumer<Inspector.DeadLetterPage> callback) {
    if (offset >= endOffset
        || letters.size() >= MAX_PAGE_LETTER_COUNT
        || estimateSizeBytes(letters) >= MAX_PAGE_BYTES) {
      callback.accept(new Inspector.DeadLetterPage(letters, offset));
      return;
    }
    writer
        .getLog()
        .read(
            offset,
            READ_BYTES,
            payloads -> {
              for (byte[] payload : payloads) {
                for (StateUpdate update : EntryFormat.readUpdates(payload)) {
                  if (update instanceof StateUpdate.Letters found
                      && found.nodeId().equals(nodeId)) {
                    letters.addAll(found.failures());
                  }
                }
              }
              long scanEnd = payloads.isEmpty() ? offset : endOffset;
              loop.execute(
                  () -> scanLetters(nodeId, offset + payloads.size(), scanEnd, letters, callback));
            });
  }
}
