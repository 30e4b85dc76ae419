package dev.penstock.engine.partition;

import dev.penstock.core.Backoff;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.engine.entry.StateUpdate.UnsentRequest;
import dev.penstock.engine.owner.LogWriter;
import dev.penstock.engine.protocol.OutboxMessage;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the shares of the requests that one partition has accepted, once they are committed in
 * its log. A successor continues from that log, so a request is accepted wholly or not at all. Each
 * producer has one request in flight, whose copies a receiver recognizes by their sequence. Used
 * only on the event loop.
 */
public final class ShareOutbox {
  private static final long MAX_BYTES = 8 << 20;
  private static final int MAX_CALLBACK_COUNT = 4;
  private static final Backoff BACKOFF = Backoff.ofMillis(10, 160);

  /** From this size, a share that a full partition has refused waits until that asks for it. */
  private static final int MIN_QUERIED_SHARE_BYTES = 64 << 10;

  /**
   * A retry may carry the shares' rows, so large ones are offered to a full partition less often.
   */
  private static final long RETRY_NANOS_PER_BYTE = 50;

  private static final long MAX_BACKPRESSURE_RETRY_NANOS = 1_000_000_000;

  /** A delivery that takes longer is delayed. A new re-keyed key waits 3 s for faster ones. */
  private static final long MAX_DELIVERY_NANOS = 2_000_000_000;

  /** For this long after a delayed delivery, the consumers may not have read its shares. */
  private static final long READ_DELAY_NANOS = 1_000_000_000;

  private static final Set<Reason> RETRIABLE_REASONS =
      Set.of(Reason.NOT_PRIMARY, Reason.INTERRUPTED, Reason.BACKPRESSURE);
  private static final AppendResult INTERRUPTED =
      new AppendResult.Refused(Reason.INTERRUPTED, "Another partition has not answered", -1);

  /** A request, with the shares that have no final answer yet. */
  private static final class Delivery {
    final UnsentRequest request;

    /** The monotonic time from which it is delayed. */
    final long deadlineNanos;

    final Map<Long, EncodedShare> unanswered = new LinkedHashMap<>();
    final Set<Long> refusingPartitionIds = new HashSet<>();
    final List<AppendResult.Accepted> results = new ArrayList<>();
    final List<Consumer<AppendResult>> callbacks = new ArrayList<>(1);
    AppendResult.@Nullable Accepted verdict;
    EventLoop.@Nullable Timer retryTimer;
    long retryNanos = BACKOFF.minNanos();
    boolean isCommitted;

    Delivery(UnsentRequest request, long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
      this.request = request;
      request.shares().forEach(share -> unanswered.put(share.partitionId(), share));
    }

    void cancelRetry() {
      if (retryTimer != null) {
        retryTimer.cancel();
        retryTimer = null;
      }
    }
  }

  private final EventLoop loop;
  private final LogWriter writer;
  private final ShareExchange exchange;
  private final Consumer<String> onProducerUsed;
  private final Map<String, ArrayDeque<Delivery>> queuesByProducer = new LinkedHashMap<>();
  private final List<Runnable> deliveryListeners = new ArrayList<>();
  private final Set<Long> fullPartitionIds = new HashSet<>();

  /** Oldest first. */
  private final SequencedSet<Delivery> deliveries = new LinkedHashSet<>();

  private long delayedUntilNanos;
  private @Nullable String refusal;

  ShareOutbox(
      EventLoop loop, LogWriter writer, ShareExchange exchange, Consumer<String> onProducerUsed) {
    this.onProducerUsed = onProducerUsed;
    this.loop = loop;
    this.writer = writer;
    this.exchange = exchange;
    delayedUntilNanos = loop.getMonotonicNanos();
    writer
        .getState()
        .getPartition()
        .getUnsentRequests()
        .listRequests()
        .forEach(request -> addRequest(request, 0));
  }

  /** Adds an action that runs whenever a request has been delivered. */
  public void addDeliveryListener(Runnable listener) {
    deliveryListeners.add(listener);
  }

  /** Forwards {@code request}, which has just been appended as an update. */
  void addRequest(UnsentRequest request) {
    addRequest(request, MAX_DELIVERY_NANOS);
  }

  private void addRequest(UnsentRequest request, long timeoutNanos) {
    Delivery delivery = new Delivery(request, loop.getMonotonicNanos() + timeoutNanos);
    deliveries.add(delivery);
    ArrayDeque<Delivery> queue =
        queuesByProducer.computeIfAbsent(request.producerId(), _ -> new ArrayDeque<>(1));
    queue.add(delivery);
    writer.runAfterCommit(() -> {
      delivery.isCommitted = true;
      if (delivery.equals(queue.peek())) {
        sendShares(delivery);
      }
    });
  }

  /** Returns the sequence of the producer's oldest undelivered request, or the maximum long. */
  public long getFirstSequence(String producerId) {
    ArrayDeque<Delivery> queue = queuesByProducer.get(producerId);
    return queue == null ? Long.MAX_VALUE : queue.getFirst().request.sequence();
  }

  /** Returns why a partition has refused a share since the last delivery, or null. */
  public @Nullable String getRefusal() {
    return refusal;
  }

  boolean hasRequests(String producerId) {
    return queuesByProducer.containsKey(producerId);
  }

  /**
   * Returns {@link HeldTimes#UNKNOWN} while a share is delayed. A window behind a keyed relay then
   * waits, because the share can have keys of records that this partition has passed on.
   */
  HeldTimes getHeldTimes() {
    long nowNanos = loop.getMonotonicNanos();
    boolean isDelayed = !deliveries.isEmpty() && nowNanos >= deliveries.getFirst().deadlineNanos;
    return isDelayed || nowNanos < delayedUntilNanos ? HeldTimes.UNKNOWN : HeldTimes.NONE;
  }

  boolean isEmpty() {
    return queuesByProducer.isEmpty();
  }

  /** Returns whether another request with {@code shares} could be delivered soon. */
  boolean hasCapacity(List<EncodedShare> shares) {
    return writer.getState().getPartition().getUnsentRequests().getSizeBytes() < MAX_BYTES
        && shares.stream().noneMatch(share -> fullPartitionIds.contains(share.partitionId()));
  }

  /**
   * If the request is undelivered, returns true and runs {@code callback} when it is delivered, or
   * with a retriable refusal while it cannot be.
   */
  boolean tryRespondAfterDelivery(
      String producerId, long sequence, AppendResult verdict, Consumer<AppendResult> callback) {
    ArrayDeque<Delivery> queue = queuesByProducer.get(producerId);
    if (queue != null && verdict instanceof AppendResult.Accepted accepted) {
      for (Delivery delivery : queue) {
        if (delivery.request.sequence() == sequence) {
          if (delivery.callbacks.size() == MAX_CALLBACK_COUNT) {
            respond(delivery, INTERRUPTED);
          }
          delivery.verdict = accepted;
          delivery.callbacks.add(callback);
          return true;
        }
      }
    }
    return false;
  }

  void onShareRequest(OutboxMessage.SpaceQuery query) {
    Delivery delivery = findUnanswered(query.partitionId(), query.producerId(), query.sequence());
    if (delivery != null && delivery.refusingPartitionIds.remove(query.partitionId())) {
      sendShare(delivery, Objects.requireNonNull(delivery.unanswered.get(query.partitionId())));
    }
  }

  void onReply(OutboxMessage.Reply reply) {
    Delivery delivery = findUnanswered(reply.partitionId(), reply.producerId(), reply.sequence());
    if (delivery == null) {
      return;
    }
    if (reply.result() instanceof AppendResult.Refused refused
        && RETRIABLE_REASONS.contains(refused.reason())) {
      refusal = refused.detail();
      if (refused.reason() == Reason.BACKPRESSURE) {
        long sizeBytes =
            delivery.unanswered.values().stream().mapToLong(share -> share.rows().length).sum();
        delivery.retryNanos =
            Math.clamp(
                sizeBytes * RETRY_NANOS_PER_BYTE,
                delivery.retryNanos,
                MAX_BACKPRESSURE_RETRY_NANOS);
      }
      scheduleRetry(delivery);
      if (refused.reason() == Reason.BACKPRESSURE) {
        fullPartitionIds.add(reply.partitionId());
        delivery.refusingPartitionIds.add(reply.partitionId());
        respond(delivery, refused);
      }
      return;
    }
    fullPartitionIds.remove(reply.partitionId());
    delivery.unanswered.remove(reply.partitionId());
    if (reply.result() instanceof AppendResult.Accepted accepted) {
      delivery.results.add(accepted);
    }
    if (delivery.unanswered.isEmpty()) {
      completeFirst(Objects.requireNonNull(queuesByProducer.get(reply.producerId())));
    }
  }

  /** Sends the shares of {@code partitionId} again, because they or their answers may be lost. */
  void retryShares(long partitionId) {
    for (ArrayDeque<Delivery> queue : queuesByProducer.values()) {
      Delivery delivery = queue.getFirst();
      if (delivery.isCommitted && delivery.unanswered.containsKey(partitionId)) {
        scheduleRetry(delivery);
      }
    }
  }

  void close() {
    queuesByProducer.values().stream()
        .flatMap(ArrayDeque::stream)
        .forEach(delivery -> {
          delivery.cancelRetry();
          respond(delivery, INTERRUPTED);
        });
  }

  /** Returns the request in flight, if it has {@code sequence} and waits for the partition. */
  private @Nullable Delivery findUnanswered(long partitionId, String producerId, long sequence) {
    ArrayDeque<Delivery> queue = queuesByProducer.get(producerId);
    Delivery delivery = queue == null ? null : queue.getFirst();
    return delivery != null
            && delivery.isCommitted
            && sequence == delivery.request.sequence()
            && delivery.unanswered.containsKey(partitionId)
        ? delivery
        : null;
  }

  private void completeFirst(ArrayDeque<Delivery> queue) {
    Delivery delivery = queue.remove();
    deliveries.remove(delivery);
    if (loop.getMonotonicNanos() >= delivery.deadlineNanos) {
      delayedUntilNanos = loop.getMonotonicNanos() + READ_DELAY_NANOS;
    }
    delivery.cancelRetry();
    refusal = null;
    if (queue.isEmpty()) {
      queuesByProducer.remove(delivery.request.producerId());
    } else if (queue.getFirst().isCommitted) {
      sendShares(queue.getFirst());
    }
    onProducerUsed.accept(delivery.request.producerId());
    writer.appendUpdates(List.of(delivery.request.createRemoval()), false);
    if (delivery.verdict != null) {
      respond(delivery, new AppendResult.AcceptedShares(delivery.verdict, delivery.results));
    }
    deliveryListeners.forEach(Runnable::run);
  }

  private void respond(Delivery delivery, AppendResult result) {
    delivery.callbacks.forEach(callback -> loop.execute(() -> callback.accept(result)));
    delivery.callbacks.clear();
  }

  private void scheduleRetry(Delivery delivery) {
    if (delivery.retryTimer == null) {
      delivery.retryTimer = loop.schedule(delivery.retryNanos, () -> sendShares(delivery));
      delivery.retryNanos = BACKOFF.getNextDelayNanos(delivery.retryNanos);
    }
  }

  private void sendShares(Delivery delivery) {
    delivery.cancelRetry();
    delivery.unanswered.values().forEach(share -> sendShare(delivery, share));
  }

  private void sendShare(Delivery delivery, EncodedShare share) {
    long senderId = writer.getLog().getLogId();
    long partitionId = share.partitionId();
    UnsentRequest request = delivery.request;
    if (delivery.refusingPartitionIds.contains(partitionId)
        && share.rows().length >= MIN_QUERIED_SHARE_BYTES) {
      exchange.sendMessage(
          partitionId,
          new OutboxMessage.SpaceQuery(
              senderId, partitionId, request.producerId(), request.sequence()));
    } else {
      exchange.sendShare(partitionId, new OutboxMessage.Append(senderId, request.withShare(share)));
    }
  }
}
