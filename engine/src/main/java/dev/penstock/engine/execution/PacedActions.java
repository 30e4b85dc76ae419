package dev.penstock.engine.execution;

import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the creation and removal of thousands of logs and tasks over many iterations of the loop.
 * In each step, a pipeline runs a bounded number of actions, in the order of their submission. An
 * ordinary change needs no more than that, so it waits for nothing. Used only on the event loop.
 */
public final class PacedActions {
  /** A pipeline runs one action per step for each this much of the shard's cost limit. */
  private static final long COST_PER_ACTION = 125_000;

  private static final int MAX_PIPELINE_ACTION_COUNT = 32;

  /** A step runs the actions of this many pipelines at their limit, at most. */
  private static final int STEP_FACTOR = 8;

  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final int maxPipelineCount;

  /** The waiting actions by pipeline and key. The pipeline that is served next is first. */
  private final LinkedHashMap<String, LinkedHashMap<Object, Runnable>> queues =
      new LinkedHashMap<>();

  private final Map<Object, String> pipelinesByKey = new HashMap<>();
  private final Map<String, Integer> runCounts = new HashMap<>();
  private int totalRunCount;
  private boolean isScheduled;

  public PacedActions(EventLoop loop, ExecutionLimits limits) {
    this.loop = loop;
    maxPipelineCount =
        Math.clamp(limits.maxShardCost() / COST_PER_ACTION, 2, MAX_PIPELINE_ACTION_COUNT);
  }

  /** Starts a step. Call it once in each task of the loop that submits actions. */
  public void startStep() {
    runCounts.clear();
    totalRunCount = 0;
  }

  /** Runs {@code action} now or in a later step. It replaces a waiting action with its key. */
  public void submit(String pipeline, Object key, Runnable action) {
    String waitingPipeline = pipelinesByKey.get(key);
    if (waitingPipeline == null && !queues.containsKey(pipeline) && tryCount(pipeline)) {
      action.run();
      return;
    }
    String owner = waitingPipeline == null ? pipeline : waitingPipeline;
    pipelinesByKey.put(key, owner);
    queues.computeIfAbsent(owner, _ -> new LinkedHashMap<>()).put(key, action);
    scheduleStep();
  }

  /** Runs the action with {@code key} now, if one is waiting. */
  public void runNow(Object key) {
    String pipeline = pipelinesByKey.remove(key);
    Map<Object, Runnable> queue = pipeline == null ? null : queues.get(pipeline);
    Runnable action = queue == null ? null : queue.remove(key);
    if (queue != null && action != null) {
      if (queue.isEmpty()) {
        queues.remove(pipeline);
      }
      action.run();
    }
  }

  private boolean tryCount(String pipeline) {
    if (totalRunCount >= STEP_FACTOR * maxPipelineCount
        || runCounts.merge(pipeline, 1, Integer::sum) > maxPipelineCount) {
      return false;
    }
    totalRunCount++;
    return true;
  }

  private void scheduleStep() {
    if (!isScheduled && !queues.isEmpty()) {
      isScheduled = true;
      loop.schedule(STEP_INTERVAL_NANOS, this::runStep);
    }
  }

  private void runStep() {
    startStep();
    for (String pipeline : List.copyOf(queues.keySet())) {
      LinkedHashMap<Object, Runnable> queue = queues.get(pipeline);
      if (queue != null && totalRunCount < STEP_FACTOR * maxPipelineCount) {
        queues.putLast(pipeline, queue);
        while (!queue.isEmpty() && tryCount(pipeline)) {
          runNow(queue.firstEntry().getKey());
        }
      }
    }
    isScheduled = false;
    scheduleStep();
  }
}
