package dev.penstock.engine.task;

import dev.penstock.engine.owner.ServingLog;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.Report;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Reports where a split of windows fell in the inputs that lack its barrier, for later replays. */
record SplitReporter(TaskContext context, ServingLog log, Collection<Lane> lanes) {
  /** Call it when the junction's stream has got {@code barrier}. */
  void reportSplit(StreamBarrier barrier) {
    Map<Long, Long> nextNumbers = new TreeMap<>();
    for (Lane lane : lanes) {
      long partitionId = lane.getPartitionId();
      if (!barrier.inputKeys().contains(FlowNode.getNodeKey(partitionId))) {
        nextNumbers.put(
            partitionId,
            log.getWriter().getState().getStream(partitionId).head().nextRecordNumber());
      }
    }
    if (!nextNumbers.isEmpty()) {
      Report report =
          new Report.WindowsSplit(barrier.barrier().revision(), log.getLogId(), nextNumbers);
      // Until the commit, a successor can split at other records.
      log.getWriter().runAfterCommit(() -> context.reports().accept(report));
    }
  }
}
