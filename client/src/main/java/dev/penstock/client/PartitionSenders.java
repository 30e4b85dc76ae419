package dev.penstock.client;

import dev.penstock.client.protocol.Frame;
import dev.penstock.client.protocol.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The senders of one producer. After a change of the partition count, those of the closed
 * partitions first learn which requests were accepted. The others are then divided among the new
 * partitions, before any later request. Confined to the producer's I/O thread.
 */
final class PartitionSenders {
  /** A request and its outcome, which has one answer for each partition that took its rows. */
  record Submission(
      EncodedRequest request, CompletableFuture<List<EncodedRequest.Answer>> outcome) {
    void complete(Frame.@Nullable Accepted accepted, @Nullable Throwable failure) {
      outcome.complete(List.of(new EncodedRequest.Answer(request.sourceRows(), accepted, failure)));
    }
  }

  private final ProducerSession session;
  private final List<Submission> heldSubmissions = new ArrayList<>(0);
  private List<PartitionSender> senders = List.of();
  private long firstPartitionId;

  PartitionSenders(ProducerSession session) {
    this.session = session;
  }

  List<PartitionSender> getAll() {
    return senders;
  }

  /** Returns the partition's sender, unless that has ended with its partition. */
  Optional<PartitionSender> findSender(long partitionId) {
    long index = partitionId - firstPartitionId;
    return index < 0 || index >= senders.size()
        ? Optional.empty()
        : Optional.of(senders.get((int) index));
  }

  void addSubmission(Submission submission) {
    EncodedRequest request = submission.request;
    if (arePartitionsClosed()) {
      heldSubmissions.add(submission);
    } else if (request.payload().length > Frame.MAX_PAYLOAD_BYTES) {
      submission.complete(
          null,
          new PenstockException(
              PenstockException.Code.INVALID_RECORDS,
              "Payload too large: sizeBytes=%d, maxBytes=%d"
                  .formatted(request.payload().length, Frame.MAX_PAYLOAD_BYTES)));
    } else if (request.firstPartitionId() == firstPartitionId) {
      senders.get(request.partitionIndex()).enqueue(submission);
    } else {
      List<EncodedRequest> requests;
      try {
        requests = request.divideRecords(session.getLayout());
      } catch (PenstockException e) {
        submission.complete(null, e);
        return;
      }
      List<Submission> parts =
          requests.stream().map(part -> new Submission(part, new CompletableFuture<>())).toList();
      parts.forEach(this::addSubmission);
      var _ =
          EncodedRequest.joinAnswers(parts.stream().map(Submission::outcome).toList())
              .thenAccept(submission.outcome::complete);
    }
  }

  /**
   * Starts to use the partitions of the session's layout, unless a former one has yet to answer.
   */
  void followLayout() {
    if (!arePartitionsClosed() || !senders.stream().allMatch(PartitionSender::isIdle)) {
      return;
    }
    List<Submission> waiting = takeWaitingSubmissions();
    Frame.Layout layout = session.getLayout();
    firstPartitionId = layout.firstPartitionId();
    senders =
        IntStream.range(0, layout.primaries().size())
            .mapToObj(index ->
                new PartitionSender(
                    session,
                    firstPartitionId + index,
                    Transport.parseAddress(layout.primaries().get(index)),
                    layout.primaries().size()))
            .toList();
    waiting.forEach(this::addSubmission);
  }

  void failRequests(PenstockException failure) {
    senders.forEach(sender -> sender.failRequests(failure));
    takeWaitingSubmissions().forEach(submission -> submission.complete(null, failure));
  }

  private boolean arePartitionsClosed() {
    return session.getLayout().firstPartitionId() != firstPartitionId;
  }

  private List<Submission> takeWaitingSubmissions() {
    List<Submission> waiting = new ArrayList<>();
    senders.forEach(sender -> waiting.addAll(sender.getReturnedSubmissions()));
    waiting.addAll(heldSubmissions);
    heldSubmissions.clear();
    return waiting;
  }
}
