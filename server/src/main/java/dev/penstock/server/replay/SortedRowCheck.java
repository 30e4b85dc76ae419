package dev.penstock.server.replay;

import dev.penstock.control.api.FlowGraph;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.Records;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a warm-up record that leaves a sort in the range, and whose revision had other steps
 * between that sort and a state. The replay would give it the current ones. Confined to one thread.
 */
final class SortedRowCheck {
  private final ReplayContext context;
  private final IdentityHashMap<FlowGraph, List<FlowNode>> sortsByFormerFlow =
      new IdentityHashMap<>();

  /**
   * By partition id and first record number, the sorts whose later steps differ from the current
   * ones.
   */
  private final Map<Long, TreeMap<Long, List<FlowNode>>> sortsByPartition = new HashMap<>();

  private final List<FlowNode> sorts;
  private boolean hasReportedGap;

  SortedRowCheck(ReplayContext context) {
    this.context = context;
    sorts = context.listNodes().stream().filter(node -> node.getLogic().hasSort()).toList();
  }

  /** {@code former} is null if {@code current} evaluates the entry. */
  void addEntry(Origin origin, FlowGraph current, @Nullable FlowGraph former) {
    List<FlowNode> affectedSorts =
        former == null
            ? List.of()
            : sortsByFormerFlow.computeIfAbsent(
                former,
                _ ->
                    sorts.stream()
                        .filter(sort ->
                            precedesState(sort, current)
                                && !FormerFlows.hasSameLaterSteps(
                                    sort, former.nodes(), current.nodes()))
                        .toList());
    TreeMap<Long, List<FlowNode>> runs =
        sortsByPartition.computeIfAbsent(origin.partitionId(), _ -> new TreeMap<>());
    if (runs.isEmpty() || !runs.lastEntry().getValue().equals(affectedSorts)) {
      runs.put(origin.firstRecordNumber(), affectedSorts);
    }
  }

  /** Checks {@code outputs}, by node key, of a step in or after the range. */
  void checkOutputs(Map<Long, Junction.Output> outputs) {
    for (FlowNode sort : sorts) {
      Junction.Output output = outputs.get(sort.nodeKey());
      if (!hasReportedGap && output != null && hasAffectedRow(sort, output.records())) {
        hasReportedGap = true;
        context.reportGap(
            "%s held records from before the range at its start, and these passed other steps behind it than the current ones, which the replay cannot repeat. Start at their revision to give them the current steps"
                .formatted(sort.nodeId()));
      }
    }
  }

  private boolean hasAffectedRow(FlowNode sort, Records records) {
    for (int row = 0; row < records.getRowCount(); row++) {
      TreeMap<Long, List<FlowNode>> runs = sortsByPartition.get(records.getPartitionId(row));
      Map.Entry<Long, List<FlowNode>> run =
          runs == null ? null : runs.floorEntry(records.getRecordNumber(row));
      if (run != null && run.getValue().contains(sort)) {
        return true;
      }
    }
    return false;
  }

  private static boolean precedesState(FlowNode sort, FlowGraph flow) {
    return flow.nodes().stream()
        .dropWhile(node -> node.nodeKey() != sort.nodeKey())
        .anyMatch(node -> node.getLogic().hasKeyedState());
  }
}
