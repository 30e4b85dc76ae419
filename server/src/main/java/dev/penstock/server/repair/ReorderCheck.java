package dev.penstock.server.repair;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.EmitterHold;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.state.RedirectOrder;
import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.FlowNode;
import dev.penstock.server.inspection.BacklogSample;
import dev.penstock.server.inspection.ClusterSample;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.response.HttpProblem;
import dev.penstock.slice.SliceItem;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Refuses a repair if the emitter's own cursors show that it may have sent later records to the
 * destination. The commit checks everything else, in {@link RedirectOrder}.
 */
final class ReorderCheck {
  private final String destination;
  private final BacklogSample backlog;

  /**
   * False if records without a cursor may exist: in a log that did not answer, or upstream of one.
   */
  private final boolean hasAllCursors;

  /** Whether a {@code window} or a {@code sort} is upstream. */
  private final boolean holdsRows;

  /** Oldest first. */
  private final Map<Long, List<NodeFlows.Segment>> segmentsByIngestor;

  private ReorderCheck(ClusterServices services, NodeFlows flows, String destination) {
    this.destination = destination;
    backlog =
        new BacklogSample(
            flows,
            new ClusterSample(
                services.inspector(),
                flows.inputLogs().stream().map(SliceItem.Location::primary),
                flows.segments()));
    segmentsByIngestor =
        flows.segments().stream()
            .sorted(Comparator.comparingLong(NodeFlows.Segment::openRevision))
            .collect(Collectors.groupingBy(NodeFlows.Segment::ingestorKey));
    holdsRows = flows.readsJunctionStream();
    hasAllCursors =
        backlog.isComplete()
            && !holdsRows
            && flows.inputLogs().stream()
                .map(log -> FlowNode.getNodeKey(log.logId()))
                .allMatch(segmentsByIngestor::containsKey);
  }

  /**
   * Throws a 409 unless the segments that pass {@code isSelected} can move in order. Returns the id
   * of the hold that keeps that true, for the command.
   */
  static long requireOrder(
      ClusterServices services,
      NodeFlows flows,
      String destination,
      Predicate<NodeFlows.Segment> isSelected) {
    String nodeId = flows.node().nodeId();
    // The first check keeps a hold away from an emitter that is delivering to the destination.
    if (!new ReorderCheck(services, flows, destination).isOvertaken(isSelected)) {
      EmitterHold hold = awaitResult(services.control().holdEmitter(nodeId));
      if (!new ReorderCheck(services, hold.flows(), destination).isOvertaken(isSelected)) {
        return hold.holdId();
      }
      awaitResult(services.control().releaseEmitter(hold));
    }
    throw new HttpProblem(409, RedirectOrder.describeCommandConflict(nodeId, destination, nodeId));
  }

  private boolean isOvertaken(Predicate<NodeFlows.Segment> isSelected) {
    for (List<NodeFlows.Segment> segments : segmentsByIngestor.values()) {
      // What has overtaken a later segment has also overtaken the partition's first one.
      Set<Long> checkedIds = new HashSet<>();
      for (NodeFlows.Segment moved : segments) {
        if (!isSelected.test(moved) || moved.discarded() || hasDestination(moved)) {
          continue;
        }
        Set<Long> partitionIds = new HashSet<>();
        for (Inspector.Backlog cursor : backlog.getCursors(moved)) {
          if (cursor.recordCount() > 0 && checkedIds.add(cursor.cursor().partitionId())) {
            partitionIds.add(cursor.cursor().partitionId());
          }
        }
        if ((!partitionIds.isEmpty() || !hasAllCursors)
            && isOvertaken(segments, moved, partitionIds)) {
          return true;
        }
        if (!hasAllCursors) {
          break;
        }
      }
    }
    return false;
  }

  /** Any flow can follow one that has ended, because its ingestor may have been replaced. */
  private boolean isOvertaken(
      List<NodeFlows.Segment> own, NodeFlows.Segment moved, Set<Long> partitionIds) {
    return own.getLast().closeRevision() == 0
        ? hasSentLaterRecords(own, moved, partitionIds)
        : segmentsByIngestor.values().stream()
            .anyMatch(segments -> hasSentLaterRecords(segments, moved, partitionIds));
  }

  /**
   * Returns whether one flow's {@code segments} may have sent records that follow {@code moved}.
   */
  private boolean hasSentLaterRecords(
      List<NodeFlows.Segment> segments, NodeFlows.Segment moved, Set<Long> partitionIds) {
    // Where the first later segment starts on each partition, or a lower bound.
    Map<Long, Long> startNumbers = new HashMap<>();
    int index = 0;
    for (; index < segments.size(); index++) {
      NodeFlows.Segment segment = segments.get(index);
      if (hasDestination(segment) && segment.openRevision() >= moved.closeRevision()) {
        break;
      }
      backlog
          .getCursors(segment)
          .forEach(cursor ->
              startNumbers.merge(
                  cursor.cursor().partitionId(), cursor.endRecordNumber(), Math::max));
    }
    if (index == segments.size()) {
      return false;
    }
    // The last segments of an ended flow may have retired, but have sent nothing during a pause.
    if (!backlog.isComplete()
        || (segments.getLast().closeRevision() != 0 && !segments.get(index).openedWhilePaused())) {
      return true;
    }
    if (!hasAllCursors && hasUncountedRows(segments.subList(index, segments.size()), moved)) {
      return true;
    }
    // A finished segment has no cursor, so its successors bound what it has delivered.
    for (NodeFlows.Segment later : segments.subList(index, segments.size())) {
      for (Inspector.Backlog cursor : backlog.getCursors(later)) {
        long partitionId = cursor.cursor().partitionId();
        // A pause does not stop the deliveries in progress, so it helps only if it came first.
        long sentEnd =
            later.openedWhilePaused() ? cursor.nextRecordNumber() : cursor.endRecordNumber();
        if (sentEnd > startNumbers.getOrDefault(partitionId, 0L)
            && (!hasAllCursors
                || later.ingestorKey() != moved.ingestorKey()
                || partitionIds.contains(partitionId))) {
          return true;
        }
        startNumbers.put(partitionId, cursor.endRecordNumber());
      }
    }
    return false;
  }

  /**
   * Returns whether segments behind a junction's log may have sent what no cursor shows: rows of a
   * retired segment, whose successor may lack a cursor, or rows that a timeout or a change has
   * released.
   */
  private boolean hasUncountedRows(List<NodeFlows.Segment> laterSegments, NodeFlows.Segment moved) {
    long revision = laterSegments.getFirst().openRevision();
    boolean followsKnownSegment =
        revision == moved.closeRevision()
            || Objects.requireNonNull(
                    segmentsByIngestor.get(laterSegments.getFirst().ingestorKey()))
                .stream()
                .anyMatch(
                    segment -> segment.closeRevision() == laterSegments.getFirst().openRevision());
    for (NodeFlows.Segment later : laterSegments) {
      if (later.openRevision() != revision
          || (!later.openedWhilePaused() && (holdsRows || later.closeRevision() != 0))) {
        return true;
      }
      revision = later.closeRevision();
    }
    return !followsKnownSegment;
  }

  private boolean hasDestination(NodeFlows.Segment segment) {
    return destination.equals(segment.node().destination());
  }
}
