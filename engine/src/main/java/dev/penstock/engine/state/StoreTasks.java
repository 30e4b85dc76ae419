package dev.penstock.engine.state;

import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The unfinished tasks of one store. They run one at a time and in order, on a worker, or on the
 * event loop if it needs their results first. Used only on the event loop.
 */
public final class StoreTasks {
  /** Bounds how long the event loop waits, and the memory of results. */
  private static final int MAX_PENDING_COUNT = 6;

  /** Work that has exclusive use of the store. */
  public interface Task {
    /** Updates the store, on any thread. */
    void run();

    /** Runs on the event loop after {@link #run}, while later tasks may be using the store. */
    default void finish() {}

    /** Reverts {@link #run}, instead of {@link #finish}. */
    default void undo() {}
  }

  private static final class PendingTask {
    final Task task;
    final AtomicBoolean isStarted = new AtomicBoolean();
    final CompletableFuture<Task> completion = new CompletableFuture<>();

    PendingTask(Task task) {
      this.task = task;
    }

    /** Runs the task, or waits for the thread that runs it. */
    Task runOrWait() {
      if (isStarted.compareAndSet(false, true)) {
        try {
          task.run();
          completion.complete(task);
        } catch (RuntimeException | Error e) {
          completion.completeExceptionally(e);
        }
      }
      return completion.join();
    }
  }

  private final ArrayDeque<PendingTask> pendingTasks = new ArrayDeque<>();

  public boolean isEmpty() {
    return pendingTasks.isEmpty();
  }

  public void submitTask(Worker worker, Task task) {
    if (pendingTasks.size() == MAX_PENDING_COUNT) {
      finishOldest();
    }
    PendingTask pending = new PendingTask(task);
    pendingTasks.add(pending);
    worker.submit(
        pending::runOrWait,
        _ -> finishCompleted(),
        failure -> {
          throw new IllegalStateException("Cannot update keyed state", failure);
        });
  }

  /** Finishes every task, after which the event loop may use the store. */
  public void finishAll() {
    while (!pendingTasks.isEmpty()) {
      finishOldest();
    }
  }

  /** Returns the store to its state after the last finished task. */
  public void undoAll() {
    pendingTasks.forEach(PendingTask::runOrWait);
    while (!pendingTasks.isEmpty()) {
      pendingTasks.removeLast().task.undo();
    }
  }

  private void finishCompleted() {
    while (!pendingTasks.isEmpty() && pendingTasks.getFirst().completion.isDone()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    pendingTasks.remove().runOrWait().finish();
  }
}
