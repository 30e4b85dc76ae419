package dev.penstock.ingest;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Shares worker threads among pipelines. A free thread goes to the waiting pipeline that occupies
 * the fewest, in round-robin order among equals, and no pipeline occupies all of them. The memory
 * budget bounds the queues. Thread-safe.
 */
final class PipelineWorkers {
  private static final class PipelineQueue {
    final String pipeline;
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>(4);
    int runningCount;

    PipelineQueue(String pipeline) {
      this.pipeline = pipeline;
    }
  }

  private final Executor threads;
  private final int threadCount;
  private final Map<String, PipelineQueue> queuesByPipeline = new HashMap<>();

  /** The queues that have tasks, least recently served first. */
  private final ArrayDeque<PipelineQueue> waitingQueues = new ArrayDeque<>();

  private int runningCount;

  /** {@code threads} runs {@code threadCount} tasks at a time, which is at least 2. */
  PipelineWorkers(Executor threads, int threadCount) {
    this.threads = threads;
    this.threadCount = threadCount;
  }

  synchronized void execute(String pipeline, Runnable task) {
    PipelineQueue queue = queuesByPipeline.computeIfAbsent(pipeline, PipelineQueue::new);
    if (queue.tasks.isEmpty()) {
      waitingQueues.add(queue);
    }
    queue.tasks.add(task);
    startNextTask();
  }

  private synchronized void finishTask(PipelineQueue queue) {
    runningCount--;
    if (--queue.runningCount == 0 && queue.tasks.isEmpty()) {
      queuesByPipeline.remove(queue.pipeline);
    }
    startNextTask();
  }

  private void startNextTask() {
    PipelineQueue queue = runningCount < threadCount ? selectQueue() : null;
    if (queue == null) {
      return;
    }
    Runnable task = queue.tasks.remove();
    waitingQueues.remove(queue);
    if (!queue.tasks.isEmpty()) {
      waitingQueues.add(queue);
    }
    runningCount++;
    queue.runningCount++;
    threads.execute(() -> {
      try {
        task.run();
      } finally {
        finishTask(queue);
      }
    });
  }

  private @Nullable PipelineQueue selectQueue() {
    PipelineQueue selected = null;
    int lowestCount = threadCount - 1;
    for (PipelineQueue queue : waitingQueues) {
      if (queue.runningCount == 0) {
        return queue;
      }
      if (queue.runningCount < lowestCount) {
        selected = queue;
        lowestCount = queue.runningCount;
      }
    }
    return selected;
  }
}
