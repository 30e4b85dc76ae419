package dev.penstock.engine;

import dev.penstock.engine.owner.LocalLogs;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.slice.Cost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/** Measures on demand each pipeline's tasks with their logs, and then each log without a task. */
final class CostSample implements Iterator<Map<Long, Cost>> {
private final Iterator<Map<Long, Cost>> taskCosts;
private final LocalLogs logs;
private final Iterator<ServingLog> remainingLogs;
private final Set<Long> measuredLogIds = new HashSet<>();

CostSample(Iterator<Map<Long, Cost>> taskCosts, LocalLogs logs) {
this.taskCosts = taskCosts; this.logs = logs;
remainingLogs = new ArrayList<>(logs.getServingLogs()).iterator();
}

@Override public boolean hasNext() { return taskCosts.hasNext() || remainingLogs.hasNext(); }

@Override public Map<Long, Cost> next() {
if (taskCosts.hasNext()) {
Map<Long, Cost> costs = taskCosts.next();
costs.replaceAll(this::addLogCost);
return costs;
}
ServingLog log = remainingLogs.next();
return measuredLogIds.contains(log.getLogId()) ? Map.of() : Map.of(log.getLogId(), log.takeCost());
}

private Cost addLogCost(Long taskId, Cost taskCost) {
ServingLog log = logs.findServing(taskId);
if (log == null) { return taskCost; }
measuredLogIds.add(taskId);
return taskCost.addScaled(log.takeCost(), 1);
}
}
