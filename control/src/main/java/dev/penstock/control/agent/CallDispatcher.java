package dev.penstock.control.agent;

import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.Result;
import dev.penstock.runtime.ClusterTiming;
import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Sends calls to the leader, and sends them again when the leader changes. Loop only. */
public final class CallDispatcher {
  private static final int MAX_PENDING_CALL_COUNT = 10_000;

  /** Longer than an election, so that a call fails only if there is no majority. */
  private static final long LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final long HINT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_HINT_DOUBLING_COUNT = 3;

  private static final class PendingCall {
    final Call call;
    final Consumer<Result> callback;
    final long deadlineNanos;
    EventLoop.@Nullable Timer timer;

    PendingCall(Call call, Consumer<Result> callback, long deadlineNanos) {
      this.call = call;
      this.callback = callback;
      this.deadlineNanos = deadlineNanos;
    }

    void setTimer(EventLoop.@Nullable Timer newTimer) {
      if (timer != null) {
        timer.cancel();
      }
      timer = newTimer;
    }
  }

  private final EventLoop loop;
  private final Network.Endpoint<ControllerMessage> endpoint;
  private final List<String> controlServers;
  private final IntSupplier slowdownFactor;
  private final Map<Long, PendingCall> calls = new LinkedHashMap<>();

  /**
   * Lookups follow the producers' traffic, so only one batch is in flight, and a slow leader
   * receives fewer packets instead of more.
   */
  private final Set<Long> sentLookupIds = new HashSet<>();

  private final List<Long> heldLookupIds = new ArrayList<>();
  private long nextRequestId;
  private volatile @Nullable String leader;

  public CallDispatcher(
      EventLoop loop,
      Network.Endpoint<ControllerMessage> endpoint,
      List<String> controlServers,
      IntSupplier slowdownFactor) {
    this.loop = loop;
    this.slowdownFactor = slowdownFactor;
    this.endpoint = endpoint;
    this.controlServers = controlServers;
    // A random start keeps a response to an earlier incarnation from matching a request.
    this.nextRequestId = loop.getRandom().nextLong() >>> 2;
  }

  /** Returns the leader with which the agent has a session. Thread-safe. */
  public @Nullable String getLeader() {
    return leader;
  }

  /** Sends the pending calls to {@code newLeader}, or holds them if it is null. */
  public void setLeader(@Nullable String newLeader) {
    leader = newLeader;
    sentLookupIds.clear();
    heldLookupIds.clear();
    calls.forEach(this::dispatchCall);
  }

  /** Passes exactly one result to {@code callback}. */
  void startCall(Call call, Consumer<Result> callback) {
    if (calls.size() >= MAX_PENDING_CALL_COUNT) {
      callback.accept(createFailure("Too many control calls: limit=" + MAX_PENDING_CALL_COUNT));
      return;
    }
    PendingCall pending =
        new PendingCall(call, callback, loop.getMonotonicNanos() + CALL_TIMEOUT_NANOS);
    long requestId = nextRequestId++;
    calls.put(requestId, pending);
    dispatchCall(requestId, pending);
  }

  /** Completes a call, unless it is already complete. */
  public void completeCall(long requestId, Result result) {
    PendingCall pending = calls.remove(requestId);
    if (pending != null) {
      pending.setTimer(null);
      if (sentLookupIds.remove(requestId)) {
        sendHeldLookups();
      }
      pending.callback.accept(result);
    }
  }

  private void dispatchCall(long requestId, PendingCall pending) {
    String target = leader;
    if (target == null) {
      scheduleFailure(
          requestId,
          pending,
          LEADER_TIMEOUT_NANOS
              + 2 * ClusterTiming.getStallToleranceNanos(slowdownFactor.getAsInt()),
          "No control leader is reachable. Start all of controlServers="
              + controlServers
              + ", because after a crash a majority of them may not suffice. If they are running, check the network");
      if (pending.call instanceof Call.LocateIngestor) {
        // Any control server can lag, so repeated lookups must not all get the same one's answer.
        requestHint(requestId, loop.getRandom().nextInt(controlServers.size()), 0);
      }
    } else {
      scheduleFailure(
          requestId,
          pending,
          Math.max(0, pending.deadlineNanos - loop.getMonotonicNanos()),
          "The control call timed out: leader=" + target);
      if (pending.call instanceof Call.LocateIngestor) {
        heldLookupIds.add(requestId);
        sendHeldLookups();
      } else {
        sendRequest(target, requestId, pending);
      }
    }
  }

  private void sendHeldLookups() {
    String target = leader;
    if (target == null || !sentLookupIds.isEmpty()) {
      return;
    }
    for (long requestId : heldLookupIds) {
      PendingCall pending = calls.get(requestId);
      if (pending != null) {
        sentLookupIds.add(requestId);
        sendRequest(target, requestId, pending);
      }
    }
    heldLookupIds.clear();
  }

  private void requestHint(long requestId, int startIndex, int attemptCount) {
    PendingCall pending = calls.get(requestId);
    if (pending != null && leader == null) {
      sendRequest(
          controlServers.get((startIndex + attemptCount) % controlServers.size()),
          requestId,
          pending);
      // The delay doubles once every control server has been asked.
      loop.schedule(
          HINT_RETRY_NANOS
              << Math.min(attemptCount / controlServers.size(), MAX_HINT_DOUBLING_COUNT),
          () -> requestHint(requestId, startIndex, attemptCount + 1));
    }
  }

  private void sendRequest(String target, long requestId, PendingCall pending) {
    endpoint.send(
        target, Network.Lane.CONTROL, new ControllerMessage.Request(requestId, pending.call));
  }

  private void scheduleFailure(
      long requestId, PendingCall pending, long delayNanos, String detail) {
    pending.setTimer(
        loop.schedule(delayNanos, () -> completeCall(requestId, createFailure(detail))));
  }

  private static Result createFailure(String detail) {
    return new Result.Failure(ControlException.Code.UNAVAILABLE, detail);
  }
}
