package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of the graph as one ingestor's records pass through it.
 *
 * @param nodes each after its inputs, so the ingestor is the first
 * @param logs the ingestor's partitions by index, and then the logs that other nodes own
 * @param layouts the partitions that a replay or preview reads, oldest layout first
 */
public record FlowGraph(List<FlowNode> nodes, List<SliceItem.Location> logs, List<Layout> layouts) {
  /**
   * The ingestor's partitions between two edits of their count.
   *
   * @param lacksParent whether the previous layout has been deleted
   * @param formerId the ingestor that {@code endRevision} has renamed, replaced or deleted; null
   *     for a layout of the current one
   */
  public record Layout(
      List<Partition> partitions,
      boolean lacksParent,
      @Nullable String formerId,
      long endRevision) {}

  /** One partition, and the servers that have its entries. */
  public record Partition(SliceItem.Location log, List<String> replicas) {}

  public FlowGraph(List<FlowNode> nodes, List<SliceItem.Location> logs) {
    this(nodes, logs, List.of());
  }

  public FlowNode getIngestor() {
    return nodes.getFirst();
  }

  /** Returns the logs that the node {@code nodeKey} owns. */
  public List<SliceItem.Location> getLogs(long nodeKey) {
    return logs.stream().filter(log -> FlowNode.getNodeKey(log.logId()) == nodeKey).toList();
  }
}
