package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one native connection's requests for one partition to its primary, on this server or
 * another. All unanswered requests are with one server. When the primary moves, they are all sent
 * again in order, so none overtakes another, and the producer neither retries nor reconnects. Used
 * on the event loop. The admission window bounds what it holds.
 */
final class NativeRouter {
  /**
   * An older request is refused, because its producer may reach a primary that this server cannot.
   */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /**
   * What the routers of one server share.
   *
   * @param lastRequestNanos when any of them last received a request
   */
  record Context(
      EventLoop loop,
      RouteCache routes,
      LocalAppender appender,
      Forwarder forwarder,
      AtomicLong lastRequestNanos) {}

  private static final class Pending {
    final AppendRequest request;
    final Consumer<AppendOutcome> callback;
    final long startNanos;
    Runnable abandonAttempt = () -> {};

    Pending(AppendRequest request, Consumer<AppendOutcome> callback, long startNanos) {
      this.request = request;
      this.callback = callback;
      this.startNanos = startNanos;
    }
  }

  private final Context context;
  private final String ingestorId;
  private final long partitionId;
  private final ArrayDeque<Pending> unanswered = new ArrayDeque<>(2);

  /** The server that has the unanswered requests; null for this one. */
  private @Nullable String target;

  /** Increases whenever the unanswered requests are withdrawn. */
  private int attempt;

  private boolean isHolding;

  NativeRouter(Context context, String ingestorId, long partitionId) {
    this.context = context;
    this.ingestorId = ingestorId;
    this.partitionId = partitionId;
  }

  void routeRequest(AppendRequest request, Consumer<AppendOutcome> callback) {
    Pending pending = new Pending(request, callback, context.loop.getMonotonicNanos());
    context.lastRequestNanos.setOpaque(pending.startNanos);
    unanswered.add(pending);
    if (isHolding) {
      return;
    }
    if (Objects.equals(selectTarget(), target)) {
      sendRequest(pending);
    } else {
      sendUnanswered();
    }
  }

  private void sendUnanswered() {
    withdrawRequests();
    isHolding = false;
    target = selectTarget();
    for (Pending pending : List.copyOf(unanswered)) {
      // A local refusal arrives at once.
      if (!isHolding) {
        sendRequest(pending);
      }
    }
  }

  private void sendRequest(Pending pending) {
    int sentAttempt = attempt;
    Consumer<AppendOutcome> callback =
        outcome -> {
          if (attempt == sentAttempt) {
            handleOutcome(pending, outcome);
          }
        };
    if (target == null) {
      context.appender.append(pending.request, callback);
    } else {
      pending.abandonAttempt = context.forwarder.forwardRequest(target, pending.request, callback);
    }
  }

  private void withdrawRequests() {
    attempt++;
    unanswered.forEach(pending -> pending.abandonAttempt.run());
  }

  private @Nullable String selectTarget() {
    return context.appender.isAssignedPrimary(partitionId) ? null : findPrimary();
  }

  private @Nullable String findPrimary() {
    IngestorRoute route = context.routes.findRoute(ingestorId);
    return route != null && route.hasPartition(partitionId)
        ? route.getPrimary(partitionId).name()
        : null;
  }

  private void handleOutcome(Pending pending, AppendOutcome outcome) {
    if (outcome.isRefusal(Reason.NOT_PRIMARY) || outcome.isRefusal(Reason.INTERRUPTED)) {
      String primary = findPrimary();
      long elapsedNanos = context.loop.getMonotonicNanos() - pending.startNanos;
      if (primary != null
          && (elapsedNanos < TIMEOUT_NANOS || (target != null && !target.equals(primary)))) {
        withdrawRequests();
        isHolding = true;
        context.loop.schedule(
            primary.equals(target) ? elapsedNanos / 16 : 0,
            () -> context.routes.refreshRoute(ingestorId, _ -> sendUnanswered()));
        return;
      }
    }
    unanswered.remove(pending);
    pending.callback.accept(outcome);
  }
}
