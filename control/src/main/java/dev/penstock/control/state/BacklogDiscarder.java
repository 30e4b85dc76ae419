package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.NodeKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Makes tasks skip a backlog. */
final class BacklogDiscarder {

  private final ControlState state;
  private final BacklogEditor backlogs;

  BacklogDiscarder(ControlState state, BacklogEditor backlogs) {
    this.state = state;
    this.backlogs = backlogs;
  }

  /** Returns the text of the audit record. */
  String runCommand(List<NodeRecord> nodes, AdminCommand.DiscardBacklog discard) {
    AdminCommand.RepairLimits limits = BacklogEditor.getLimits(discard);
    Set<String> exemptIds = new TreeSet<>();
    for (NodeRecord node : nodes) {
      exemptIds.addAll(JunctionDiscards.discardForReaders(state, backlogs, node, discard, limits));
    }
    String exemption =
        exemptIds.isEmpty() ? "" : "; the records remain for " + String.join(", ", exemptIds);
    // The junction still writes the dead letters of the records that remain for a consumer.
    nodes.stream()
        .filter(node -> exemptIds.isEmpty() || !JunctionReprocessor.appliesTo(state, node))
        .forEach(node -> discardBacklog(node, discard));
    if (!discard.all()) {
      return "discard the backlog of %s from before revision %s%s"
          .formatted(discard.nodeId(), discard.beforeRevision(), exemption);
    }
    Set<String> ownerIds = new TreeSet<>();
    nodes.forEach(node -> discardUnreadLogs(node, limits, ownerIds));
    return "discard the whole backlog of "
        + discard.nodeId()
        + (ownerIds.isEmpty() ? "" : " and of the removed " + String.join(", ", ownerIds))
        + exemption;
  }

  private void discardBacklog(NodeRecord node, AdminCommand.DiscardBacklog discard) {
    Map<Long, Long> segments = new TreeMap<>();
    Map<Long, Long> positions = new TreeMap<>();
    for (FlowRecord flow : BacklogEditor.getFlows(state, node)) {
      long ingestorKey = flow.id().ingestorKey();
      for (FlowRecord.Segment segment : flow.segments()) {
        if (BacklogEditor.isSelected(segment, discard.beforeRevision())
            || node.repair().isSegmentDiscarded(ingestorKey, segment.openRevision())) {
          segments.put(ingestorKey, segment.openRevision());
        }
      }
      for (long id = ingestorKey; id < ingestorKey + flow.partitionCount(); id++) {
        long position =
            Math.max(
                discard.positions().getOrDefault(id, -1L),
                node.repair().discardedPositions().getOrDefault(id, -1L));
        if (position >= 0) {
          positions.put(id, position);
        }
      }
    }
    backlogs.putNode(node.withRepair(node.repair().withDiscarded(segments, positions)));
    BacklogEditor.getFlows(state, node).forEach(flow -> backlogs.recordDiscard(flow, discard));
    backlogs.restartTasks(node);
  }

  /**
   * Discards the backlog of each removed node upstream whose outputs and state no one needs, and
   * adds its id to {@code ownerIds}. The discarded records produce no dead letters, so only a
   * discard of the whole backlog does this.
   */
  private void discardUnreadLogs(
      NodeRecord reader, AdminCommand.RepairLimits limits, Set<String> ownerIds) {
    Set<Long> ownerKeys = new TreeSet<>();
    for (FlowRecord flow : BacklogEditor.getFlows(state, reader)) {
      ownerKeys.addAll(state.flows.getInputLogKeys(flow));
    }
    for (long key : ownerKeys) {
      NodeRecord owner = state.findNode(key);
      if (owner != null
          && owner.removed()
          && owner.importingKey() == 0
          && !owner.isIngestor()
          && limits.isInScope(owner.definition().nodeId())
          && !BacklogEditor.getFlows(state, owner).stream()
              .allMatch(flow -> isDiscarded(flow, owner))
          && state.flows.findReaders(owner.getKey()).stream()
              .noneMatch(flow ->
                  flow.id().nodeKey() != key
                      && !isDiscarded(flow, owner)
                      && needsRecords(flow, limits))) {
        discardRemovedNode(owner, ownerIds);
        discardUnreadLogs(owner, limits, ownerIds);
      }
    }
    UnreadNodes.findStatelessUpstream(state, BacklogEditor.getFlows(state, reader)).stream()
        .filter(node -> limits.isInScope(node.definition().nodeId()))
        .forEach(node -> discardRemovedNode(node, ownerIds));
  }

  private void discardRemovedNode(NodeRecord node, Set<String> discardedIds) {
    String nodeId = node.definition().nodeId();
    discardBacklog(node, new AdminCommand.DiscardBacklog(nodeId, Long.MAX_VALUE, Map.of()));
    discardedIds.add(nodeId);
  }

  /** Returns whether every segment of {@code flow} that uses {@code owner} is discarded. */
  private boolean isDiscarded(FlowRecord flow, NodeRecord owner) {
    NodeRecord node = state.getNode(flow.id().nodeKey());
    return flow.segments().stream()
        .filter(segment -> usesNode(segment, owner))
        .allMatch(segment ->
            node.repair().isSegmentDiscarded(flow.id().ingestorKey(), segment.openRevision()));
  }

  /**
   * Dead letters are the only result of a stateless junction that leads to no sink and no log, and
   * those of a junction outside the scopes of {@code limits} must not be discarded.
   */
  private boolean needsRecords(FlowRecord flow, AdminCommand.RepairLimits limits) {
    NodeRecord node = state.getNode(flow.id().nodeKey());
    return backlogs.deliversRecords(flow)
        || (node.definition().kind() == NodeKind.JUNCTION
            && (!limits.isInScope(node.definition().nodeId())
                || state.flows.findReaders(node.getKey()).stream()
                    .noneMatch(backlogs::deliversRecords)));
  }

  private boolean usesNode(FlowRecord.Segment segment, NodeRecord node) {
    return state.flows.usesNode(segment, node.getKey());
  }
}
