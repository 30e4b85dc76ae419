package dev.penstock.client;

import dev.penstock.client.PartitionSenders.Submission;
import dev.penstock.client.protocol.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One producer's requests to one partition, sent with go-back-N: after any retriable failure, all
 * unanswered requests are sent again in order. Confined to the producer's I/O thread.
 */
final class PartitionSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionSender.class);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A larger request is worth its own packets, so it goes to its partition's primary. */
  private static final int MAX_FORWARDED_BYTES = 8 << 10;

  /** How long a large request or a failure keeps later requests away from the gateway. */
  private static final long DIRECT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MIN_SMALL_REQUEST_COUNT = 2;

  private record Request(long sequence, Submission submission) {
    boolean isAnswered() {
      return submission.outcome().isDone();
    }
  }

  private final ProducerSession session;
  private final long partitionId;

  /** Starts with an unanswered request, and may hold answered ones after it. */
  private final ArrayDeque<Request> inFlight = new ArrayDeque<>(4);

  private final ArrayDeque<Request> unsent = new ArrayDeque<>(4);

  private final RequestMerger merger = new RequestMerger();

  /** With this many unanswered requests, small ones wait and are merged. */
  private final int maxSmallRequestCount;

  /** What the partition had not accepted when it was closed, in order. */
  private final List<Submission> returnedSubmissions = new ArrayList<>(0);

  /** The lowest sequence that the closed partition is known to lack. */
  private long closedSequence = Long.MAX_VALUE;

  private InetSocketAddress primary;
  private @Nullable InetSocketAddress gateway;
  private long directUntilNanos = System.nanoTime();
  private long gatewaySuspectUntilNanos = directUntilNanos;
  private long nextSequence;
  private int attempt;
  private boolean backingOff;
  private boolean recovering;
  private long lastProgressNanos;
  private long attemptStartNanos;

  PartitionSender(
      ProducerSession session, long partitionId, InetSocketAddress primary, int partitionCount) {
    maxSmallRequestCount = Math.max(MIN_SMALL_REQUEST_COUNT, Frame.APPEND_WINDOW / partitionCount);
    this.session = session;
    this.partitionId = partitionId;
    this.primary = primary;
  }

  InetSocketAddress getPrimary() {
    return primary;
  }

  /** Returns the server that gets the requests: the primary, or a gateway that forwards to it. */
  InetSocketAddress getTarget() {
    return gateway == null ? primary : gateway;
  }

  boolean isBackingOff() {
    return backingOff;
  }

  boolean isIdle() {
    return inFlight.isEmpty() && unsent.isEmpty() && merger.isEmpty();
  }

  /** Returns for how long the oldest request has had no final answer. */
  long getStallNanos() {
    return isIdle() ? 0 : System.nanoTime() - lastProgressNanos;
  }

  /** Returns for how long the current attempt has had no answer of any kind. */
  long getSilenceNanos() {
    return inFlight.isEmpty()
        ? 0
        : Math.min(getStallNanos(), System.nanoTime() - attemptStartNanos);
  }

  List<Submission> getReturnedSubmissions() {
    return returnedSubmissions;
  }

  void enqueue(Submission submission) {
    byte[] payload = submission.request().payload();
    long nowNanos = System.nanoTime();
    if (payload.length > MAX_FORWARDED_BYTES) {
      directUntilNanos = nowNanos + DIRECT_NANOS;
    }
    if (isIdle()) {
      lastProgressNanos = nowNanos;
      selectGateway(nowNanos);
    } else if (payload.length > MAX_FORWARDED_BYTES && !getTarget().equals(primary)) {
      rewind();
    }
    merger.addSubmission(submission);
    sendRequests();
  }

  /** Applies a layout that {@code source} has sent; null if that server should not forward. */
  void applyLayout(
      @Nullable InetSocketAddress source,
      InetSocketAddress newPrimary,
      List<InetSocketAddress> primaries) {
    InetSocketAddress target = getTarget();
    boolean hasMoved = !newPrimary.equals(primary);
    boolean wasDirect = target.equals(primary);
    primary = newPrimary;
    if (hasMoved) {
      gatewaySuspectUntilNanos = System.nanoTime();
    }
    if (target.equals(source) && gateway != null) {
      return;
    }
    if ((hasMoved && wasDirect) || !primaries.contains(target)) {
      // The target may have failed silently.
      rewind();
      recovering = false;
    } else if (hasMoved && !isIdle()) {
      // The gateway may still wait for the former primary.
      session.getConnection(target).requestLayout();
    }
  }

  /** Sends what the window allows. After a failure, one request probes before the others follow. */
  void sendRequests() {
    Submission next;
    while ((next = merger.pollSubmission(inFlight.size() + unsent.size() >= maxSmallRequestCount))
        != null) {
      unsent.add(new Request(nextSequence++, next));
    }
    if (backingOff || unsent.isEmpty()) {
      return;
    }
    ServerConnection connection = session.getConnection(getTarget());
    int window = recovering ? 1 : Frame.APPEND_WINDOW;
    while (connection.isReady() && !unsent.isEmpty() && inFlight.size() < window) {
      Request request = unsent.removeFirst();
      // Once its predecessor is answered, a request does not need the partition to remember it.
      long previousSequence = inFlight.isEmpty() ? -1 : request.sequence - 1;
      inFlight.add(request);
      EncodedRequest encoded = request.submission.request();
      connection.sendFrame(
          encoded.createAppend(
              partitionId, request.sequence, previousSequence, attempt, session.getLayout()));
    }
  }

  void handleAccepted(Frame.Accepted accepted) {
    completeRequest(accepted.sequence(), accepted, null);
  }

  void handleMismatch(Frame.SchemaMismatch mismatch) {
    completeRequest(mismatch.sequence(), null, new SchemaMismatchException(mismatch.schema()));
  }

  void handleRefused(Frame.Refused refused) {
    switch (refused.status()) {
      case INVALID_RECORDS ->
          completeRequest(
              refused.sequence(),
              null,
              new PenstockException(PenstockException.Code.INVALID_RECORDS, refused.detail()));
      case UNAUTHORIZED ->
          completeRequest(
              refused.sequence(),
              null,
              new PenstockException(PenstockException.Code.UNAUTHORIZED, refused.detail()));
      case PARTITION_CLOSED -> {
        closedSequence = Math.min(closedSequence, refused.sequence());
        removeAnsweredRequests();
      }
      case UNAVAILABLE, NOT_PRIMARY, BACKPRESSURE, MISSING_PREDECESSOR -> {
        if (refused.attempt() == attempt) {
          boolean relocate =
              refused.status() == Frame.Status.UNAVAILABLE
                  || refused.status() == Frame.Status.NOT_PRIMARY;
          if (relocate) {
            gatewaySuspectUntilNanos = System.nanoTime() + DIRECT_NANOS;
          }
          retryLater(relocate, refused.status() + ": " + refused.detail());
        }
      }
      default -> {
        // A late copy of an answered request may find its receipt gone.
        if (refused.attempt() == attempt
            && inFlight.stream()
                .anyMatch(
                    request -> request.sequence == refused.sequence() && !request.isAnswered())) {
          session.fail(refused.status(), refused.detail());
        }
      }
    }
  }

  /** Abandons the current attempt. The backoff is a sixteenth of the stall so far, with jitter. */
  void retryLater(boolean relocate, String cause) {
    if (backingOff || isIdle()) {
      return;
    }
    if (!recovering) {
      LOGGER.info("Retrying: partitionId={}, server={}, cause={}", partitionId, getTarget(), cause);
    }
    rewind();
    backingOff = true;
    recovering = true;
    session.countRetry();
    if (relocate) {
      session.requestLayout(primary);
    }
    int scheduledAttempt = attempt;
    long backoffNanos = Math.clamp(getStallNanos() / 16, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    session.schedule(
        ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos),
        () -> {
          if (attempt == scheduledAttempt) {
            backingOff = false;
            attemptStartNanos = System.nanoTime();
            sendRequests();
          }
        });
  }

  void failRequests(PenstockException failure) {
    rewind();
    drainSubmissions().forEach(submission -> submission.complete(null, failure));
  }

  /** Removes what is not in flight, and returns it as it was enqueued. */
  private List<Submission> drainSubmissions() {
    if (merger.awaitsAnswer()) {
      unsent.removeLast();
    }
    List<Submission> submissions = new ArrayList<>();
    unsent.forEach(request -> submissions.add(request.submission));
    unsent.clear();
    submissions.addAll(merger.drainSubmissions());
    return submissions;
  }

  private void selectGateway(long nowNanos) {
    boolean isDirect = nowNanos - directUntilNanos < 0 || nowNanos - gatewaySuspectUntilNanos < 0;
    gateway = isDirect ? null : session.getGateway();
  }

  /** Starts the next attempt, which also ends a backoff, because its timer then has no effect. */
  private void rewind() {
    backingOff = false;
    selectGateway(System.nanoTime());
    attempt++;
    attemptStartNanos = System.nanoTime();
    while (!inFlight.isEmpty()) {
      unsent.addFirst(inFlight.removeLast());
    }
  }

  /** Answers to requests that were rewound are ignored: their next attempt gets the same answer. */
  private void completeRequest(
      long sequence, Frame.@Nullable Accepted accepted, @Nullable Throwable failure) {
    for (Request request : inFlight) {
      if (request.sequence == sequence) {
        request.submission.complete(accepted, failure);
        break;
      }
    }
    removeAnsweredRequests();
  }

  private void removeAnsweredRequests() {
    while (!inFlight.isEmpty() && inFlight.getFirst().isAnswered()) {
      inFlight.removeFirst();
      lastProgressNanos = System.nanoTime();
      recovering = false;
    }
    if (!inFlight.isEmpty() && inFlight.getFirst().sequence >= closedSequence) {
      // A partition accepts no request before its predecessor.
      rewind();
      returnedSubmissions.addAll(drainSubmissions());
    }
    sendRequests();
  }
}
