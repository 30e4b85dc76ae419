package dev.penstock.graph;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that one change renames. A new node that names a deleted one in {@code renamedFrom}
 * continues it. So does a new node that a deleted one names and equals, which undoes a rename. The
 * property has no other effect, so it can stay in a graph file. {@link Operation.Put#renamedFrom}
 * overrides both rules, and also applies to ids that the change deletes and puts again.
 */
final class Renames {
  private final Graph graph;
  private final Map<String, String> oldIdsByNewId = new TreeMap<>();
  private final Map<String, String> newIdsByOldId = new HashMap<>();

  Renames(Graph graph) {
    this.graph = graph;
  }

  /** Finds the renames among the parsed {@code definitions} of the edited nodes. */
  void findRenames(
      Edits edits, Map<String, NodeDefinition> definitions, List<NodeProblem> problems) {

    for (NodeDefinition definition : new TreeMap<>(definitions).values()) {
      String explicitId = findExplicitOldId(edits, definition);
      String oldId = explicitId == null ? definition.findRenamedFrom() : explicitId;
      if (oldId == null
          || oldId.isEmpty()
          || (explicitId == null
              && (graph.findNode(oldId) == null || graph.findNode(definition.nodeId()) != null))) {
        continue;
      }
      String obstacle = findObstacle(edits, oldId, definition);

      if (obstacle == null) {
        addRename(oldId, definition.nodeId());
      } else {
        problems.add(
            new NodeProblem(
                definition.nodeId(), "renamedFrom", "Cannot rename '" + oldId + "': " + obstacle));
      }
    }
    for (GraphNode old :
        edits.getRemovedIds().stream()
            .map(graph::getNode)
            .sorted(Comparator.comparingInt(GraphNode::depth))
            .toList()) {
      String oldId = old.nodeId();
      String earlierId =
          NodeDefinition.findRenamedFrom(oldId, GraphJson.MAPPER.readTree(old.definitionJson()));
      NodeDefinition restored = earlierId == null ? null : definitions.get(earlierId);
      if (restored != null
          && graph.findNode(restored.nodeId()) == null
          && !oldIdsByNewId.containsKey(restored.nodeId())
          && findExplicitOldId(edits, restored) == null
          && findObstacle(edits, oldId, restored) == null
          && isSameNode(old, restored)) {
        addRename(oldId, restored.nodeId());
      }
    }
  }

  /** Returns the old id of each renamed node, by its new id. */
  Map<String, String> getOldIds() {
    return oldIdsByNewId;
  }

  /** Returns the node that {@code nodeId} continues, or null if it is not renamed. */
  @Nullable GraphNode findOldNode(String nodeId) {
    String oldId = oldIdsByNewId.get(nodeId);
    return oldId == null ? null : graph.findNode(oldId);
  }

  /** Returns the id that a node of the old graph has after the change. */
  String getNewId(String oldId) {
    return newIdsByOldId.getOrDefault(oldId, oldId);
  }

  /** Returns whether the two differ only in names. The renames upstream must be known. */
  private boolean isSameNode(GraphNode old, NodeDefinition definition) {
    List<String> names = List.of("renamedFrom", "description", "server", "inputs");
    return GraphJson.MAPPER
            .readTree(old.definitionJson())
            .asObject()
            .without(names)
            .equals(definition.json().deepCopy().asObject().without(names))
        && old.inputs().stream()
            .map(edge -> new GraphNode.Edge(getNewId(edge.nodeId()), edge.route()))
            .collect(Collectors.toSet())
            .equals(Set.copyOf(definition.getEdges()));
  }

  private void addRename(String oldId, String newId) {
    oldIdsByNewId.put(newId, oldId);
    newIdsByOldId.put(oldId, newId);
  }

  private static @Nullable String findExplicitOldId(Edits edits, NodeDefinition definition) {
    return Objects.requireNonNull(edits.puts.get(definition.nodeId())).renamedFrom();
  }

  private @Nullable String findObstacle(Edits edits, String oldId, NodeDefinition definition) {
    GraphNode old = graph.findNode(oldId);
    String newId = definition.nodeId();
    if (old == null) {
      return "it does not exist";
    }
    if (oldId.equals(newId)
        || (graph.findNode(newId) != null && !edits.deletedIds.contains(newId))) {
      return "'" + newId + "' exists already";
    }
    if (findExplicitOldId(edits, definition) == null
        ? !edits.isRemoved(oldId)
        : !edits.deletedIds.contains(oldId)) {
      return "it stays in the graph; delete it in the same change, or remove 'renamedFrom'";
    }
    if (old.kind() != definition.kind()) {
      return "its kind is " + old.kind().getName();
    }
    String otherId = newIdsByOldId.get(old.nodeId());
    return otherId == null ? null : "'" + otherId + "' is renamed from it too";
  }
}
