package dev.penstock.server.replay;

import static dev.penstock.server.response.Futures.awaitResult;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.NodeFlows;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.api.ReplayPart.Phase;
import dev.penstock.control.api.ReplayPart.Verification;
import dev.penstock.control.api.ReplayRequest;
import dev.penstock.graph.FlowNode;
import dev.penstock.graph.NodeKind;
import dev.penstock.operator.WorkMeter;
import dev.penstock.server.inspection.ClusterServices;
import dev.penstock.server.replay.StatefulReplay.Pass;
import dev.penstock.server.response.BlockingRuntime;
import dev.penstock.server.response.Futures;
import dev.penstock.server.response.HttpProblem;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one part of a replay, and reports its progress every second. Blocks; used once. */
final class ReplayRunner {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayRunner.class);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** Progress waits this long for a control majority. */
  private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Stops a step that does not finish one entry. */
  private static final long STEP_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The junctions are paused once reading the latest records takes less than this. */
  private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MAX_CATCH_UP_RECORD_COUNT = 10_000;

  /** Ends the runner without a report. */
  private static final class RevokedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RevokedException(HttpProblem cause) {
      super(cause);
    }
  }

  private final BlockingRuntime runtime = BlockingRuntime.getCurrent();
  private final ClusterServices services;
  private final Job.RunReplay job;
  private final ReplayJob replay;
  private final ReplayPart start;
  private final Redelivery redelivery;
  private final long maxStateBytes;
  private final VersionCounts versions = new VersionCounts();
  private final MovedParts movedParts = new MovedParts();
  private volatile ReplayPart reported;
  private volatile long reportNanos = runtime.getMonotonicNanos();

  private ReplayRunner(
      ClusterServices services, String serverName, Job.RunReplay job, long maxStateBytes) {
    this.services = services;
    this.job = job;
    this.maxStateBytes = maxStateBytes;
    replay = sendReport(services, job, null);
    start = replay.parts().get(job.partIndex());
    reported = start;
    redelivery =
        new Redelivery(
            services,
            RETRY_TIMEOUT,
            serverName,
            new DeliveryLease(services.inspector(), job.hashCode(), this::confirmLease));
  }

  /** Returns when the part has ended, or when this server must no longer run it. */
  static void runPart(
      ClusterServices services, String serverName, Job.RunReplay job, long maxStateBytes) {
    try {
      new ReplayRunner(services, serverName, job, maxStateBytes).runAndReport();
    } catch (RevokedException e) {
      LOG.debug("Not running a replay: job={}", job, e);
    }
  }

  private void runAndReport() {
    try (versions) {
      new WorkMeter(_ -> runtime.getMonotonicNanos() - reportNanos > STEP_TIMEOUT_NANOS)
          .runMetered(() -> {
            if (replay.hasState()) {
              verifyReplay();
            }
            if (replay.request().installState() && start.installedRevision() == 0) {
              installOrAwaitState();
            }
            ReplayContext context = createContext();
            FormerLeases.waitForExpiry(context, replay);
            OriginalOutputs originals =
                new OriginalOutputs(context, () -> reportProgress(reported));
            originals.waitForDelivery();
            if (replay.request().installState() && !context.raisesVersions()) {
              originals.waitForHeldRows();
            }
            if (replay.hasState()) {
              redelivery.markStateRebuilt();
              replayWithState(context);
            } else {
              replayWithoutState(context);
            }
            return context;
          });
    } catch (RevokedException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.warn("A replay failed: id={}", replay.id(), e);
      sendReport(
          services,
          job,
          reported.withError(
              Objects.requireNonNullElse(e.getMessage(), e.toString())
                  + (reported.phase() == Phase.INSTALLING
                      ? ". The junctions stay paused, because their state is incomplete; resume the replay to finish it"
                      : "")));
    }
  }

  /** Throws if this runner has been revoked, or a change has had the emitter in scope. */
  private void confirmLease() {
    var _ = callLeader(services, job, null);
    ReplayContext.requireUnchanged(getRequest(), readFlows());
  }

  private NodeFlows readFlows() {
    return awaitResult(
        services.control().getNodeFlows(replay.request().nodeId(), NodeKind.EMITTER));
  }

  private ReplayRequest getRequest() {
    return replay
        .request()
        .withRevision(Math.max(replay.request().revision(), reported.installedRevision()));
  }

  /** Returns once every part has passed the checks that depend on the records. It has no effect. */
  private void verifyReplay() {
    if (start.phase() == Phase.INSTALLING || start.installedRevision() != 0) {
      return;
    }
    if (start.verification() == null) {
      // Release 0.4.0 has stored the part, and has counted its steps in another way.
      reportVerified(
          List.of(
              "The replay was started before release 0.5.0, so it has delivered its range again, and has not checked the history of its state"));
    } else if (start.verification() == Verification.PENDING) {
      ReplayContext context = createContext();
      OriginalOutputs originals = new OriginalOutputs(context, () -> reportProgress(reported));
      originals.waitForDelivery();
      try {
        if (!replay.request().installState()) {
          originals.waitForHeldRows();
        }
        if (context.emitsIntervals()
            || new DuplicateOrderCheck(context).hasComparisons()
            || context.listNodes().stream().anyMatch(FlowNode::holdsRows)
            || new StateHistory(context).getPathHistory().hasFormerSchema()) {
          runSilentPass(context, Pass.VERIFY);
        }
      } catch (HttpProblem problem) {
        if (context.isRefused) {
          reported = reported.withVerification(Verification.REFUSED);
        }
        throw problem;
      }
      reportVerified(List.copyOf(context.gaps));
    }
    while (!callLeader(services, job, null).isVerified()) {
      Futures.awaitDelay(POLL_INTERVAL);
      reportNanos = runtime.getMonotonicNanos();
    }
  }

  private void reportVerified(List<String> gaps) {
    reportProgress(
        new ReplayPart(
            start.server(),
            reported.phase(),
            start.next(),
            0,
            start.counts().addCounts(redelivery.getCounts()),
            gaps,
            0,
            null,
            Verification.PASSED));
  }

  private void runSilentPass(ReplayContext context, Pass pass) {
    try (StatefulReplay steps = createSteps(context, pass)) {
      while (steps.runStep()) {
        reportProgress(reported);
      }
      if (pass == Pass.VERIFY) {
        steps.finishVerification();
      }
    }
  }

  /** Throws a 409 if the emitter's flows no longer permit the replay. */
  private ReplayContext createContext() {
    return ReplayContext.callWithRetries(
        RETRY_TIMEOUT,
        () -> {
          ReplayContext context =
              new ReplayContext(services, readFlows(), getRequest(), RETRY_TIMEOUT);
          if (reported.phase() != Phase.INSTALLING) {
            context.requireReplayable();
          }
          context.gaps.addAll(reported.notes());
          if (replay.hasState() && reported.verification() == null) {
            context.gaps.add(
                "The replay has installed its state before release 0.5.0, so it has not checked the history of that state");
          }
          return context;
        });
  }

  private void replayWithoutState(ReplayContext context) {
    Redelivery.requireStateless(context.listNodes());
    // Release 0.4.0 has stored no range of later corrections, and can have overwritten some.
    boolean startsAgain = start.verification() == null && LaterCorrections.isNeeded(context);
    Replay steps = new Replay(context, redelivery, startsAgain ? null : start.next());
    steps.countSurplus(maxStateBytes);
    try {
      runSteps(context, steps);
    } finally {
      steps.closeSurplus();
    }
  }

  private void runSteps(ReplayContext context, Replay steps) {
    while (!steps.isFinished()) {
      steps.runStep();
      ReplayPart.Counts counts = start.counts().addCounts(redelivery.getCounts());
      reportProgress(
          new ReplayPart(
              start.server(),
              steps.isFinished() ? Phase.DONE : Phase.REPLAYING,
              steps.formatNext(),
              0,
              counts.withRecords(counts.recordCount(), 0, steps.countRemainingRecords()),
              List.copyOf(context.gaps),
              0,
              null));
    }
  }

  private void replayWithState(ReplayContext context) {
    if ((context.deliversVersions() || context.movesRowsBetweenWindows())
        && !context.raisesVersions()) {
      runSilentPass(context, Pass.COUNT_VERSIONS);
    }
    try (StatefulReplay steps = createSteps(context, Pass.DELIVER)) {
      while (steps.runStep()) {
        Phase phase = steps.getRecordCount() == 0 ? Phase.WARMING_UP : Phase.REPLAYING;
        reportProgress(context, steps, phase, steps.flushOutputs(), reported.installedRevision());
      }
      steps.finishHolders();
      reportProgress(
          context, steps, Phase.DONE, steps.flushOutputs(), reported.installedRevision());
    }
  }

  private StatefulReplay createSteps(ReplayContext context, Pass pass) {
    return new StatefulReplay(
        context, redelivery, reported, replay, maxStateBytes, versions, movedParts, pass);
  }

  /**
   * After a cancellation, a failure would leave the state incomplete for good. So the installation
   * then waits for every server that it needs.
   */
  private void installOrAwaitState() {
    while (true) {
      try {
        installState(createContext());
        return;
      } catch (HttpProblem problem) {
        if (problem.getStatus() != 503 || !replay.isCancelling()) {
          throw problem;
        }
        LOG.warn(
            "Repeating a cancelled installation: id={}: {}", replay.id(), problem.getMessage());
        Futures.awaitDelay(POLL_INTERVAL);
        reportProgress(reported);
      }
    }
  }

  /**
   * Delivers nothing, because the live junctions emit wrong outputs until their state is replaced,
   * and those would replace their corrections.
   */
  private void installState(ReplayContext context) {
    try (StatefulReplay steps = createSteps(context, Pass.BUILD_STATE)) {
      buildState(context, steps);
      // A successor does not catch up first, because it could pass the barriers of its
      // predecessor's change.
      while (reported.phase() != Phase.INSTALLING) {
        long startNanos = runtime.getMonotonicNanos();
        long startCount = steps.getRecordCount();
        steps.extendRanges();
        buildState(context, steps);
        if (runtime.getMonotonicNanos() - startNanos < MAX_CATCH_UP_NANOS
            || steps.getRecordCount() - startCount < MAX_CATCH_UP_RECORD_COUNT) {
          createContext();
          reportProgress(context, steps, Phase.INSTALLING, 0, 0);
        }
      }
      StateInstaller installer = new StateInstaller(context, replay);
      ChangeView change = installer.resetState();
      if (change.refusal() != null) {
        // The report of the failure ends the hold.
        reported = reported.withPhase(Phase.WARMING_UP);
        throw new HttpProblem(
            409,
            "The state was not installed, so start the replay again: " + change.refusal().detail());
      }
      steps.endAtRevision(change.revision());
      while (steps.runStep()) {
        reportNanos = runtime.getMonotonicNanos();
      }
      installer.copyState(steps.getScratch(), change.revision());
      reportProgress(context, steps, Phase.WARMING_UP, 0, change.revision());
    }
  }

  private void buildState(ReplayContext context, StatefulReplay steps) {
    while (steps.runStep()) {
      reportProgress(context, steps, reported.phase(), 0, 0);
    }
  }

  private void reportProgress(
      ReplayContext context,
      StatefulReplay steps,
      Phase phase,
      long deliveredCount,
      long installedRevision) {
    reportProgress(
        new ReplayPart(
            start.server(),
            phase,
            start.next(),
            deliveredCount,
            steps.addRecordCounts(
                start.counts().addCounts(redelivery.getCounts()), phase == Phase.DONE),
            List.copyOf(context.gaps),
            installedRevision,
            null,
            Verification.PASSED));
  }

  private void reportProgress(ReplayPart progress) {
    sendReport(services, job, progress);
    reported = progress;
    reportNanos = runtime.getMonotonicNanos();
    if (progress.phase() == Phase.WARMING_UP || progress.phase() == Phase.REPLAYING) {
      createContext();
    }
  }

  private static ReplayJob sendReport(
      ClusterServices services, Job.RunReplay job, @Nullable ReplayPart progress) {
    try {
      return callLeader(services, job, progress);
    } catch (HttpProblem problem) {
      throw new RevokedException(problem);
    }
  }

  /** Throws a 409 if the runner of {@code job} has been revoked. */
  private static ReplayJob callLeader(
      ClusterServices services, Job.RunReplay job, @Nullable ReplayPart progress) {
    return ReplayContext.callWithRetries(
        REPORT_TIMEOUT,
        () -> awaitResult(services.control().getJobs().reportReplay(job, progress)));
  }
}
