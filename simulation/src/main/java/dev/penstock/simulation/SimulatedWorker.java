package dev.penstock.simulation;

import dev.penstock.runtime.EventLoop;
import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Runs each task in one event, and its callback after the task's computation and disk latency. */
final class SimulatedWorker implements Worker {
  private final EventLoop process;
  private final EventLoop loop;
  private final ToLongFunction<Runnable> timedRunner;
  private final SimulatedDisk disk;
  private final RandomGenerator random;

  /** Each element runs a task and returns its callback. The head is in progress. */
  private final ArrayDeque<Supplier<Runnable>> tasks = new ArrayDeque<>();

  SimulatedWorker(EventLoop loop, SimulatedDisk disk, RandomGenerator random) {
    this(
        loop,
        loop,
        task -> {
          task.run();
          return 0;
        },
        disk,
        random);
  }

  /**
   * Creates a worker of {@code loop}.
   *
   * @param process schedules the tasks, which do not wait for a busy {@code loop}
   * @param timedRunner runs a task, and returns the nanoseconds of its computation
   */
  SimulatedWorker(
      EventLoop process,
      EventLoop loop,
      ToLongFunction<Runnable> timedRunner,
      SimulatedDisk disk,
      RandomGenerator random) {
    this.process = process;
    this.timedRunner = timedRunner;
    this.loop = loop;
    this.disk = disk;
    this.random = random;
  }

  @Override
  public <T> void submit(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    tasks.add(() -> {
      try {
        T result = task.call();
        return () -> onSuccess.accept(result);
      } catch (Exception e) {
        return () -> onFailure.accept(e);
      }
    });
    if (tasks.size() == 1) {
      scheduleHead();
    }
  }

  private void scheduleHead() {
    process.schedule(random.nextLong(5_000, 100_000) + disk.getExtraLatencyNanos(), this::runHead);
  }

  private void runHead() {
    long busyNanosBefore = disk.getBusyNanos();
    long delayedSyncCountBefore = disk.getDelayedSyncCount();
    Runnable[] callback = new Runnable[1];
    long costNanos = timedRunner.applyAsLong(() -> callback[0] = tasks.element().get());
    scheduleCompletion(
        costNanos + disk.getBusyNanos() - busyNanosBefore + random.nextLong(5_000, 50_000),
        disk.getDelayedSyncCount() - delayedSyncCountBefore,
        callback[0]);
  }

  /** Each sync has the disk's delay at its own start, so a recovery also speeds up a long task. */
  private void scheduleCompletion(long delayNanos, long delayedSyncCount, Runnable callback) {
    if (delayedSyncCount > 1) {
      process.schedule(
          delayNanos + disk.getSyncDelayNanos(),
          () -> scheduleCompletion(0, delayedSyncCount - 1, callback));
      return;
    }
    loop.schedule(
        delayNanos + delayedSyncCount * disk.getSyncDelayNanos(),
        () -> {
          tasks.remove();
          if (!tasks.isEmpty()) {
            scheduleHead();
          }
          callback.run();
        });
  }
}
