package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.FlowSuffixes;
import dev.penstock.graph.InputMatcher;
import dev.penstock.graph.SuffixRestorer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
      ReprocessTargets targets = new ReprocessTargets(state, flow);
      List<FlowRecord.Segment> selected =
          targets.selectReprocessable(BacklogEditor.selectSegments(flow, beforeRevision));
      if (!selected.isEmpty()) {
        backlogs.replaceVersions(flow, selected, segment -> createVersion(flow, segment, targets));
        backlogs.putNode(UnchangedRanges.recordReprocess(state, flow, selected, 0));
        revisionsByIngestor.merge(
            flow.id().ingestorKey(), selected.getLast().closeRevision(), Math::max);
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
  FlowRecord.Version createVersion(
      FlowRecord flow, FlowRecord.Segment segment, ReprocessTargets targets) {
    FlowRecord.Version current = targets.getCurrent(segment).version();
    List<FlowNode> nodes =
        restoreNodes(
                state,
                flow,
                segment,
                current,
                command.inputSuffixes(),
                suffixes.getSuffix(flow, segment))
            .stream()
            .map(SuffixRestorer.Restored::node)
            .toList();
    state.flows.addPrograms(nodes);
    return new FlowRecord.Version(
        nodes.get(current.programSignatures().indexOf(current.signature())).signature(),
        current.destination(),
        nodes.stream().map(FlowNode::signature).toList(),
        current.inputLogKeys(),
        segment.version().upstreamIngestorIds());
  }

  /** Returns the nodes of the flow's current version, with the id suffixes of {@code segment}. */
  static List<SuffixRestorer.Restored> restoreNodes(
      ControlState state,
      FlowRecord flow,
      FlowRecord.Segment segment,
      FlowRecord.Version current,
      Map<String, String> inputSuffixes,
      String emitterSuffix) {
    long nodeKey = flow.id().nodeKey();
    Predicate<FlowNode> isEvaluated = node -> !node.ownsLog() || node.nodeKey() == nodeKey;
    List<InputMatcher.EarlierNode> earlier = new ArrayList<>();
    for (String signature : segment.version().programSignatures()) {
      FlowNode node = state.flows.getProgram(signature);
      if (isEvaluated.test(node)) {
        List<FlowNode> sources =
            node.inputs().stream().map(input -> state.flows.getProgram(input.signature())).toList();
        earlier.add(
            new InputMatcher.EarlierNode(
                node.nodeKey(), node.nodeId(), FlowSuffixes.of(node, sources).suffixesByInput()));
      }
    }
    List<FlowNode> nodes =
        current.programSignatures().stream().map(state.flows::getProgram).toList();
    List<FlowNode> evaluated =
        nodes.stream()
            .map(node ->
                isEvaluated.test(node)
                    ? node
                    : node.deriveVersion(node.signature(), List.of(), null))
            .toList();
    SuffixRestorer restorer =
        new SuffixRestorer(
            new InputMatcher(evaluated, earlier, flow.id().ingestorKey()),
            inputSuffixes,
            (node, _) -> node.nodeKey() == nodeKey ? emitterSuffix : "");
    return nodes.stream()
        .map(node ->
            isEvaluated.test(node)
                ? restorer.restoreNode(node.signature())
                : new SuffixRestorer.Restored(node, Set.of(), null))
        .toList();
  }
}
