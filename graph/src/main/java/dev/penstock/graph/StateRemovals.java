package dev.penstock.graph;

import dev.penstock.operator.state.StateTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an edit that removes a variable or a {@code deduplicate} without {@code resetState},
 * unless it restores the logic from before that part was added. Used for one change.
 */
final class StateRemovals {
  private final Graph graph;
  private final Edits edits;
  private final Renames renames;
  private final Map<String, Restoration> restorations;

  StateRemovals(Graph graph, Edits edits, Renames renames, Map<String, Restoration> restorations) {
    this.restorations = restorations;
    this.graph = graph;
    this.edits = edits;
    this.renames = renames;
  }

  /**
   * Returns {@link GraphNode.State#priorLogicHashes} for a junction with the parts {@code names}.
   */
  Map<String, Long> resolvePriorLogicHashes(String nodeId, Set<String> names) {
    GraphNode old = findEditedNode(nodeId);
    if (old == null) {
      return Map.of();
    }
    GraphNode.State oldState = old.state();
    Map<String, Long> hashes =
        new TreeMap<>(oldState == null ? Map.of() : oldState.priorLogicHashes());
    hashes.keySet().retainAll(names);
    for (String name : names) {
      if (oldState == null || !oldState.layouts().containsKey(name)) {
        hashes.put(name, hashLogic(old));
      }
    }
    return hashes;
  }

  void checkRemovedParts(GraphDelta delta, List<NodeProblem> problems) {
    for (GraphNode node : delta.upserts()) {
      GraphNode old = findEditedNode(node.nodeId());
      GraphNode.State oldState = old == null ? null : old.state();
      if (oldState == null || allowsReset(node) || edits.allowsNodeReset(node.nodeId())) {
        continue;
      }
      new TreeMap<>(oldState.layouts())
          .forEach((name, layout) -> {
            if ((node.state() == null || !node.state().layouts().containsKey(name))
                && !layout.equals(StateTable.WINDOW_LAYOUT)
                && !undoesAddition(node, oldState.priorLogicHashes().get(name))) {
              problems.add(
                  new NodeProblem(
                      node.nodeId(),
                      "steps",
                      "State '%s' is removed, and a revert would not restore it; %s"
                          .formatted(name, StateResolver.RESET_ADVICE)));
            }
          });
    }
  }

  /** Release 0.2.0 has stored no {@code priorLogicHash}, so the history decides then. */
  private boolean undoesAddition(GraphNode node, @Nullable Long priorLogicHash) {
    Restoration restoration = restorations.get(node.nodeId());
    return priorLogicHash != null
        ? priorLogicHash == hashLogic(node)
        : restoration != null && restoration.isSameNode();
  }

  /**
   * Returns whether the change, the operation or the definition of {@code node} has {@code
   * resetState}.
   */
  boolean allowsReset(GraphNode node) {
    return edits.allowsStateReset()
        || edits.forcesStateReset(node.nodeId())
        || GraphJson.MAPPER.readTree(node.definitionJson()).path("resetState").asBoolean(false);
  }

  /** Returns the node that {@code nodeId} was before the change, unless the change deletes it. */
  private @Nullable GraphNode findEditedNode(String nodeId) {
    GraphNode renamed = renames.findOldNode(nodeId);
    return renamed != null || edits.deletedIds.contains(nodeId) ? renamed : graph.findNode(nodeId);
  }

  private static long hashLogic(GraphNode node) {
    return new Hasher().add(node.logicJson()).finishLong();
  }
}
