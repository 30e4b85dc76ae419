package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.Hashes;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.PlannedEdit;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.SortInterruptions.Conflict;
import dev.penstock.protocol.RecordCodec;
import dev.penstock.slice.Report;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes changes from submission to their answer. Changes plan and prepare concurrently, and commit
 * in order, each after it was planned against exactly the revision that it follows.
 */
final class ChangeCoordinator {
  private static final int MAX_ATTEMPT_COUNT = 1024;
  private static final long PREPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PREPARE_TIMEOUT_PER_FLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long ACTIVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long DRY_RUN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Content(List<Operation> operations) {}

  private final LeaderContext context;
  private final ControlState state;
  private final ServerHealth health;
  private final ProgressTracker progress;
  private final ChangePlanner planner;
  private final CommitPipeline pipeline;
  private final IdleChecks idleChecks;
  private final Supplier<ChangePreparation> preparationFactory;
  private final Runnable advanceTrigger;
  private final Map<String, ChangeAttempt> attempts = new LinkedHashMap<>();
  private boolean placementChanged;
  private boolean validating;
  private boolean mayCommit;

  ChangeCoordinator(
      LeaderContext context,
      ServerHealth health,
      Placer placer,
      ProgressTracker progress,
      SlicePublisher slices) {
    this.context = context;
    this.state = context.state;
    this.health = health;
    this.progress = progress;
    this.pipeline = new CommitPipeline(state);
    this.idleChecks = new IdleChecks(context, slices);
    this.planner = new ChangePlanner(context);
    this.preparationFactory = () -> new ChangePreparation(context, health, placer, slices);
    this.advanceTrigger = context.createTrigger(this::advanceAttempts);
  }

  /** Returns a change that is committed, refused or in progress; otherwise null. */
  @Nullable ChangeView findChange(String changeId) {
    ChangeRecord change = state.getHistory().find(changeId);
    if (change != null) {
      return progress.createView(change);
    }
    ChangeAttempt attempt = attempts.get(changeId);
    return attempt == null
        ? null
        : attempt.createView(ChangeView.State.PREPARING, getRevision(), null, 0);
  }

  void submitChange(ChangeRequest request, Consumer<Result> callback) {
    String contentHash = computeContentHash(new Content(request.operations()));
    ChangeAttempt attempt =
        new ChangeAttempt(context, request, contentHash, preparationFactory.get());
    if (request.dryRun()) {
      planDryRun(attempt, callback);
      return;
    }
    ChangeRecord recorded = state.getHistory().find(request.id());
    ChangeAttempt running = attempts.get(request.id());
    if ((recorded != null && !recorded.contentHash().equals(contentHash))
        || (running != null && !running.contentHash.equals(contentHash))) {
      callback.accept(
          new Result.Failure(
              ControlException.Code.CONFLICT,
              "The change id was used for other operations: id=" + request.id()));
    } else if (running != null) {
      running.callbacks.add(callback);
    } else if (attempts.size() >= MAX_ATTEMPT_COUNT) {
      callback.accept(
          createUnavailable("Too many changes in progress: limit=" + MAX_ATTEMPT_COUNT));
    } else {
      attempt.callbacks.add(callback);
      attempts.put(request.id(), attempt);
      if (!adoptOutcome(attempt)) {
        context.confirmLeadership(leads -> {
          attempt.majorityConfirmed = leads;
          advanceTrigger.run();
        });
        planAttempt(attempt);
      }
    }
  }

  /** The history may hold hashes of release 0.1.0, so what it could encode keeps its hash. */
  private static String computeContentHash(Content content) {
    RecordCodec<Content> codec = RecordCodec.of(Content.class);
    byte[] version1Bytes = codec.encodeVersion1(content);
    return Hashes.computeSha256(version1Bytes == null ? codec.encode(content) : version1Bytes);
  }

  void handlePrepared(Report.Prepared report) {
    idleChecks.handlePrepared(report);
    for (ChangeAttempt attempt : attempts.values()) {
      if (attempt.preparation.completeRequest(report.preparationId())) {
        if (!report.errors().isEmpty()) {
          refuseAttempt(
              attempt,
              ChangePlanner.createInvalid(
                  report.errors().stream().map(error -> new NodeProblem("", "", error)).toList()));
        }
        advanceTrigger.run();
        return;
      }
    }
  }

  /** Checks every change soon; with {@code primariesMayHaveMoved}, also who must prepare it. */
  void scheduleAdvance(boolean primariesMayHaveMoved) {
    if (!attempts.isEmpty()) {
      placementChanged |= primariesMayHaveMoved;
      advanceTrigger.run();
    }
  }

  private void planDryRun(ChangeAttempt attempt, Consumer<Result> callback) {
    planner.planChange(
        context.environment.planWorker(),
        ChangePlanner.Base.of(state),
        attempt.request,
        attempt.identitySeed,
        outcome -> {
          Conflict conflict =
              outcome instanceof ChangePlanner.Planned plan ? plan.conflict() : null;
          if (conflict == null) {
            answerDryRun(attempt, outcome, callback);
            return;
          }
          Consumer<Boolean> onResult =
              isIdle -> {
                if (attempt.idleCheck != null) {
                  attempt.releaseIdleCheck();
                  answerDryRun(
                      attempt,
                      isIdle ? outcome : ChangePlanner.createConflict(conflict.detail()),
                      callback);
                }
              };
          attempt.idleCheck = idleChecks.startCheck(conflict, 0, onResult);
          context.schedule(DRY_RUN_TIMEOUT_NANOS, () -> onResult.accept(false));
        });
  }

  private void answerDryRun(
      ChangeAttempt attempt, ChangePlanner.Outcome outcome, Consumer<Result> callback) {
    ChangeView view =
        switch (outcome) {
          case ChangePlanner.Refused(ChangeView.Refusal refusal) ->
              attempt.createView(ChangeView.State.REFUSED, getRevision(), refusal, 0);
          case ChangePlanner.Planned plan -> {
            attempt.plan = plan;
            yield attempt.createView(ChangeView.State.PLANNED, plan.baseRevision(), null, 0);
          }
        };
    callback.accept(new Result.Changes(List.of(view)));
  }

  private void planAttempt(ChangeAttempt attempt) {
    attempt.phase = ChangeAttempt.Phase.PLANNING;
    planner.planChange(
        context.environment.planWorker(),
        ChangePlanner.Base.of(state),
        attempt.request,
        attempt.identitySeed,
        outcome -> acceptOutcome(attempt, outcome));
  }

  private void acceptOutcome(ChangeAttempt attempt, ChangePlanner.Outcome outcome) {
    switch (outcome) {
      case ChangePlanner.Refused refused -> refuseAttempt(attempt, refused);
      case ChangePlanner.Planned plan -> {
        if (attempt.plan == null) {
          attempt.timerStartNanos = context.getNowNanos();
        }
        attempt.plan = plan;
        attempt.preparation.release();
        attempt.releaseIdleCheck();
        attempt.blocked = false;
        attempt.phase = ChangeAttempt.Phase.WAITING;
      }
    }
    advanceTrigger.run();
  }

  private void advanceAttempts() {
    boolean updatePreparations = placementChanged;
    placementChanged = false;
    if (updatePreparations) {
      idleChecks.updateRequests();
    }
    mayCommit = true;
    Set<String> pendingLocks = new HashSet<>();
    pipeline.collectLocks(pendingLocks);
    for (PendingRecord change : state.getPendingChanges()) {
      if (!progress.isActive(change.revision())) {
        pendingLocks.addAll(change.lockedNodeIds());
      }
    }
    Set<String> earlierLocks = new HashSet<>();
    for (ChangeAttempt attempt : List.copyOf(attempts.values())) {
      if (attempt.phase == ChangeAttempt.Phase.COMMITTED) {
        answerIfDue(attempt);
      } else if (attempt.plan != null) {
        List<String> locks = attempt.plan.edit().lockedNodeIds();
        boolean overlapsPending = locks.stream().anyMatch(pendingLocks::contains);
        if (attempt.phase == ChangeAttempt.Phase.WAITING) {
          advanceWaiting(
              attempt, overlapsPending || locks.stream().anyMatch(earlierLocks::contains));
        } else if (attempt.phase == ChangeAttempt.Phase.PREPARING) {
          advancePreparing(attempt, overlapsPending, updatePreparations);
        }
        earlierLocks.addAll(locks);
      }
    }
  }

  private void advanceWaiting(ChangeAttempt attempt, boolean overlapping) {
    if (overlapping) {
      attempt.blocked = true;
      failIfExpired(attempt, () -> "an earlier change with an overlapping scope is not active yet");
    } else if (attempt.blocked || !hasAllNodes(attempt.getPlan().edit())) {
      planAttempt(attempt);
    } else {
      attempt.phase = ChangeAttempt.Phase.PREPARING;
      advancePreparing(attempt, false, true);
    }
  }

  private void advancePreparing(ChangeAttempt attempt, boolean overlapping, boolean update) {
    if (overlapping || (update && !hasAllNodes(attempt.getPlan().edit()))) {
      attempt.preparation.release();
      attempt.releaseIdleCheck();
      attempt.blocked = true;
      attempt.phase = ChangeAttempt.Phase.WAITING;
      advanceTrigger.run();
      return;
    }
    if (update) {
      attempt.preparation.updateRequests(attempt.getPlan().edit());
    }
    if (Boolean.FALSE.equals(attempt.majorityConfirmed)) {
      finishAttempt(attempt, CallHandler.NO_MAJORITY);
    } else if (!attempt.preparation.isComplete()) {
      failIfExpired(attempt, attempt.preparation::describeWait);
    } else if (!advanceIdleCheck(attempt)) {
      failIfExpired(attempt, () -> "no answer from the primaries of its ingestors");
    } else if (mayCommit && !validating && attempt.majorityConfirmed != null) {
      // One change per pass, so that the next pass sees its locks, and none overtakes it.
      mayCommit = false;
      if (attempt.needsCommittedBase ? pipeline.isEmpty() : pipeline.hasCapacity()) {
        attempt.phase = ChangeAttempt.Phase.COMMITTING;
        validateAndCommit(attempt);
        advanceTrigger.run();
      }
    }
  }

  /** Starts the check that the plan needs, and returns whether it needs none or has passed. */
  private boolean advanceIdleCheck(ChangeAttempt attempt) {
    Conflict conflict = attempt.getPlan().conflict();
    if (conflict != null && attempt.idleCheck == null) {
      attempt.idleCheck =
          idleChecks.startCheck(
              conflict,
              getRevision() + 1,
              isIdle -> {
                if (!isIdle && attempt.phase == ChangeAttempt.Phase.PREPARING) {
                  refuseAttempt(attempt, ChangePlanner.createConflict(conflict.detail()));
                }
                advanceTrigger.run();
              });
    }
    return attempt.idleCheck == null || attempt.idleCheck.hasPassed();
  }

  /** Returns false if a later commit has dropped a node that a new segment would run in. */
  private boolean hasAllNodes(GraphEdit edit) {
    Set<Long> editedKeys = new HashSet<>();
    edit.nodes().forEach(node -> editedKeys.add(node.node().nodeKey()));
    return edit.flows().stream()
        .map(flow -> flow.id().nodeKey())
        .allMatch(key -> editedKeys.contains(key) || state.findNode(key) != null);
  }

  private void validateAndCommit(ChangeAttempt attempt) {
    ChangePlanner.Planned prepared = attempt.getPlan();
    if (pipeline.isEmpty() && prepared.baseRevision() == getRevision()) {
      proposeCommit(attempt);
      return;
    }
    boolean isSpeculative = !pipeline.isEmpty();
    int failureCount = pipeline.getFailureCount();
    validating = true;

    planner.planChange(
        context.environment.commitWorker(),
        pipeline.getBaseFor(prepared),
        attempt.request,
        attempt.identitySeed,
        outcome -> {
          validating = false;
          boolean isBaseValid = failureCount == pipeline.getFailureCount();
          if (isBaseValid
              && outcome instanceof ChangePlanner.Planned plan
              && pipeline.canFollow(plan)
              && plan.summary().equals(prepared.summary())
              && plan.edit().equals(prepared.edit())
              && Objects.equals(plan.conflict(), prepared.conflict())) {
            attempt.plan = plan;
            proposeCommit(attempt);
          } else if (isSpeculative) {
            // Only a committed graph is a reason to refuse or to prepare again.
            attempt.needsCommittedBase = true;
            attempt.phase = ChangeAttempt.Phase.PREPARING;
          } else {
            acceptOutcome(attempt, outcome);
          }
          advanceTrigger.run();
        });
  }

  private void proposeCommit(ChangeAttempt attempt) {
    ChangePlanner.Planned plan = attempt.getPlan();
    ChangeView view =
        attempt.createView(
            ChangeView.State.COMMITTED, plan.baseRevision() + 1, null, context.getEpochNanos());
    pipeline.addProposal(plan);

    Command.CommitChange commit =
        new Command.CommitChange(
            progress.copyActivations(),
            new ChangeRecord(attempt.contentHash, view, plan.endedIdPeriods()),
            plan.delta(),
            attempt.preparation.getAssignments(),
            attempt.request.operations().contains(new Operation.RedirectBacklog()),
            true,
            true,
            attempt.idleCheck == null ? Map.of() : attempt.idleCheck.getConfirmedGenerations());
    context.proposer.proposeCommand(
        plan.sourceEdits().isEmpty()
            ? commit
            : new Command.CommitSourceChange(commit, plan.sourceEdits()),
        List.of(new PlannedEdit(plan.baseGraph(), plan.delta(), plan.graph(), plan.edit())),
        () -> {
          ChangeRecord change = state.getHistory().find(view.id());
          pipeline.removeProposal(
              plan,
              change != null
                  && change.view().committedNanos() == view.committedNanos()
                  && change.view().revision() == view.revision());
          IdleChecks.Check idleCheck = attempt.idleCheck;
          if (change == null && idleCheck != null) {
            // A proposal with an unknown outcome can still commit.
            attempt.idleCheck = null;
            context.proposer.runAfterProposals(idleCheck::release);
          }
          finishProposal(attempt);
        },
        failure -> {
          pipeline.removeProposal(plan, false);
          attempt.preparation.release();
          finishAttempt(attempt, failure);
          advanceTrigger.run();
        });
  }

  private void refuseAttempt(ChangeAttempt attempt, ChangePlanner.Refused refused) {
    attempt.phase = ChangeAttempt.Phase.REFUSING;
    attempt.preparation.release();
    attempt.releaseIdleCheck();
    ChangeView view =
        attempt.createView(ChangeView.State.REFUSED, getRevision(), refused.refusal(), 0);
    context.propose(
        new Command.RefuseChange(new ChangeRecord(attempt.contentHash, view)),
        () -> finishProposal(attempt));
  }

  private void finishProposal(ChangeAttempt attempt) {
    attempt.preparation.release();
    if (!adoptOutcome(attempt)) {
      finishAttempt(attempt, createUnavailable("The control servers did not confirm the change"));
    }
    advanceTrigger.run();
  }

  /**
   * Continues with the outcome that the state holds for the change. Returns false if it has none.
   */
  private boolean adoptOutcome(ChangeAttempt attempt) {
    ChangeRecord change = state.getHistory().find(attempt.request.id());
    if (change == null) {
      return finishIfExpired(attempt) || finishIfPossibleRepetition(attempt);
    }
    if (change.view().state() == ChangeView.State.REFUSED) {
      finishAttempt(attempt, new Result.Changes(List.of(change.view())));
    } else {
      attempt.phase = ChangeAttempt.Phase.COMMITTED;
      // The plan retains the former graph, for as long as the activation takes.
      attempt.plan = null;
      attempt.timerStartNanos = context.getNowNanos();
      advanceTrigger.run();
    }
    return true;
  }

  /** Returns whether the attempt's id was committed and has left the history. */
  private boolean finishIfExpired(ChangeAttempt attempt) {
    boolean expired = state.getHistory().isExpired(attempt.request.id());
    if (expired) {
      finishAttempt(attempt, Queries.createExpiredChange(state, attempt.request.id()));
    }
    return expired;
  }

  private boolean finishIfPossibleRepetition(ChangeAttempt attempt) {
    String id = attempt.request.id();
    if (!state.getHistory().isPossibleRepetition(id, attempt.request.baseRevision())) {
      return false;
    }
    finishAttempt(
        attempt,
        new Result.Failure(
            ControlException.Code.EXPIRED,
            "A change with this id was probably committed more than a million revisions ago; if this one is new, set baseRevision or use another id: id="
                + id));
    return true;
  }

  /** Answers {@code ACTIVE} also for a retired change, since a submission waits for just that. */
  private void answerIfDue(ChangeAttempt attempt) {
    if (finishIfExpired(attempt)) {
      return;
    }
    ChangeView view = Objects.requireNonNull(findChange(attempt.request.id()));
    long elapsedNanos = context.getNowNanos() - attempt.timerStartNanos;
    if (view.state() == ChangeView.State.COMMITTED) {
      if (elapsedNanos >= ACTIVATION_TIMEOUT_NANOS) {
        finishAttempt(attempt, new Result.Changes(List.of(view)));
      }
    } else if (elapsedNanos >= PIN_TIMEOUT_NANOS || !isMovingToPins(view)) {
      ChangeView active =
          view.withProgress(
              ChangeView.State.ACTIVE, view.activeNanos(), view.gateTimes(), view.maxPauseNanos());
      finishAttempt(attempt, new Result.Changes(List.of(active)));
    }
  }

  private boolean isMovingToPins(ChangeView view) {
    for (PlanSummary.NodeDiff diff : Objects.requireNonNull(view.plan()).diff()) {
      GraphNode node = state.getGraph().findNode(diff.node());
      String pin = node == null ? null : node.server();
      if (node != null
          && pin != null
          && health.isAvailable(pin)
          && state.getInstances(node.nodeKey()).stream().anyMatch(a -> !a.primary().equals(pin))) {
        return true;
      }
    }
    return false;
  }

  private void failIfExpired(ChangeAttempt attempt, Supplier<String> cause) {
    long timeoutNanos =
        PREPARE_TIMEOUT_NANOS
            + PREPARE_TIMEOUT_PER_FLOW_NANOS * attempt.getPlan().edit().flows().size();
    if (context.getNowNanos() - attempt.timerStartNanos >= timeoutNanos) {
      finishAttempt(attempt, createUnavailable("The change was not committed: " + cause.get()));
    }
  }

  private void finishAttempt(ChangeAttempt attempt, Result result) {
    attempts.remove(attempt.request.id());
    if (attempts.isEmpty()) {
      pipeline.clearCommits();
    }
    attempt.preparation.release();
    attempt.releaseIdleCheck();
    attempt.callbacks.forEach(callback -> callback.accept(result));
  }

  private long getRevision() {
    return state.getHistory().getRevision();
  }

  private static Result createUnavailable(String detail) {
    return new Result.Failure(ControlException.Code.UNAVAILABLE, detail);
  }
}
