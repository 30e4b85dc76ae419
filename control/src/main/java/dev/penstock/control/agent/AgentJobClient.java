package dev.penstock.control.agent;

import dev.penstock.control.api.CandidateFlows;
import dev.penstock.control.api.GuardSample;
import dev.penstock.control.api.JobClient;
import dev.penstock.control.protocol.Call;
import dev.penstock.control.protocol.Result;
import java.util.concurrent.CompletableFuture;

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
}
