package dev.penstock.engine.partition;

import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * The answers that add no records to a partition, but hold only once its entries have committed.
 * While the log has no quorum, the retries of one request share one slot: the newest attempt
 * replaces the one before it. Used only on the event loop.
 */
final class PendingAnswers {
  static final int MAX_ANSWER_COUNT = 4096;

  private static final AppendResult REPLACED =
      new AppendResult.Refused(
          Reason.INTERRUPTED, "A later attempt of the request waits for the commit", -1);
  private static final AppendResult FULL =
      new AppendResult.Refused(
          Reason.BACKPRESSURE, "Too many requests wait for the partition's replicas", -1);

  private record Key(String producerId, long sequence, long contentHash) {}

  private record Answer(long endOffset, Consumer<AppendResult> callback, AppendResult result) {}

  private final EventLoop loop;
  private final LogWriter writer;

  /** In the order of their end offsets. */
  private final LinkedHashMap<Key, Answer> answers = new LinkedHashMap<>();

  private boolean isWaiting;

  PendingAnswers(EventLoop loop, LogWriter writer) {
    this.loop = loop;
    this.writer = writer;
  }

  /** Passes {@code result} once everything appended so far has committed. */
  void respondAfterCommit(
      AppendRequest request, Consumer<AppendResult> callback, AppendResult result) {
    Key key = new Key(request.producerId(), request.sequence(), request.contentHash());
    Answer replaced = answers.remove(key);
    if (replaced != null) {
      loop.execute(() -> replaced.callback().accept(REPLACED));
    } else if (answers.size() >= MAX_ANSWER_COUNT) {
      callback.accept(FULL);
      return;
    }
    answers.put(key, new Answer(writer.getLog().getEndOffset(), callback, result));
    waitForCommit();
  }

  /** Removes the answers, and returns their callbacks. */
  List<Consumer<AppendResult>> takeCallbacks() {
    List<Consumer<AppendResult>> callbacks =
        answers.values().stream().map(Answer::callback).toList();
    answers.clear();
    return callbacks;
  }

  private void waitForCommit() {
    if (!isWaiting && !answers.isEmpty()) {
      isWaiting = true;
      writer.runAfterCommit(this::sendCommitted);
    }
  }

  private void sendCommitted() {
    List<Answer> committed = new ArrayList<>();
    while (!answers.isEmpty()
        && answers.firstEntry().getValue().endOffset() <= writer.getLog().getCommitOffset()) {
      committed.add(answers.pollFirstEntry().getValue());
    }
    isWaiting = false;
    committed.forEach(answer -> answer.callback().accept(answer.result()));
    waitForCommit();
  }
}
