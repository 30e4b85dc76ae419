package dev.penstock.engine.task;

import dev.penstock.engine.owner.ServingLog;
import dev.penstock.graph.FlowNode;
import dev.penstock.operator.state.StateStore;
import dev.penstock.slice.Report;
import dev.penstock.slice.StreamBarrier;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Reports what timing has decided at a barrier of a window, for later replays. */
record SplitReporter(TaskContext context, ServingLog log, Collection<Lane> lanes) {
  /** Reports where the split at {@code barrier} fell in the inputs that lack that barrier. */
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
      sendReport(
          new Report.WindowsSplit(barrier.barrier().revision(), log.getLogId(), nextNumbers, null));
    }
  }

  /** Reports how many windows stay open across the barrier {@code revision}. */
  void reportKeptWindows(long revision, int logCount) {
    Map<Long, Long> counts = new TreeMap<>();
    StateStore store = log.getWriter().getState().getStore();
    for (StateStore.TableUsage table : store.getTableUsages()) {
      table.openWindowCounts().forEach((opened, count) -> counts.merge(opened, count, Long::sum));
    }
    sendReport(
        new Report.WindowsSplit(
            revision,
            log.getLogId(),
            Map.of(),
            new Report.WindowsSplit.KeptWindows(logCount, counts, store.getEarliestDueNanos())));
  }

  /** Until the commit, a successor can pass the barrier in another state. */
  private void sendReport(Report report) {
    log.getWriter().runAfterCommit(() -> context.reports().accept(report));
  }
}
