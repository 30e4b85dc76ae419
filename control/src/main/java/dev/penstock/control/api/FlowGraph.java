package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.List;

/**
 * Part of the graph as one ingestor's records pass through it.
 *
 * @param nodes each after its inputs, so the ingestor is the first
 * @param logs the ingestor's partitions by index, and then the logs that other nodes own
 * @param parentLogs the logs that earlier partition counts have left, oldest first
 */
public record FlowGraph(
    List<FlowNode> nodes, List<SliceItem.Location> logs, List<ParentLog> parentLogs) {
  /** A log that the node {@code nodeKey} had under an earlier partition count. */
  public record ParentLog(long nodeKey, SliceItem.Location log) {}

  /** Creates a graph without the logs of parents. */
  public FlowGraph(List<FlowNode> nodes, List<SliceItem.Location> logs) {
    this(nodes, logs, List.of());
  }

  /** Returns the logs that the node had under earlier partition counts, oldest first. */
  public List<SliceItem.Location> getParentLogs(long nodeKey) {
    return parentLogs.stream()
        .filter(parent -> parent.nodeKey() == nodeKey)
        .map(ParentLog::log)
        .toList();
  }

  public FlowNode getIngestor() {
    return nodes.getFirst();
  }

  /** Returns the logs that the node {@code nodeKey} owns. */
  public List<SliceItem.Location> getLogs(long nodeKey) {
    return logs.stream().filter(log -> FlowNode.getNodeKey(log.logId()) == nodeKey).toList();
  }
}
