package dev.penstock.control.state;

import dev.penstock.core.HeapBudget;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the segments that changes add to stalled flows. Every control server holds all of them, so
 * an exhausted heap would halt the whole control plane, and again after each restart.
 */
public record BacklogLimit(long maxSegmentCount) {
  /** A segment takes about 1 KiB, and a redirect or a snapshot needs room for a further copy. */
  public static final BacklogLimit DEFAULT = new BacklogLimit(HeapBudget.HEAP_BYTES / 2048);

  /** A flow with more segments is stalled, rather than about to retire some. */
  private static final int MAX_HEALTHY_SEGMENT_COUNT = 16;

  /**
   * Returns why {@code edit} must wait for a backlog to shrink, or null. Another eighth of the
   * limit is reserved for a guard's revert, for edits of the stalled nodes, which can end the
   * stall, and for changes of healthy flows.
   */
  public @Nullable String findConflict(ControlState state, GraphEdit edit, boolean isGuardRevert) {
    Set<Long> editedKeys =
        edit.nodes().stream().map(node -> node.node().nodeKey()).collect(Collectors.toSet());
    long addedCount = 0;
    boolean usesReserve = true;
    FlowRecord longest = null;
    for (GraphEdit.FlowEdit flowEdit : edit.flows()) {
      FlowRecord flow = flowEdit.version() == null ? null : state.flows.find(flowEdit.id());
      if (flow == null || flow.segments().size() < FlowTable.MAX_UNINDEXED_SEGMENT_COUNT) {
        continue;
      }
      int size = flow.segments().size();
      addedCount += size == FlowTable.MAX_UNINDEXED_SEGMENT_COUNT ? size + 1 : 1;
      usesReserve &= size <= MAX_HEALTHY_SEGMENT_COUNT || editedKeys.contains(flow.id().nodeKey());
      longest = longest == null || size > longest.segments().size() ? flow : longest;
    }
    long segmentCount = state.flows.countBacklogSegments() + addedCount;
    long limit = maxSegmentCount + (usesReserve || isGuardRevert ? maxSegmentCount / 8 : 0);
    if (longest == null || segmentCount <= limit) {
      return null;
    }
    return "The backlogs would have segmentCount=%d, above the limit=%d of the control servers' heap. The longest one in scope is that of %s, which spans %d changes. Let the backlogs drain, redirect them to a working sink, discard them, or give the control servers a larger heap (-Xmx). Then submit the change with a new id"
        .formatted(
            segmentCount,
            limit,
            state.getNode(longest.id().nodeKey()).definition().nodeId(),
            longest.segments().size() - 1);
  }
}
