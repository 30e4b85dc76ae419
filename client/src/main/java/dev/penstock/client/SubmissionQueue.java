package dev.penstock.client;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Starts the submissions to one partition in order. Each returns a future, and the next starts when
 * that has completed. The caller holds {@code lock}, and so does each submission when it starts.
 */
final class SubmissionQueue {
  private final Object lock;
  private final ArrayDeque<Supplier<CompletableFuture<?>>> submissions = new ArrayDeque<>(2);
  private boolean isBusy;

  SubmissionQueue(Object lock) {
    this.lock = lock;
  }

  void addSubmission(Supplier<CompletableFuture<?>> submission) {
    submissions.add(submission);
    if (!isBusy) {
      startSubmissions();
    }
  }

  private void startSubmissions() {
    synchronized (lock) {
      isBusy = true;
      while (!submissions.isEmpty()) {
        CompletableFuture<?> finished = submissions.removeFirst().get();
        if (!finished.isDone()) {
          var _ = finished.whenComplete((_, _) -> startSubmissions());
          return;
        }
      }
      isBusy = false;
    }
  }
}
