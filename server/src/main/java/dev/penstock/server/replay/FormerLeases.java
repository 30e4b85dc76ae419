package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.engine.api.Inspector;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps the rows of a cancelled or superseded replay from arriving after their corrections. */
final class FormerLeases {
  /** Includes a second for the difference between the clocks of the leader and this server. */
  private static final long WAIT_NANOS =
      Inspector.DELIVERY_LEASE.toNanos() + TimeUnit.SECONDS.toNanos(1);

  private FormerLeases() {}

  /** Blocks until the {@link DeliveryLease}s of other logic or options have expired. */
  static void waitForExpiry(ReplayContext context, ReplayJob replay) {
    long changedRevision = context.flows.getChangedRevision();
    long changedNanos =
        context.readHistory(changedRevision, 1).stream()
            .mapToLong(ChangeView::committedNanos)
            .sum();
    // A resumption without state can have switched the replay to the logic of that change.
    long revokedNanos = replay.generation() > 0 && !replay.hasState() ? changedNanos : 0;
    List<ReplayJob> replays =
        context.callWithRetries(
            () -> awaitResult(context.services.control().getJobs().listReplays()));
    for (ReplayJob other : replays) {
      if (other.id().equals(replay.id()) || other.isRefused()) {
        continue;
      }
      boolean isSuperseded = other.request().revision() < changedRevision;
      long endNanos =
          switch (other.state()) {
            case PLANNED, RUNNING -> isSuperseded ? changedNanos : 0;
            case FAILED, CANCELLED -> other.finishedNanos();
            case DONE ->
                isSuperseded && other.request().nodeId().equals(replay.request().nodeId())
                    ? other.finishedNanos()
                    : 0;
          };
      revokedNanos = Math.max(revokedNanos, endNanos);
    }
    long remainingNanos = revokedNanos + WAIT_NANOS - BlockingRuntime.getCurrent().getEpochNanos();
    if (revokedNanos != 0 && remainingNanos > 0) {
      Futures.awaitDelay(
          Duration.ofNanos(Math.min(remainingNanos, Inspector.DELIVERY_LEASE.toNanos())));
    }
  }
}
