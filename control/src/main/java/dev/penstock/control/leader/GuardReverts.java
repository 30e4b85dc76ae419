package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Guard;
import dev.penstock.control.state.ChangeHistory;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.Guards;
import dev.penstock.graph.PlanSummary;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recognizes the revert of a guard, and checks its plan. */
final class GuardReverts {
  private GuardReverts() {}

  /** Returns the watched change that {@code request} reverts for its guard, or null. */
  static @Nullable ChangeView findRevertedChange(ChangeHistory history, ChangeRequest request) {
    Long baseRevision = request.baseRevision();
    ChangeRecord change = baseRevision == null ? null : history.findWatchedChange(baseRevision);
    return change != null
            && request.author().equals(Guard.AUTHOR)
            && request.id().equals(Guards.createRevert(change.view(), "").id())
        ? change.view()
        : null;
  }

  /**
   * Describes state that {@code revert} discards outside the diff of {@code change}, or returns
   * null.
   */
  static @Nullable String findForeignDiscard(ChangeView change, PlanSummary revert) {
    Set<String> editedIds =
        Objects.requireNonNull(change.plan()).diff().stream()
            .map(PlanSummary.NodeDiff::node)
            .collect(Collectors.toSet());
    return revert.discards().stream()
        .filter(discard -> !editedIds.contains(discard.node()))
        .findFirst()
        .map(discard ->
            "It would discard the state of %s, which revision %d did not edit"
                .formatted(discard.node(), change.revision()))
        .orElse(null);
  }
}
