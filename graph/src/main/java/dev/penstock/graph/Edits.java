package dev.penstock.graph;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The net effect of a change's operations on each node. */
final class Edits {
  /** The last definition of each node that is put and not deleted afterwards. */
  final Map<String, Operation.Put> puts = new TreeMap<>();

  /** The existing nodes that lose their identity, also if their id is put again. */
  final Set<String> deletedIds = new TreeSet<>();

  private final Set<String> resettableIds = new TreeSet<>();
  private boolean allowsStateReset;
  private boolean keepsWindows;
  private boolean redirectsBacklog;

  /** Folds {@code operations}, and adds those that cannot apply to {@code problems}. */
  Edits(Graph graph, List<Operation> operations, List<NodeProblem> problems) {
    for (Operation operation : operations) {
      switch (operation) {
        case Operation.AllowStateReset _ -> allowsStateReset = true;
        case Operation.AllowNodeReset(String nodeId) -> resettableIds.add(nodeId);
        case Operation.RedirectBacklog _ -> redirectsBacklog = true;
        case Operation.KeepWindows _ -> keepsWindows = true;
        case Operation.Put put when NodeIds.isValidId(put.nodeId()) -> puts.put(put.nodeId(), put);
        case Operation.Put put ->
            problems.add(
                new NodeProblem(
                    put.nodeId(),
                    "",
                    "Invalid node id; expected pipeline.node, each " + NodeIds.NAME_RULE));
        case Operation.Delete(String nodeId) -> {
          boolean wasPut = puts.remove(nodeId) != null;
          boolean existed = graph.findNode(nodeId) != null && deletedIds.add(nodeId);
          if (!wasPut && !existed) {
            problems.add(
                new NodeProblem(nodeId, "", "Cannot delete the node, because it does not exist"));
          }
        }
      }
    }
  }

  boolean allowsStateReset() {
    return allowsStateReset;
  }

  boolean allowsNodeReset(String nodeId) {
    return resettableIds.contains(nodeId);
  }

  boolean keepsWindows() {
    return keepsWindows;
  }

  boolean redirectsBacklog() {
    return redirectsBacklog;
  }

  boolean forcesStateReset(String nodeId) {
    Operation.Put put = puts.get(nodeId);
    return put != null && put.resetState();
  }

  boolean isRemoved(String nodeId) {
    return deletedIds.contains(nodeId) && !puts.containsKey(nodeId);
  }

  List<String> getRemovedIds() {
    return deletedIds.stream().filter(this::isRemoved).toList();
  }
}
