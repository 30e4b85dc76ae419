package dev.penstock.server.api;

import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.operator.WorkMeter;
import dev.penstock.runtime.system.ThreadPriority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs previews, taps or replays on a bounded number of platform threads. They compute for up to
 * seconds, and would otherwise occupy the carrier threads on which other requests run.
 */
final class EvaluationPool {
  private static final int MAX_WAITING_COUNT = 32;

  private final Duration timeout;
  private final String name;
  private final int threadCount;
  private final Semaphore permits;

  EvaluationPool(String name, int threadCount) {
    this(name, threadCount, Duration.ofMinutes(10));
  }

  /** Creates a pool that stops the steps of a task after {@code timeout}. */
  EvaluationPool(String name, int threadCount, Duration timeout) {
    this.timeout = timeout;
    this.name = name;
    this.threadCount = threadCount;
    permits = new Semaphore(threadCount, true);
  }

  /** Starts {@code task}. If every thread is in use, the result fails with status 429. */
  <T> CompletableFuture<T> submit(Supplier<T> task) {
    return submit(task, Duration.ZERO);
  }

  /** Starts {@code task}, and blocks for up to {@code maxWait} while every thread is in use. */
  <T> CompletableFuture<T> submit(Supplier<T> task, Duration maxWait) {
    if (!acquirePermit(maxWait)) {
      return CompletableFuture.failedFuture(
          new HttpProblem(
              429,
              "Too many concurrent " + name + " requests on this server: limit=" + threadCount));
    }
    // The caller gets a copy: a future that it completes early would skip the task and its release.
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                long deadlineNanos = System.nanoTime() + timeout.toNanos();
                return new WorkMeter(_ -> System.nanoTime() - deadlineNanos > 0).runMetered(task);
              } catch (WorkMeter.StoppedException _) {
                throw new HttpProblem(
                    409,
                    "The steps did not finish the "
                        + name
                        + " within timeoutSeconds="
                        + timeout.toSeconds());
              } catch (StepFailedException e) {
                throw new HttpProblem(409, String.valueOf(e.getMessage()));
              } finally {
                permits.release();
              }
            },
            runner ->
                Thread.ofPlatform()
                    .name(name)
                    .daemon()
                    .start(ThreadPriority.withLowPriority(runner)))
        .copy();
  }

  private boolean acquirePermit(Duration maxWait) {
    try {
      return permits.getQueueLength() < MAX_WAITING_COUNT
          && permits.tryAcquire(maxWait.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
