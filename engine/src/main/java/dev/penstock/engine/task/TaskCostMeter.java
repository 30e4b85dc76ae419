package dev.penstock.engine.task;

import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.slice.Cost;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Divides each pipeline's measured time among its tasks by the records that they have read, and
 * adds an estimate for what an emitter's connection does outside that time.
 */
final class TaskCostMeter {
  private static final long DELIVERY_NANOS = 40_000;
  private static final long DELIVERED_RECORD_NANOS = 500;

  private record Reading(long inputCount, long deliveryCount) {
    static final Reading ZERO = new Reading(0, 0);
  }

  private Map<Task, Reading> readings = new HashMap<>();
  private Map<PipelineAccount, Long> nanosByAccount = new HashMap<>();

  /** Returns the cost of each of {@code tasks} since the previous call, by task id. */
  Map<Long, Cost> takeCosts(Collection<Task> tasks) {
    Map<Task, Reading> newReadings = new HashMap<>();
    Map<PipelineAccount, Long> newNanosByAccount = new HashMap<>();
    Map<Long, Cost> costs = new HashMap<>();
    Map<PipelineAccount, List<Task>> tasksByAccount =
        tasks.stream().collect(Collectors.groupingBy(Task::getAccount));
    tasksByAccount.forEach((account, pipelineTasks) -> {
      long usedNanos = account.getShardNanos() + account.getWorkerNanos();
      newNanosByAccount.put(account, usedNanos);
      long inputCount = pipelineTasks.stream().mapToLong(t -> readIncrease(t).inputCount).sum();
      double nanosPerRecord =
          (double) (usedNanos - nanosByAccount.getOrDefault(account, 0L)) / Math.max(1, inputCount);
      for (Task task : pipelineTasks) {
        Reading increase = readIncrease(task);
        long nanos = Math.round(increase.inputCount * nanosPerRecord);
        if (increase.deliveryCount > 0) {
          nanos +=
              increase.deliveryCount * DELIVERY_NANOS
                  + increase.inputCount * DELIVERED_RECORD_NANOS;
        }
        costs.put(task.getItem().taskId(), new Cost(nanos, 0, 0));
        newReadings.put(
            task, new Reading(task.getCounters().inputCount, task.getCounters().deliveryCount));
      }
    });
    readings = newReadings;
    nanosByAccount = newNanosByAccount;
    return costs;
  }

  private Reading readIncrease(Task task) {
    Reading previous = readings.getOrDefault(task, Reading.ZERO);
    return new Reading(
        task.getCounters().inputCount - previous.inputCount,
        task.getCounters().deliveryCount - previous.deliveryCount);
  }
}
