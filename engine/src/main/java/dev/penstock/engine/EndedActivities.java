package dev.penstock.engine;

import com.google.common.collect.EvictingQueue;
import dev.penstock.engine.api.NodeActivity;
import java.util.List;
import java.util.Queue;

/** The last counts of the tasks and logs that have stopped since the previous sample. */
final class EndedActivities {
  /** Bounds a shard that nothing samples. */
  private static final int MAX_ACTIVITY_COUNT = 65_536;

  private final Queue<NodeActivity> activities = EvictingQueue.create(MAX_ACTIVITY_COUNT);

  /** Leaves out the backlog, which the successor reports. */
  void addActivity(NodeActivity last) {
    activities.add(
        new NodeActivity(
            last.nodeKey(),
            last.nodeId(),
            last.inputCount(),
            last.outputCount(),
            last.failureCount(),
            last.latencySumSeconds(),
            last.maxLatencyNanos(),
            0,
            0));
  }

  void drainInto(List<NodeActivity> sample) {
    sample.addAll(activities);
    activities.clear();
  }
}
