package dev.penstock.control.leader;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.Guard;
import dev.penstock.control.api.GuardSample;
import dev.penstock.control.api.GuardScope;
import dev.penstock.control.api.Job;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.ChangeHistory;
import dev.penstock.control.state.ChangeRecord;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.Guards;
import dev.penstock.graph.PlanSummary;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a data server for samples of each guarded change, and then reverts the change or lets it
 * pass. Only the baselines and the outcome are committed, so a new leader just asks again.
 */
final class GuardMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long after its duration, in this term, a guard waits for a complete sample. */
  private static final long LAST_SAMPLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final class Watch {
    @Nullable String server;
    Guard.Counts counts = Guard.Counts.NONE;
    String error = "no data server answers";
    @Nullable String violation;
    boolean isProposing;
    long overdueNanos;
    GuardScope scope;

    /** The last revision that {@link #scope} includes. */
    long scopeRevision;

    Watch(ChangeView change) {
      scope = GuardScope.create(Objects.requireNonNull(change.plan()));
      scopeRevision = change.revision();
    }
  }

  private final LeaderContext context;
  private final ChangeHistory history;
  private final JobServers servers;
  private final ChangeCoordinator changes;
  private final Map<Long, Watch> watchesByRevision = new TreeMap<>();

  GuardMonitor(LeaderContext context, JobServers servers, ChangeCoordinator changes) {
    this.context = context;
    this.history = context.state.getHistory();
    this.servers = servers;
    this.changes = changes;
  }

  void checkPeriodically() {
    watchesByRevision.keySet().removeIf(revision -> history.findWatchedChange(revision) == null);
    for (ChangeRecord change : history.listWatchedChanges()) {
      if (change.view().state() == ChangeView.State.ACTIVE) {
        advanceWatch(
            change.view(),
            watchesByRevision.computeIfAbsent(
                change.view().revision(), _ -> new Watch(change.view())));
      }
    }
    context.schedule(SAMPLE_INTERVAL_NANOS, this::checkPeriodically);
  }

  /** Returns {@code result} with the latest counts of the guards that are watching. */
  Result addCounts(Result result) {
    return !watchesByRevision.isEmpty() && result instanceof Result.Changes(List<ChangeView> views)
        ? new Result.Changes(views.stream().map(this::addCounts).toList())
        : result;
  }

  private ChangeView addCounts(ChangeView change) {
    Watch watch = watchesByRevision.get(change.revision());
    Guard guard = change.guard();
    return watch == null
            || guard == null
            || guard.state() != Guard.State.WATCHING
            || change.committedNanos() == 0
        ? change
        : change.withGuard(guard.withCounts(watch.counts));
  }

  void planRevert(long revision, FlowQueries flows, Consumer<Result> callback) {
    ChangeRecord change = history.findWatchedChange(revision);
    Watch watch = watchesByRevision.get(revision);
    if (change == null || watch == null) {
      callback.accept(Queries.createNotFound("No guard watches revision=" + revision));
      return;
    }
    flows.planFlows(
        Guards.createRevert(change.view(), "").operations(),
        result -> {
          if (result instanceof Result.Candidate(CandidateFlows revert)
              && !revert.problems().isEmpty()) {
            String reason =
                "The change cannot be reverted at revision %d: %s"
                    .formatted(revert.revision(), revert.problems().getFirst().formatLine());
            endGuard(change.view(), watch, Guard.State.FAILED, reason);
            callback.accept(new Result.Failure(ControlException.Code.INVALID, reason));
          } else {
            callback.accept(result);
          }
        });
  }

  void handleSample(GuardSample sample) {
    ChangeRecord change = history.findWatchedChange(sample.revision());
    Watch watch = watchesByRevision.get(sample.revision());
    if (change == null || watch == null || watch.violation != null || watch.isProposing) {
      return;
    }
    watch.counts = sample.counts();
    watch.violation = sample.violation();
    watch.error = Objects.requireNonNullElse(sample.error(), watch.error);
    if (sample.violation() != null) {
      revertChange(change.view(), watch, sample.violation());
    } else if (sample.inconclusiveReason() != null) {
      endGuard(change.view(), watch, Guard.State.FAILED, sample.inconclusiveReason());
    } else if (sample.checkedNanos() >= getEndNanos(change.view())) {
      endGuard(
          change.view(),
          watch,
          Guard.State.PASSED,
          watch.counts.recordCount() == 0
              ? "The change has left no flow to compare"
              : "No output fell beyond the limit and no new failure appeared in %d record(s)"
                  .formatted(watch.counts.recordCount()));
    } else {
      storeBaselines(change.view(), sample.baselines());
    }
  }

  /** A baseline grows while a backlog drains, and is committed again only when it has doubled. */
  private void storeBaselines(ChangeView change, Map<Long, Guard.SinkCounts> observed) {
    Guard guard = getGuard(change);
    Map<Long, Guard.SinkCounts> baselines = new TreeMap<>(guard.baselines());
    observed.forEach((nodeKey, counts) -> {
      if (counts.recordCount()
          > 2 * baselines.getOrDefault(nodeKey, Guard.SinkCounts.NONE).recordCount()) {
        baselines.put(nodeKey, counts);
      }
    });
    if (!baselines.equals(guard.baselines())) {
      context.propose(
          new Command.UpdateGuard(change.revision(), guard.withBaselines(baselines)), () -> {});
    }
  }

  private void advanceWatch(ChangeView change, Watch watch) {
    if (watch.isProposing) {
      return;
    }
    long nowNanos = context.getEpochNanos();
    boolean isOver = nowNanos >= getEndNanos(change);
    watch.overdueNanos += isOver ? SAMPLE_INTERVAL_NANOS : 0;
    watch.server = servers.selectServer(watch.server, change.revision());
    if (watch.violation != null) {
      revertChange(change, watch, watch.violation);
    } else if (watch.overdueNanos > LAST_SAMPLE_TIMEOUT_NANOS) {
      endGuard(
          change, watch, Guard.State.FAILED, "Not all records could be compared: " + watch.error);
    } else if (watch.server != null) {
      PlanSummary plan = Objects.requireNonNull(change.plan());
      List<String> removedIds =
          plan.diff().stream()
              .filter(node -> node.action() == PlanSummary.Action.REMOVE)
              .map(PlanSummary.NodeDiff::node)
              .toList();
      for (ChangeRecord later : history.copyCommittedAfter(watch.scopeRevision)) {
        watch.scope = watch.scope.applyChange(later.view());
      }
      watch.scopeRevision = history.getRevision();
      servers.sendJob(
          watch.server,
          new Job.WatchChange(
              change.revision(),
              history.getRevision(),
              getGuard(change).maxOutputDrop(),
              removedIds,
              nowNanos,
              isOver,
              watch.scope,
              getGuard(change).baselines()));
    }
  }

  /** The revert's commit ends the guard. Without an outcome, the next check submits it again. */
  private void revertChange(ChangeView change, Watch watch, String violation) {
    watch.isProposing = true;
    context.propose(
        new Command.UpdateGuard(change.revision(), getGuard(change).withCounts(watch.counts)),
        () -> {
          if (history.findWatchedChange(change.revision()) != null) {
            changes.submitChange(
                Guards.createRevert(change, violation),
                result -> {
                  watch.isProposing = false;
                  ChangeView.Refusal refusal =
                      result instanceof Result.Changes(List<ChangeView> views)
                          ? views.getFirst().refusal()
                          : null;
                  if (refusal != null) {
                    endGuard(
                        change,
                        watch,
                        Guard.State.FAILED,
                        violation + ", but the revert was refused: " + refusal.detail());
                  }
                });
          }
        });
  }

  private void endGuard(ChangeView change, Watch watch, Guard.State state, String reason) {
    watch.isProposing = true;
    context.propose(
        new Command.UpdateGuard(
            change.revision(),
            getGuard(change).withCounts(watch.counts).withOutcome(state, reason, 0)),
        () -> watch.isProposing = false);
  }

  private static long getEndNanos(ChangeView change) {
    return change.activeNanos() + getGuard(change).getDurationNanos();
  }

  private static Guard getGuard(ChangeView change) {
    return Objects.requireNonNull(change.guard());
  }
}
