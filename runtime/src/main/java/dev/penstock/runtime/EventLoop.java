package dev.penstock.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/**
 * The thread that owns a server's protocol state, with its clocks and random source. Only {@link
 * #execute} and the clocks may be called from other threads. An exception that escapes a task
 * terminates the server.
 */
public interface EventLoop extends Executor {
  /** Runs {@code task} on the loop, after the tasks that are already queued. */
  @Override
  void execute(Runnable task);

  /**
   * Runs {@code task} now and returns true, if the caller is on the loop's thread. It is for code
   * that the loop runs but did not start, such as a socket's handler. Thread-safe.
   */
  default boolean tryRunNow(Runnable task) {
    return false;
  }

  /**
   * Runs {@code task} once the loop has handled the input of its current cycle, or of the next one
   * if that point has passed. The cycle is a server's only batching clock.
   */
  default void runAfterInput(Runnable task) {
    execute(task);
  }

  /** Runs {@code task} on the loop after {@code delayNanos}. */
  Timer schedule(long delayNanos, Runnable task);

  /** Returns the monotonic clock. */
  long getMonotonicNanos();

  /**
   * Returns a monotonic clock against which steps of the wall clock are detected. Unlike {@link
   * #getMonotonicNanos}, it includes the time that a simulation skips.
   */
  default long getUptimeNanos() {
    return getMonotonicNanos();
  }

  /** Returns the wall clock, in nanoseconds since the epoch. It may step in either direction. */
  long getEpochNanos();

  /** Returns the total time that the loop has spent in tasks and handlers. Thread-safe. */
  long getBusyNanos();

  /** Returns the shard that this loop runs. Thread-safe. */
  default Shard getShard() {
    return Shard.createSingle();
  }

  /** Returns the loop's random source. */
  RandomGenerator getRandom();

  /** Creates a background thread for blocking or long-running tasks. */
  Worker createWorker(String name);

  /** Creates a worker that the operating system runs at a lower priority than the loop. */
  default Worker createLowPriorityWorker(String name) {
    return createWorker(name);
  }

  /**
   * Takes note of computation on the loop or a worker, so that a simulated clock can advance for
   * it.
   */
  default void chargeCost(long estimatedNanos) {}

  /** Logs an exception that shows a bug, and that the caller has survived without any effect. */
  default void reportDefect(String message, RuntimeException cause) {
    LoggerFactory.getLogger(EventLoop.class).error(message, cause);
  }

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Has no effect after it has run. */
    void cancel();
  }

  /** Reports a delay that ends now, for diagnosis only. Thread-safe. */
  default void recordDelay(DelayStage stage, String subject, long durationNanos) {}
}
