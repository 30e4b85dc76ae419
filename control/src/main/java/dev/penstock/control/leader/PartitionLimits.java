package dev.penstock.control.leader;

import dev.penstock.graph.FlowChange;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeProblem;
import java.util.List;
import java.util.Objects;

/**
 * Bounds the logs, tasks and cursors that partitions multiply, which the limits on nodes and flows
 * do not. It counts only the partitions after each node's first. The limits apply to the whole
 * graph, so that a series of changes cannot exceed them and undoing a change stays within them.
 */
final class PartitionLimits {
  static final int MAX_EXTRA_PARTITION_COUNT = 4096;

  /** One flow through one node after the ingestor has a cursor for each partition. */
  static final int MAX_EXTRA_CURSOR_COUNT = 32_768;

  private PartitionLimits() {}

  /** Returns the limits that the change to {@code after} raises a count beyond. */
  static List<NodeProblem> findProblems(Graph before, Graph after, List<FlowChange> changes) {
    long partitionIncrease = 0;
    long cursorIncrease = 0;
    for (FlowChange change : changes) {
      if (change.oldNode() != null && change.newNode() != null) {
        continue; // An ingestor with another partition count has another key.
      }
      long increase =
          (change.newNode() == null ? 0 : countExtraPartitions(after, change.ingestorKey()))
              - (change.oldNode() == null ? 0 : countExtraPartitions(before, change.ingestorKey()));
      if (change.nodeKey() == change.ingestorKey()) {
        partitionIncrease += increase;
      } else {
        cursorIncrease += increase;
      }
    }
    if (partitionIncrease <= 0 && cursorIncrease <= 0) {
      return List.of();
    }
    long partitionCount = 0;
    long cursorCount = 0;
    for (GraphNode node : after.getNodes()) {
      partitionCount += node.partitionCount() - 1L;
      for (long rootKey : after.getStreamFlows(node.nodeId()).keySet()) {
        cursorCount += rootKey == node.nodeKey() ? 0 : countExtraPartitions(after, rootKey);
      }
    }
    if (partitionIncrease > 0 && partitionCount > MAX_EXTRA_PARTITION_COUNT) {
      return createProblem(
          "The graph would have %d partitions beyond each node's first, above limit=%d; use fewer partitions"
              .formatted(partitionCount, MAX_EXTRA_PARTITION_COUNT));
    }
    if (cursorIncrease > 0 && cursorCount > MAX_EXTRA_CURSOR_COUNT) {
      return createProblem(
          ("The graph would have %d cursors (each node's partitions beyond the first, times its"
                  + " downstream nodes), above limit=%d; use fewer partitions or fewer nodes below them")
              .formatted(cursorCount, MAX_EXTRA_CURSOR_COUNT));
    }
    return List.of();
  }

  private static long countExtraPartitions(Graph graph, long ingestorKey) {
    return Objects.requireNonNull(graph.findNodeByKey(ingestorKey)).partitionCount() - 1L;
  }

  private static List<NodeProblem> createProblem(String message) {
    return List.of(new NodeProblem("", "partitions", message));
  }
}
