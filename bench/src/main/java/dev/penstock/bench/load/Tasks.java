package dev.penstock.bench.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Background threads that end together, and whose first failure their owner rethrows. */
final class Tasks implements AutoCloseable {
  @FunctionalInterface
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  @FunctionalInterface
  interface Action<T> {
    void accept(T item) throws IOException;
  }

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Applies {@code action} to all {@code items} on {@code threadCount} threads, and waits. */
  static <T> void runInParallel(String name, int threadCount, Collection<T> items, Action<T> action)
      throws IOException, InterruptedException {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(items);
    try (Tasks tasks = new Tasks()) {
      for (int index = 0; index < threadCount; index++) {
        tasks.startTask(
            name,
            () -> {
              for (T item = remaining.poll(); item != null; item = remaining.poll()) {
                action.accept(item);
              }
            });
      }
      for (Thread thread : tasks.threads) {
        thread.join();
      }
      if (tasks.failure.get() instanceof IOException failure) {
        throw failure;
      }
      tasks.checkFailure();
    }
  }

  void startTask(String name, Task task) {
    Runnable body =
        () -> {
          try {
            task.run();
          } catch (InterruptedException _) {
            // Closing interrupts the task.
          } catch (IOException e) {
            failure.compareAndSet(null, e);
          }
        };
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, error) -> failure.compareAndSet(null, error))
            .start(body));
  }

  /** Throws the first failure of a task, if there is one. */
  void checkFailure() {
    Throwable error = failure.get();
    if (error != null) {
      throw new IllegalStateException("A background task failed: " + error, error);
    }
  }

  boolean isFinished() {
    checkFailure();
    return threads.stream().noneMatch(Thread::isAlive);
  }

  /** Interrupts the tasks and waits for them. */
  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
