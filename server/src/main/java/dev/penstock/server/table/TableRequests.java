package dev.penstock.server.table;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Network.Endpoint;
import dev.penstock.runtime.system.PendingReplies;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;

/** Requests and replies over the network, for threads that may block. Thread-safe. */
final class TableRequests {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  /** Answers a request, on a virtual thread. */
  @FunctionalInterface
  interface Handler {
    byte[] handleRequest(String sender, TableMessage request) throws IOException;
  }

  private final EventLoop loop;
  private final Handler handler;
  private final Endpoint<TableMessage> endpoint;
  private final PendingReplies<byte[]> pending;
  private final Semaphore handlerPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);

  /** Must be called on the event loop. */
  TableRequests(EventLoop loop, Network network, Handler handler) {
    this.loop = loop;
    this.handler = handler;
    pending = new PendingReplies<>(loop, network);
    endpoint = network.openEndpoint(TableMessage.class, this::receiveMessage);
  }

  CompletableFuture<byte[]> sendRequest(
      String server, Duration timeout, LongFunction<TableMessage> request) {
    return pending.sendRequest(server, timeout, id -> sendMessage(server, request.apply(id)));
  }

  private void receiveMessage(String sender, TableMessage message) {
    switch (message) {
      case TableMessage.Read read -> startHandler(sender, read.requestId(), read);
      case TableMessage.Replicate replicate ->
          startHandler(sender, replicate.requestId(), replicate);
      case TableMessage.ListHashes list -> startHandler(sender, list.requestId(), list);
      case TableMessage.Reply reply ->
          pending.completeRequest(reply.requestId(), reply.content(), reply.error());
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
