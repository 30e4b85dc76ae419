package dev.penstock.server.api;

import dev.penstock.control.api.ControlClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Brings this server's tokens up to date before it denies one. The leader confirms its term before
 * it answers a query, and its answer follows the updates that it has sent. At most one query is in
 * flight, since callers need no valid token. Thread-safe.
 */
public final class TokenSynchronizer {
  private static final int TIMEOUT_SECONDS = 5;

  private final ControlClient control;
  private CompletableFuture<Boolean> latestQuery = CompletableFuture.completedFuture(true);
  private boolean isQueued;

  public TokenSynchronizer(ControlClient control) {
    this.control = control;
  }

  /** Completes with whether the leader answered a query that started after this call. */
  public synchronized CompletableFuture<Boolean> synchronizeTokens() {
    if (!control.isReady() || control.getLeader() == null) {
      return CompletableFuture.completedFuture(false);
    }
    if (!isQueued) {
      isQueued = true;
      latestQuery = latestQuery.thenCompose(_ -> startQuery());
    }
    return latestQuery;
  }

  private synchronized CompletableFuture<Boolean> startQuery() {
    isQueued = false;
    return control
        .getAuditRecords(1)
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
