package dev.penstock.server.table;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Network.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** Requests and replies over the network, for threads that may block. Thread-safe. */
final class TableRequests {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  /** Answers a request, on a virtual thread. */
  @FunctionalInterface
  interface Handler {
    byte[] handleRequest(String sender, TableMessage request) throws IOException;
  }

  private record Pending(String server, CompletableFuture<byte[]> reply) {}

  private final EventLoop loop;
  private final Handler handler;
  private final Endpoint<TableMessage> endpoint;
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
  private final Semaphore handlerPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private final AtomicLong nextRequestId;

  /** Must be called on the event loop. */
  TableRequests(EventLoop loop, Network network, Handler handler) {
    this.loop = loop;
    this.handler = handler;
    // A reply to the previous process must not match a request of this one.
    nextRequestId = new AtomicLong(loop.getRandom().nextLong());
    endpoint = network.openEndpoint(TableMessage.class, this::receiveMessage);
    network.addPeerListener((server, cause) ->
        pending.values().stream()
            .filter(request -> request.server().equals(server))
            .forEach(request ->
                request.reply().completeExceptionally(new IOException("connection " + cause))));
  }

  CompletableFuture<byte[]> sendRequest(
      String server, Duration timeout, LongFunction<TableMessage> request) {
    long requestId = nextRequestId.incrementAndGet();
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    pending.put(requestId, new Pending(server, reply));
    sendMessage(server, request.apply(requestId));
    return reply
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> pending.remove(requestId));
  }

  private void receiveMessage(String sender, TableMessage message) {
    switch (message) {
      case TableMessage.Read read -> startHandler(sender, read.requestId(), read);
      case TableMessage.Replicate replicate ->
          startHandler(sender, replicate.requestId(), replicate);
      case TableMessage.ListHashes list -> startHandler(sender, list.requestId(), list);
      case TableMessage.Reply reply -> {
        Pending request = pending.get(reply.requestId());
        if (request != null && reply.error() == null) {
          request.reply().complete(reply.content());
        } else if (request != null) {
          request.reply().completeExceptionally(new IOException(reply.error()));
        }
      }
    }
  }

  private void startHandler(String sender, long requestId, TableMessage request) {
    if (!handlerPermits.tryAcquire()) {
      sendMessage(
          sender, new TableMessage.Reply(requestId, new byte[0], "too many table requests"));
      return;
    }
    Thread.ofVirtual()
        .name("table-request")
        .start(() -> {
          try {
            sendMessage(
                sender,
                new TableMessage.Reply(requestId, handler.handleRequest(sender, request), null));
          } catch (IOException | RuntimeException e) {
            sendMessage(
                sender,
                new TableMessage.Reply(requestId, new byte[0], String.valueOf(e.getMessage())));
          } finally {
            handlerPermits.release();
          }
        });
  }

  private void sendMessage(String server, TableMessage message) {
    loop.execute(() -> endpoint.send(server, Network.Lane.CATCH_UP, message));
  }
}
