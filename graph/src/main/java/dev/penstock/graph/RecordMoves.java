package dev.penstock.graph;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the junctions with a window or a sort to which a change can move records of keys that they
 * already have. The step cannot see that, unlike the arrival of a whole key.
 */
final class RecordMoves {
  /** How the conditions differ that select an ingestor's records for one junction. */
  private record SelectionEdit(Set<Long> removed, Set<Long> added, boolean endsFlow) {
    static final SelectionEdit NONE = new SelectionEdit(Set.of(), Set.of(), false);
    static final SelectionEdit END = new SelectionEdit(Set.of(), Set.of(), true);

    static SelectionEdit compareConditions(Set<Long> before, @Nullable Set<Long> after) {
      return after == null
          ? END
          : new SelectionEdit(
              Sets.difference(before, after), Sets.difference(after, before), false);
    }
  }

  private final FlowSelections selections = new FlowSelections();
  private final Graph oldGraph;
  private final Graph graph;
  private final Renames renames;

  RecordMoves(Graph oldGraph, Graph graph, Renames renames) {
    this.renames = renames;
    this.oldGraph = oldGraph;
    this.graph = graph;
  }

  /**
   * Returns the keys of the junctions that gain an existing ingestor, or whose selection gets
   * another edit than that of a window which can have had the records.
   */
  Set<Long> findReceivingKeys(List<FlowChange> changes) {
    Set<Long> nodeKeys = new HashSet<>();
    Map<Long, Map<Long, SelectionEdit>> editsByIngestor = new HashMap<>();
    Set<Long> deletedKeys = new HashSet<>();
    for (FlowChange change : changes) {
      Set<Long> before = findConditions(oldGraph, change.nodeKey(), change.ingestorKey());
      if (before != null) {
        editsByIngestor
            .computeIfAbsent(change.ingestorKey(), _ -> new HashMap<>())
            .put(
                change.nodeKey(),
                SelectionEdit.compareConditions(
                    before, findConditions(graph, change.nodeKey(), change.ingestorKey())));
        if (graph.findNodeByKey(change.ingestorKey()) == null) {
          deletedKeys.add(change.ingestorKey());
        }
      }
    }
    for (FlowChange change : changes) {
      long nodeKey = change.nodeKey();
      Set<Long> after =
          editsByIngestor.getOrDefault(change.ingestorKey(), Map.of()).containsKey(nodeKey)
              ? null
              : findConditions(graph, nodeKey, change.ingestorKey());
      if (after == null) {
        continue;
      }
      if (oldGraph.findNodeByKey(change.ingestorKey()) != null) {
        nodeKeys.add(nodeKey);
        continue;
      }
      for (long key : findReplacedKeys(change.ingestorId(), deletedKeys)) {
        Set<Long> before = findConditions(oldGraph, nodeKey, key);
        if (before != null) {
          Objects.requireNonNull(editsByIngestor.get(key))
              .merge(
                  nodeKey,
                  SelectionEdit.compareConditions(before, after),
                  (first, second) -> first.removed.isEmpty() ? second : first);
        } else if (oldGraph.startsStream(nodeKey)) {
          nodeKeys.add(nodeKey);
        }
      }
    }
    editsByIngestor.forEach((key, edits) -> addReceivingKeys(key, edits, nodeKeys));
    return nodeKeys;
  }

  /** Returns the deleted ingestor that had the name of a new one, or else all of them. */
  private Set<Long> findReplacedKeys(String ingestorId, Set<Long> deletedKeys) {
    GraphNode renamed = renames.findOldNode(ingestorId);
    GraphNode old = renamed == null ? oldGraph.findNode(ingestorId) : renamed;
    return old == null ? deletedKeys : Sets.intersection(Set.of(old.nodeKey()), deletedKeys);
  }

  private void addReceivingKeys(
      long ingestorKey, Map<Long, SelectionEdit> editsByNode, Set<Long> nodeKeys) {
    Set<SelectionEdit> windowEdits = new HashSet<>();
    for (GraphNode node : oldGraph.listHoldingJunctions()) {
      if (node.getLogic().hasWindow() && oldGraph.findFlow(node.nodeKey(), ingestorKey) != null) {
        windowEdits.add(editsByNode.getOrDefault(node.nodeKey(), SelectionEdit.NONE));
      }
    }
    editsByNode.forEach((nodeKey, edit) -> {
      // An earlier change can have narrowed a window that is unchanged now, or have removed one.
      boolean mayWiden = !edit.removed.isEmpty();
      boolean hasSource =
          windowEdits.stream()
              .anyMatch(
                  other -> !other.equals(edit) && (mayWiden || !other.equals(SelectionEdit.NONE)));
      if (!edit.endsFlow && (hasSource || (mayWiden && outlivesWindow(nodeKey)))) {
        nodeKeys.add(nodeKey);
      }
    });
  }

  private boolean outlivesWindow(long nodeKey) {
    GraphNode.State state = oldGraph.getNodeByKey(nodeKey).state();
    return state != null && state.outlivesWindow();
  }

  private @Nullable Set<Long> findConditions(Graph version, long nodeKey, long ingestorKey) {
    Flow flow =
        version.startsStream(nodeKey) && !version.getNodeByKey(nodeKey).isKeyedRelay()
            ? version.findFlow(nodeKey, ingestorKey)
            : null;
    return flow == null
        ? null
        : selections.findConditions(flow, flow.getNode().getLogic().findHoldingIndex());
  }
}
