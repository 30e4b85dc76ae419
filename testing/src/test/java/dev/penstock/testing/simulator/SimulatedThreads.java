package dev.penstock.testing.simulator;

import dev.penstock.runtime.EventLoop;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking code of one simulated process as coroutines. A thread runs only inside an event
 * of the process, while the simulation waits, so a seed still has one trace.
 */
final class SimulatedThreads extends BlockingRuntime implements Executor {
  /** Unwinds the stack of a thread whose process has ended. */
  private static final class AbortError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final SimulatedProcess process;
  private final Set<Coroutine> coroutines = new LinkedHashSet<>();
  private @Nullable Coroutine current;
  private boolean isAborted;

  SimulatedThreads(SimulatedProcess process) {
    this.process = process;
  }

  /** An exception of {@code task} fails the run. */
  @Override
  public void execute(Runnable task) {
    process.execute(() -> new Coroutine(task).resume());
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public long getEpochNanos() {
    return process.getEpochNanos();
  }

  @Override
  public <T> CompletableFuture<T> startTask(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    execute(() -> {
      try {
        result.complete(task.get());
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  @Override
  protected <T> T waitForResult(CompletableFuture<T> future, Duration timeout)
      throws ExecutionException, InterruptedException, TimeoutException {
    if (!future.isDone()) {
      Coroutine waiting = Objects.requireNonNull(current);
      CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
      EventLoop.Timer timer = process.schedule(timeout.toNanos(), () -> wakeUp.complete(true));
      var _ = future.whenComplete((_, _) -> wakeUp.complete(true));
      var _ = wakeUp.thenRun(() -> process.execute(waiting::resume));
      waiting.suspend();
      timer.cancel();
    }
    return future.get(0, TimeUnit.NANOSECONDS);
  }

  @Override
  protected CompletableFuture<Boolean> startTimer(Duration delay) {
    CompletableFuture<Boolean> timer = new CompletableFuture<>();
    process.schedule(delay.toNanos(), () -> timer.complete(true));
    return timer;
  }

  /** Ends all threads, which closes their resources. */
  void abortThreads() {
    isAborted = true;
    List.copyOf(coroutines).forEach(Coroutine::resume);
  }

  private final class Coroutine {
    private final Semaphore resumptions = new Semaphore(0);
    private final Semaphore suspensions = new Semaphore(0);
    private @Nullable Throwable failure;

    Coroutine(Runnable task) {
      coroutines.add(this);
      Thread.startVirtualThread(() -> {
        resumptions.acquireUninterruptibly();
        try {
          ScopedValue.where(CURRENT, SimulatedThreads.this).run(task);
        } catch (RuntimeException | Error e) {
          failure = e;
        } finally {
          coroutines.remove(this);
          suspensions.release();
        }
      });
    }

    /** Runs the thread until it waits or ends. */
    void resume() {
      current = this;
      resumptions.release();
      suspensions.acquireUninterruptibly();
      if (failure != null && !(failure instanceof AbortError)) {
        throw new AssertionError("A thread has failed: " + failure, failure);
      }
    }

    void suspend() {
      if (!isAborted) {
        suspensions.release();
        resumptions.acquireUninterruptibly();
      }
      if (isAborted) {
        throw new AbortError();
      }
    }
  }
}
