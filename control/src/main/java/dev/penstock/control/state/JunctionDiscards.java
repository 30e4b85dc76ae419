package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.EmitterRepair;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Passes the discard of a stateless junction on to the nodes that evaluate it. */
final class JunctionDiscards {
  private JunctionDiscards() {}

  /** A reader's reprocessed segments are exempt, because an operator has chosen to deliver them. */
  static void discardForReaders(
      ControlState state,
      BacklogEditor backlogs,
      NodeRecord junction,
      AdminCommand.DiscardBacklog command) {
    if (command.startPositions().isEmpty() || !JunctionReprocessor.appliesTo(state, junction)) {
      return;
    }
    Set<Long> readerKeys = new TreeSet<>();
    for (FlowRecord flow : state.flows.findReaders(junction.getKey())) {
      NodeRecord reader = state.getNode(flow.id().nodeKey());
      if (reader.getKey() == junction.getKey()) {
        continue;
      }
      long ingestorKey = flow.id().ingestorKey();
      List<FlowRecord.Segment> selected =
          BacklogEditor.selectSegments(
              state.flows.get(new FlowId(junction.getKey(), ingestorKey)),
              command.beforeRevision());
      List<EmitterRepair.JunctionDiscard> discards =
          new ArrayList<>(reader.repair().junctionDiscards());
      discards.removeIf(old ->
          FlowNode.getNodeKey(old.partitionId()) == ingestorKey
              && old.lastRevision() < flow.segments().getFirst().openRevision());
      for (long id = ingestorKey; id < ingestorKey + flow.partitionCount(); id++) {
        Long startPosition = command.startPositions().get(id);
        if (startPosition != null) {
          discards.add(
              new EmitterRepair.JunctionDiscard(
                  junction.getKey(),
                  id,
                  startPosition,
                  command.positions().getOrDefault(id, -1L),
                  reader.repair().reprocessedRevisions().getOrDefault(ingestorKey, 0L),
                  selected.isEmpty() ? 0 : selected.getLast().closeRevision(),
                  flow.getLastRevision()));
        }
      }
      backlogs.putNode(reader.withRepair(reader.repair().withJunctionDiscards(discards)));
      readerKeys.add(reader.getKey());
    }
    readerKeys.forEach(key -> backlogs.restartTasks(state.getNode(key)));
  }
}
