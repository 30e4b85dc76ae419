package dev.penstock.repair;

import dev.penstock.control.api.ControlException.Code;
import dev.penstock.control.api.FlowGraph;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.StateUpdate.ReplayedTokens;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.function.Function;

/**
 * Refuses to reprocess a backlog with replayed rows that would then be lost or counted twice. Such
 * a row is the input of one node, so it reaches a consumer exactly if that node does. Blocks;
 * confined to one thread.
 */
public final class ReprocessCheck {
  private final RepairContext context;
  private final NodeFlows flows;
  private final Function<NodeFlows.Segment, List<Inspector.Backlog>> cursorReader;
  private final PastGraphs pastGraphs;

  /**
   * Creates a check.
   *
   * @param cursorReader returns the unfinished cursors of a segment
   */
  public ReprocessCheck(
      RepairContext context,
      NodeFlows flows,
      Function<NodeFlows.Segment, List<Inspector.Backlog>> cursorReader) {
    this.context = context;
    this.flows = flows;
    this.cursorReader = cursorReader;
    pastGraphs = new PastGraphs(context, flows.revision());
  }

  /** Checks the segments that closed at or before {@code beforeRevision}. */
  public void requireSameTargets(long beforeRevision) {
    for (FlowGraph flow : flows.flows()) {
      long ingestorKey = flow.getIngestor().nodeKey();
      List<NodeFlows.Segment> segments =
          flows.segments().stream()
              .filter(segment -> segment.ingestorKey() == ingestorKey && !segment.discarded())
              .filter(segment -> segment.isClosedBy(beforeRevision))
              .toList();
      if (!segments.isEmpty()) {
        flow.getLogs(ingestorKey).forEach(partition -> checkPartition(flow, partition, segments));
      }
    }
  }

  private void checkPartition(
      FlowGraph flow, SliceItem.Location partition, List<NodeFlows.Segment> segments) {
    Inspector.Ledger ledger =
        ReplayAppender.readLedger(context, partition, Inspector.ReplayedRows.TARGET_SCOPE_NAME);
    for (ReplayedTokens entry : ledger.entries()) {
      String[] parts = entry.scope().substring(ledger.scope().length()).split("/", 3);
      long revision = Long.parseLong(parts[0]);
      long targetKey = Long.parseLong(parts[1]);
      for (NodeFlows.Segment segment : segments) {
        if (targetKey != 0
            && segment.openRevision() <= revision
            && revision < segment.closeRevision()) {
          long number = findPendingNumber(partition, segment, entry.bounds());
          String effect = number < 0 ? "" : describeEffect(flow, revision, targetKey, parts[2]);
          if (!effect.isEmpty()) {
            throw new RepairException(
                Code.CONFLICT,
                ("Cannot reprocess the backlog of %s: it has records that were replayed into %s under"
                        + " revision %d, starting with id=%s, %s. Let that part finish under its"
                        + " own logic, and reprocess only the part before revision %d")
                    .formatted(
                        flows.node().nodeId(),
                        parts[2],
                        revision,
                        readRecordId(partition, number),
                        effect,
                        segment.openRevision()));
          }
        }
      }
    }
  }

  /** Returns the start of the first range in {@code bounds} that is in the backlog, or -1. */
  private long findPendingNumber(
      SliceItem.Location partition, NodeFlows.Segment segment, long[] bounds) {
    for (Inspector.Backlog cursor : cursorReader.apply(segment)) {
      for (int index = 0; index < bounds.length; index += 2) {
        if (cursor.cursor().partitionId() == partition.logId()
            && bounds[index + 1] > cursor.nextRecordNumber()) {
          return Math.max(bounds[index], cursor.nextRecordNumber());
        }
      }
    }
    return -1;
  }

  /** Returns an empty text if the target reaches the node now exactly if it did at the revision. */
  private String describeEffect(FlowGraph flow, long revision, long targetKey, String targetId) {
    boolean isUpstream = flow.nodes().stream().anyMatch(node -> node.nodeKey() == targetKey);
    boolean wasUpstream;
    try {
      wasUpstream =
          pastGraphs
              .getFlowNodes(revision, flow.getIngestor().nodeId(), List.of(flows.node().nodeId()))
              .stream()
              .map(FlowNode::nodeId)
              .anyMatch(targetId::equals);
    } catch (PastGraphs.UnavailableException e) {
      return "whose path is unknown because " + e.getMessage();
    }
    return isUpstream == wasUpstream
        ? ""
        : wasUpstream
            ? "which would be lost because that node no longer reaches it"
            : "which might arrive twice because that node did not reach it then";
  }

  private String readRecordId(SliceItem.Location partition, long number) {
    LogReader reader = new LogReader(context.inspector(), partition);
    Inspector.EntryPage bounds = reader.readBounds();
    LogReader.Entry entry =
        reader.searchEntry(bounds, origin -> origin.firstRecordNumber() >= number);
    // Entries without rows, such as heartbeats, can have the same record number.
    while (entry != null && entry.getRecordCount() == 0) {
      entry = reader.findFirstEntry(entry.getOffset() + 1, bounds.endOffset());
    }
    return entry == null || entry.getTargetKey() == 0
        ? "unknown"
        : reader.decodeRows(entry).getFirst().records().getId(0);
  }
}
