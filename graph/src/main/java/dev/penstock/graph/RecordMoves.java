package dev.penstock.graph;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  }

  private final FlowSelections selections = new FlowSelections();
  private final Graph oldGraph;
  private final Graph graph;

  RecordMoves(Graph oldGraph, Graph graph) {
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
    for (FlowChange change : changes) {
      Set<Long> before = findConditions(oldGraph, change);
      Set<Long> after = findConditions(graph, change);
      if (before != null) {
        editsByIngestor
            .computeIfAbsent(change.ingestorKey(), _ -> new HashMap<>())
            .put(
                change.nodeKey(),
                after == null
                    ? SelectionEdit.END
                    : new SelectionEdit(
                        Sets.difference(before, after), Sets.difference(after, before), false));
      } else if (after != null && oldGraph.findNodeByKey(change.ingestorKey()) != null) {
        nodeKeys.add(change.nodeKey());
      }
    }
    editsByIngestor.forEach((key, edits) -> addReceivingKeys(key, edits, nodeKeys));
    return nodeKeys;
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

  private @Nullable Set<Long> findConditions(Graph version, FlowChange change) {
    Flow flow =
        version.startsStream(change.nodeKey())
                && !version.getNodeByKey(change.nodeKey()).isKeyedRelay()
            ? version.findFlow(change.nodeKey(), change.ingestorKey())
            : null;
    return flow == null
        ? null
        : selections.findConditions(flow, flow.getNode().getLogic().findHoldingIndex());
  }
}
