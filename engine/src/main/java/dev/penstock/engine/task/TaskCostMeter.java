package dev.penstock.engine.task;
import java.util.Objects;
import java.util.LinkedHashMap;
import java.util.ArrayList;
import java.util.Iterator;

import dev.penstock.engine.execution.PipelineAccount;
import dev.penstock.slice.Cost;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides each pipeline's measured time among its tasks by the records that they have read, and
 * adds an estimate for what an emitter's connection does outside that time.
 */
final class TaskCostMeter {
  private static final long DELIVERY_NANOS = 40_000;
  private static final long DELIVERED_RECORD_NANOS = 500;

private static final class Reading { long inputCount; long deliveryCount; }

private static final class Pipeline {
final PipelineAccount account;
final Map<Task, Reading> readings = new LinkedHashMap<>();
long chargedNanos;

Pipeline(PipelineAccount account) { this.account = account; }
}

private List<Task> groupedTasks = List.of();
private Map<PipelineAccount, Pipeline> pipelines = Map.of();

/** Returns for each pipeline, on demand, the cost of its {@code tasks} since their previous measurement, by task id. */
Iterator<Map<Long, Cost>> takeCosts(Collection<Task> tasks) {
List<Task> currentTasks = new ArrayList<>(tasks);
if (!currentTasks.equals(groupedTasks)) { groupTasks(currentTasks); }
return pipelines.values().stream().map(TaskCostMeter::takePipelineCosts).iterator();
}

private void groupTasks(List<Task> tasks) {
Map<PipelineAccount, Pipeline> grouped = new LinkedHashMap<>();
for (Task task : tasks) {
Pipeline pipeline = grouped.computeIfAbsent(task.getAccount(), Pipeline::new);
Pipeline previous = pipelines.getOrDefault(task.getAccount(), pipeline);
pipeline.chargedNanos = previous.chargedNanos;
pipeline.readings.put(task, Objects.requireNonNullElseGet(previous.readings.get(task), Reading::new));
}
groupedTasks = tasks; pipelines = grouped;
}

private static Map<Long, Cost> takePipelineCosts(Pipeline pipeline) {
long totalInputCount = 0;
for (Map.Entry<Task, Reading> entry : pipeline.readings.entrySet()) {
totalInputCount += entry.getKey().getCounters().inputCount - entry.getValue().inputCount;
}
long usedNanos = pipeline.account.getShardNanos() + pipeline.account.getWorkerNanos();
double nanosPerRecord = (double) (usedNanos - pipeline.chargedNanos) / Math.max(1, totalInputCount);
pipeline.chargedNanos = usedNanos;
Map<Long, Cost> costs = new HashMap<>();
pipeline.readings.forEach((task, reading) -> {
long inputCount = task.getCounters().inputCount - reading.inputCount;
long deliveryCount = task.getCounters().deliveryCount - reading.deliveryCount;
reading.inputCount += inputCount; reading.deliveryCount += deliveryCount;
long nanos = Math.round(inputCount * nanosPerRecord);
if (deliveryCount > 0) { nanos += deliveryCount * DELIVERY_NANOS + inputCount * DELIVERED_RECORD_NANOS; }
costs.put(task.getItem().taskId(), new Cost(nanos, 0, 0));
});
return costs;
}
}
