package dev.penstock.control.api;

import dev.penstock.graph.FlowNode;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The flows into one node id.
 *
 * @param node the newest version, also of a removed node
 * @param segments the unretired segments, also of removed nodes that had this id
 * @param inputLogs the logs that {@code segments} read
 * @param flows for each ingestor, the node and everything upstream at {@code revision}; none if the
 *     node is removed
 * @param heldConsumers for a stateless junction, the cursor keys for partition 0 of the segments of
 *     emitters and log owners that evaluate it and were open when its pause began. Without a pause
 *     before its last change, the keys have the revision 0, and stand for all segments of a
 *     consumer
 * @param readerKeys for a stateless junction, the nodes whose segments evaluate it
 */
public record NodeFlows(
    long revision,
    GraphNode node,
    boolean removed,
    boolean paused,
    List<Segment> segments,
    List<SliceItem.Location> inputLogs,
    List<FlowGraph> flows,
    List<CursorKey> heldConsumers,
    List<Long> readerKeys) {
  /** Returns the keys of the nodes that have the segments. */
  public Set<Long> getNodeKeys() {
    return segments.stream().map(segment -> segment.node().nodeKey()).collect(Collectors.toSet());
  }

  /** Returns the keys of the stateless junctions that have segments, replaced ones included. */
  public Set<Long> getStatelessJunctionKeys() {
    return segments.stream()
        .map(Segment::node)
        .filter(version -> version.kind() == NodeKind.JUNCTION && !version.ownsLog())
        .map(FlowNode::nodeKey)
        .collect(Collectors.toSet());
  }

  /** Returns the keys of the streams that the node reads at {@code revision}. */
  public Set<Long> getOpenStreamKeys() {
    return segments.stream()
        .filter(segment -> segment.closeRevision == 0)
        .map(Segment::ingestorKey)
        .collect(Collectors.toSet());
  }

  /** Returns the latest revision that had the node in scope. */
  public long getChangedRevision() {
    return segments.stream()
        .mapToLong(segment -> Math.max(segment.openRevision(), segment.closeRevision()))
        .max()
        .orElse(0);
  }

  public boolean readsJunctionStream() {
    return segments.stream().anyMatch(segment -> segment.origin != StreamOrigin.INGESTOR);
  }

  public boolean isStatelessJunction() {
    return node.kind() == NodeKind.JUNCTION && !node.ownsLog();
  }

  /** The kinds of nodes that start a stream. */
  public enum StreamOrigin {
    INGESTOR,
    /** Also a keyed relay. */
    SORT,
    WINDOW
  }

  /**
   * The part of a flow between two barriers. If the node has very many, it stands for consecutive
   * ones that have one destination and format.
   *
   * @param closeRevision 0 while the segment is open
   * @param node the version that processes the segment's records
   * @param overtakenAt destinations that may have later records, besides those of later segments
   * @param openedWhilePaused whether the node has been paused since before the segment opened
   * @param firstCloseRevision the closing revision of the first of several merged segments, or 0
   * @param origin what starts the stream that {@code ingestorId} names
   */
  public record Segment(
      String ingestorId,
      long ingestorKey,
      long openRevision,
      long closeRevision,
      FlowNode node,
      boolean discarded,
      List<String> overtakenAt,
      boolean openedWhilePaused,
      long firstCloseRevision,
      StreamOrigin origin) {
    public boolean containsCursor(CursorKey cursor) {
      return cursor.nodeKey() == node.nodeKey()
          && FlowNode.getNodeKey(cursor.partitionId()) == ingestorKey
          && containsRevision(cursor.openRevision());
    }

    public boolean containsRevision(long revision) {
      return revision >= openRevision && (closeRevision == 0 || revision < closeRevision);
    }

    /** Returns whether the segment, or one merged into it, closed at or before {@code revision}. */
    public boolean isClosedBy(long revision) {
      return closeRevision != 0
          && (firstCloseRevision == 0 ? closeRevision : firstCloseRevision) <= revision;
    }
  }
}
