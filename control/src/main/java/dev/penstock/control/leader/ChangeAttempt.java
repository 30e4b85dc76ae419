package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.FormerSkews;
import dev.penstock.graph.PlanSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One change in the leader's memory, from its submission to its answer.
 *
 * <p>The phases follow each other in declaration order. A change returns to {@code PLANNING} or
 * {@code WAITING} when another commit has invalidated its plan, and goes to {@code REFUSING} from
 * any phase before {@code COMMITTED}.
 */
final class ChangeAttempt {
  enum Phase {
    PLANNING,
    /** An earlier change that overlaps is not active yet. */
    WAITING,
    PREPARING,
    COMMITTING,
    COMMITTED,
    REFUSING
  }

  private final ControlState controlState;
  final ChangeRequest request;
  final String contentHash;
  final long identitySeed;
  final long submittedNanos;
  final List<Consumer<Result>> callbacks = new ArrayList<>();
  final ChangePreparation preparation;
  Phase phase = Phase.PLANNING;
  ChangePlanner.@Nullable Planned plan;

  /** Checks the plan's conflict, from the end of the preparation until the change is active. */
  IdleChecks.@Nullable Check idleCheck;

  /** Whether the leader had a majority after the submission; null until that is known. */
  @Nullable Boolean majorityConfirmed;

  /** Whether the change has waited for another since it was last planned. */
  boolean blocked;

  /** Whether its plan on a graph with uncommitted changes differed from the prepared one. */
  boolean needsCommittedBase;

  /** When the change was first planned; once it is committed, when that happened. */
  long timerStartNanos;

  ChangeAttempt(
      LeaderContext context,
      ChangeRequest request,
      String contentHash,
      ChangePreparation preparation) {
    this.request = request;
    this.contentHash = contentHash;
    this.identitySeed = context.generateId();
    this.submittedNanos = context.getEpochNanos();
    this.preparation = preparation;
    this.controlState = context.state;
  }

  ChangePlanner.Planned getPlan() {
    return Objects.requireNonNull(plan, () -> "No plan in phase=" + phase);
  }

  void releaseIdleCheck() {
    if (idleCheck != null) {
      idleCheck.release();
      idleCheck = null;
    }
  }

  ChangeView createView(
      ChangeView.State state,
      long revision,
      ChangeView.@Nullable Refusal refusal,
      long committedNanos) {
    PlanSummary summary = plan == null ? null : plan.summary();
    if (plan != null && state == ChangeView.State.COMMITTED) {
      summary =
          new FormerSkews(controlState, plan.graph(), plan.summary(), committedNanos).amendPlan();
    }
    return new ChangeView(
        request.id(),
        state,
        revision,
        request.author(),
        request.message(),
        summary,
        refusal,
        submittedNanos,
        committedNanos,
        0,
        List.of(),
        0,
        plan != null && SinkAliasCheck.redirectsAlias(request, plan.baseGraph(), plan.delta()),
        refusal == null ? request.guard() : null);
  }
}
