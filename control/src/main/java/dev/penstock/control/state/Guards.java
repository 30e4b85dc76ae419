package dev.penstock.control.state;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Guard;
import dev.penstock.graph.Operation;
import dev.penstock.graph.Operations;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The revert that a guard submits, and the effect of commands on guards. */
public final class Guards {
  private Guards() {}

  /**
   * Returns the revert of {@code change}. It is refused if a later change has edited one of its
   * nodes.
   */
  public static ChangeRequest createRevert(ChangeView change, String reason) {
    PlanSummary plan = Objects.requireNonNull(change.plan());
    List<Operation> operations =
        new ArrayList<>(Operations.createRevert(plan.diff(), plan.invertRenames()));
    // The diff also has the unedited junctions whose state the change has reset.
    listEditedIds(change).forEach(nodeId -> operations.add(new Operation.AllowNodeReset(nodeId)));
    if (change.redirectsAlias()) {
      operations.add(new Operation.RedirectBacklog());
    }
    return new ChangeRequest(
        getRevertId(change),
        Guard.AUTHOR,
        getMessagePrefix(change) + reason,
        change.revision(),
        listEditedIds(change),
        null,
        false,
        operations,
        Objects.requireNonNull(change.guard()).scopes(),
        true,
        !change.redirectsAlias());
  }

  static void updateGuard(ChangeHistory history, long revision, Guard guard) {
    if (history.findWatchedChange(revision) != null) {
      history.setGuard(revision, guard);
    }
  }

  /** Ends the guards whose nodes {@code later} edits, in the same decision as its commit. */
  static void endAffectedGuards(ChangeHistory history, ChangeView later) {
    for (ChangeRecord watched : history.listWatchedChanges()) {
      ChangeView change = watched.view();
      Guard guard = Objects.requireNonNull(change.guard());
      if (later.id().equals(getRevertId(change))) {
        String reason = later.message().replace(getMessagePrefix(change), "");
        history.setGuard(
            change.revision(), guard.withOutcome(Guard.State.REVERTED, reason, later.revision()));
      } else if (history.isNearExpiry(change.revision())) {
        String reason = "Later changes have filled the history, which a revert needs";
        history.setGuard(change.revision(), guard.withOutcome(Guard.State.FAILED, reason, 0));
      } else {
        listEditedIds(later).stream()
            .filter(Set.copyOf(listEditedIds(change))::contains)
            .findFirst()
            .map(nodeId ->
                "Revision %d has edited %s, so a revert would undo a later change"
                    .formatted(later.revision(), nodeId))
            .ifPresent(reason ->
                history.setGuard(
                    change.revision(), guard.withOutcome(Guard.State.FAILED, reason, 0)));
      }
    }
  }

  /** Every leader derives the same id, and no earlier request can have taken it. */
  private static String getRevertId(ChangeView change) {
    return "guard-" + change.revision() + "-" + Long.toHexString(change.committedNanos());
  }

  private static String getMessagePrefix(ChangeView change) {
    return "Revert revision " + change.revision() + ": ";
  }

  private static List<String> listEditedIds(ChangeView change) {
    return Objects.requireNonNull(change.plan()).diff().stream()
        .map(PlanSummary.NodeDiff::node)
        .toList();
  }
}
