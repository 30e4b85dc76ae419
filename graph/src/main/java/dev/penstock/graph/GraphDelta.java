package dev.penstock.graph;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
      GraphNode old = findOldVersion(before, node);
      if (old != null
          && old.sink() != null
          && node.sink() != null
          && !old.sink().destination().equals(node.sink().destination())) {
        moved.add(node);
      }
    }
    return moved;
  }

  /** Returns the versions in {@code before} of the moved emitters, each with its new sink. */
  List<GraphNode> redirectOldEmitters(Graph before) {
    return findMovedEmitters(before).stream()
        .map(node ->
            Objects.requireNonNull(findOldVersion(before, node))
                .withSink(Objects.requireNonNull(node.sink())))
        .toList();
  }

  /** Returns the node of {@code before} that has the key of {@code node}, or else its id. */
  public static @Nullable GraphNode findOldVersion(Graph before, GraphNode node) {
    GraphNode sameNode = before.findNodeByKey(node.nodeKey());
    return sameNode != null ? sameNode : before.findNode(node.nodeId());
  }

  /** Adds {@code nodes} in place of the upserts with their ids. */
  GraphDelta withUpserts(Collection<GraphNode> nodes) {
    if (nodes.isEmpty()) {
      return this;
    }
    Map<String, GraphNode> nodesById = new LinkedHashMap<>();
    upserts.forEach(node -> nodesById.put(node.nodeId(), node));
    nodes.forEach(node -> nodesById.put(node.nodeId(), node));
    return new GraphDelta(List.copyOf(nodesById.values()), removedNodeIds);
  }
}
