package dev.penstock.runtime.system;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Matches peers' replies with the requests of threads that may block. Thread-safe. */
public final class PendingReplies<R> {
  private record Pending<R>(String server, CompletableFuture<R> reply) {}

  private final Map<Long, Pending<R>> pending = new ConcurrentHashMap<>();
  private final AtomicLong nextRequestId;

  /** Must be called on the event loop. */
  public PendingReplies(EventLoop loop, Network network) {
    // A reply to the previous process must not match a request of this one.
    nextRequestId = new AtomicLong(loop.getRandom().nextLong());
    network.addPeerListener((server, cause) ->
        pending.values().stream()
            .filter(request -> request.server().equals(server))
            .forEach(request ->
                request.reply().completeExceptionally(new IOException("connection " + cause))));
  }

  /** Passes a new request id to {@code send}, and returns the reply to that request. */
  public CompletableFuture<R> sendRequest(String server, Duration timeout, LongConsumer send) {
    long requestId = nextRequestId.incrementAndGet();
    CompletableFuture<R> reply = new CompletableFuture<>();
    pending.put(requestId, new Pending<>(server, reply));
    send.accept(requestId);
    return reply
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> pending.remove(requestId));
  }

  /** Completes a request with {@code reply}, or fails it if {@code error} is set. */
  public void completeRequest(long requestId, R reply, @Nullable String error) {
    Pending<R> request = pending.get(requestId);
    if (request != null && error == null) {
      request.reply().complete(reply);
    } else if (request != null) {
      request.reply().completeExceptionally(new IOException(error));
    }
  }

  /** Waits for {@code reply}. Its failure is the cause of the exception. */
  public static <T> T awaitReply(CompletableFuture<T> reply) throws IOException {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw new IOException(describeError(e), e.getCause());
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }

  /** Returns the message of the failure that {@code wrapper} has as its cause. */
  public static String describeError(Throwable wrapper) {
    return Objects.requireNonNullElse(
        Objects.requireNonNullElse(wrapper.getCause(), wrapper).getMessage(), "timeout");
  }

  public static IOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("Interrupted during a request to another server");
  }
}
