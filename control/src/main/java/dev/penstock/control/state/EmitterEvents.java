package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.RepairEvent;
import dev.penstock.graph.NodeKind;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Stores which outputs a discard or reprocess of an emitter's backlog withholds from its sink. */
final class EmitterEvents {
  private final ControlState state;
  private final AdminCommand.EmitterCommand command;
  private final long epochNanos;

  EmitterEvents(ControlState state, AdminCommand.EmitterCommand command, long epochNanos) {
    this.state = state;
    this.command = command;
    this.epochNanos = epochNanos;
  }

  /** Call it before the command has changed the segments. */
  void recordEvents() {
    List<NodeRecord> emitters =
        BacklogEditor.findTargets(state, command).stream()
            .filter(node -> node.definition().kind() == NodeKind.EMITTER)
            .toList();
    if (command instanceof AdminCommand.DiscardBacklog discard) {
      recordDiscardBounds(emitters, discard);
      recordUndelivered(emitters, RepairEvent.Kind.OUTPUTS_DISCARDED, discard.beforeRevision());
    } else if (command instanceof AdminCommand.ReprocessBacklog reprocess) {
      recordUndelivered(emitters, RepairEvent.Kind.OUTPUTS_REPROCESSED, reprocess.beforeRevision());
    }
  }

  private void recordDiscardBounds(List<NodeRecord> emitters, AdminCommand.DiscardBacklog discard) {
    LongSummaryStatistics revisions = new LongSummaryStatistics();
    emitters.stream()
        .flatMap(node -> BacklogEditor.getFlows(state, node).stream())
        .flatMap(flow -> flow.segments().stream())
        .filter(segment ->
            !discard.positions().isEmpty()
                || BacklogEditor.isSelected(segment, discard.beforeRevision()))
        .forEach(segment -> {
          revisions.accept(segment.openRevision());
          revisions.accept(
              segment.isClosed() ? segment.closeRevision() : state.history.getRevision() + 1);
        });
    addEvent(RepairEvent.Kind.OUTPUTS_DISCARDED, revisions.getMin(), revisions.getMax(), false);
  }

  /** Stores the revisions that began during the pause, and that all flows have selected. */
  private void recordUndelivered(
      List<NodeRecord> emitters, RepairEvent.Kind kind, long beforeRevision) {
    long endRevision = state.history.getRevision();
    if (emitters.size() != 1 || !emitters.getFirst().repair().isPausedBefore(endRevision)) {
      return;
    }
    long fromRevision = emitters.getFirst().repair().pauseRevision() + 1;
    for (FlowRecord flow : BacklogEditor.getFlows(state, emitters.getFirst())) {
      List<FlowRecord.Segment> selected = BacklogEditor.selectSegments(flow, beforeRevision);
      if (selected.isEmpty()
          || (kind == RepairEvent.Kind.OUTPUTS_REPROCESSED
              && new ReprocessTargets(state, flow).selectReprocessable(selected).size()
                  < selected.size())) {
        return;
      }
      fromRevision = Math.max(fromRevision, selected.getFirst().openRevision());
      endRevision = Math.min(endRevision, selected.getLast().closeRevision());
    }
    addEvent(kind, fromRevision, endRevision, true);
  }

  private void addEvent(
      RepairEvent.Kind kind, long fromRevision, long beforeRevision, boolean isExact) {
    if (fromRevision < beforeRevision) {
      state.history.addRepair(
          state.history.getRevision(),
          new RepairEvent(
              kind,
              command.nodeId(),
              fromRevision,
              0,
              beforeRevision,
              epochNanos,
              isExact,
              false,
              null,
              List.of(),
              null));
    }
  }
}
