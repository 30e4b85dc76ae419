package dev.penstock.control.leader;

import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.FlowRecord;
import dev.penstock.control.state.StateDelta;
import dev.penstock.graph.FlowNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Passes the omitted segments of a long backlog through the slices again after its task has got a
 * new generation, one batch at a time. A server retains the segments that leave its slice, so that
 * it can deliver the backlog without a leader, but retains none across generations.
 */
final class SegmentPrefetcher {
  private static final int MAX_BATCH_SEGMENT_COUNT = 256;
  private static final int MAX_BATCH_FLOW_COUNT = 16;

  private final ControlState state;
  private final SegmentWindows windows;
  private final SlicePublisher slices;

  /** For each unfinished flow, the opening revision of the last segment that was sent, or 0. */
  private final SequencedMap<FlowId, Long> sentRevisions = new LinkedHashMap<>();

  /** For each flow in the current batch, the opening revision of its last segment there. */
  private final Map<FlowId, Long> batchEndRevisions = new LinkedHashMap<>();

  SegmentPrefetcher(ControlState state, SegmentWindows windows, SlicePublisher slices) {
    this.state = state;
    this.windows = windows;
    this.slices = slices;
  }

  void handleDelta(StateDelta delta) {
    delta.assignmentIds().stream()
        .map(FlowNode::getNodeKey)
        .distinct()
        .flatMap(nodeKey -> state.getFlows().getIdsByNode(nodeKey).stream())
        .filter(
            id -> state.getFlows().get(id).segments().size() > SegmentWindows.WINDOW_SEGMENT_COUNT)
        .forEach(id -> {
          sentRevisions.put(id, 0L);
          batchEndRevisions.replace(id, 0L);
        });
  }

  /** Replaces the batch in the slices. Segments that a server has not got are sent again later. */
  void advanceBatch() {
    batchEndRevisions.forEach((id, endRevision) -> {
      if (slices.isFlowSent(id)) {
        sentRevisions.put(id, endRevision);
      }
      setPrefetchedRevisions(id, List.of());
    });
    batchEndRevisions.clear();
    int remainingCount = MAX_BATCH_SEGMENT_COUNT;
    for (FlowId id : sentRevisions.keySet().stream().limit(MAX_BATCH_FLOW_COUNT).toList()) {
      if (remainingCount > 0) {
        remainingCount -= addToBatch(id, remainingCount);
      }
    }
  }

  /** Returns the number of segments that it has added. */
  private int addToBatch(FlowId id, int maxCount) {
    long sentRevision = sentRevisions.getOrDefault(id, 0L);
    sentRevisions.putLast(id, sentRevision);
    FlowRecord flow = state.getFlows().find(id);
    if (flow != null && !slices.isFlowSent(id)) {
      return 0;
    }
    List<Long> revisions =
        flow == null ? List.of() : windows.listOmittedRevisions(flow, sentRevision, maxCount);
    if (revisions.isEmpty()) {
      sentRevisions.remove(id);
    } else {
      batchEndRevisions.put(id, revisions.getLast());
      setPrefetchedRevisions(id, revisions);
    }
    return revisions.size();
  }

  private void setPrefetchedRevisions(FlowId id, List<Long> revisions) {
    windows.setPrefetchedRevisions(id, revisions);
    slices.invalidateFlow(id);
  }
}
