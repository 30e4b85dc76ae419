package dev.penstock.control.upgrade;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.graph.PlanSummary;
import java.util.List;

/**
 * Finds the streams to which release 0.4.0 gave no first barrier, because it added them between two
 * swapped ones. Their pipelines wait for it, so it is restored like a lost one.
 */
public final class OmittedBarriers {
  private OmittedBarriers() {}

  /** Returns a command for each such stream that has had no recovery. */
  public static List<Command.RecordLoss> listRecoveries(ControlState state) {
    return state.getNodes().stream()
        .filter(node -> !node.isIngestor() && state.findRecovery(node.getKey()) == null)
        .filter(node -> lacksFirstBarrier(state, node.getKey()))
        .map(node -> state.getInstances(node.getKey()).getFirst())
        .map(log -> new Command.RecordLoss(log.id(), log.generation()))
        .toList();
  }

  private static boolean lacksFirstBarrier(ControlState state, long streamKey) {
    long revision =
        state.getFlows().getIdsByIngestor(streamKey).stream()
            .flatMap(id -> state.getFlows().get(id).segments().stream().limit(1))
            .mapToLong(segment -> segment.openRevision())
            .min()
            .orElse(0);
    // The plans of releases before 0.4.0 list no streams.
    return state
        .getHistory()
        .streamCommittedBefore(revision + 1)
        .limit(1)
        .map(ChangeRecord::view)
        .filter(change -> change.revision() == revision)
        .map(ChangeView::plan)
        .anyMatch(plan -> plan != null && omitsStream(plan, streamKey));
  }

  private static boolean omitsStream(PlanSummary plan, long streamKey) {
    return !plan.streams().isEmpty()
        && plan.streams().stream().noneMatch(stream -> stream.nodeKey() == streamKey);
  }
}
