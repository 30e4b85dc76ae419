package dev.penstock.control.state;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.FlowNode;
import dev.penstock.slice.EmitterRepair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Passes the discard of a stateless junction on to the nodes that evaluate it. */
final class JunctionDiscards {
  private JunctionDiscards() {}

  /**
   * A reader's reprocessed segments are exempt, because an operator has chosen to deliver them. So
   * are the readers outside the scopes of {@code limits}, whose ids this returns.
   */
  static Set<String> discardForReaders(
      ControlState state,
      BacklogEditor backlogs,
      NodeRecord junction,
      AdminCommand.DiscardBacklog command,
      AdminCommand.RepairLimits limits) {
    if (command.startPositions().isEmpty() || !JunctionReprocessor.appliesTo(state, junction)) {
      return Set.of();
    }
    Set<String> exemptIds = new TreeSet<>();
    Set<Long> readerKeys = new TreeSet<>();
    for (FlowRecord flow : state.flows.findReaders(junction.getKey())) {
      NodeRecord reader = state.getNode(flow.id().nodeKey());
      if (reader.getKey() == junction.getKey()) {
        continue;
      }
      if (!limits.isInScope(reader.definition().nodeId())) {
        exemptIds.add(reader.definition().nodeId());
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
      Map<Long, Long> lastRevisionsByFirst = new TreeMap<>();
      UnchangedRanges.findRanges(reader, ingestorKey)
          .forEach(
              range -> lastRevisionsByFirst.put(range.fromRevision(), range.beforeRevision() - 1));
      lastRevisionsByFirst.put(
          reader.repair().reprocessedRevisions().getOrDefault(ingestorKey, 0L),
          flow.getLastRevision());
      for (long id = ingestorKey; id < ingestorKey + flow.partitionCount(); id++) {
        Long startPosition = command.startPositions().get(id);
        if (startPosition != null) {
          long partitionId = id;
          lastRevisionsByFirst.forEach((firstRevision, lastRevision) ->
              discards.add(
                  new EmitterRepair.JunctionDiscard(
                      junction.getKey(),
                      partitionId,
                      startPosition,
                      command.positions().getOrDefault(partitionId, -1L),
                      firstRevision,
                      selected.isEmpty() ? 0 : selected.getLast().closeRevision(),
                      lastRevision)));
        }
      }
      backlogs.putNode(reader.withRepair(reader.repair().withJunctionDiscards(discards)));
      backlogs.recordDiscard(flow, command);
      readerKeys.add(reader.getKey());
    }
    readerKeys.forEach(key -> backlogs.restartTasks(state.getNode(key)));
    return exemptIds;
  }
}
