package dev.penstock.server.api;

import static dev.penstock.server.api.Futures.awaitResult;

import dev.penstock.control.api.NodeFlows;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.SliceItem;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Refuses a repair that would deliver a backlog to a destination after later records. */
final class ReorderCheck {
  /** Each of the destination's other emitters costs a call to the leader. */
  private static final int MAX_OTHER_EMITTER_COUNT = 64;

  private final RepairServices services;
  private final NodeFlows flows;
  private final String destination;
  private final BacklogSample backlog;

  ReorderCheck(RepairServices services, NodeFlows flows, String destination) {
    this.services = services;
    this.flows = flows;
    this.destination = destination;
    backlog =
        new BacklogSample(
            flows,
            new ClusterSample(
                services.inspector(), flows.inputLogs().stream().map(SliceItem.Location::primary)));
  }

  /** Throws a 409 unless the segments that pass {@code isSelected} can move in order. */
  void requireOrder(Predicate<NodeFlows.Segment> isSelected) {
    List<NodeFlows.Segment> moved = listMovedSegments(isSelected);
    for (NodeFlows.Segment segment : moved) {
      if (segment.overtakenAt().contains(destination)
          || flows.segments().stream().anyMatch(later -> hasOvertaken(later, segment))) {
        throw createProblem(flows.node().nodeId());
      }
    }
    String laterNodeId = findOvertakingEmitter(moved);
    if (laterNodeId != null) {
      throw createProblem(laterNodeId);
    }
  }

  /** Returns another emitter that may have delivered records after those of a closed segment. */
  @Nullable String findOvertakingEmitter() {
    return findOvertakingEmitter(listMovedSegments(segment -> segment.closeRevision() != 0));
  }

  private @Nullable String findOvertakingEmitter(List<NodeFlows.Segment> moved) {
    for (FlowNode other : findOtherEmitters(moved)) {
      NodeFlows otherFlows = awaitResult(services.control().getNodeFlows(other.nodeId()));
      if (moved.stream().anyMatch(segment -> hasTakenOver(otherFlows, segment))) {
        return other.nodeId();
      }
    }
    return null;
  }

  private List<NodeFlows.Segment> listMovedSegments(Predicate<NodeFlows.Segment> isSelected) {
    return flows.segments().stream()
        .filter(isSelected)
        .filter(segment -> !segment.discarded() && !hasDestination(segment.node()))
        .filter(segment -> !backlog.isComplete() || !getPendingCursors(segment).isEmpty())
        .toList();
  }

  /**
   * Returns whether {@code later} may have delivered records that follow those of {@code moved}.
   */
  private boolean hasOvertaken(NodeFlows.Segment later, NodeFlows.Segment moved) {
    if (!hasDestination(later.node()) || later.openRevision() < moved.closeRevision()) {
      return false;
    }
    if (later.ingestorKey() != moved.ingestorKey() && hasOpenSegment(moved.ingestorKey())) {
      return false;
    }
    // A finished segment has no cursor, so its successors bound what it has delivered.
    List<Inspector.Backlog> laterCursors =
        flows.segments().stream()
            .filter(segment ->
                segment.ingestorKey() == later.ingestorKey()
                    && segment.openRevision() >= later.openRevision())
            .flatMap(segment -> backlog.getCursors(segment).stream())
            .toList();
    if (!backlog.isComplete() || !hasOpenSegment(later.ingestorKey())) {
      return true;
    }
    if (later.ingestorKey() != moved.ingestorKey()) {
      return laterCursors.stream().anyMatch(cursor -> getSentEnd(cursor) > 0);
    }
    return getPendingCursors(moved).stream()
        .anyMatch(pending ->
            laterCursors.stream()
                .anyMatch(cursor ->
                    cursor.cursor().partitionId() == pending.cursor().partitionId()
                        && getSentEnd(cursor) > findStart(later, pending)));
  }

  /** Returns where {@code later} starts on the partition of {@code pending}, or a lower bound. */
  private long findStart(NodeFlows.Segment later, Inspector.Backlog pending) {
    return flows.segments().stream()
        .filter(segment -> segment.isClosedBy(later.openRevision()))
        .flatMap(segment -> backlog.getCursors(segment).stream())
        .filter(cursor -> cursor.cursor().partitionId() == pending.cursor().partitionId())
        .mapToLong(Inspector.Backlog::endRecordNumber)
        .reduce(pending.endRecordNumber(), Math::max);
  }

  /** Returns a bound on the numbers of the records that may have reached the sink. */
  private long getSentEnd(Inspector.Backlog cursor) {
    return flows.paused() ? cursor.nextRecordNumber() : cursor.endRecordNumber();
  }

  /** An emitter that delivered there before the backlog ended has a stream of its own. */
  private boolean hasTakenOver(NodeFlows other, NodeFlows.Segment moved) {
    return other.segments().stream()
            .filter(segment ->
                segment.ingestorId().equals(moved.ingestorId()) && hasDestination(segment.node()))
            .mapToLong(NodeFlows.Segment::openRevision)
            .min()
            .orElse(0)
        >= moved.closeRevision();
  }

  /**
   * Returns the other emitters that deliver from the ingestors of {@code moved} to the destination.
   */
  private List<FlowNode> findOtherEmitters(List<NodeFlows.Segment> moved) {
    List<String> ingestorIds = moved.stream().map(NodeFlows.Segment::ingestorId).toList();
    return ingestorIds.isEmpty()
        ? List.of()
        : awaitResult(services.control().listNodes()).stream()
            .filter(node -> !node.removed() && ingestorIds.contains(node.nodeId()))
            .flatMap(node ->
                awaitResult(services.control().getDownstreamFlows(node.nodeId(), node.nodeKey()))
                    .stream())
            .filter(node -> hasDestination(node) && !node.nodeId().equals(flows.node().nodeId()))
            .limit(MAX_OTHER_EMITTER_COUNT)
            .toList();
  }

  private List<Inspector.Backlog> getPendingCursors(NodeFlows.Segment segment) {
    return backlog.getCursors(segment).stream().filter(cursor -> cursor.recordCount() > 0).toList();
  }

  private boolean hasOpenSegment(long ingestorKey) {
    return flows.segments().stream()
        .anyMatch(segment -> segment.ingestorKey() == ingestorKey && segment.closeRevision() == 0);
  }

  private boolean hasDestination(FlowNode node) {
    return destination.equals(node.destination());
  }

  private HttpProblem createProblem(String laterNodeId) {
    return new HttpProblem(
        409,
        "The backlog of %s would reach %s out of order, because %s may have delivered later records there. To accept that, pass allowReorder=true (--allow-reorder)"
            .formatted(flows.node().nodeId(), destination, laterNodeId));
  }
}
