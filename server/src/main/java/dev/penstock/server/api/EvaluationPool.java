package dev.penstock.server.api;

import dev.penstock.engine.execution.StepFailedException;
import dev.penstock.operator.WorkMeter;
import dev.penstock.runtime.system.ThreadPriority;
import dev.penstock.server.response.HttpProblem;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Runs previews, taps or replays on a bounded number of platform threads. They compute for up to
 * seconds, and would otherwise occupy the carrier threads on which other requests run.
 */
final class EvaluationPool {
  private static final int NICE_VALUE = 5;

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
    permits = new Semaphore(threadCount);
  }

  /** Starts {@code task}. If every thread is in use, the result fails with status 429. */
  <T> CompletableFuture<T> submit(Supplier<T> task) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new HttpProblem(
              429,
              "Too many concurrent " + name + " requests on this server: limit=" + threadCount));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            ThreadPriority.setNiceValue(ThreadPriority.CURRENT_THREAD_ID, NICE_VALUE);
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
        Thread.ofPlatform().name(name).daemon()::start);
  }
}
