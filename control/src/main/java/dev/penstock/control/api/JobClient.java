package dev.penstock.control.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls of a {@link ControlClient} that concern a {@link Job}. Thread-safe. */
public interface JobClient {
  /** Plans the revert of a change that its guard still watches, and commits nothing. */
  CompletableFuture<CandidateFlows> planRevert(long revision);

  CompletableFuture<Void> reportSample(GuardSample sample);

  /** Starts a planned replay, or returns the one that has its id. */
  CompletableFuture<ReplayJob> startReplay(ReplayJob planned);

  /**
   * Cancels a replay, or continues one that has failed or is cancelled. The calls with one {@code
   * requestId} and {@code author} take effect at most once.
   */
  CompletableFuture<ReplayJob> setReplayRunning(
      String requestId, String author, String replayId, boolean isRunning);

  CompletableFuture<ReplayJob> getReplay(String replayId);

  /** Returns the recent replays, newest first. */
  CompletableFuture<List<ReplayJob>> listReplays();

  /**
   * Stores {@code progress}, unless it is null. Fails with a conflict if this server must not run
   * the part.
   */
  CompletableFuture<ReplayJob> reportReplay(Job.RunReplay job, @Nullable ReplayPart progress);
}
