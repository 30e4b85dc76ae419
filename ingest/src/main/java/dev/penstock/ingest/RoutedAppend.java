package dev.penstock.ingest;

import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.ingest.ClusterDirectory.Lookup;
import dev.penstock.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One append that follows its partition's primary through failovers until a timeout. It ends with a
 * retriable refusal only then, or if the partition was removed with an attempt unanswered. Used on
 * the event loop.
 */
final class RoutedAppend {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long BACKPRESSURE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final RouteCache routes;
  private final Forwarder forwarder;
  private final String ingestorId;
  private final AppendRequest request;
  private final Consumer<AppendOutcome> callback;
  private long startNanos;
  private AppendOutcome lastRefusal =
      AppendOutcome.createRefusal(Reason.NOT_PRIMARY, "The primary did not answer in time");
  private Runnable abandonAttempt = () -> {};
  private EventLoop.Timer timer = () -> {};

  /** The server whose answer is awaited, or null between attempts. */
  private @Nullable String target;

  /** The partition's last known primary. No lookup returns that of a deleted ingestor. */
  private String primary;

  private boolean mayBeAppended;
  private boolean finished;

  RoutedAppend(
      EventLoop loop,
      RouteCache routes,
      Forwarder forwarder,
      String ingestorId,
      String primary,
      AppendRequest request,
      Consumer<AppendOutcome> callback) {
    this.loop = loop;
    this.routes = routes;
    this.forwarder = forwarder;
    this.ingestorId = ingestorId;
    this.primary = primary;
    this.request = request;
    this.callback = callback;
  }

  void start() {
    startNanos = loop.getMonotonicNanos();
    IngestorRoute route = routes.findRoute(ingestorId);
    setTimer(CHECK_INTERVAL_NANOS);
    sendTo(
        route != null && route.hasPartition(request.partitionId())
            ? route.getPrimary(request.partitionId()).name()
            : primary);
  }

  private void refreshRoute() {
    if (getElapsedNanos() > TIMEOUT_NANOS) {
      finish(lastRefusal);
    } else {
      routes.refreshRoute(ingestorId, this::followRoute);
    }
  }

  private void followRoute(Lookup lookup) {
    if (finished) {
      return;
    }
    // After an interrupted attempt a failover is probable, so the route is checked more often.
    setTimer(
        mayBeAppended ? Math.min(CHECK_INTERVAL_NANOS, getBackoffNanos()) : CHECK_INTERVAL_NANOS);
    if (lookup instanceof Lookup.Found(var route, var _)
        && route.hasPartition(request.partitionId())) {
      sendTo(route.getPrimary(request.partitionId()).name());
    } else if (target == null && lastRefusal.isRefusal(Reason.BACKPRESSURE)) {
      sendTo(primary);
    } else if (target == null && !(lookup instanceof Lookup.Unavailable)) {
      finish(
          AppendOutcome.createRefusal(
              mayBeAppended ? Reason.INTERRUPTED : Reason.INGESTOR_DELETED,
              "Ingestor %s was deleted during the request".formatted(ingestorId)));
    }
  }

  private void sendTo(String server) {
    if (!server.equals(target)) {
      mayBeAppended |= target != null;
      abandonAttempt.run();
      target = server;
      primary = server;
      abandonAttempt = forwarder.forwardRequest(server, request, this::handleOutcome);
    }
  }

  private void handleOutcome(AppendOutcome outcome) {
    target = null;
    // A full partition can refuse a share of a request that is accepted and stored already.
    mayBeAppended |=
        outcome.isRefusal(Reason.INTERRUPTED)
            || (outcome.isRefusal(Reason.BACKPRESSURE) && request.hasOtherShares());
    boolean waitsForCapacity = getElapsedNanos() < BACKPRESSURE_TIMEOUT_NANOS;
    if (outcome.isRefusal(Reason.NOT_PRIMARY)
        || outcome.isRefusal(Reason.INTERRUPTED)
        || (outcome.isRefusal(Reason.BACKPRESSURE) && waitsForCapacity)) {
      lastRefusal = outcome;
      setTimer(getBackoffNanos());
    } else {
      finish(outcome);
    }
  }

  private void setTimer(long delayNanos) {
    timer.cancel();
    timer = loop.schedule(delayNanos, this::refreshRoute);
  }

  private long getBackoffNanos() {
    return MIN_BACKOFF_NANOS + getElapsedNanos() / 16;
  }

  private long getElapsedNanos() {
    return loop.getMonotonicNanos() - startNanos;
  }

  private void finish(AppendOutcome outcome) {
    finished = true;
    timer.cancel();
    abandonAttempt.run();
    callback.accept(outcome);
  }
}
