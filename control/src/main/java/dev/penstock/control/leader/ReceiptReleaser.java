package dev.penstock.control.leader;

import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ReceiptHolders;
import dev.penstock.graph.FlowNode;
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
 * One whose records may have entered windows counts as having receipts, so that the next ingestor
 * of its name marks their other parts as partial.
 */
final class ReceiptReleaser {
  private static final long RETENTION_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int MAX_HOLDER_COUNT = 4096;

  private final LeaderContext context;
  private final ControlState state;
  private final HolderAges ages;
  private final Map<Long, Set<Long>> emptyPartitionIdsByIngestor = new HashMap<>();

  /**
   * The ingestors of the windows that changes up to {@link #scannedRevision} have split or kept.
   */
  private final Set<Long> windowIngestorKeys = new HashSet<>();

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
    if (isHolder(ingestorKey) && !mayHaveFedWindows(ingestorKey, report.hadRecords())) {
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

  /** Every change that disconnects an ingestor from a window lists that window in its plan. */
  private boolean mayHaveFedWindows(long ingestorKey, boolean hadRecords) {
    if (scannedRevision < state.getHistory().getRevision()) {
      state.getHistory().copyCommittedAfter(scannedRevision).stream()
          .flatMap(change -> Stream.ofNullable(change.view().plan()))
          .flatMap(plan -> plan.windows().stream())
          .filter(windows -> !windows.effect().concernsSort())
          .forEach(windows -> windowIngestorKeys.addAll(windows.ingestorKeys()));
      Set<Long> formerKeys = new HashSet<>(state.getGraph().mapFormerKeys().keySet());
      for (ReceiptHolders.ReceiptHolder holder : state.getReceiptHolders().getAll()) {
        formerKeys.addAll(state.getNode(holder.ingestorKey()).definition().formerKeys());
      }
      windowIngestorKeys.removeIf(key -> state.findNode(key) == null && !formerKeys.contains(key));
      scannedRevision = state.getHistory().getRevision();
    }
    return (hadRecords && windowIngestorKeys.contains(ingestorKey))
        || state.getNode(ingestorKey).definition().formerKeys().stream()
            .anyMatch(windowIngestorKeys::contains);
  }

  private boolean isHolder(long ingestorKey) {
    NodeRecord node = state.findNode(ingestorKey);
    return node != null && state.getReceiptHolders().contains(node);
  }
}
