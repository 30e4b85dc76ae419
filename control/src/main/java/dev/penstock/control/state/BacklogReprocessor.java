package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.SuffixRestorer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Gives closed segments the current node versions, with their own id suffixes. */
final class BacklogReprocessor {

  private final ControlState state;
  private final BacklogEditor backlogs;
  private final AdminCommand.ReprocessBacklog command;
  private final BacklogSuffixes suffixes;

  BacklogReprocessor(
      ControlState state, BacklogEditor backlogs, AdminCommand.ReprocessBacklog command) {
    this.state = state;
    this.backlogs = backlogs;
    this.command = command;
    suffixes = BacklogSuffixes.selectForCommand(state, command);
  }

  /** Returns the text of the audit record. */
  String runCommand(List<NodeRecord> nodes) {
    JunctionReprocessor junctions = new JunctionReprocessor(state, backlogs, this, command);
    for (NodeRecord node : nodes) {
      if (JunctionReprocessor.appliesTo(state, node)) {
        junctions.reprocessConsumers(node);
      } else {
        reprocessBacklog(node);
      }
    }
    backlogs.orderSegments(nodes);
    return "reprocess the backlog of %s from before revision %s under revision %s%s"
        .formatted(
            command.nodeId(),
            command.beforeRevision(),
            state.history.getRevision(),
            junctions.describeConsumers());
  }

  void reprocessBacklog(NodeRecord node) {
    long beforeRevision = command.beforeRevision();
    Map<Long, Long> revisionsByIngestor = new TreeMap<>(node.repair().reprocessedRevisions());
    for (FlowRecord flow : BacklogEditor.getFlows(state, node)) {
      FlowRecord.Segment current = flow.segments().getLast();
      if (!current.isClosed()) {
        backlogs.replaceVersions(
            flow,
            BacklogEditor.selectSegments(flow, beforeRevision),
            segment -> createVersion(flow, segment));
        backlogs.putNode(
            UnchangedRanges.recordReprocess(
                state, flow, BacklogEditor.selectSegments(flow, beforeRevision), 0));
        flow.segments().stream()
            .filter(segment -> BacklogEditor.isSelected(segment, beforeRevision))
            .forEach(segment ->
                revisionsByIngestor.merge(
                    flow.id().ingestorKey(), segment.closeRevision(), Math::max));
      }
    }
    NodeRecord repaired = state.getNode(node.getKey());
    backlogs.putNode(
        repaired.withRepair(repaired.repair().withReprocessed(revisionsByIngestor, Map.of())));
    backlogs.restartTasks(node);
  }

  /**
   * Returns the flow's current version with the id suffixes of {@code segment}, and stores its
   * nodes.
   */
  FlowRecord.Version createVersion(FlowRecord flow, FlowRecord.Segment segment) {
    FlowRecord.Version current = flow.segments().getLast().version();
    Predicate<FlowNode> isEvaluated =
        node -> !node.ownsLog() || node.nodeKey() == flow.id().nodeKey();
    Map<Long, FlowSuffixes> earlier = new HashMap<>();
    segment.version().programSignatures().stream()
        .map(state.flows::getProgram)
        .filter(isEvaluated)
        .forEach(node ->
            earlier.put(
                node.nodeKey(),
                FlowSuffixes.of(
                    node,
                    node.inputs().stream()
                        .map(input -> state.flows.getProgram(input.signature()))
                        .toList())));
    earlier.computeIfPresent(
        flow.id().nodeKey(), (_, own) -> own.withEmitterSuffix(suffixes.getSuffix(flow, segment)));
    SuffixRestorer restorer =
        new SuffixRestorer(
            state.flows::getProgram,
            node ->
                isEvaluated.test(node)
                    ? earlier.getOrDefault(node.nodeKey(), FlowSuffixes.NONE)
                    : null);
    List<FlowNode> nodes = current.programSignatures().stream().map(restorer::restoreNode).toList();
    state.flows.addPrograms(nodes);
    return new FlowRecord.Version(
        restorer.restoreNode(current.signature()).signature(),
        current.destination(),
        nodes.stream().map(FlowNode::signature).toList(),
        current.inputLogKeys(),
        segment.version().upstreamIngestorIds());
  }
}
