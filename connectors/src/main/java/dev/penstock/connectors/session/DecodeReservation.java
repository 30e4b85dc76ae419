package dev.penstock.connectors.session;

import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.format.Decoder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A source's part of the memory that all sources of the process share for large decoded messages.
 * Thread-safe.
 */
final class DecodeReservation {
  private static final int MAX_KIB = (int) (Decoder.MAX_BATCH_BYTES >> 10);
  private static final Semaphore FREE_KIB =
      new Semaphore(
          Math.clamp((Runtime.getRuntime().maxMemory() / 16) >> 10, MAX_KIB, Integer.MAX_VALUE),
          true);

  /** A submission that a full or unavailable partition holds back must not stop other sources. */
  private static final long MAX_HOLD_SECONDS = 5;

  private int heldKib;

  /** Blocks until it holds enough for any message. */
  void acquireMemory(Session session) throws InterruptedException {
    while (!FREE_KIB.tryAcquire(MAX_KIB, SessionThread.POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      session.checkCurrent();
    }
    synchronized (this) {
      heldKib += MAX_KIB;
    }
    CompletableFuture.delayedExecutor(MAX_HOLD_SECONDS, TimeUnit.SECONDS)
        .execute(() -> releaseMemory(0));
  }

  /** Releases all but {@code retainedBytes}. */
  synchronized void releaseMemory(long retainedBytes) {
    int releasedKib = Math.clamp(heldKib - (retainedBytes >> 10), 0, heldKib);
    heldKib -= releasedKib;
    FREE_KIB.release(releasedKib);
  }
}
