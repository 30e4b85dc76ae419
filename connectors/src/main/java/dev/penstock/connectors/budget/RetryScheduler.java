package dev.penstock.connectors.budget;

import dev.penstock.core.Backoff;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The delays between the attempts of one connection: 2 ms at first, doubling up to a second, with
 * jitter. A repeated failure also waits for its pipeline's share of the server's retry rate.
 * Thread-safe.
 */
public final class RetryScheduler {
  public static final long MAX_DELAY_MILLIS = 1_000;
  private static final Backoff BACKOFF = Backoff.ofMillis(2, MAX_DELAY_MILLIS);
  static final long RETRY_SLOT_MILLIS = 100;

  /** After so many consecutive failures, a connection is charged to the failing account. */
  private static final int FAILING_COUNT = 4;

  private final FairSemaphore retrySlots;
  private final int slotCount;
  private final String pipeline;
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicLong delayNanos = new AtomicLong();
  private volatile CompletableFuture<Boolean> delay = CompletableFuture.completedFuture(true);

  RetryScheduler(FairSemaphore retrySlots, int slotCount, String pipeline) {
    this.retrySlots = retrySlots;
    this.slotCount = slotCount;
    this.pipeline = pipeline;
  }

  /** Counts a failure. The result completes, on any thread, when the next attempt may start. */
  public CompletableFuture<?> startDelay() {
    int count = failureCount.updateAndGet(previous -> Math.min(previous + 1, FAILING_COUNT));
    long maxMillis =
        TimeUnit.NANOSECONDS.toMillis(delayNanos.updateAndGet(BACKOFF::getNextDelayNanos));
    long delayMillis = maxMillis - ThreadLocalRandom.current().nextLong(maxMillis / 4 + 1);
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    delay = started;
    runAfter(
        delayMillis,
        () -> {
          if (count == 1) {
            started.complete(true);
          } else {
            acquireRetrySlots(started);
          }
        });
    return started;
  }

  public boolean isDelaying() {
    return !delay.isDone();
  }

  public boolean isFailing() {
    return failureCount.get() >= FAILING_COUNT;
  }

  /** Forgets the failures, and ends the current delay. */
  public void reset() {
    failureCount.set(0);
    delayNanos.set(0);
    delay.complete(true);
  }

  FairSemaphore.Account getAccount() {
    return new FairSemaphore.Account(pipeline, isFailing());
  }

  private void acquireRetrySlots(CompletableFuture<Boolean> started) {
    if (started.isDone()) {
      return;
    }
    FairSemaphore.Permit permit =
        retrySlots.acquire(getAccount(), slotCount, () -> started.complete(true));
    var _ =
        started.thenRun(
            () -> runAfter(permit.isGranted() ? RETRY_SLOT_MILLIS : 0, permit::release));
    if (permit.isGranted()) {
      started.complete(true);
    }
  }

  private static void runAfter(long delayMillis, Runnable task) {
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(task);
  }
}
