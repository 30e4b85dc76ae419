package dev.penstock.graph;

import java.util.ArrayList;
import java.util.List;

/**
 * The validated nodes that a change writes and removes. It is valid only for the graph that it was
 * planned against. Encodable with {@code RecordCodec}.
 *
 * @param upserts the edited nodes, and those whose resolved properties changed with them
 */
public record GraphDelta(List<GraphNode> upserts, List<String> removedNodeIds) {
  /** Returns the emitters that have another destination in {@code before}, under any name. */
  public List<GraphNode> findMovedEmitters(Graph before) {
    List<GraphNode> moved = new ArrayList<>();
    for (GraphNode node : upserts) {
      GraphNode sameNode = before.findNodeByKey(node.nodeKey());
      GraphNode old = sameNode != null ? sameNode : before.findNode(node.nodeId());
      if (old != null
          && old.sink() != null
          && node.sink() != null
          && !old.sink().destination().equals(node.sink().destination())) {
        moved.add(node);
      }
    }
    return moved;
  }
}
