package dev.penstock.control.api;

import com.google.common.base.Strings;
import dev.penstock.graph.PlanSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * What a replay needs to know of the changes that have left the history. The node ids are those
 * after the last of them.
 *
 * @param startsByNodeId the junctions whose state no expired change has affected since its start
 * @param repairRevisionsByNodeId the latest revision under which a junction's backlog was discarded
 *     or reprocessed
 */
public record ExpiredHistory(
    Map<String, StateStart> startsByNodeId, Map<String, Long> repairRevisionsByNodeId) {
  public static final ExpiredHistory EMPTY = new ExpiredHistory(Map.of(), Map.of());

  private static final Pattern STATEFUL_STEP =
      Pattern.compile("\"(state|deduplicate|resample|window|sort|silence)\"");

  /** The change that has added a junction, or reset it. */
  public record StateStart(long revision, long timeNanos, List<String> ingestorIds) {}

  /** Returns the history that also includes {@code change}, which is the next one. */
  public ExpiredHistory addChange(ChangeView change) {
    List<RepairEvent> repairs = change.repairs();
    PlanSummary plan = change.plan();
    if (repairs == null || plan == null) {
      return EMPTY;
    }
    Map<String, StateStart> starts = new TreeMap<>(startsByNodeId);
    Map<String, Long> repairRevisions = new TreeMap<>(repairRevisionsByNodeId);
    Set<String> startedIds = new HashSet<>();
    for (PlanSummary.NodeDiff diff : plan.diff()) {
      if (diff.action() != PlanSummary.Action.EDIT) {
        starts.remove(diff.node());
        repairRevisions.remove(diff.node());
        if (STATEFUL_STEP.matcher(Strings.nullToEmpty(diff.afterJson())).find()
            && !plan.renames().containsKey(diff.node())) {
          startedIds.add(diff.node());
        }
      }
    }
    plan.renames()
        .forEach((newId, oldId) ->
            repairRevisions.compute(newId, (_, _) -> repairRevisionsByNodeId.get(oldId)));
    plan.discards().stream()
        .filter(discard -> discard.reason() == PlanSummary.Discard.Reason.RESET)
        .filter(_ -> !change.id().startsWith(ReplayJob.INSTALLATION_ID_PREFIX))
        .forEach(discard -> startedIds.add(discard.node()));
    plan.streams().forEach(stream -> starts.remove(stream.node()));
    long timeNanos = Math.max(change.committedNanos(), change.activeNanos());
    for (PlanSummary.Gate gate : plan.gates()) {
      starts.compute(
          gate.node(),
          (nodeId, _) ->
              startedIds.contains(nodeId)
                  ? new StateStart(change.revision(), timeNanos, gate.ingestors())
                  : null);
    }
    repairs.stream()
        .filter(event ->
            event.kind() == RepairEvent.Kind.DISCARD || event.kind() == RepairEvent.Kind.REPROCESS)
        .forEach(event -> repairRevisions.put(event.nodeId(), change.revision()));
    return new ExpiredHistory(starts, repairRevisions);
  }
}
