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
   * Returns the keys of the junctions that gain an existing ingestor, or whose flow changes while
   * that of another window gets a different edit.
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
    editsByIngestor.values().forEach(edits -> addReceivingKeys(edits, nodeKeys));
    return nodeKeys;
  }

  private void addReceivingKeys(Map<Long, SelectionEdit> editsByNode, Set<Long> nodeKeys) {
    Set<SelectionEdit> windowEdits = new HashSet<>();
    editsByNode.forEach((nodeKey, edit) -> {
      if (!edit.equals(SelectionEdit.NONE)
          && oldGraph.getNodeByKey(nodeKey).getLogic().hasWindow()) {
        windowEdits.add(edit);
      }
    });
    editsByNode.forEach((nodeKey, edit) -> {
      if (!edit.endsFlow && !Set.of(edit).containsAll(windowEdits)) {
        nodeKeys.add(nodeKey);
      }
    });
  }

  private @Nullable Set<Long> findConditions(Graph version, FlowChange change) {
    Flow flow =
        version.startsStream(change.nodeKey())
            ? version.findFlow(change.nodeKey(), change.ingestorKey())
            : null;
    return flow == null
        ? null
        : selections.findConditions(flow, flow.getNode().getLogic().findHoldingIndex());
  }
}
