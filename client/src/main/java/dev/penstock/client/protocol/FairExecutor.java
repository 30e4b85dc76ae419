package dev.penstock.client.protocol;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Shares one I/O thread among pipelines by deficit round robin over the time that their tasks take.
 * A pipeline that had no task queued goes first, so a light one never waits for a round of heavy
 * ones. Each pipeline's tasks run in order. Confined to that thread.
 */
public final class FairExecutor {
  private static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final ThreadLocal<FairExecutor> INSTANCES = new ThreadLocal<>();

  private static final class PipelineQueue {
    final String pipeline;
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>(4);
    long deficitNanos = QUANTUM_NANOS;

    PipelineQueue(String pipeline) {
      this.pipeline = pipeline;
    }
  }

  private final EventLoop loop;
  private final LongSupplier clock;
  private final Map<String, PipelineQueue> queuesByPipeline = new HashMap<>();
  private final ArrayDeque<PipelineQueue> newQueues = new ArrayDeque<>();
  private final ArrayDeque<PipelineQueue> oldQueues = new ArrayDeque<>();
  private final Runnable runner = this::runTasks;
  private boolean isQueued;
  private boolean isScheduled;

  FairExecutor(EventLoop loop, LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** Returns the executor of {@code loop}, on whose thread the caller runs. */
  public static FairExecutor getInstance(EventLoop loop) {
    FairExecutor executor = INSTANCES.get();
    if (executor == null) {
      executor = new FairExecutor(loop, System::nanoTime);
      INSTANCES.set(executor);
    }
    return executor;
  }

  /** Queues {@code task} and charges its time to {@code pipeline}. */
  public void execute(String pipeline, Runnable task) {
    PipelineQueue queue = queuesByPipeline.get(pipeline);
    if (queue == null) {
      queue = new PipelineQueue(pipeline);
      queuesByPipeline.put(pipeline, queue);
      newQueues.add(queue);
      if (!isQueued) {
        isQueued = Transport.tryExecute(loop, runner);
      }
    }
    queue.tasks.add(task);
  }

  private void runTasks() {
    isQueued = true;
    try {
      long startNanos = clock.getAsLong();
      long nowNanos = startNanos;
      while (!queuesByPipeline.isEmpty() && nowNanos - startNanos < MAX_RUN_NANOS) {
        nowNanos = runTurn(newQueues.isEmpty() ? oldQueues.remove() : newQueues.remove(), nowNanos);
      }
    } finally {
      isQueued = false;
      if (!queuesByPipeline.isEmpty() && !isScheduled) {
        // A timer, unlike a queued task, lets the loop poll its sockets first.
        isScheduled = true;
        var _ = loop.schedule(this::resumeTasks, 1, TimeUnit.NANOSECONDS);
      }
    }
  }

  private void resumeTasks() {
    isScheduled = false;
    runTasks();
  }

  /** Returns the time at the end of the turn. */
  private long runTurn(PipelineQueue queue, long startNanos) {
    long nowNanos = startNanos;
    try {
      while (!queue.tasks.isEmpty() && nowNanos - startNanos < queue.deficitNanos) {
        queue.tasks.remove().run();
        nowNanos = clock.getAsLong();
      }
    } finally {
      queue.deficitNanos -= nowNanos - startNanos;
      // A pipeline in debt stays in the round, or it would return as a new one.
      if (queue.tasks.isEmpty() && queue.deficitNanos >= 0) {
        queuesByPipeline.remove(queue.pipeline);
      } else {
        queue.deficitNanos += QUANTUM_NANOS;
        oldQueues.add(queue);
      }
    }
    return nowNanos;
  }
}
