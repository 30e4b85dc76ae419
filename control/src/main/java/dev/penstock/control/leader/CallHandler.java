package dev.penstock.control.leader;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.protocol.AgentMessage;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.AdminValidator;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.ControlState;
import dev.penstock.control.state.IdPeriodReader;
import dev.penstock.control.state.RedirectOrder;
import dev.penstock.control.state.ReprocessOrderCheck;
import dev.penstock.control.state.RevisionMixCheck;
import dev.penstock.control.state.TableReferences;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers clients' calls on the leader. */
final class CallHandler {
  static final Result NO_MAJORITY =
      createUnavailable("The leader cannot reach a majority of the control servers");

  private static final int MAX_OPEN_CALL_COUNT = 10_000;

  private record OpenCall(String sender, long requestId) {}

  private final LeaderContext context;
  private final ControlState state;
  private final Queries queries;
  private final FlowQueries flowQueries;
  private final ChangeCoordinator changes;
  private final EmitterHolds holds;
  private final ServerHealth health;
  private final Reconciler reconciler;
  private final GuardMonitor guards;
  private final ReplayScheduler replays;
  private final BackupCalls backups;
  private final Set<OpenCall> openCalls = new LinkedHashSet<>();

  CallHandler(
      LeaderContext context,
      Queries queries,
      ChangeCoordinator changes,
      EmitterHolds holds,
      ServerHealth health,
      Reconciler reconciler,
      GuardMonitor guards,
      ReplayScheduler replays) {
    this.replays = replays;
    this.guards = guards;
    this.context = context;
    this.state = context.state;
    this.queries = queries;
    this.flowQueries = new FlowQueries(context);
    this.backups = new BackupCalls(context, health);
    this.changes = changes;
    this.holds = holds;
    this.health = health;
    this.reconciler = reconciler;
  }

  void handleRequest(String sender, ControllerMessage.Request request) {
    OpenCall open = new OpenCall(sender, request.requestId());
    openCalls.add(open);
    Consumer<Result> callback = result -> sendResult(open, guards.addCounts(result));
    if (openCalls.size() > MAX_OPEN_CALL_COUNT) {
      callback.accept(createUnavailable("Too many control calls: limit=" + MAX_OPEN_CALL_COUNT));
    } else if (!needsConfirmation(request.call())) {
      runOrRefuseCall(sender, request.call(), callback);
    } else {
      context.confirmLeadership(leads -> {
        if (leads) {
          runOrRefuseCall(sender, request.call(), callback);
        } else {
          callback.accept(NO_MAJORITY);
        }
      });
    }
  }

  /** Makes the callers of unanswered calls look for the next leader. */
  void rejectOpenCalls() {
    List.copyOf(openCalls).forEach(open -> sendResult(open, new Result.NotLeader()));
  }

  /** A hint may be stale, and a change confirms the leadership while it plans and prepares. */
  private static boolean needsConfirmation(Call call) {
    return call instanceof Call.SubmitChange(ChangeRequest change)
        ? change.dryRun()
        : !(call instanceof Call.LocateIngestor);
  }

  /** A caller repeats its call at each new leader, so one that throws must not halt this server. */
  private void runOrRefuseCall(String sender, Call call, Consumer<Result> callback) {
    try {
      runCall(sender, call, callback);
    } catch (RuntimeException e) {
      callback.accept(context.reportFailure(call, e));
    }
  }

  private void runCall(String sender, Call call, Consumer<Result> callback) {
    switch (call) {
      case Call.SubmitChange _ when state.getRestoreId() != 0 ->
          callback.accept(
              new Result.Failure(
                  ControlException.Code.CONFLICT,
                  "A restore is running; if it was interrupted, run 'penstock restore' again"));
      case Call.BackupCall backup -> backups.runCall(backup, callback);
      case Call.SubmitChange(ChangeRequest request) -> changes.submitChange(request, callback);
      case Call.GetChange(String changeId) -> callback.accept(getChange(changeId));
      case Call.GetHistory(long beforeRevision, int limit) ->
          callback.accept(queries.getHistory(beforeRevision, limit));
      case Call.SearchHistory search ->
          context.runOnWorker(
              context.environment.previewWorker(),
              queries.createHistorySearch(search.beforeRevision(), search.limit(), search.filter())
                  ::get,
              changes -> callback.accept(queries.createViews(changes)),
              failure ->
                  callback.accept(createUnavailable("Cannot search the history: " + failure)));
      case Call.GetGraph read ->
          context.runOnWorker(
              context.environment.planWorker(),
              queries.createGraphReader(read.revision())::get,
              callback,
              failure -> callback.accept(createUnavailable("Cannot read the graph: " + failure)));
      case Call.GetNodes read -> callback.accept(queries.getNodes(read.nodeId()));
      case Call.GetNodeFlows read -> getNodeFlows(read, callback);
      case Call.GetDownstreamFlows(String nodeId, long ingestorKey) ->
          callback.accept(flowQueries.getDownstreamFlows(nodeId, ingestorKey));
      case Call.GetIdPeriods(List<Long> nodeKeys, long fromRevision) ->
          callback.accept(
              new Result.IdPeriods(IdPeriodReader.readPathPeriods(state, nodeKeys, fromRevision)));
      case Call.PlanFlows plan -> flowQueries.planFlows(plan.operations(), callback);
      case Call.LocateDeadLetters(String nodeId, boolean allowsUnknownNode) ->
          callback.accept(queries.locateDeadLetters(nodeId, allowsUnknownNode));
      case Call.LocateIngestor(String nodeId) ->
          callback.accept(
              context.environment.isColdRestorePending(state)
                  ? createUnavailable("The restore of the cold backup is not recorded yet")
                  : queries.locateOpenIngestor(nodeId));
      case Call.GetCluster _ ->
          callback.accept(queries.getCluster(context.environment.localName()));
      case Call.GetAuditRecords(int limit) ->
          callback.accept(
              new Result.AuditRecords(state.getAccess().getAuditRecords(Math.max(0, limit))));
      case Call.ListTokens _ ->
          context.runOnWorker(
              context.environment.previewWorker(),
              queries.createTokenLister()::get,
              callback,
              failure -> callback.accept(createUnavailable("Cannot list the tokens: " + failure)));
      case Call.ListUsedTables _ ->
          context.runOnWorker(
              context.environment.previewWorker(),
              new TableReferences(state)::listHashes,
              hashes -> callback.accept(new Result.UsedTables(hashes)),
              failure ->
                  callback.accept(createUnavailable("Cannot list the used tables: " + failure)));
      case Call.RunCommand command -> runCommand(command, callback);
      case Call.PlanRevert(long revision) -> guards.planRevert(revision, flowQueries, callback);
      case Call.ReportSample report -> {
        guards.handleSample(report.sample());
        callback.accept(new Result.Done());
      }
      case Call.StartReplay start -> replays.startReplay(start.planned(), callback);
      case Call.SetReplayRunning change -> replays.switchReplay(change, callback);
      case Call.GetReplays read -> callback.accept(replays.getReplays(read.replayId()));
      case Call.ReportReplay report -> replays.handleReport(sender, report, callback);
      case Call.HandOver _ -> handOver(sender, callback);
    }
  }

  private Result getChange(String changeId) {
    ChangeView view = changes.findChange(changeId);
    if (view != null) {
      return new Result.Changes(List.of(view));
    }
    return state.getHistory().isExpired(changeId)
        ? Queries.createExpiredChange(state, changeId)
        : Queries.createNotFound("Unknown change: id=" + changeId);
  }

  private void getNodeFlows(Call.GetNodeFlows call, Consumer<Result> callback) {
    holds.releaseHold(call.releasedHoldId());
    if (!call.startsHold()) {
      callback.accept(flowQueries.getNodeFlows(call.nodeId(), call.preferredKinds(), 0));
      return;
    }
    holds.startHold(
        call.nodeId(),
        holdId ->
            callback.accept(
                holdId == 0
                    ? createUnavailable(
                        "A server of the emitter does not answer: nodeId=" + call.nodeId())
                    : flowQueries.getNodeFlows(call.nodeId(), call.preferredKinds(), holdId)));
  }

  private void runCommand(Call.RunCommand call, Consumer<Result> callback) {
    long holdId = getHoldId(call.command());
    Result result = findOutcome(call);
    if (result == null && call.command() instanceof AdminCommand.ReprocessBacklog reprocess) {
      result = RevisionMixCheck.findFailure(state, reprocess);
      result = result == null ? ReprocessOrderCheck.findFailure(state, reprocess) : result;
    }
    if (result == null && holdId != 0) {
      result = admitHeldCommand((AdminCommand.EmitterCommand) call.command(), holdId);
    }
    if (result != null) {
      holds.releaseHold(holdId);
      callback.accept(result);
      return;
    }
    AdminCommand command =
        call.command() instanceof AdminCommand.DeclareServerLost lost
            ? new AdminCommand.DeclareServerLost(
                lost.server(), queries.listStoppedLogIds(lost.server()))
            : call.command();

    context.proposer.proposeCommand(
        new Command.Administer(
            call.commandId(), call.author(), context.getEpochNanos(), command, true),
        List.of(),
        () -> {
          holds.finishProposal(holdId);
          if (call.command() instanceof AdminCommand.Rebalance) {
            reconciler.requestRebalance();
          }
          Result outcome =
              Objects.requireNonNullElse(
                  findOutcome(call),
                  createUnavailable("The control servers did not confirm the command"));
          // A later loop task lets the command's updates reach the caller's server first.
          context.createTrigger(() -> callback.accept(outcome)).run();
        },
        failure -> {
          holds.finishProposal(holdId);
          callback.accept(failure);
        });
  }

  private static long getHoldId(AdminCommand command) {
    AdminCommand.RepairLimits limits =
        command instanceof AdminCommand.EmitterCommand repair ? repair.limits() : null;
    return limits == null ? 0 : limits.holdId();
  }

  /** Returns null if the command may be proposed. The commit checks its order again. */
  private @Nullable Result admitHeldCommand(AdminCommand.EmitterCommand command, long holdId) {
    String conflict = RedirectOrder.findConflict(state, command, context.environment.planner());
    if (conflict != null) {
      return new Result.Failure(ControlException.Code.CONFLICT, conflict);
    }
    return holds.startProposal(holdId)
        ? null
        : createUnavailable(
            "The emitter has resumed since its order was checked, so nothing was done; repeat the command: nodeId="
                + command.nodeId());
  }

  /** Returns null if the command has not run and can. */
  private @Nullable Result findOutcome(Call.RunCommand call) {
    String refusal = state.getAccess().findRefusal(call.commandId());
    if (refusal != null) {
      return new Result.Failure(
          ControlException.Code.CONFLICT,
          "An attempt with this id was refused; use a new id to try again. The cause was: "
              + refusal);
    }
    if (state.getAccess().hasCommand(call.commandId())) {
      return new Result.Done();
    }
    String conflict = new InstallationLocks(state).findConflict(call.command());
    return conflict != null
        ? new Result.Failure(ControlException.Code.CONFLICT, conflict)
        : AdminValidator.findFailure(state, call.command());
  }

  private void handOver(String server, Consumer<Result> callback) {
    health.markLeaving(server);
    Runnable finish = () -> callback.accept(new Result.Done());
    reconciler.runWhenHandedOver(
        server,
        server.equals(context.environment.localName())
            ? () -> context.environment.consensus().transferLeadership(finish)
            : finish);
  }

  private void sendResult(OpenCall open, Result result) {
    if (openCalls.remove(open)) {
      context.environment.sendMessage(
          open.sender(), new AgentMessage.Response(open.requestId(), result));
    }
  }

  private static Result createUnavailable(String detail) {
    return new Result.Failure(ControlException.Code.UNAVAILABLE, detail);
  }
}
