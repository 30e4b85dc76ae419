package dev.penstock.control.leader;

import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ReceiptHolders;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.PlanSummary;
import dev.penstock.slice.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Releases the logs of the deleted ingestors that have no receipts, or have kept them long enough.
 * One whose windows were split counts as having receipts, so that the next ingestor of its name
 * marks their other parts as partial.
 */
final class ReceiptReleaser {
  private static final long RETENTION_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int MAX_HOLDER_COUNT = 4096;

  private final LeaderContext context;
  private final ControlState state;
  private final HolderAges ages;
  private final Map<Long, Set<Long>> emptyPartitionIdsByIngestor = new HashMap<>();

  /** The ingestors of the windows that changes up to {@link #scannedRevision} have split. */
  private final Set<Long> splitIngestorKeys = new HashSet<>();

  private long scannedRevision;
  private boolean isProposing;

  ReceiptReleaser(LeaderContext context, HolderAges ages) {
    this.ages = ages;
    this.context = context;
    state = context.state;
  }

  void handleEmptyPartition(Report.NoReceipts report) {
    long partitionId = report.partitionId();
    long ingestorKey = FlowNode.getNodeKey(partitionId);
    if (isHolder(ingestorKey) && !(report.hadRecords() && hasSplitWindows(ingestorKey))) {
      emptyPartitionIdsByIngestor
          .computeIfAbsent(ingestorKey, _ -> new HashSet<>())
          .add(partitionId);
    }
  }

  /** Proposes every release that is due, in one entry. */
  void releaseHolders() {
    if (isProposing) {
      return;
    }
    Set<Long> keys = new TreeSet<>();
    emptyPartitionIdsByIngestor.keySet().removeIf(key -> !isHolder(key));
    emptyPartitionIdsByIngestor.forEach((key, partitionIds) -> {
      if (partitionIds.size() == state.getNode(key).instanceCount()) {
        keys.add(key);
      }
    });
    int remainingCount = state.getReceiptHolders().getAll().size() - keys.size();
    for (ReceiptHolders.ReceiptHolder holder : state.getReceiptHolders().getAll()) {
      if (remainingCount <= MAX_HOLDER_COUNT
          && ages.getAgeNanos(holder.ingestorKey()) < RETENTION_NANOS) {
        break;
      }
      remainingCount -= keys.add(holder.ingestorKey()) ? 1 : 0;
    }
    if (!keys.isEmpty()) {
      isProposing = true;
      context.propose(new Command.ReleaseReceipts(List.copyOf(keys)), () -> isProposing = false);
    }
  }

  private boolean hasSplitWindows(long ingestorKey) {
    if (scannedRevision < state.getHistory().getRevision()) {
      state.getHistory().copyCommittedAfter(scannedRevision).stream()
          .flatMap(change -> Stream.ofNullable(change.view().plan()))
          .flatMap(plan -> plan.windows().stream())
          .filter(windows -> windows.effect() == PlanSummary.WindowEffect.SPLIT)
          .forEach(windows -> splitIngestorKeys.addAll(windows.ingestorKeys()));
      splitIngestorKeys.removeIf(key -> state.findNode(key) == null);
      scannedRevision = state.getHistory().getRevision();
    }
    return splitIngestorKeys.contains(ingestorKey);
  }

  private boolean isHolder(long ingestorKey) {
    NodeRecord node = state.findNode(ingestorKey);
    return node != null && state.getReceiptHolders().contains(node);
  }
}
