package dev.penstock.graph;

import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the open windows whose keys a change can move to another path into the same state or sink.
 * The later records of such a key would overtake the windows, if those stayed open.
 */
final class WindowBypasses {
  private final Graph oldGraph;
  private final Graph graph;
  private final Map<String, RecordSelections> oldSelections = new HashMap<>();
  private final Map<String, RecordSelections> newSelections = new HashMap<>();

  WindowBypasses(Graph oldGraph, Graph graph) {
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /** {@code change} is that of a flow through a junction with windows, and has both versions. */
  boolean canBypassWindows(FlowChange change) {
    String oldId = Objects.requireNonNull(change.oldNode()).nodeId();
    String newId = Objects.requireNonNull(change.newNode()).nodeId();
    String ingestorId = change.ingestorId();
    return !getSelections(oldSelections, oldGraph, ingestorId)
            .getPaths(oldId)
            .equals(getSelections(newSelections, graph, ingestorId).getPaths(newId))
        && hasOtherPath(ingestorId, newId);
  }

  private static RecordSelections getSelections(
      Map<String, RecordSelections> selections, Graph version, String ingestorId) {
    return selections.computeIfAbsent(
        ingestorId,
        _ -> new RecordSelections(id -> findDefinitionJson(version, id), Set.of(ingestorId)));
  }

  private static @Nullable String findDefinitionJson(Graph version, String nodeId) {
    GraphNode node = version.findNode(nodeId);
    return node == null ? null : node.definitionJson();
  }

  private boolean hasOtherPath(String ingestorId, String junctionId) {
    Set<String> targets = collectTargets(junctionId, "");
    targets.remove(junctionId);
    return collectTargets(ingestorId, junctionId).stream().anyMatch(targets::contains);
  }

  /** Returns the stateful nodes and destinations that a path reaches without {@code excludedId}. */
  private Set<String> collectTargets(String startId, String excludedId) {
    Set<String> targets = new HashSet<>();
    Traverser<String> traverser =
        Traverser.forGraph(id -> id.equals(excludedId) ? List.of() : graph.getConsumerIds(id));
    for (String id : traverser.breadthFirst(startId)) {
      GraphNode node = Objects.requireNonNull(graph.findNode(id));
      if (node.sink() != null) {
        targets.add(Graph.DeliveryKey.getScope(node.sink().destination()));
      } else if (node.state() != null) {
        targets.add(id);
      }
    }
    return targets;
  }
}
