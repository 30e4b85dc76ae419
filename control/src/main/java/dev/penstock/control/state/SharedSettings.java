package dev.penstock.control.state;

import dev.penstock.graph.GraphNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Carries over what an operator has set by name, when a change gives that name another node. */
final class SharedSettings {
  private SharedSettings() {}

  /**
   * Returns the records to store, once {@code state} has the nodes and removals of {@code edit}.
   */
  static List<NodeRecord> findEditedNodes(
      ControlState state, GraphEdit edit, Map<String, String> formerIds) {
    Map<String, NodeRecord> pausedById = new HashMap<>();
    edit.removedNodeKeys().stream()
        .map(state::getNode)
        .filter(node -> node.repair().paused())
        .forEach(node -> pausedById.put(node.definition().nodeId(), node));
    List<NodeRecord> edited = new ArrayList<>();
    for (GraphEdit.NodeEdit nodeEdit : edit.nodes()) {
      GraphNode definition = nodeEdit.node();
      NodeRecord replaced =
          pausedById.get(formerIds.getOrDefault(definition.nodeId(), definition.nodeId()));
      if (replaced != null && replaced.definition().kind() == definition.kind()) {
        NodeRecord node = state.getNode(definition.nodeKey());
        edited.add(
            node.withRepair(node.repair().withPaused(true, replaced.repair().pauseRevision())));
      }
      GraphNode.Sink sink = definition.sink();
      for (NodeRecord former : state.findNodes(definition.nodeId())) {
        if (sink != null
            && former.removed()
            && former.sinkJsonByDestination().containsKey(sink.destination())) {
          Map<String, String> sinks = new TreeMap<>(former.sinkJsonByDestination());
          sinks.put(sink.destination(), sink.sinkJson());
          edited.add(former.withSinks(sinks));
        }
      }
    }
    return edited;
  }
}
