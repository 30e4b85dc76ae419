package dev.penstock.engine.task;

import dev.penstock.engine.owner.ServingLog;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.StreamBarrier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells the consumers of a node's own stream that its barriers are active, as soon as an input that
 * has carried them is.
 */
final class StreamActivation {
  private final ServingLog log;

  /** The input keys of each barrier that is not known to be active, by revision. */
  private final NavigableMap<Long, List<Long>> inactiveBarriers = new TreeMap<>();

  private final Map<Long, Long> activeRevisionsByInputKey = new HashMap<>();
  private long activeRevision;

  StreamActivation(ServingLog log) {
    this.log = log;
  }

  long getActiveRevision() {
    return activeRevision;
  }

  void addBarrier(StreamBarrier appended) {
    inactiveBarriers.put(appended.barrier().revision(), appended.inputKeys());
    publishActiveRevision();
  }

  /** Takes note that {@code revision} is active on an input, and so are its earlier barriers. */
  void onInputActive(long partitionId, long revision) {
    activeRevisionsByInputKey.merge(FlowNode.getNodeKey(partitionId), revision, Math::max);
    publishActiveRevision();
  }

  private void publishActiveRevision() {
    for (Map.Entry<Long, List<Long>> barrier : inactiveBarriers.descendingMap().entrySet()) {
      long revision = barrier.getKey();
      if (barrier.getValue().stream()
          .anyMatch(key -> activeRevisionsByInputKey.getOrDefault(key, 0L) >= revision)) {
        activeRevision = revision;
        log.publishActiveRevision(log.getLogId(), revision);
        inactiveBarriers.headMap(revision, true).clear();
        return;
      }
    }
  }
}
