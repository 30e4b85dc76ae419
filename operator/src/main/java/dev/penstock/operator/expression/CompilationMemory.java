package dev.penstock.operator.expression;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.penstock.core.HeapBudget;
import dev.penstock.operator.WorkMeter;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * One thread's reservation for regular expressions that it compiles and then uses, which {@link
 * RegisterCache} may not hold. A reservation above the budget of the process takes all of it.
 */
final class CompilationMemory implements AutoCloseable {
  private static final int BUDGET_BYTES =
      (int) Math.min(HeapBudget.LARGE_EXPRESSION_BYTES, Integer.MAX_VALUE);
  private static final Semaphore FREE_BYTES = new Semaphore(BUDGET_BYTES, true);
  private static final Duration STOP_CHECK_INTERVAL = Duration.ofMillis(10);

  private int reservedBytes;

  /** Waits until the reservation is {@code totalBytes}, or until the evaluation is stopped. */
  void reserveBytes(long totalBytes) {
    int requiredBytes = (int) Math.min(totalBytes, BUDGET_BYTES);
    if (requiredBytes <= Math.max(reservedBytes, RegisterCache.MAX_UNCACHED_BYTES)) {
      return;
    }
    if (!FREE_BYTES.tryAcquire(requiredBytes - reservedBytes)) {
      // A thread that waits with a reservation could deadlock with another.
      close();
      do {
        WorkMeter.beforeBlocking();
      } while (!Uninterruptibles.tryAcquireUninterruptibly(
          FREE_BYTES, requiredBytes, STOP_CHECK_INTERVAL));
    }
    reservedBytes = requiredBytes;
  }

  @Override
  public void close() {
    if (reservedBytes > 0) {
      FREE_BYTES.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
