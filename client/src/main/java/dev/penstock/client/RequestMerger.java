package dev.penstock.client;

import dev.penstock.client.PartitionSenders.Submission;
import dev.penstock.client.protocol.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Queues the submissions of one partition that have no sequence yet, and merges consecutive small
 * ones, so that a busy partition gets fewer and larger requests. Nothing follows a merged request
 * before its answer. If it fails, its parts are therefore sent again in order, and each gets the
 * outcome that it would have had alone. Confined to the producer's I/O thread.
 */
final class RequestMerger {
  private static final int MAX_PART_BYTES = 16 << 10;
  private static final int MAX_MERGED_BYTES = 512 << 10;

  private final ArrayDeque<Submission> queue = new ArrayDeque<>(2);

  /** The parts of the merged request that has no answer yet. */
  private List<Submission> unansweredParts = List.of();

  /** How many submissions at the head of {@link #queue} have been in a failed merged request. */
  private int unmergeableCount;

  void addSubmission(Submission submission) {
    queue.add(submission);
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /**
   * Returns the next submission to send, or null if there is none or it must wait.
   *
   * @param isBusy whether small submissions wait for further ones
   */
  @Nullable Submission pollSubmission(boolean isBusy) {
    if (queue.isEmpty() || !unansweredParts.isEmpty()) {
      return null;
    }
    EncodedRequest first = queue.getFirst().request();
    // A large request waits for no answer, and neither do the small ones before it.
    if (unmergeableCount > 0
        || !canMerge(first, first)
        || !canMerge(first, queue.getLast().request())) {
      unmergeableCount = Math.max(0, unmergeableCount - 1);
      return queue.removeFirst();
    }
    if (isBusy) {
      return null;
    }
    List<Submission> parts = new ArrayList<>();
    long sizeBytes = 0;
    while (!queue.isEmpty()
        && sizeBytes < MAX_MERGED_BYTES
        && canMerge(first, queue.getFirst().request())) {
      parts.add(queue.removeFirst());
      sizeBytes += parts.getLast().request().payload().length;
    }
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    unansweredParts = parts;
    Submission merged =
        new Submission(
            EncodedRequest.mergeRequests(parts.stream().map(Submission::request).toList()),
            new CompletableFuture<>());
    var _ = merged.outcome().thenAccept(answers -> completeParts(answers.getFirst().accepted()));
    return merged;
  }

  /** Removes all submissions. The parts of an unanswered merged request come first. */
  List<Submission> drainSubmissions() {
    List<Submission> submissions = new ArrayList<>(unansweredParts);
    submissions.addAll(queue);
    unansweredParts = List.of();
    unmergeableCount = 0;
    queue.clear();
    return submissions;
  }

  /** Returns whether the latest result of {@link #pollSubmission} is merged and unanswered. */
  boolean awaitsAnswer() {
    return !unansweredParts.isEmpty();
  }

  private static boolean canMerge(EncodedRequest first, EncodedRequest next) {
    return next.payload().length <= MAX_PART_BYTES
        && first.batch() != null
        && next.batch() != null
        && first.source() == null
        && next.source() == null
        && first.schemaHash() == next.schemaHash()
        && first.format().equals(next.format())
        && first.batch().schema().equals(next.batch().schema());
  }

  private void completeParts(Frame.@Nullable Accepted accepted) {
    List<Submission> parts = unansweredParts;
    unansweredParts = List.of();
    if (accepted == null) {
      parts.reversed().forEach(queue::addFirst);
      unmergeableCount = parts.size();
      return;
    }
    long recordNumber = accepted.firstRecordNumber();
    for (Submission part : parts) {
      int rowCount = Objects.requireNonNull(part.request().batch()).rowCount();
      part.complete(
          new Frame.Accepted(
              accepted.partitionId(),
              accepted.sequence(),
              recordNumber,
              rowCount,
              accepted.revision()),
          null);
      recordNumber += rowCount;
    }
  }
}
