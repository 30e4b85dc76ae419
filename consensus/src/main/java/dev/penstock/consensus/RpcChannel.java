package dev.penstock.consensus;

import dev.penstock.consensus.RaftMessage.Procedure;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import dev.penstock.runtime.Network.Lane;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Calls and replies among the members. Any thread may call. Inbound calls run one at a time on one
 * thread, so a survey sees the effect of every call that was admitted before it.
 */
final class RpcChannel implements AutoCloseable {
  /** Answers a call, on the inbound thread. */
  interface Handler {
    byte[] handleCall(String peer, Procedure procedure, byte[] payload) throws IOException;
  }

  private record PendingCall(String peer, CompletableFuture<byte[]> result, EventLoop.Timer timer) {
    void fail(String reason) {
      timer.cancel();
      result.completeExceptionally(new IOException("Call to peer=" + peer + " failed: " + reason));
    }
  }

  private static final long CALL_TIMEOUT_NANOS = 5_000_000_000L;
  private static final int MAX_INBOUND_CALLS = 64;

  private final EventLoop loop;
  private final List<String> members;
  private final Handler handler;
  private final Network.Endpoint<RaftMessage> endpoint;
  private final Map<Long, PendingCall> pendingCalls = new HashMap<>();
  private final ThreadPoolExecutor inbound =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_INBOUND_CALLS),
          Thread.ofPlatform().name("raft-inbound").daemon().factory());
  private long nextCallId;

  /** Creates the channel, on the event loop. */
  RpcChannel(EventLoop loop, Network network, List<String> members, Handler handler) {
    this.loop = loop;
    this.members = members;
    this.handler = handler;
    this.nextCallId = loop.getRandom().nextLong();
    this.endpoint = network.openEndpoint(RaftMessage.class, this::onMessage);
    network.addPeerListener(this::onPeerReset);
  }

  CompletableFuture<byte[]> callAsync(String peer, Procedure procedure, byte[] payload) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(() -> {
      long id = nextCallId++;
      EventLoop.Timer timer = loop.schedule(CALL_TIMEOUT_NANOS, () -> failCall(id, "timeout"));
      pendingCalls.put(id, new PendingCall(peer, result, timer));
      endpoint.send(peer, Lane.CONTROL, new RaftMessage.Call(id, procedure, payload));
    });
    return result;
  }

  /** Calls all other members, and completes with whether they and this one form a majority. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives both outcomes.
  CompletableFuture<Boolean> callMajority(String self, Procedure procedure, byte[] payload) {
    int requiredCount = members.size() / 2;
    if (requiredCount == 0) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    AtomicInteger missingCount = new AtomicInteger(requiredCount);
    AtomicInteger spareCount = new AtomicInteger(members.size() - 1 - requiredCount);
    for (String peer : members) {
      if (!peer.equals(self)) {
        callAsync(peer, procedure, payload)
            .whenComplete((_, failure) -> {
              if (failure == null && missingCount.decrementAndGet() == 0) {
                outcome.complete(true);
              } else if (failure != null && spareCount.decrementAndGet() < 0) {
                outcome.complete(false);
              }
            });
      }
    }
    return outcome;
  }

  byte[] call(String peer, Procedure procedure, byte[] payload) throws IOException {
    return awaitResult(callAsync(peer, procedure, payload));
  }

  static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    try {
      return result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for a result");
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Refuses further calls. Returns false unless the accepted ones have ended within a second. */
  boolean stopAnswering() {
    inbound.shutdown();
    try {
      return inbound.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Fails the pending calls and stops answering. Call it while the loop still runs. */
  @Override
  public void close() {
    inbound.shutdown();
    loop.execute(() -> List.copyOf(pendingCalls.keySet()).forEach(id -> failCall(id, "closed")));
  }

  private void onMessage(String peer, RaftMessage message) {
    if (!members.contains(peer)) {
      return;
    }
    switch (message) {
      case RaftMessage.Call call -> enqueueCall(peer, call);
      case RaftMessage.Failure failure -> failCall(failure.id(), failure.reason());
      case RaftMessage.Result result -> {
        PendingCall call = pendingCalls.remove(result.id());
        if (call != null) {
          call.timer.cancel();
          call.result.complete(result.payload());
        }
      }
    }
  }

  /** Refuses a call that does not fit, because its caller would otherwise wait for the timeout. */
  private void enqueueCall(String peer, RaftMessage.Call call) {
    try {
      inbound.execute(() -> answerCall(peer, call));
    } catch (RejectedExecutionException e) {
      endpoint.send(
          peer,
          Lane.CONTROL,
          new RaftMessage.Failure(
              call.id(), "Closed, or too many calls: limit=" + MAX_INBOUND_CALLS));
    }
  }

  private void answerCall(String peer, RaftMessage.Call call) {
    RaftMessage reply = createReply(peer, call);
    loop.execute(() -> endpoint.send(peer, Lane.CONTROL, reply));
  }

  private RaftMessage createReply(String peer, RaftMessage.Call call) {
    try {
      byte[] payload = handler.handleCall(peer, call.procedure(), call.payload());
      return new RaftMessage.Result(call.id(), payload);
    } catch (IOException | RuntimeException e) {
      return new RaftMessage.Failure(call.id(), e.toString());
    }
  }

  private void onPeerReset(String peer, Network.ResetCause cause) {
    pendingCalls.entrySet().stream()
        .filter(entry -> entry.getValue().peer.equals(peer))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(id -> failCall(id, cause.name()));
  }

  private void failCall(long id, String reason) {
    PendingCall call = pendingCalls.remove(id);
    if (call != null) {
      call.fail(reason);
    }
  }
}
