package dev.penstock.control.leader;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.state.BacklogLimit;
import dev.penstock.control.state.BacklogSuffixes;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.EarlierDrains;
import dev.penstock.control.state.EndedIdPeriods;
import dev.penstock.control.state.FormerIngestors;
import dev.penstock.control.state.GraphEdit;
import dev.penstock.control.state.NodeRecord;
import dev.penstock.control.state.PausedInputs;
import dev.penstock.control.state.RedirectOrder;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.control.state.SinkBacklogs;
import dev.penstock.control.state.SourceEdit;
import dev.penstock.control.state.WaitScope;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.Graph;
import dev.penstock.graph.GraphDelta;
import dev.penstock.graph.GraphNode;
import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.Operation;
import dev.penstock.graph.PlanResult;
import dev.penstock.graph.PlanSummary;
import dev.penstock.graph.Planner;
import dev.penstock.graph.SortBypasses;
import dev.penstock.graph.SortInterruptions;
import dev.penstock.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans a request against a revision, on a worker, and checks its preconditions. */
final class ChangePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(ChangePlanner.class);
  private static final int MAX_DETAILED_PROBLEM_COUNT = 20;

  /** A costlier plan moves to another worker, so that it does not delay other changes. */
  private static final long MAX_QUICK_COST = 200_000_000;

  /** What planning found. */
  sealed interface Outcome {}

  /**
   * A valid plan against {@code baseRevision}, and the {@code graph} that results.
   *
   * @param conflict refuses the change unless its ingestors are idle
   */
  record Planned(
      long baseRevision,
      Graph baseGraph,
      PlanResult.Plan result,
      GraphEdit edit,
      List<SourceEdit> sourceEdits,
      EndedIdPeriods endedIdPeriods,
      SortInterruptions.@Nullable Conflict conflict)
      implements Outcome {
    GraphDelta delta() {
      return result.delta();
    }

    PlanSummary summary() {
      return result.summary();
    }

    Graph graph() {
      return result.graph();
    }

    Planned withChecks(
        List<PlanSummary.Gate> waits,
        List<PlanSummary.PausedInput> pausedInputs,
        SortInterruptions.@Nullable Conflict interruption) {
      return new Planned(
          baseRevision,
          baseGraph,
          new PlanResult.Plan(
              delta(), summary().withWaits(waits, pausedInputs), result.transition()),
          edit,
          sourceEdits,
          endedIdPeriods,
          interruption);
    }
  }

  /** A plan, and the commits since its base, none of which has a locked node in common with it. */
  record Rebase(Planned earlier, List<GraphDelta> laterDeltas) {}

  /** The graph that a change is planned on, and perhaps a plan of it that can be reused. */
  record Base(long revision, Graph graph, @Nullable Rebase rebase) {
    Base(long revision, Graph graph) {
      this(revision, graph, null);
    }

    static Base of(ControlState state) {
      return new Base(state.getHistory().getRevision(), state.getGraph());
    }
  }

  /** A reason to refuse the request. */
  record Refused(ChangeView.Refusal refusal) implements Outcome {}

  private final LeaderContext context;

  ChangePlanner(LeaderContext context) {
    this.context = context;
  }

  void planChange(
      Worker worker, Base base, ChangeRequest request, long seed, Consumer<Outcome> callback) {
    LaterChanges laterChanges = new LaterChanges(request, context.state.getHistory());
    ScopeCheck scopes = new ScopeCheck(request, context.state);
    Planner planner =
        context
            .environment
            .planner()
            .withRestorations(context.state.getHistory().findRestorations(request.operations()))
            .withRequiredOrder(request.requiresOrder())
            .withSharedSlots(
                context.state.getServers().stream()
                    .anyMatch(server -> server.info().extraShardCount() > 0));
    Consumer<Outcome> onPlanned =
        outcome ->
            callback.accept(
                outcome instanceof Planned plan
                    ? checkPlan(request, plan, laterChanges.isGuardRevert())
                    : outcome);
    Consumer<Exception> onFailure =
        failure -> {
          LOG.error("Planning failed: changeId={}", request.id(), failure);
          callback.accept(
              createInvalid(List.of(new NodeProblem("", "", "Planning failed: " + failure))));
        };
    Runnable planWithFullBudget =
        () ->
            context.runOnWorker(
                context.environment.previewWorker(),
                () ->
                    Objects.requireNonNull(
                        computeOutcome(planner, base, request, seed, laterChanges, scopes, false)),
                onPlanned,
                onFailure);
    context.runOnWorker(
        worker,
        () ->
            Optional.ofNullable(
                computeOutcome(planner, base, request, seed, laterChanges, scopes, true)),
        outcome -> outcome.ifPresentOrElse(onPlanned, planWithFullBudget),
        onFailure);
  }

  /** Returns null if the plan {@code isQuick} and exceeds {@link #MAX_QUICK_COST}. */
  private @Nullable Outcome computeOutcome(
      Planner planner,
      Base base,
      ChangeRequest request,
      long seed,
      LaterChanges laterChanges,
      ScopeCheck scopes,
      boolean isQuick) {
    String baseConflict = laterChanges.findBaseConflict(base.revision());
    if (baseConflict != null) {
      return createConflict(baseConflict);
    }
    Graph graph = base.graph();

    Rebase rebase = base.rebase();
    PlanResult result;
    if (rebase != null) {
      result =
          planner.rebasePlan(
              graph, request.operations(), seed, rebase.earlier().result(), rebase.laterDeltas());
    } else if (isQuick) {
      result = planner.planWithin(MAX_QUICK_COST, graph, request.operations(), seed);
    } else {
      result = planner.plan(graph, request.operations(), seed);
    }
    if (result == null) {
      return null;
    }
    return switch (result) {
      case PlanResult.Invalid invalid -> createInvalid(invalid.problems());
      case PlanResult.Plan plan -> {
        ChangeView.Refusal refusal = scopes.findRefusal(graph, plan);
        if (refusal != null) {
          yield new Refused(refusal);
        }
        String planConflict = laterChanges.findPlanConflict(plan.summary());
        if (planConflict == null && request.requiresOrder()) {
          planConflict = SortBypasses.findConflict(graph, plan);
        }
        if (planConflict == null) {
          planConflict = findKeyMoveConflict(request, plan.summary());
        }
        if (planConflict != null) {
          yield createConflict(planConflict);
        }
        List<NodeProblem> problems =
            new ArrayList<>(SinkAliasCheck.findProblems(request, graph, plan));
        problems.addAll(
            PartitionLimits.findProblems(graph, plan.graph(), plan.transition().streamChanges()));
        if (!problems.isEmpty()) {
          yield createInvalid(problems);
        }
        Planned reusable =
            rebase != null && plan.delta().equals(rebase.earlier().delta())
                ? rebase.earlier()
                : null;
        GraphEdit edit =
            reusable != null
                ? reusable.edit()
                : GraphEdit.derive(graph, plan.delta(), plan.transition())
                    .withStreams(graph, plan.graph(), plan.summary().streams());
        yield new Planned(
            base.revision(),
            graph,
            plan,
            edit,
            SourceEdit.findEdits(planner, graph, plan.graph(), edit),
            reusable != null
                ? reusable.endedIdPeriods().withRevision(base.revision() + 1)
                : EndedIdPeriods.compareFlows(graph, plan.transition(), base.revision() + 1),
            null);
      }
    };
  }

  private static @Nullable String findKeyMoveConflict(ChangeRequest request, PlanSummary plan) {
    return !request.requiresKeyState() || plan.keyMoves().isEmpty()
        ? null
        : "Keys can move from %s to %s without their state. Select the keys inside one junction, or submit the change with a new id and allowKeyMoves=true (--force)"
            .formatted(plan.keyMoves().getFirst().fromNode(), plan.keyMoves().getFirst().toNode());
  }

  static Refused createInvalid(List<NodeProblem> problems) {
    String detail =
        problems.stream()
            .limit(MAX_DETAILED_PROBLEM_COUNT)
            .map(NodeProblem::formatLine)
            .collect(Collectors.joining("; "));
    if (problems.size() > MAX_DETAILED_PROBLEM_COUNT) {
      detail += "; and " + (problems.size() - MAX_DETAILED_PROBLEM_COUNT) + " more problems";
    }
    return new Refused(new ChangeView.Refusal(ControlException.Code.INVALID, detail, problems));
  }

  private Outcome checkPlan(ChangeRequest request, Planned plan, boolean isGuardRevert) {
    String lock =
        new InstallationLocks(context.state).findConflict(request, plan.edit().lockedNodeIds());
    if (lock != null) {
      return createConflict(lock);
    }
    String excess = BacklogLimit.DEFAULT.findConflict(context.state, plan.edit(), isGuardRevert);
    if (excess != null) {
      return createConflict(excess);
    }
    // No operator can confirm a drain for a guard, and a refusal would keep the bad change.
    SortInterruptions.Conflict interruption =
        request.requiresOrder() && !isGuardRevert
            ? SortInterruptions.findConflict(
                plan.baseGraph(),
                plan.result(),
                listResetIds(request),
                new SinkBacklogs(context.state, plan.result())::listBacklogs,
                sort -> FormerIngestors.hasUnretiredRecords(context.state, plan.baseGraph(), sort),
                new EarlierDrains(context.state.getHistory(), context.getEpochNanos())
                    ::getElapsedNanos)
            : null;
    if (interruption != null && !interruption.isAvoidable(plan.edit().ingestorKeys())) {
      return createConflict(interruption.detail());
    }
    List<NodeProblem> problems = new ArrayList<>();
    for (GraphNode node : plan.delta().upserts()) {
      String pin = node.server();
      NodeRecord old = context.state.findNode(node.nodeKey());
      if (old == null && !node.formerKeys().isEmpty()) {
        // An edit of partitions upstream gives an unedited node a new key.
        old = context.state.findNode(node.formerKeys().getFirst());
      }
      if (pin != null && (old == null || !pin.equals(old.definition().server()))) {
        ServerRecord server = context.state.findServer(pin);
        // A rollback restores a pin also if its server has been decommissioned since.
        if ((server == null || !server.info().data())
            && !context.state.getHistory().hasDefinition(node.nodeId(), node.definitionJson())) {
          problems.add(
              new NodeProblem(node.nodeId(), "server", "Unknown data server '" + pin + "'"));
        }
      }
    }
    if (request.operations().contains(new Operation.RedirectBacklog())) {
      checkRedirects(plan, problems);
      String conflict =
          RedirectOrder.findConflict(context.state, plan.delta(), context.environment.planner());
      if (conflict == null) {
        conflict =
            BacklogSuffixes.selectForChange(
                    context.state,
                    plan.delta().findMovedEmitters(context.state.getGraph()),
                    plan.graph())
                .findConflict();
      }
      if (problems.isEmpty() && conflict != null) {
        return createConflict(conflict);
      }
    }
    return problems.isEmpty()
        ? plan.withChecks(
            WaitScope.findWaits(context.state, plan.baseGraph(), plan.result()),
            PausedInputs.findInputs(context.state, plan.baseGraph(), plan.summary()),
            interruption)
        : createInvalid(problems);
  }

  private static Set<String> listResetIds(ChangeRequest request) {
    return request.operations().stream()
        .flatMap(operation ->
            operation instanceof Operation.Put put && put.resetState()
                ? Stream.of(put.nodeId())
                : Stream.empty())
        .collect(Collectors.toSet());
  }

  /**
   * Adds a problem for each moved emitter whose new sink cannot take a retained version's output.
   */
  private void checkRedirects(Planned plan, List<NodeProblem> problems) {
    ControlState state = context.state;
    for (GraphNode moved : plan.delta().findMovedEmitters(state.getGraph())) {
      String sinkJson = Objects.requireNonNull(moved.sink()).sinkJson();
      state.findNodes(moved.nodeId()).stream()
          .filter(node -> node.definition().sink() != null)
          .flatMap(node -> state.getFlows().getIdsByNode(node.getKey()).stream())
          .flatMap(id -> state.getFlows().get(id).segments().stream())
          .map(segment -> state.getFlows().getProgram(segment.version().signature()))
          .map(FlowNode::toTemplate)
          .distinct()
          .map(version -> context.environment.planner().findSinkProblem(version, sinkJson))
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(problem ->
              problems.add(
                  new NodeProblem(
                      moved.nodeId(),
                      "sink",
                      "With redirectBacklog=true the sink must take the backlog in its earlier format, but "
                          + problem)));
    }
  }

  static Refused createConflict(String detail) {
    return new Refused(new ChangeView.Refusal(ControlException.Code.CONFLICT, detail, List.of()));
  }
}
