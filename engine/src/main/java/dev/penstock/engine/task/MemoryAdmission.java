package dev.penstock.engine.task;

import dev.penstock.core.data.Origin;
import dev.penstock.engine.owner.ServingLog;
import dev.penstock.engine.owner.StateAccount;
import dev.penstock.engine.owner.StateAccount.Allowance;
import dev.penstock.engine.state.LogState;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.Junction;
import dev.penstock.runtime.EventLoop;
import dev.penstock.slice.SliceItem;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a stateful junction's partitions may still add records when memory is short. */
final class MemoryAdmission {
  private final EventLoop loop;
  private final LogState state;
  private final StateAccount account;
  private final InputWatermark watermark;
  private Collection<SliceItem.Flow> flows = List.of();

  MemoryAdmission(EventLoop loop, ServingLog log, InputWatermark watermark) {
    this.loop = loop;
    this.watermark = watermark;
    state = log.getWriter().getState();
    account = log.getStateAccount();
  }

  void setFlows(Collection<SliceItem.Flow> newFlows) {
    flows = newFlows;
  }

  /** Returns whether any partition of {@code junction} may have to wait. */
  boolean isMemoryShort(Junction junction) {
    return account.findShortage(
            junction.hasWindow() ? Allowance.LEADING_PARTITION : Allowance.SHARE)
        != null;
  }

  /**
   * Returns why the records of {@code origin} must wait, or null. A partition that is ahead leaves
   * the remaining memory to a lagging ingestor, unless {@code isAnyLaneAwaited}.
   */
  @Nullable String findShortage(Junction junction, Origin origin, boolean isAnyLaneAwaited) {
    boolean isLeading =
        junction.hasWindow()
            && !isAnyLaneAwaited
            && watermark.isLeadingPartition(junction, origin)
            && !isInClosedSegment(origin);
    return account.findShortage(
        isLeading ? Allowance.LEADING_PARTITION : selectAllowance(junction, origin));
  }

  private Allowance selectAllowance(Junction junction, Origin origin) {
    // The backlog of a closed segment is finite, and one older than the timeout lets state expire.
    if (loop.getEpochNanos() - origin.ingestTimeNanos() > junction.getTimeoutNanos()) {
      return watermark.isSlowestPartition(origin) ? Allowance.SLOWEST_PARTITION : Allowance.RESERVE;
    }
    if (junction.hasWindow()
        && watermark.hasOtherIngestors(origin)
        && watermark.isSlowestPartition(origin)) {
      // The windows of all ingestors wait for this partition.
      return Allowance.SLOWEST_PARTITION;
    }
    return isInClosedSegment(origin) ? Allowance.RESERVE : Allowance.SHARE;
  }

  private boolean isInClosedSegment(Origin origin) {
    long openRevision = state.getStream(origin.partitionId()).openRevision();
    return flows.stream()
        .filter(flow -> flow.ingestorKey() == FlowNode.getNodeKey(origin.partitionId()))
        .flatMap(flow -> flow.segments().stream())
        .anyMatch(segment ->
            segment.omittedRevision() >= Math.max(1, openRevision)
                || (segment.openRevision() == openRevision && segment.closed()));
  }
}
