package dev.penstock.server.replay;

import com.google.common.math.LongMath;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.core.data.Origin;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.LogReader;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Tells whether earlier records can affect the state at the start of a replay's range. Blocks. */
final class WarmUpReach {
  private final ReplayContext context;
  private final ReplayRequest request;
  private final StateHistory history;
  private final long startNanos;

  /** {@code startNanos} is the ingest time at which the range starts. */
  WarmUpReach(ReplayContext context, StateHistory history, long startNanos) {
    this.context = context;
    request = context.request;
    this.history = history;
    this.startNanos = startNanos;
  }

  /**
   * Returns whether {@code nodes}, which are stateful and upstream first, can still hold anything
   * from before {@code endRevision} and {@code endNanos}.
   */
  boolean reachesRange(List<FlowNode> nodes, long endRevision, long endNanos) {
    long horizonNanos = WarmUpPlanner.computeHorizonNanos(context, nodes);
    if (nodes.isEmpty() || LongMath.saturatedAdd(endNanos, horizonNanos) <= startNanos) {
      return false;
    }
    long revision = endRevision;
    for (FlowNode node : nodes) {
      OptionalLong emptied = findEmptyingRevision(node, revision);
      if (emptied.isEmpty()) {
        return true;
      }
      revision = emptied.getAsLong();
    }
    return false;
  }

  /** Returns the first change from {@code revision} up to the range that has emptied the node. */
  private OptionalLong findEmptyingRevision(FlowNode node, long revision) {
    return history.getBoundaries().stream()
        .filter(boundary -> boundary.node().nodeKey() == node.nodeKey())
        .filter(boundary -> boundary.revision() >= revision && !context.ignoresResets(node))
        .filter(boundary -> boundary.precedesRange(request))
        .filter(boundary ->
            boundary
                    .startedNames()
                    .containsAll(context.junctions.apply(node).getStateLayouts().keySet())
                || (ScratchJunctions.releasesRows(boundary.stream())
                    && !node.getLogic().hasKeyedState()))
        .mapToLong(StateHistory.Boundary::revision)
        .findFirst();
  }

  /**
   * Returns whether the state has records of {@code flow} in {@code [fromRevision, beforeRevision)}
   * before the range.
   */
  boolean hasWarmUpRecords(FlowGraph flow, long fromRevision, long beforeRevision) {
    long firstRevision = Math.max(fromRevision, history.getFirstRevision(flow));
    return hasRecords(
        flow,
        origin -> origin.revision() >= firstRevision,
        origin -> origin.revision() >= beforeRevision || request.hasStarted(origin));
  }

  /**
   * Returns whether the logs of {@code flow} have a record from {@code isStart} up to {@code
   * isEnd}.
   */
  boolean hasRecords(FlowGraph flow, Predicate<Origin> isStart, Predicate<Origin> isEnd) {
    return flow.layouts().stream()
        .flatMap(layout -> layout.partitions().stream())
        .anyMatch(partition -> {
          LogReader reader = context.createReader(partition);
          Inspector.EntryPage bounds = reader.readBounds();
          return WarmUpPlanner.countPreceding(reader.searchEntry(bounds, isStart), bounds)
              < WarmUpPlanner.countPreceding(reader.searchEntry(bounds, isEnd), bounds);
        });
  }
}
