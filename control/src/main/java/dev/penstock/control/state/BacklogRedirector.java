package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.AuditRecord;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.LiteralHeaders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** Gives an emitter's closed segments another destination. */
final class BacklogRedirector {

  private final ControlState state;
  private final BacklogEditor backlogs;

  BacklogRedirector(ControlState state, BacklogEditor backlogs) {
    this.state = state;
    this.backlogs = backlogs;
  }

  /** Returns the text of the audit record. */
  String runCommand(List<NodeRecord> emitters, AdminCommand.RedirectBacklog redirect) {
    BacklogSuffixes suffixes = BacklogSuffixes.selectForCommand(state, redirect);
    for (NodeRecord node : emitters) {
      redirectBacklog(
          node,
          redirect,
          suffixes,
          flow -> BacklogEditor.selectSegments(flow, redirect.beforeRevision()));
    }
    backlogs.orderSegments(emitters);
    return describeRedirect(redirect);
  }

  /** Updates {@code overtakenAt} after a change has moved or removed the emitter {@code nodeId}. */
  void recordOvertakes(String nodeId) {
    GraphNode current = state.graph.findNode(nodeId);
    List<FlowRecord> flows =
        BacklogEditor.findEmitters(state, nodeId).stream()
            .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
            .toList();
    Overtakes.addOvertakes(
            flows, current == null || current.sink() == null ? null : current.sink().destination())
        .forEach(state.flows::put);
  }

  /** Redirects the backlogs of the emitters that {@code change} has just moved, and audits that. */
  void redirectMovedEmitters(List<GraphNode> moved, ChangeView change, BacklogSuffixes suffixes) {
    List<NodeRecord> emitters = new ArrayList<>();
    for (GraphNode node : moved) {
      GraphNode.Sink sink = Objects.requireNonNull(node.sink());
      AdminCommand.RedirectBacklog redirect =
          new AdminCommand.RedirectBacklog(
              node.nodeId(), change.revision(), sink.destination(), sink.sinkJson());
      for (NodeRecord emitter : BacklogEditor.findEmitters(state, node.nodeId())) {
        // An emitter that an earlier change removed is not moved, although it has the same id.
        if (!emitter.removed()
            || BacklogEditor.getFlows(state, emitter).stream()
                .anyMatch(flow -> flow.segments().getLast().closeRevision() == change.revision())) {
          emitters.add(emitter);
          redirectBacklog(
              emitter, redirect, suffixes, flow -> selectOrderedSegments(flow, sink.destination()));
        }
      }
      // The node key is random, so this id is as unique as that of any command.
      state.access.addAuditRecord(
          node.nodeKey() ^ change.revision(),
          new AuditRecord(change.committedNanos(), change.author(), describeRedirect(redirect)));
    }
    backlogs.orderSegments(emitters);
  }

  private static String describeRedirect(AdminCommand.RedirectBacklog redirect) {
    return "redirect the backlog of %s from before revision %s to %s"
        .formatted(redirect.nodeId(), redirect.beforeRevision(), redirect.destination());
  }

  /** Returns the closed segments that can still arrive at {@code destination} in order. */
  private static List<FlowRecord.Segment> selectOrderedSegments(
      FlowRecord flow, String destination) {
    return flow.segments().stream()
        .filter(segment -> segment.isClosed() && !segment.overtakenAt().contains(destination))
        .toList();
  }

  private void redirectBacklog(
      NodeRecord node,
      AdminCommand.RedirectBacklog redirect,
      BacklogSuffixes suffixes,
      Function<FlowRecord, List<FlowRecord.Segment>> select) {
    String destination = redirect.destination();
    Map<String, String> sinks = new TreeMap<>(node.sinkJsonByDestination());
    // The graph, and no command, defines the settings of a live emitter's destination.
    if (node.removed()
        || !destination.equals(Objects.requireNonNull(node.definition().sink()).destination())) {
      sinks.put(destination, redirect.sinkJson());
    }
    backlogs.putNode(node.withSinks(sinks));

    boolean replacesHeaders = hasOwnHeaders(redirect);
    LongSummaryStatistics movedRevisions = new LongSummaryStatistics();
    for (FlowRecord flow : BacklogEditor.getFlows(state, node)) {
      List<TableUpdate.RedirectSegments.Range> ranges = new ArrayList<>();
      for (FlowRecord.Segment segment : select.apply(flow)) {
        FlowRecord.Version version = segment.version();
        String suffix = suffixes.getSuffix(flow, segment);
        if (!destination.equals(version.destination())) {
          movedRevisions.accept(segment.openRevision());
          movedRevisions.accept(
              segment.isClosed() ? segment.closeRevision() : state.history.getRevision() + 1);
        }
        if (!destination.equals(version.destination())
            || replacesHeaders
            || !suffix.equals(state.flows.getProgram(version.signature()).getEmitterSuffix())
            || BacklogEditor.isRedirected(segment)) {
          addToRanges(ranges, flow.countSegmentsBefore(segment.openRevision()), suffix);
        }
      }
      backlogs.redirectSegments(
          new TableUpdate.RedirectSegments(flow.id(), destination, redirect.sinkJson(), ranges));
    }
    if (movedRevisions.getCount() > 0) {
      state.history.addRepair(
          state.history.getRevision(),
          RepairEvent.fromRedirect(
              redirect.nodeId(), movedRevisions.getMin(), movedRevisions.getMax()));
    }
    backlogs.restartTasks(node);
  }

  /**
   * Returns whether the URL or literal headers differ from the emitter's. A redirect to the
   * emitter's own sink leaves the segments that are already there with the headers of their
   * revisions, unless an earlier redirect has replaced those.
   */
  private boolean hasOwnHeaders(AdminCommand.RedirectBacklog redirect) {
    NodeRecord emitter =
        BacklogEditor.findEmitters(state, redirect.nodeId()).stream()
            .min(Comparator.comparing(NodeRecord::removed))
            .orElseThrow();
    return LiteralHeaders.computeHash(redirect.sinkJson())
        != LiteralHeaders.computeHash(
            Objects.requireNonNull(emitter.definition().sink()).sinkJson());
  }

  private static void addToRanges(
      List<TableUpdate.RedirectSegments.Range> ranges, int index, String suffix) {
    boolean extendsLast =
        !ranges.isEmpty()
            && ranges.getLast().endIndex() == index
            && ranges.getLast().suffix().equals(suffix);
    int startIndex = extendsLast ? ranges.removeLast().startIndex() : index;
    ranges.add(new TableUpdate.RedirectSegments.Range(startIndex, index + 1, suffix));
  }
}
