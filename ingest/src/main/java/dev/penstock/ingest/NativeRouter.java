package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes native requests to their partition's primary, on this server or another. While a primary
 * moves, it holds that partition's requests and then sends them again in order, so that producers
 * neither retry nor reconnect. Used on the event loop. The memory budget bounds what it holds.
 */
final class NativeRouter {
  /**
   * An older request is refused, because its producer may reach a primary that this server cannot.
   */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private record Pending(
      String ingestorId,
      AppendRequest request,
      Consumer<AppendOutcome> callback,
      long startNanos) {}

  private final EventLoop loop;
  private final RouteCache routes;
  private final LocalAppender appender;
  private final Forwarder forwarder;
  private final Map<Long, List<Pending>> heldByPartitionId = new HashMap<>();
  private long interruptionCount;

  NativeRouter(EventLoop loop, RouteCache routes, LocalAppender appender, Forwarder forwarder) {
    this.loop = loop;
    this.routes = routes;
    this.appender = appender;
    this.forwarder = forwarder;
  }

  void routeRequest(String ingestorId, AppendRequest request, Consumer<AppendOutcome> callback) {
    sendRequest(new Pending(ingestorId, request, callback, loop.getMonotonicNanos()));
  }

  private void sendRequest(Pending pending) {
    long partitionId = pending.request.partitionId();
    List<Pending> held = heldByPartitionId.get(partitionId);
    if (held != null) {
      held.add(pending);
      return;
    }
    String server = appender.isAssignedPrimary(partitionId) ? null : findPrimary(pending);
    long earlierInterruptionCount = interruptionCount;
    Consumer<AppendOutcome> callback =
        outcome -> {
          if (outcome.isRefusal(Reason.MISSING_PREDECESSOR)
              && interruptionCount > earlierInterruptionCount
              && getElapsedNanos(pending) < TIMEOUT_NANOS) {
            // The request may have overtaken a predecessor that is being sent again.
            holdRequest(pending, 0);
          } else {
            handleOutcome(pending, server, outcome);
          }
        };
    if (server == null) {
      appender.append(pending.request, callback);
    } else {
      var _ = forwarder.forwardRequest(server, pending.request, callback);
    }
  }

  private @Nullable String findPrimary(Pending pending) {
    IngestorRoute route = routes.findRoute(pending.ingestorId);
    long partitionId = pending.request.partitionId();
    return route != null && route.hasPartition(partitionId)
        ? route.getPrimary(partitionId).name()
        : null;
  }

  /** {@code server} is null after a local attempt. */
  private void handleOutcome(Pending pending, @Nullable String server, AppendOutcome outcome) {
    if (outcome.isRefusal(Reason.NOT_PRIMARY) || outcome.isRefusal(Reason.INTERRUPTED)) {
      String primary = findPrimary(pending);
      long elapsedNanos = getElapsedNanos(pending);
      if (primary != null
          && (elapsedNanos < TIMEOUT_NANOS || (server != null && !server.equals(primary)))) {
        interruptionCount++;
        holdRequest(pending, primary.equals(server) ? elapsedNanos / 16 : 0);
        return;
      }
    }
    pending.callback.accept(outcome);
  }

  private long getElapsedNanos(Pending pending) {
    return loop.getMonotonicNanos() - pending.startNanos;
  }

  private void holdRequest(Pending pending, long backoffNanos) {
    long partitionId = pending.request.partitionId();
    List<Pending> held = heldByPartitionId.computeIfAbsent(partitionId, _ -> new ArrayList<>());
    held.add(pending);
    if (held.size() == 1) {
      loop.schedule(
          backoffNanos,
          () -> routes.refreshRoute(pending.ingestorId, _ -> sendHeldRequests(partitionId)));
    }
  }

  private void sendHeldRequests(long partitionId) {
    List<Pending> held = Objects.requireNonNull(heldByPartitionId.remove(partitionId));
    held.sort(Comparator.comparingLong(pending -> pending.request.sequence()));
    held.forEach(this::sendRequest);
  }
}
