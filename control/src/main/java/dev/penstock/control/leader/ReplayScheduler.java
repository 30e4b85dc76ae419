package dev.penstock.control.leader;

import dev.penstock.control.api.ControlException;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import dev.penstock.control.state.Command;
import dev.penstock.control.state.Installations;
import dev.penstock.control.state.ReplayTable;
import dev.penstock.control.state.ServerRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each unfinished part of a replay to one data server, and commits the progress that it
 * reports.
 */
final class ReplayScheduler {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_RUNNING_COUNT = 16;

  private final LeaderContext context;
  private final ReplayTable replays;
  private final JobServers servers;
  private Map<Job.RunReplay, String> serversByJob = Map.of();

  ReplayScheduler(LeaderContext context, JobServers servers) {
    this.context = context;
    this.replays = context.state.getReplays();
    this.servers = servers;
  }

  void checkPeriodically() {
    assignParts();
    context.schedule(CHECK_INTERVAL_NANOS, this::checkPeriodically);
  }

  Result getReplays(@Nullable String replayId) {
    if (replayId == null) {
      return new Result.Replays(replays.copyAll().reversed());
    }
    ReplayJob replay = replays.findReplay(replayId);
    return replay == null
        ? Queries.createNotFound("Unknown replay: id=" + replayId)
        : new Result.Replays(List.of(replay));
  }

  void startReplay(ReplayJob planned, Consumer<Result> callback) {
    boolean isNew = replays.findReplay(planned.id()) == null;
    String conflict = new Installations(context.state).findInstallationConflict(planned, true);
    if (isNew && replays.listRunning().size() >= MAX_RUNNING_COUNT) {
      callback.accept(createConflict("Too many running replays: limit=" + MAX_RUNNING_COUNT));
    } else if (isNew && conflict != null) {
      callback.accept(createConflict(conflict));
    } else {
      proposeCommand(
          new Command.AddReplay(planned, context.getEpochNanos()),
          planned.id(),
          _ -> true,
          callback);
    }
  }

  void switchReplay(Call.SetReplayRunning call, Consumer<Result> callback) {
    ReplayJob replay = replays.findReplay(call.replayId());
    if (replay == null || context.state.getAccess().hasCommand(call.commandId())) {
      callback.accept(getReplays(call.replayId()));
      return;
    }
    String conflict = new Installations(context.state).findSwitchConflict(replay, call.isRunning());
    if (conflict != null) {
      callback.accept(createConflict(conflict));
    } else {
      proposeCommand(
          new Command.SwitchReplay(
              replay.id(),
              call.isRunning(),
              context.getEpochNanos(),
              call.commandId(),
              call.author()),
          replay.id(),
          _ -> context.state.getAccess().hasCommand(call.commandId()),
          callback);
    }
  }

  void handleReport(String sender, Call.ReportReplay report, Consumer<Result> callback) {
    Job.RunReplay job = report.job();
    if (!sender.equals(serversByJob.get(job))) {
      callback.accept(
          createConflict("The replay has ended, or runs on another server: id=" + job.replayId()));
    } else if (report.progress() == null) {
      callback.accept(getReplays(job.replayId()));
    } else {
      ReplayPart part = report.progress().withServer(sender);
      proposeCommand(
          new Command.AdvanceReplay(job, part, context.getEpochNanos()),
          job.replayId(),
          result -> result.parts().get(job.partIndex()).equals(part),
          callback);
    }
  }

  private void proposeCommand(
      Command command, String replayId, Predicate<ReplayJob> hasEffect, Consumer<Result> callback) {
    context.propose(
        command,
        () -> {
          assignParts();
          ReplayJob replay = replays.findReplay(replayId);
          callback.accept(
              replay != null && hasEffect.test(replay)
                  ? getReplays(replayId)
                  : new Result.Failure(
                      ControlException.Code.UNAVAILABLE,
                      "The control servers did not confirm the command"));
        });
  }

  /** A part stays on its server until that is down, because its temporary state is there. */
  private void assignParts() {
    Map<Job.RunReplay, String> assigned = new LinkedHashMap<>();
    for (ReplayJob replay : replays.listRunning()) {
      for (int index = 0; index < replay.parts().size(); index++) {
        ReplayPart part = replay.parts().get(index);
        Job.RunReplay job = new Job.RunReplay(replay.id(), index, replay.generation());
        String server = serversByJob.getOrDefault(job, part.server());
        ServerRecord registration = context.state.findServer(server);
        if (registration == null || !registration.up()) {
          server = servers.selectServer(null, (long) replay.id().hashCode() + index);
        }
        if (server != null && part.phase() != ReplayPart.Phase.DONE) {
          assigned.put(job, server);
          servers.sendJob(server, job);
        }
      }
    }
    serversByJob = assigned;
  }

  private static Result createConflict(String detail) {
    return new Result.Failure(ControlException.Code.CONFLICT, detail);
  }
}
