package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.slice.CursorKey;
import dev.penstock.slice.EmitterRepair;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reprocesses the backlog of a stateless junction. Its consumers evaluate it themselves, so it is
 * their segments that get the current versions, and they write the dead letters of that range.
 *
 * <p>The junction's own task keeps the earlier version, because a consumer that is ahead of it has
 * dropped the records that fail under that version. The task skips only what no consumer has
 * passed.
 */
public final class JunctionReprocessor {
  private final ControlState state;
  private final BacklogEditor backlogs;
  private final BacklogReprocessor reprocessor;
  private final AdminCommand.ReprocessBacklog command;
  private final AdminCommand.RepairLimits limits;
  private final Set<String> reprocessedIds = new TreeSet<>();
  private final Set<String> unchangedIds = new TreeSet<>();

  JunctionReprocessor(
      ControlState state,
      BacklogEditor backlogs,
      BacklogReprocessor reprocessor,
      AdminCommand.ReprocessBacklog command) {
    this.reprocessor = reprocessor;
    this.state = state;
    this.backlogs = backlogs;
    this.command = command;
    limits = BacklogEditor.getLimits(command);
  }

  static boolean appliesTo(ControlState state, NodeRecord node) {
    return node.definition().kind() == NodeKind.JUNCTION && !node.definition().ownsLog();
  }

  /** Returns the revision of the newest barrier of each ingestor that reaches {@code junction}. */
  static Map<Long, Long> findBarrierRevisions(ControlState state, NodeRecord junction) {
    Map<Long, Long> revisions = new TreeMap<>();
    for (FlowId id : state.flows.getIdsByNode(junction.getKey())) {
      NodeRecord ingestor = state.findNode(id.ingestorKey());
      if (ingestor != null) {
        revisions.put(
            id.ingestorKey(),
            Math.max(ingestor.activeRevision(), state.getPendingRevision(id.ingestorKey())));
      }
    }
    return revisions;
  }

  /** Returns {@code NodeFlows.heldConsumers}. None of them can finish during a pause or a hold. */
  public static List<CursorKey> findHeldConsumers(ControlState state, NodeRecord junction) {
    List<CursorKey> keys = new ArrayList<>();
    if (!appliesTo(state, junction)) {
      return keys;
    }
    for (FlowRecord own : BacklogEditor.getFlows(state, junction)) {
      long ingestorKey = own.id().ingestorKey();
      long currentRevision = own.segments().getLast().openRevision();
      long pausedRevision =
          junction.repair().heldBarriers().getOrDefault(ingestorKey, Long.MAX_VALUE);
      if (pausedRevision < currentRevision) {
        keys.addAll(
            findConsumers(state, junction.getKey(), ingestorKey, pausedRevision, pausedRevision));
      } else {
        findConsumers(state, junction.getKey(), ingestorKey, 0, currentRevision - 1).stream()
            .map(key -> new CursorKey(key.nodeKey(), ingestorKey, 0))
            .distinct()
            .forEach(keys::add);
      }
    }
    return keys;
  }

  void reprocessConsumers(NodeRecord junction) {
    if (junction.repair().paused()
        && state.flows.findReaders(junction.getKey()).stream()
            .noneMatch(backlogs::deliversRecords)) {
      // It leads to no sink and no log, so its own dead letters are its only result.
      reprocessor.reprocessBacklog(junction);
      return;
    }
    Set<Long> readerKeys = new TreeSet<>();
    for (FlowRecord own : BacklogEditor.getFlows(state, junction)) {
      List<FlowRecord.Segment> range =
          new ReprocessTargets(state, own)
              .selectReprocessable(BacklogEditor.selectSegments(own, command.beforeRevision()));
      if (range.isEmpty()) {
        continue;
      }
      for (FlowId id :
          state.flows.getIdsByIngestor(own.id().ingestorKey()).stream()
              .sorted(Comparator.comparingLong(FlowId::nodeKey))
              .toList()) {
        FlowRecord flow = state.flows.get(id);
        List<FlowRecord.Segment> selected =
            selectReaderSegments(state, flow, junction.getKey(), range);
        if (!selected.isEmpty()) {
          readerKeys.add(id.nodeKey());
          reprocessReader(junction, flow, selected);
        }
      }
    }
    List<NodeRecord> readers = readerKeys.stream().map(state::getNode).toList();
    readers.forEach(backlogs::restartTasks);
    backlogs.orderSegments(readers);
  }

  /**
   * Returns the segments of {@code flow} that use the node during its closed segments {@code
   * range}.
   */
  static List<FlowRecord.Segment> selectReaderSegments(
      ControlState state, FlowRecord flow, long nodeKey, List<FlowRecord.Segment> range) {
    return BacklogEditor.selectSegments(flow, range.getLast().closeRevision()).stream()
        .filter(segment ->
            segment.closeRevision() > range.getFirst().openRevision()
                && state.flows.usesNode(segment, nodeKey))
        .toList();
  }

  /** Returns the end of the audit record. */
  String describeConsumers() {
    return (reprocessedIds.isEmpty() ? "" : ", for " + String.join(", ", reprocessedIds))
        + (unchangedIds.isEmpty()
            ? ""
            : "; the earlier logic remains for " + String.join(", ", unchangedIds));
  }

  private void reprocessReader(
      NodeRecord junction, FlowRecord flow, List<FlowRecord.Segment> selected) {
    NodeRecord reader = state.getNode(flow.id().nodeKey());
    long ingestorKey = flow.id().ingestorKey();
    Map<Long, Long> revisions = new TreeMap<>(reader.repair().reprocessedRevisions());
    revisions.merge(ingestorKey, selected.getLast().closeRevision(), Math::max);
    Map<Long, EmitterRepair.Start> starts = new TreeMap<>(reader.repair().delegatedStarts());
    starts.keySet().removeIf(partitionId -> FlowNode.getNodeKey(partitionId) == ingestorKey);
    Long pausedRevision = junction.repair().heldBarriers().get(ingestorKey);
    FlowRecord own = state.flows.get(new FlowId(junction.getKey(), ingestorKey));
    boolean usesHold =
        limits.holdId() != 0
            && (pausedRevision == null
                || pausedRevision >= own.segments().getLast().openRevision());
    Long startRevision = usesHold ? Long.valueOf(findUnconsumedRevision(own)) : pausedRevision;
    if (UnreadNodes.deliversRecords(reader)) {
      replaceVersions(reader, flow, selected);
      reader = state.getNode(reader.getKey());
    } else if (startRevision != null
        && !junction.removed()
        && flow.segments().stream()
            .allMatch(segment -> state.flows.usesNode(segment, junction.getKey()))
        && !findConsumers(
                state,
                reader.getKey(),
                ingestorKey,
                startRevision,
                usesHold ? selected.getLast().closeRevision() - 1 : startRevision)
            .isEmpty()) {
      for (long id = ingestorKey; id < ingestorKey + flow.partitionCount(); id++) {
        starts.put(
            id,
            new EmitterRepair.Start(
                startRevision, command.consumedNumbers().getOrDefault(id, Long.MAX_VALUE)));
      }
    }
    backlogs.putNode(reader.withRepair(reader.repair().withReprocessed(revisions, starts)));
  }

  /** The operator has confirmed no other destination, so a moved emitter keeps its versions. */
  private void replaceVersions(
      NodeRecord consumer, FlowRecord flow, List<FlowRecord.Segment> selected) {
    String nodeId = consumer.definition().nodeId();
    ReprocessTargets targets = new ReprocessTargets(state, flow);
    List<FlowRecord.Segment> replaced =
        targets.selectReprocessable(selected).stream()
            .filter(segment -> {
              FlowRecord.Version current = targets.getCurrent(segment).version();
              return limits.isInScope(nodeId)
                  && Objects.equals(segment.version().destination(), current.destination())
                  && RepairValidator.findObstacle(state, segment.version(), current) == null;
            })
            .toList();
    backlogs.replaceVersions(
        flow, replaced, segment -> reprocessor.createVersion(flow, segment, targets));
    backlogs.putNode(
        UnchangedRanges.recordReprocess(state, flow, replaced, selected.getLast().closeRevision()));
    (replaced.size() == selected.size() ? reprocessedIds : unchangedIds).add(nodeId);
  }

  /** Returns the revision from which no consumer has retired its part of the junction's backlog. */
  private static long findUnconsumedRevision(FlowRecord junctionFlow) {
    return junctionFlow.segments().stream()
        .filter(FlowRecord.Segment::consumed)
        .mapToLong(FlowRecord.Segment::closeRevision)
        .max()
        .orElse(0);
  }

  /**
   * Returns the segments of emitters and log owners that evaluate the node at any of the revisions.
   */
  private static List<CursorKey> findConsumers(
      ControlState state, long nodeKey, long ingestorKey, long firstRevision, long lastRevision) {
    List<CursorKey> keys = new ArrayList<>();
    for (FlowId id : state.flows.getIdsByIngestor(ingestorKey)) {
      for (FlowRecord.Segment segment : state.flows.get(id).segments()) {
        if (segment.openRevision() <= lastRevision
            && (!segment.isClosed() || segment.closeRevision() > firstRevision)
            && UnreadNodes.deliversRecords(state.getNode(id.nodeKey()))
            && state.flows.usesNode(segment, nodeKey)) {
          keys.add(new CursorKey(id.nodeKey(), ingestorKey, segment.openRevision()));
        }
      }
    }
    return keys;
  }
}
