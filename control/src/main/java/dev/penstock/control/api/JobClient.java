package dev.penstock.control.api;

import java.util.concurrent.CompletableFuture;

/** The calls of a {@link ControlClient} that concern a {@link Job}. Thread-safe. */
public interface JobClient {
  /** Plans the revert of a change that its guard still watches, and commits nothing. */
  CompletableFuture<CandidateFlows> planRevert(long revision);

  CompletableFuture<Void> reportSample(GuardSample sample);
}
