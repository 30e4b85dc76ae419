package dev.penstock.engine.state;

import dev.penstock.runtime.Worker;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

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

    /** Reverts {@link #run} if that has run, instead of {@link #finish}. */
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

    /** Prevents the task from starting, or waits for the thread that runs it. */
    void cancelOrWait() {
      if (isStarted.compareAndSet(false, true)) {
        completion.complete(task);
      }
      var _ = completion.join();
    }
  }

  private final ArrayDeque<PendingTask> pendingTasks = new ArrayDeque<>();

  /** Waiting for the store, in arrival order. */
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  private @Nullable Runnable revokeLoan;
  private int blockingTaskCount;
  private boolean isThrottled;

  /**
   * Lends the store to work that can take too long to wait for. A caller that needs the store
   * before {@link #endLoan} runs {@code revoke}, which must undo that work and end the loan.
   */
  public void lendStore(Runnable revoke) {
    finishAll();
    revokeLoan = revoke;
  }

  /** Returns the waiters, which the caller must run. */
  public List<Runnable> endLoan() {
    List<Runnable> woken = List.copyOf(waiters);
    waiters.clear();
    revokeLoan = null;
    return woken;
  }

  /** Periodic work must not use a lent store, or the borrower might never finish. */
  public boolean isLent() {
    return revokeLoan != null || blockingTaskCount > 0 || isThrottled;
  }

  /** Makes the store count as lent while {@code throttles}, so that its memory does not grow. */
  public void setThrottled(boolean throttles) {
    isThrottled = throttles;
    wakeWaiters();
  }

  private void wakeWaiters() {
    if (!isLent()) {
      endLoan().forEach(Runnable::run);
    }
  }

  /**
   * Returns whether the store is lent, and then arranges for {@code waiter} to run once it is not.
   */
  public boolean waitIfLent(Runnable waiter) {
    if (isLent()) {
      waiters.add(waiter);
    }
    return isLent();
  }

  public boolean isEmpty() {
    return pendingTasks.isEmpty();
  }

  public void submitTask(Worker worker, Task task) {
    if (pendingTasks.size() == MAX_PENDING_COUNT) {
      finishOldest();
    }
    enqueueTask(worker, task, this::finishCompleted);
  }

  /** Submits a task that reads the disk. The store counts as lent until it has finished. */
  public void submitBlockingTask(Worker worker, Task task) {
    finishAll();
    blockingTaskCount++;
    enqueueTask(
        worker,
        task,
        () -> {
          blockingTaskCount--;
          finishCompleted();
          wakeWaiters();
        });
  }

  private void enqueueTask(Worker worker, Task task, Runnable onRun) {
    PendingTask pending = new PendingTask(task);
    pendingTasks.add(pending);
    worker.submit(
        pending::runOrWait,
        _ -> onRun.run(),
        failure -> {
          throw new IllegalStateException("Cannot update keyed state", failure);
        });
  }

  /** Finishes every task, after which the event loop may use the store. */
  public void finishAll() {
    revokeAnyLoan();
    while (!pendingTasks.isEmpty()) {
      finishOldest();
    }
  }

  /** Returns the store to its state after the last finished task. */
  public void undoAll() {
    revokeAnyLoan();
    pendingTasks.reversed().forEach(PendingTask::cancelOrWait);
    while (!pendingTasks.isEmpty()) {
      pendingTasks.removeLast().task.undo();
    }
  }

  /** Stops and undoes the work that the store is lent to, if any. */
  public void revokeAnyLoan() {
    if (revokeLoan != null) {
      revokeLoan.run();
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
