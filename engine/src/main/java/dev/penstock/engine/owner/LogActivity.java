package dev.penstock.engine.owner;

import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.NodeActivity;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Attributes a log's new records to its ingestor, and its backlogs to its consumers. */
final class LogActivity {
  private LogActivity() {}

  /** An ingestor's backlog is that of its slowest consumer. */
  static void reportActivity(
      SliceItem.Log log,
      long appendedCount,
      List<Inspector.Backlog> backlogs,
      Consumer<NodeActivity> output) {
    Map<Long, Long> countsByNodeKey = new HashMap<>();
    Map<Long, Long> agesByNodeKey = new HashMap<>();
    for (Inspector.Backlog backlog : backlogs) {
      if (backlog.recordCount() > 0) {
        countsByNodeKey.merge(backlog.cursor().nodeKey(), backlog.recordCount(), Long::sum);
        agesByNodeKey.merge(backlog.cursor().nodeKey(), backlog.ageNanos(), Math::max);
      }
    }
    countsByNodeKey.forEach((key, count) ->
        output.accept(
            new NodeActivity(
                key, null, 0, 0, 0, 0, 0, count, agesByNodeKey.getOrDefault(key, 0L))));
    if (log.kind() == SliceItem.LogKind.PARTITION) {
      output.accept(
          new NodeActivity(
              FlowNode.getNodeKey(log.assignment().logId()),
              log.nodeId(),
              appendedCount,
              appendedCount,
              0,
              0,
              0,
              countsByNodeKey.values().stream().reduce(0L, Math::max),
              agesByNodeKey.values().stream().reduce(0L, Math::max)));
    }
  }
}
