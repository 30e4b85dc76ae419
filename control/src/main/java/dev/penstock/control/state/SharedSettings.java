package dev.penstock.control.state;

import dev.penstock.core.connector.SinkConnection;
import dev.penstock.graph.GraphJson;
import dev.penstock.graph.GraphNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** Carries over what an operator has set for a name that gets another node. */
final class SharedSettings {
  private static final List<String> RECORD_PROPERTIES =
      List.of(SinkConnection.Headers.FORMER_PROPERTY, SinkConnection.FORMER_FIELDS_PROPERTY);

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
    Map<Long, NodeRecord> editedByKey = new TreeMap<>();
    for (GraphEdit.NodeEdit nodeEdit : edit.nodes()) {
      GraphNode definition = nodeEdit.node();
      NodeRecord replaced =
          pausedById.get(formerIds.getOrDefault(definition.nodeId(), definition.nodeId()));
      if (replaced != null && replaced.definition().kind() == definition.kind()) {
        NodeRecord node = editedByKey.computeIfAbsent(definition.nodeKey(), state::getNode);
        editedByKey.put(
            node.getKey(),
            node.withRepair(node.repair().withPaused(true, replaced.repair().pauseRevision())));
      }
      GraphNode.Sink sink = definition.sink();
      for (NodeRecord former : state.findNodes(definition.nodeId())) {
        if (sink != null
            && former.removed()
            && former.sinkJsonByDestination().containsKey(sink.destination())) {
          Map<String, String> sinks = new TreeMap<>(former.sinkJsonByDestination());
          sinks.computeIfPresent(
              sink.destination(),
              (_, json) -> mergeSinks(json, sink.sinkJson(), RECORD_PROPERTIES));
          editedByKey.put(former.getKey(), former.withSinks(sinks));
        }
      }
    }
    return List.copyOf(editedByKey.values());
  }

  /**
   * Returns the paused nodes that a renamed one has replaced, under its new id. They share its
   * pause, so a resume of that id must find them.
   */
  static List<NodeRecord> renamePausedNodes(ControlState state, Map<String, String> formerIds) {
    List<NodeRecord> renamed = new ArrayList<>();
    formerIds.forEach((newId, oldId) ->
        state.findNodes(oldId).stream()
            .filter(node ->
                node.removed()
                    && node.repair().paused()
                    && node.definition().nodeId().equals(oldId))
            .forEach(node ->
                renamed.add(
                    node.withDefinition(node.definition().withNodeId(newId))
                        .withSinks(node.sinkJsonByDestination()))));
    return renamed;
  }

  /**
   * Returns {@code edited} with the former headers that {@code old} has for its destination. The
   * graph retains those only until the emitter first leaves that destination.
   */
  static NodeRecord retainHeaders(NodeRecord old, NodeRecord edited) {
    GraphNode.Sink sink = edited.definition().sink();
    String storedJson = sink == null ? null : old.sinkJsonByDestination().get(sink.destination());
    if (sink == null
        || storedJson == null
        || storedJson.equals(Objects.requireNonNull(old.definition().sink()).sinkJson())) {
      return edited;
    }
    Map<String, String> sinks = new TreeMap<>(edited.sinkJsonByDestination());
    sinks.put(
        sink.destination(),
        mergeSinks(storedJson, sink.sinkJson(), List.of(SinkConnection.Headers.FORMER_PROPERTY)));
    return edited.withSinks(sinks);
  }

  /**
   * Returns {@code newJson} with the {@code retainedProperties} of {@code oldJson}. A logic of
   * release 0.2.0 has no headers, so its records need those of {@code oldJson}.
   */
  private static String mergeSinks(
      String oldJson, String newJson, List<String> retainedProperties) {
    ObjectNode oldSink = GraphJson.MAPPER.readTree(oldJson).asObject();
    ObjectNode newSink = GraphJson.MAPPER.readTree(newJson).asObject();
    if (oldSink.has("headers") || newSink.has("headers")) {
      oldSink.putIfAbsent(
          SinkConnection.Headers.FORMER_PROPERTY, oldSink.withObjectProperty("headers"));
    }
    return newSink.remove(retainedProperties).setAll(oldSink.retain(retainedProperties)).toString();
  }
}
