package dev.penstock.connectors.session;

import dev.penstock.connectors.session.SessionThread.Session;
import dev.penstock.core.HeapBudget;
import dev.penstock.core.format.Decoder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A source's part of the memory that all sources of the process share for large messages, either
 * received or decoded. Thread-safe.
 */
public final class DecodeReservation {
  private static final int MAX_KIB = (int) (Decoder.MAX_BATCH_BYTES >> 10);
  private static final int POOL_KIB =
      Math.clamp(HeapBudget.LARGE_MESSAGE_POOL_BYTES >> 10, MAX_KIB, Integer.MAX_VALUE);
  private static final Semaphore FREE_KIB = new Semaphore(POOL_KIB, true);

  /** A pool of its own, since the holder of a received message waits for {@link #FREE_KIB}. */
  private static final Semaphore FREE_RECEPTION_KIB = new Semaphore(POOL_KIB, true);

  /** A pool of its own, since the holder of a compressed response waits for it. */
  private static final Semaphore FREE_DECOMPRESSION_KIB = new Semaphore(POOL_KIB, true);

  /** The responses that are still arriving. These reservations do not expire. */
  private static final Semaphore FREE_SLOW_RECEPTION_KIB = new Semaphore(POOL_KIB);

  /** A payload up to this size, or up to the source's queue, needs no reservation. */
  private static final int MAX_UNRESERVED_BYTES = 256 << 10;

  /** The client library and the source each keep a copy of a payload until its acknowledgement. */
  private static final int PAYLOAD_COPY_COUNT = 2;

  /** A submission that a full or unavailable partition holds back must not stop other sources. */
  private static final long MAX_HOLD_SECONDS = 5;

  private final Semaphore pool;
  private int heldKib;

  DecodeReservation() {
    this(FREE_KIB);
  }

  private DecodeReservation(Semaphore pool) {
    this.pool = pool;
  }

  public static boolean needsReservation(int payloadBytes) {
    return payloadBytes > MAX_UNRESERVED_BYTES
        && payloadBytes > SourceMemory.scaleLimit(2 * SourceWriter.MAX_MESSAGE_BYTES);
  }

  /**
   * Blocks until a payload of {@code sizeBytes} may be received. Returns its release, or null if it
   * needs none.
   */
  public static @Nullable Runnable reservePayload(int sizeBytes) {
    if (!needsReservation(sizeBytes)) {
      return null;
    }
    DecodeReservation reservation = new DecodeReservation(FREE_RECEPTION_KIB);
    int sizeKib = PAYLOAD_COPY_COUNT * (sizeBytes >> 10);
    FREE_RECEPTION_KIB.acquireUninterruptibly(sizeKib);
    reservation.holdMemory(sizeKib);
    return () -> reservation.releaseMemory(0);
  }

  /**
   * Reserves a payload that arrives slowly, in a pool for which no fast one waits. Returns the
   * release, or null if that pool is full.
   */
  public static @Nullable Runnable tryReserveSlowPayload(int sizeBytes) {
    int sizeKib = PAYLOAD_COPY_COUNT * (sizeBytes >> 10);
    if (!FREE_SLOW_RECEPTION_KIB.tryAcquire(sizeKib)) {
      return null;
    }
    DecodeReservation reservation = new DecodeReservation(FREE_SLOW_RECEPTION_KIB);
    reservation.heldKib = sizeKib;
    return () -> reservation.releaseMemory(0);
  }

  /** Blocks until messages of any size may be decompressed. Returns the release. */
  public static Runnable reserveDecompression(Session session) throws InterruptedException {
    DecodeReservation reservation = new DecodeReservation(FREE_DECOMPRESSION_KIB);
    reservation.acquireMemory(session, PAYLOAD_COPY_COUNT * (SourceWriter.MAX_MESSAGE_BYTES >> 10));
    return () -> reservation.releaseMemory(0);
  }

  /** Blocks until it holds enough for any message. */
  void acquireMemory(Session session) throws InterruptedException {
    acquireMemory(session, MAX_KIB);
  }

  private void acquireMemory(Session session, int sizeKib) throws InterruptedException {
    while (!pool.tryAcquire(sizeKib, SessionThread.POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      session.checkCurrent();
    }
    holdMemory(sizeKib);
  }

  private void holdMemory(int sizeKib) {
    synchronized (this) {
      heldKib += sizeKib;
    }
    CompletableFuture.delayedExecutor(MAX_HOLD_SECONDS, TimeUnit.SECONDS)
        .execute(() -> releaseMemory(0));
  }

  /** Releases all but {@code retainedBytes}. */
  synchronized void releaseMemory(long retainedBytes) {
    int releasedKib = Math.clamp(heldKib - (retainedBytes >> 10), 0, heldKib);
    heldKib -= releasedKib;
    pool.release(releasedKib);
  }
}
