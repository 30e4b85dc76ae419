package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.engine.api.Inspector;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fences a replay's deliveries. It reads the clock of the emitter's server, and then confirms that
 * the replay may still deliver. That server sends for {@link Inspector#DELIVERY_LEASE} from the
 * time read, however late the request arrives. Blocks; used by one thread at a time.
 */
final class DeliveryLease {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  private record Grant(String server, long taskId, long startNanos, long requestedNanos) {}

  private final Inspector inspector;
  private final long leaseId;
  private final Runnable confirmation;
  private @Nullable Grant grant;

  /**
   * Creates a lease.
   *
   * @param leaseId differs from that of any replay which another confirmation permits
   * @param confirmation throws if the replay must no longer deliver
   */
  DeliveryLease(Inspector inspector, long leaseId, Runnable confirmation) {
    this.inspector = inspector;
    this.leaseId = leaseId;
    this.confirmation = confirmation;
  }

  /** Renews the lease until {@code server} has answered. */
  Inspector.DeliveryResult deliverRecords(String server, Inspector.DeliveryRequest request) {
    BlockingRuntime runtime = BlockingRuntime.getCurrent();
    Grant current = grant;
    if (current == null
        || !current.server.equals(server)
        || current.taskId != request.taskId()
        || runtime.getMonotonicNanos() - current.requestedNanos > RENEWAL_INTERVAL.toNanos()) {
      current = acquireGrant(server, request);
    }
    // A failed delivery can mean that the server has restarted with another clock.
    grant = null;
    CompletableFuture<Inspector.DeliveryResult> delivery =
        inspector.deliverRecords(server, request.withLease(leaseId, current.startNanos));
    while (!Futures.awaitCompletion(delivery, RENEWAL_INTERVAL)) {
      current = acquireGrant(server, request);
      sendRenewal(server, request, current.startNanos);
    }
    Inspector.DeliveryResult result = awaitResult(delivery);
    grant = result.error() == null ? current : null;
    return result;
  }

  private Grant acquireGrant(String server, Inspector.DeliveryRequest request) {
    long requestedNanos = BlockingRuntime.getCurrent().getMonotonicNanos();
    long startNanos = sendRenewal(server, request, Inspector.DeliveryRequest.NO_LEASE);
    confirmation.run();
    return new Grant(server, request.taskId(), startNanos, requestedNanos);
  }

  /** Returns the time of {@code server}. */
  private long sendRenewal(String server, Inspector.DeliveryRequest request, long startNanos) {
    return awaitResult(inspector.deliverRecords(server, request.toRenewal(leaseId, startNanos)))
        .monotonicNanos();
  }
}
