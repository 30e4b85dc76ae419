package dev.penstock.control.agent;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.GuardSample;
import dev.penstock.control.api.Job;
import dev.penstock.control.api.JobClient;
import dev.penstock.control.api.ReplayJob;
import dev.penstock.control.api.ReplayPart;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link JobClient} of one agent. */
record AgentJobClient(AgentClient client) implements JobClient {
  @Override
  public CompletableFuture<CandidateFlows> planRevert(long revision) {
    return client.sendCall(
        new Call.PlanRevert(revision), Result.Candidate.class, Result.Candidate::flows);
  }

  @Override
  public CompletableFuture<Void> reportSample(GuardSample sample) {
    return client
        .sendCall(new Call.ReportSample(sample), Result.Done.class, done -> done)
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<ReplayJob> startReplay(ReplayJob planned) {
    return sendReplayCall(new Call.StartReplay(planned));
  }

  @Override
  public CompletableFuture<ReplayJob> setReplayRunning(
      String requestId, String author, String replayId, boolean isRunning) {
    return sendReplayCall(
        new Call.SetReplayRunning(
            replayId, isRunning, AgentClient.computeCommandId(requestId, author), author));
  }

  @Override
  public CompletableFuture<ReplayJob> getReplay(String replayId) {
    return sendReplayCall(new Call.GetReplays(replayId));
  }

  @Override
  public CompletableFuture<List<ReplayJob>> listReplays() {
    return client.sendCall(
        new Call.GetReplays(null), Result.Replays.class, Result.Replays::replays);
  }

  @Override
  public CompletableFuture<ReplayJob> reportReplay(
      Job.RunReplay job, @Nullable ReplayPart progress) {
    return sendReplayCall(new Call.ReportReplay(job, progress));
  }

  private CompletableFuture<ReplayJob> sendReplayCall(Call call) {
    return client.sendCall(call, Result.Replays.class, result -> result.replays().getFirst());
  }
}
