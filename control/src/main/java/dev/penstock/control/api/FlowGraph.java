package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.List;

/**
 * Part of the graph as one ingestor's records pass through it.
 *
 * @param nodes each after its inputs, so the ingestor is the first
 * @param logs the ingestor's partitions by index, and then the logs that other nodes own
 */
public record FlowGraph(List<FlowNode> nodes, List<SliceItem.Location> logs) {
  public FlowNode getIngestor() {
    return nodes.getFirst();
  }

  /** Returns the logs that the node {@code nodeKey} owns. */
  public List<SliceItem.Location> getLogs(long nodeKey) {
    return logs.stream().filter(log -> FlowNode.getNodeKey(log.logId()) == nodeKey).toList();
  }
}
