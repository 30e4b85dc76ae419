package dev.penstock.engine.task;

import dev.penstock.engine.api.Inspector;
import dev.penstock.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The last counts of the emitter tasks that have ended on this shard, from which the guard of their
 * removal takes its baseline of rejections.
 */
final class RemovedEmitters {
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record Entry(long removedNanos, Inspector.TaskStatus status) {}

  private final EventLoop loop;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  RemovedEmitters(EventLoop loop) {
    this.loop = loop;
  }

  /** Ignores the tasks of other nodes than emitters. */
  void addTask(Task task) {
    if (!task.getItem().sinkJsonByDestination().isEmpty()) {
      removeExpired();
      entries.add(new Entry(loop.getMonotonicNanos(), task.getStatus()));
    }
  }

  /** Returns none if {@code nodeId} is null. */
  List<Inspector.TaskStatus> listStatuses(@Nullable String nodeId) {
    removeExpired();
    return entries.stream()
        .map(Entry::status)
        .filter(status -> status.nodeId().equals(nodeId))
        .toList();
  }

  private void removeExpired() {
    while (!entries.isEmpty()
        && loop.getMonotonicNanos() - entries.getFirst().removedNanos() > RETENTION_NANOS) {
      entries.remove();
    }
  }
}
