package dev.penstock.server.api;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The unfinished cursors of a node's segments, as its input logs reported them at one time. */
final class BacklogSample {
  /** By the segment's cursor key for partition 0. */
  private final Map<CursorKey, List<Inspector.Backlog>> cursorsBySegment;

  private boolean isComplete = true;

  BacklogSample(NodeFlows flows, ClusterSample sample) {
    // A record counts once, in the log where its cursor lags most.
    Map<CursorKey, Inspector.Backlog> byCursor = new HashMap<>();
    for (SliceItem.Location location : flows.inputLogs()) {
      Inspector.LogUsage log = sample.findLog(location.primary(), location.logId());
      isComplete &= log != null;
      for (Inspector.Backlog backlog :
          log == null ? List.<Inspector.Backlog>of() : log.backlogs()) {
        byCursor.merge(
            backlog.cursor(), backlog, (a, b) -> a.recordCount() >= b.recordCount() ? a : b);
      }
    }
    cursorsBySegment =
        byCursor.values().stream()
            .collect(
                Collectors.groupingBy(backlog ->
                    new CursorKey(
                        backlog.cursor().nodeKey(),
                        FlowNode.getNodeKey(backlog.cursor().partitionId()),
                        backlog.cursor().openRevision())));
  }

  /** Returns whether every input log has answered. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns one cursor for each partition on which {@code segment} is unfinished. */
  List<Inspector.Backlog> getCursors(NodeFlows.Segment segment) {
    return cursorsBySegment.getOrDefault(
        new CursorKey(segment.node().nodeKey(), segment.ingestorKey(), segment.openRevision()),
        List.of());
  }
}
