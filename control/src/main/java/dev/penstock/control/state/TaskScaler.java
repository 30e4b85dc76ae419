package dev.penstock.control.state;

import java.util.List;
import java.util.Objects;

/**
 * Keeps a node without a log at one task for each partition of its widest unretired flow. Task i
 * then runs partition i of every flow before and after a change of the count, so no lane moves.
 */
final class TaskScaler {
  private final ControlState state;
  private final AssignmentEditor assignments;

  TaskScaler(ControlState state, AssignmentEditor assignments) {
    this.state = state;
    this.assignments = assignments;
  }

  /** Returns {@code node} with {@code count} tasks, which is more than it has. */
  NodeRecord addTasks(NodeRecord node, int count) {
    List<Assignment> tasks = state.getInstances(node.getKey());
    long generation = getMaxGeneration(node, tasks) + 1;
    // An earlier release has added wider flows without tasks, and their lanes do move.
    boolean movesLanes = getMaxPartitionCount(node) > node.instanceCount();
    for (int index = movesLanes ? 0 : tasks.size(); index < count; index++) {
      long id = node.getKey() + index;
      // A retirement can have removed the task since the leader placed the others.
      Assignment task =
          Objects.requireNonNullElse(
              state.assignments.find(id),
              Assignment.create(
                  id, tasks.getFirst().primary(), List.of(), node.definition().server(), 0));
      assignments.updateAssignment(task.withGeneration(generation));
    }
    return node.withInstanceCount(count, node.removedGeneration());
  }

  /** Returns {@code node} without the tasks that run no partition. */
  NodeRecord removeIdleTasks(NodeRecord node) {
    if (node.instanceCount() == 1 || node.definition().ownsLog()) {
      return node;
    }
    int count = getMaxPartitionCount(node);
    if (count == 0 || count >= node.instanceCount()) {
      return node;
    }
    List<Assignment> idleTasks =
        state.getInstances(node.getKey()).subList(count, node.instanceCount());
    idleTasks.forEach(task -> assignments.removeAssignment(task.id()));
    return node.withInstanceCount(count, getMaxGeneration(node, idleTasks));
  }

  private int getMaxPartitionCount(NodeRecord node) {
    return state.flows.getIdsByNode(node.getKey()).stream()
        .mapToInt(id -> state.flows.get(id).partitionCount())
        .max()
        .orElse(0);
  }

  private static long getMaxGeneration(NodeRecord node, List<Assignment> tasks) {
    return tasks.stream()
        .mapToLong(Assignment::generation)
        .reduce(node.removedGeneration(), Math::max);
  }
}
