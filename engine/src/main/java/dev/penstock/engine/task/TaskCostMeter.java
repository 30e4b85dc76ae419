package dev.penstock.engine.task;

import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.slice.Cost;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Divides each pipeline's measured time among its tasks by the records that they have read, and
 * adds an estimate for what an emitter's connection does outside that time.
 */
final class TaskCostMeter {
  private static final long DELIVERY_NANOS = 40_000;
  private static final long DELIVERED_RECORD_NANOS = 500;

  private Map<PipelineAccount, Long> nanosByAccount = new HashMap<>();

  /**
   * Returns the cost of each of {@code tasks}, which can be thousands, since the previous call, by
   * task id.
   */
  Map<Long, Cost> takeCosts(Collection<Task> tasks) {
    Map<PipelineAccount, long[]> inputCounts = new HashMap<>();
    for (Task task : tasks) {
      inputCounts.computeIfAbsent(task.getAccount(), _ -> new long[1])[0] +=
          task.getCounters().inputCount - task.getCounters().meteredInputCount;
    }
    Map<PipelineAccount, Long> newNanosByAccount = new HashMap<>();
    inputCounts
        .keySet()
        .forEach(account ->
            newNanosByAccount.put(account, account.getShardNanos() + account.getWorkerNanos()));
    Map<Long, Cost> costs = HashMap.newHashMap(tasks.size());
    for (Task task : tasks) {
      Counters counters = task.getCounters();
      long inputCount = counters.inputCount - counters.meteredInputCount;
      long deliveryCount = counters.deliveryCount - counters.meteredDeliveryCount;
      if (inputCount == 0) {
        costs.put(task.getItem().taskId(), Cost.ZERO);
        continue;
      }
      PipelineAccount account = task.getAccount();
      long usedNanos =
          account.getShardNanos()
              + account.getWorkerNanos()
              - nanosByAccount.getOrDefault(account, 0L);
      long nanos =
          Math.round(
              (double) usedNanos
                  * inputCount
                  / Objects.requireNonNull(inputCounts.get(account))[0]);
      if (deliveryCount > 0) {
        nanos += deliveryCount * DELIVERY_NANOS + inputCount * DELIVERED_RECORD_NANOS;
      }
      costs.put(task.getItem().taskId(), new Cost(nanos, 0, 0));
      counters.meteredInputCount = counters.inputCount;
      counters.meteredDeliveryCount = counters.deliveryCount;
    }
    nanosByAccount = newNanosByAccount;
    return costs;
  }
}
