package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions;
import java.util.Deque;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/**
 * Producer ids for requests that bring none, so that this server's own retries are deduplicated.
 * The pool grows to the highest number of concurrent requests. Thread-safe.
 */
final class ProducerPool {
  /** What identifies a request for deduplication. */
  record RequestId(String producerId, long sequence) {}

  private final Deque<RequestId> available = new ConcurrentLinkedDeque<>();

  /** Runs {@code action} with an id that no other request has had. */
  <T> CompletableFuture<T> useRequestId(Function<RequestId, CompletableFuture<T>> action) {
    RequestId id =
        Objects.requireNonNullElseGet(
            available.pollFirst(),
            () -> new RequestId(Partitions.POOLED_PRODUCER_PREFIX + UUID.randomUUID(), 0));
    return action
        .apply(id)
        .whenComplete((_, _) -> available.addFirst(new RequestId(id.producerId, id.sequence + 1)));
  }
}
