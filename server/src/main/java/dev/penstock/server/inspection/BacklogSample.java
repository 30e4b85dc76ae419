package dev.penstock.server.inspection;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The unfinished cursors of a node's segments, as its input logs reported them at one time. */
public final class BacklogSample {
  /** By the segment's cursor key for partition 0, and by partition id. */
  private final Map<CursorKey, Map<Long, Inspector.Backlog>> cursorsBySegment = new HashMap<>();

  private boolean isComplete = true;

  public BacklogSample(NodeFlows flows, ClusterSample sample) {

    Map<List<Long>, NavigableSet<Long>> revisionsByFlow = new HashMap<>();
    for (NodeFlows.Segment segment : flows.segments()) {
      revisionsByFlow
          .computeIfAbsent(
              List.of(segment.node().nodeKey(), segment.ingestorKey()), _ -> new TreeSet<>())
          .addAll(List.of(segment.openRevision(), segment.closeRevision()));
    }
    for (SliceItem.Location location : flows.inputLogs()) {
      Inspector.LogUsage log = sample.findLog(location.primary(), location.logId());
      isComplete &= log != null;
      if (log != null) {
        addLog(log, revisionsByFlow);
      }
    }
  }

  private void addLog(Inspector.LogUsage log, Map<List<Long>, NavigableSet<Long>> revisionsByFlow) {
    Map<CursorKey, Inspector.Backlog> sums = new HashMap<>();
    for (Inspector.Backlog backlog : log.backlogs()) {
      CursorKey cursor = backlog.cursor();
      NavigableSet<Long> revisions =
          revisionsByFlow.get(List.of(cursor.nodeKey(), FlowNode.getNodeKey(cursor.partitionId())));
      Long revision = revisions == null ? null : revisions.floor(cursor.openRevision());
      if (revision != null) {
        sums.merge(
            new CursorKey(cursor.nodeKey(), cursor.partitionId(), revision),
            backlog,
            BacklogSample::mergeCursors);
      }
    }
    // A record counts once, in the log where its segment lags most.
    sums.forEach((key, sum) ->
        cursorsBySegment
            .computeIfAbsent(
                new CursorKey(
                    key.nodeKey(), FlowNode.getNodeKey(key.partitionId()), key.openRevision()),
                _ -> new HashMap<>())
            .merge(key.partitionId(), sum, (a, b) -> a.recordCount() >= b.recordCount() ? a : b));
  }

  /** Adds up two cursors on one partition, of segments that the leader has merged. */
  private static Inspector.Backlog mergeCursors(Inspector.Backlog a, Inspector.Backlog b) {
    return new Inspector.Backlog(
        a.cursor(),
        a.recordCount() + b.recordCount(),
        a.sizeBytes() + b.sizeBytes(),
        Math.max(a.ageNanos(), b.ageNanos()),
        Math.min(a.nextRecordNumber(), b.nextRecordNumber()),
        Math.max(a.endRecordNumber(), b.endRecordNumber()));
  }

  /** Returns whether every input log has answered. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns one cursor for each partition on which {@code segment} is unfinished. */
  public List<Inspector.Backlog> getCursors(NodeFlows.Segment segment) {
    return List.copyOf(
        cursorsBySegment
            .getOrDefault(
                new CursorKey(
                    segment.node().nodeKey(), segment.ingestorKey(), segment.openRevision()),
                Map.of())
            .values());
  }
}
