package dev.penstock.control.leader;

import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FlowTable;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.ParentTable;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Releases the logs of the parents that no child, producer or replay needs any longer. */
final class ParentReleaser {
  /**
   * A producer takes a parent that is no longer listed as proof that it has not accepted a recent
   * request, so this must exceed {@code Frame.MIN_PARENT_RETENTION}.
   */
  private static final long MIN_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long MAX_RETENTION_NANOS = TimeUnit.DAYS.toNanos(1);

  /** An ingestor's older parents are kept only for the minimum. */
  private static final int MAX_RETAINED_LAYOUT_COUNT = 4;

  private final LeaderContext context;
  private final ControlState state;

  /** An ingestor's partitions without native receipts, or the child's logs that have the state. */
  private final Map<Long, Set<Long>> reportedLogIdsByParent = new HashMap<>();

  /** When this leader first saw each parent, in monotonic time, which no clock step shortens. */
  private final Map<Long, Long> firstSeenNanosByParent = new HashMap<>();

  private boolean isProposing;

  ParentReleaser(LeaderContext context) {
    this.context = context;
    state = context.state;
  }

  void handleUnusedPartition(long partitionId) {
    addReport(FlowNode.getNodeKey(partitionId), partitionId);
  }

  void handleImport(long logId) {
    NodeRecord child = state.findNode(FlowNode.getNodeKey(logId));
    if (child != null) {
      addReport(child.definition().getParentKey(), logId);
    }
  }

  /** Proposes the releases of state that are due, or else those of logs. */
  void releaseParents() {
    if (isProposing || state.getParents().getAll().isEmpty()) {
      return;
    }
    reportedLogIdsByParent.keySet().removeIf(key -> state.getParents().find(key) == null);
    firstSeenNanosByParent.keySet().removeIf(key -> state.getParents().find(key) == null);
    List<Long> stateKeys = selectKeys(this::isStateDue);
    List<Long> logKeys = selectKeys(this::areLogsDue);
    if (!stateKeys.isEmpty() || !logKeys.isEmpty()) {
      isProposing = true;
      context.propose(
          stateKeys.isEmpty()
              ? new Command.ReleaseReceipts(logKeys)
              : new Command.ReleaseState(stateKeys),
          () -> isProposing = false);
    }
  }

  private List<Long> selectKeys(Predicate<ParentTable.Parent> filter) {
    return state.getParents().getAll().stream()
        .filter(filter)
        .map(ParentTable.Parent::nodeKey)
        .toList();
  }

  private int countReports(ParentTable.Parent parent) {
    return reportedLogIdsByParent.getOrDefault(parent.nodeKey(), Set.of()).size();
  }

  private void addReport(long parentKey, long logId) {
    if (state.getParents().find(parentKey) != null) {
      reportedLogIdsByParent.computeIfAbsent(parentKey, _ -> new HashSet<>()).add(logId);
    }
  }

  /** Returns whether a segment of a descendant can still read the state {@code stateId}. */
  private boolean isStateUsed(ParentTable.@Nullable Parent parent, long stateId) {
    if (parent == null || parent.state() == null || parent.state().stateId() != stateId) {
      return false;
    }
    FlowTable flows = state.getFlows();
    return flows.getIdsByNode(parent.childKey()).stream()
            .flatMap(id -> flows.get(id).segments().stream())
            .anyMatch(
                segment -> flows.getProgram(segment.version().signature()).stateId() == stateId)
        || isStateUsed(state.getParents().find(parent.childKey()), stateId);
  }

  private boolean isStateDue(ParentTable.Parent parent) {
    return parent.state() != null
        && (!isStateUsed(parent, parent.state().stateId())
            || countReports(parent) == state.getNode(parent.childKey()).instanceCount());
  }

  private boolean areLogsDue(ParentTable.Parent parent) {
    NodeRecord node = state.getNode(parent.nodeKey());
    long seenNanos =
        context.getNowNanos()
            - firstSeenNanosByParent.computeIfAbsent(node.getKey(), _ -> context.getNowNanos());
    // Nothing can replay the entries of a deleted or replaced ingestor.
    long retentionNanos =
        node.isIngestor() && findCurrentNode(node.definition()) == null
            ? 0
            : new RetentionIndex(state).getRetentionNanos(node);
    return parent.state() == null
        && state.isDrained(node)
        && (retentionNanos == 0 || context.getEpochNanos() - parent.closedNanos() >= retentionNanos)
        && (!node.isIngestor()
            || countReports(parent) == node.instanceCount()
            || (seenNanos >= MIN_RETENTION_NANOS
                && context.getEpochNanos() - parent.closedNanos()
                    >= getRetentionNanos(node.definition())));
  }

  /** Returns the ingestor that descends from {@code parent}, or null if the graph has none. */
  private @Nullable GraphNode findCurrentNode(GraphNode parent) {
    GraphNode current = state.getGraph().findNode(parent.nodeId());
    return current != null && current.getRootKey() == parent.getRootKey() ? current : null;
  }

  private long getRetentionNanos(GraphNode parent) {
    GraphNode current = findCurrentNode(parent);
    return current != null
            && current.getLayoutNumber() - parent.getLayoutNumber() <= MAX_RETAINED_LAYOUT_COUNT
        ? MAX_RETENTION_NANOS
        : MIN_RETENTION_NANOS;
  }
}
