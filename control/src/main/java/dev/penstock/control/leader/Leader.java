package dev.penstock.control.leader;

import dev.penstock.control.protocol.ControllerMessage;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.Decision;
import dev.penstock.control.state.FlowId;
import dev.penstock.control.state.PendingRecord;
import dev.penstock.control.state.ServerRecord;
import dev.penstock.control.state.StateDelta;
import dev.penstock.control.upgrade.OmittedBarriers;
import dev.penstock.log.LogStatus;
import dev.penstock.runtime.Network;
import dev.penstock.slice.Report;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership. It connects the managers, whose memory is all derived from the replicated
 * state and the agents' reports, so the next leader needs none of it.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LeaderContext context;
  private final ServerHealth health;
  private final FailureDetector detector;
  private final LogStatuses statuses;
  private final CostTable costs;
  private final ProgressTracker progress;
  private final ReceiptReleaser receipts;
  private final ParentReleaser parents;
  private final StateImports imports;
  private final SlicePublisher slices;
  private final SegmentPrefetcher prefetcher;
  private final SessionManager sessions;
  private final MovePreparation moves;
  private final Reconciler reconciler;
  private final ChangeCoordinator changes;
  private final EmitterHolds holds;
  private final BarrierHolds barrierHolds;
  private final GuardMonitor guards;
  private final ReplayScheduler replays;
  private final CallHandler calls;

  Leader(LeaderContext context, HolderAges holderAges) {
    this.context = context;
    health = new ServerHealth(context, this::handleHealthChange);
    detector = new FailureDetector(context, health, this::closeSession);
    statuses = new LogStatuses(context);
    costs = new CostTable(context.state);
    SegmentWindows windows = new SegmentWindows(context.state);
    progress =
        new ProgressTracker(context, windows, this::handleActivation, this::handleWindowChange);
    parents = new ParentReleaser(context, holderAges);
    receipts = new ReceiptReleaser(context, holderAges);
    imports = new StateImports(context, health);
    SliceRenderer renderer = new SliceRenderer(context.state, progress, windows);
    slices = new SlicePublisher(context, renderer);
    prefetcher = new SegmentPrefetcher(context.state, windows, slices);
    barrierHolds = new BarrierHolds(context, renderer, slices);
    sessions = new SessionManager(context, health, costs, detector, slices, this::handleReport);
    Placer placer =
        new Placer(context.state, health, costs, context.environment.minDataServerCount());
    moves = new MovePreparation(context, health, statuses, slices);
    reconciler =
        new Reconciler(context, health, statuses, costs, placer, moves, sessions::hasNewerServer);
    changes = new ChangeCoordinator(context, health, placer, progress, slices);
    holds = new EmitterHolds(context, slices);
    JobServers jobServers = new JobServers(context, health);
    guards = new GuardMonitor(context, jobServers, changes);
    replays = new ReplayScheduler(context, jobServers);
    calls =
        new CallHandler(
            context,
            new Queries(context.state, health, statuses, progress, renderer),
            changes,
            holds,
            health,
            reconciler,
            guards,
            replays);
  }

  void start() {
    LOG.info(
        "Leading: term={}, revision={}", context.term, context.state.getHistory().getRevision());
    for (ServerRecord server : context.state.getServers()) {
      context.environment.addressListener().accept(server.info());
    }
    slices.indexState();
    OmittedBarriers.listRecoveries(context.state)
        .forEach(command -> context.propose(command, () -> {}));
    detector.start();
    parents.scheduleCheck();
    guards.checkPeriodically();
    replays.checkPeriodically();
    context.schedule(TICK_NANOS, this::runTick);
  }

  void close() {
    LOG.info("No longer leading: term={}", context.term);
    context.close();
    calls.rejectOpenCalls();
  }

  void receiveMessage(String sender, ControllerMessage message) {
    switch (message) {
      case ControllerMessage.Hello hello -> sessions.handleHello(sender, hello);
      case ControllerMessage.Status status -> sessions.handleStatus(sender, status);
      case ControllerMessage.Request request -> calls.handleRequest(sender, request);
    }
  }

  void handleReset(String server, Network.ResetCause cause) {
    sessions.closeSession(server);
    detector.handleReset(server, cause);
  }

  /** Applies and returns the decision in {@code command} if this leader has proposed it. */
  @Nullable Decision applyOwnDecision(byte[] command) {
    Decision decision = context.proposer.findProposal(command);
    if (decision != null) {
      context.proposer.applyProposal(decision.sequence(), this::handleDelta);
    }
    return decision;
  }

  private void handleDelta(StateDelta delta) {
    statuses.handleDelta(delta);
    costs.handleDelta(delta);

    progress.handleDelta(delta);
    slices.handleDelta(delta);
    prefetcher.handleDelta(delta);
    barrierHolds.handleDelta(delta);
    for (String server : delta.servers()) {
      health.handleRecordChange(server);
      sessions.admitServer(server);
    }
    delta.assignmentIds().forEach(reconciler::checkAssignment);
    holds.handleReassignment();
    changes.scheduleAdvance(!delta.assignmentIds().isEmpty());
  }

  private void handleReport(Report report) {
    switch (report) {
      case Report.Prepared prepared -> {
        changes.handlePrepared(prepared);
        barrierHolds.handlePrepared(prepared.preparationId());
        holds.handlePrepared(prepared.preparationId());
        moves.handlePrepared(prepared.preparationId());
      }
      case Report.BarrierDurable barrier -> progress.handleBarrier(barrier);
      case Report.SegmentFinished finished -> progress.handleFinished(finished);
      case Report.PartlyDelivered _ -> {}
      case Report.SourceFinished finished -> progress.releaseSource(finished.source());
      case Report.NoReceipts empty -> receipts.handleEmptyPartition(empty);
      case Report.SuccessorReady(long logId) -> barrierHolds.handleReadySuccessor(logId);
      case Report.StateImported(long logId) -> imports.handleImport(logId);
      case Report.ImportStalled(long logId) -> imports.moveStalledLog(logId);
      case Report.GatePassed gate -> progress.handleGate(gate);
      case Report.WindowsSplit split -> progress.handleSplit(split);
      case Report.CostsChanged changed -> costs.recordCosts(changed.costsById());
      case Report.LogEmptied(long logId, long generation) ->
          context.propose(new Command.RecordLoss(logId, generation), () -> {});
      case Report.LogChanged(LogStatus status) -> {
        statuses.recordStatus(status);
        reconciler.checkAssignment(status.logId());
      }
    }
  }

  private void closeSession(String server) {
    sessions.closeSession(server);
  }

  private void handleHealthChange(String server) {
    reconciler.checkServer(server);
    changes.scheduleAdvance(true);
  }

  private void handleActivation(PendingRecord change) {
    slices.handleActivation(change);
    changes.scheduleAdvance(false);
  }

  private void handleWindowChange(FlowId id) {
    slices.invalidateFlow(id);
  }

  private void runTick() {
    prefetcher.advanceBatch();
    detector.checkTimeouts();
    reconciler.checkPeriodically();
    progress.recordProgress();
    receipts.releaseHolders();
    imports.releaseParents();
    changes.scheduleAdvance(false);
    context.schedule(TICK_NANOS, this::runTick);
  }
}
