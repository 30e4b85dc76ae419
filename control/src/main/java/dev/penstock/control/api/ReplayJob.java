package dev.penstock.control.api;

import java.util.List;
import java.util.Map;

/**
 * A replay that the cluster runs. Times are epoch nanoseconds, and 0 until the event has happened.
 *
 * @param isExact false if the logs or the warm-up lack records that the result needs
 * @param hasState whether it passes a stateful junction
 * @param generation rises with each resumption, which revokes the runners of the earlier ones
 * @param pausedNodeIds the junctions that stay paused after its installation, because an operator
 *     or a crash has paused them
 * @param omittedIngestorIds those whose outputs the range has not affected, and which it could not
 *     repeat
 * @param isCancelling whether it was cancelled after it had reset the live state, and so runs only
 *     until the rebuilt state is installed
 */
public record ReplayJob(
    String id,
    String author,
    ReplayRequest request,
    State state,
    long startedNanos,
    long finishedNanos,
    boolean isExact,
    boolean hasState,
    List<String> notes,
    List<ReplayPart> parts,
    long generation,
    List<String> pausedNodeIds,
    List<WarmUpLogic> warmUpLogic,
    List<String> omittedIngestorIds,
    List<Split> splits,
    boolean isCancelling) {
  public static final String INSTALLATION_ID_PREFIX = "replay-";

  /** For each partition without the barrier of {@code revision}, the first record after it. */
  public record Split(long revision, Map<Long, Long> nextNumbers) {}

  /**
   * The warm-up evaluates the ingestor's records in {@code [fromRevision, beforeRevision)} under
   * the steps of {@code logicRevision}, from the ingest time {@code fromNanos} on. Of several that
   * contain a record, the first applies.
   */
  public record WarmUpLogic(
      String ingestorId,
      long fromRevision,
      long beforeRevision,
      long logicRevision,
      long fromNanos) {}

  /** Creates a replay that has never been resumed, and whose warm-up has the current steps. */
  public ReplayJob(
      String id,
      String author,
      ReplayRequest request,
      State state,
      long startedNanos,
      long finishedNanos,
      boolean isExact,
      boolean hasState,
      List<String> notes,
      List<ReplayPart> parts) {
    this(
        id,
        author,
        request,
        state,
        startedNanos,
        finishedNanos,
        isExact,
        hasState,
        notes,
        parts,
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        false);
  }

  /** A replay that has failed or is cancelled can run again. */
  public enum State {
    PLANNED,
    RUNNING,
    DONE,
    FAILED,
    CANCELLED
  }

  public boolean isInstalling() {
    return parts.stream().anyMatch(part -> part.phase() == ReplayPart.Phase.INSTALLING);
  }

  /** Returns whether its installation has failed and was cancelled, which is final. */
  public boolean isAbandoned() {
    return state == State.CANCELLED && isInstalling();
  }

  /** Returns the id of the change that resets the state before it is installed. */
  public String getInstallationId() {
    return INSTALLATION_ID_PREFIX + Long.toHexString(startedNanos);
  }

  /** Returns whether the runner of {@code job} may still deliver and report. */
  public boolean isRunning(Job.RunReplay job) {
    return state == State.RUNNING && job.generation() == generation;
  }

  /** Returns whether every part has passed its verification, so that each may deliver. */
  public boolean isVerified() {
    return parts.stream()
        .allMatch(part ->
            part.verification() == ReplayPart.Verification.PASSED
                || part.phase() == ReplayPart.Phase.DONE);
  }

  /** Returns whether the verification has ended it before any effect, which is final. */
  public boolean isRefused() {
    return parts.stream().anyMatch(part -> part.verification() == ReplayPart.Verification.REFUSED);
  }

  /** Returns whether it has installed its state, or delivered everything. */
  public boolean isApplied() {
    return state == State.DONE || parts.stream().anyMatch(part -> part.installedRevision() != 0);
  }

  public boolean hasNoGaps() {
    return isExact && !isRefused() && parts.stream().allMatch(part -> part.notes().isEmpty());
  }

  public ReplayJob withState(State newState, long nowNanos) {
    return new ReplayJob(
        id,
        author,
        request,
        newState,
        startedNanos == 0 ? nowNanos : startedNanos,
        newState == State.RUNNING ? 0 : nowNanos,
        isExact,
        hasState,
        notes,
        parts,
        newState == State.RUNNING && state != State.PLANNED ? generation + 1 : generation,
        pausedNodeIds,
        warmUpLogic,
        omittedIngestorIds,
        splits,
        isCancelling);
  }

  public ReplayJob withParts(long revision, List<ReplayPart> newParts) {
    return new ReplayJob(
        id,
        author,
        request.withRevision(revision),
        state,
        startedNanos,
        finishedNanos,
        isExact,
        hasState,
        notes,
        newParts,
        generation,
        pausedNodeIds,
        warmUpLogic,
        omittedIngestorIds,
        splits,
        isCancelling);
  }

  public ReplayJob withCancelling(boolean newValue) {
    return new ReplayJob(
        id,
        author,
        request,
        state,
        startedNanos,
        finishedNanos,
        isExact,
        hasState,
        notes,
        parts,
        generation,
        pausedNodeIds,
        warmUpLogic,
        omittedIngestorIds,
        splits,
        newValue);
  }

  public ReplayJob withPausedNodeIds(List<String> nodeIds) {
    return new ReplayJob(
        id,
        author,
        request,
        state,
        startedNanos,
        finishedNanos,
        isExact,
        hasState,
        notes,
        parts,
        generation,
        nodeIds,
        warmUpLogic,
        omittedIngestorIds,
        splits,
        isCancelling);
  }
}
