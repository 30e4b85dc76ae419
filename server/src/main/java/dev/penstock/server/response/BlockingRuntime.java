package dev.penstock.server.response;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The clocks, waits and threads of blocking code. The simulator binds {@link #CURRENT} to a
 * subclass, which runs that code in simulated time. Thread-safe.
 */
public class BlockingRuntime {
  public static final ScopedValue<BlockingRuntime> CURRENT = ScopedValue.newInstance();
  private static final BlockingRuntime SYSTEM = new BlockingRuntime();

  protected BlockingRuntime() {}

  public static BlockingRuntime getCurrent() {
    return CURRENT.orElse(SYSTEM);
  }

  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  public long getEpochNanos() {
    return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
  }

  /** Runs {@code task}, which may block, on a thread of its own. */
  public <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  /** Behaves like {@link CompletableFuture#get(long, TimeUnit)}. */
  protected <T> T waitForResult(CompletableFuture<T> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  protected CompletableFuture<Boolean> startTimer(Duration delay) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
