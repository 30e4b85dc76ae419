package dev.penstock.connectors.mqtt;

import java.util.concurrent.CompletableFuture;

/**
 * Keeps a large payload at the broker until the ingestor accepts records. A reservation of memory
 * expires, so every source that is held back would otherwise keep one. It is open until it is
 * enabled. Thread-safe.
 */
final class ReceptionGate {
  private CompletableFuture<Boolean> request = CompletableFuture.completedFuture(true);
  private boolean isEnabled;
  private boolean isClosed;

  /** Blocks the link's I/O thread until {@link #grantRequest}. */
  void waitForGrant() {
    CompletableFuture<Boolean> grant;
    synchronized (this) {
      if (isEnabled && !isClosed) {
        request = new CompletableFuture<>();
      }
      grant = request;
    }
    grant.join();
  }

  synchronized boolean hasRequest() {
    return !request.isDone();
  }

  synchronized void grantRequest() {
    request.complete(true);
  }

  synchronized void enableGate() {
    isEnabled = true;
  }

  /** Grants the current request and all later ones. */
  synchronized void close() {
    isClosed = true;
    grantRequest();
  }
}
