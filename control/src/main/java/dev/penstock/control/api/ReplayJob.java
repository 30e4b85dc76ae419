package dev.penstock.control.api;

import java.util.List;

/**
 * A replay that the cluster runs. Times are epoch nanoseconds, and 0 until the event has happened.
 *
 * @param isExact false if the logs or the warm-up lack records that the result needs
 * @param hasState whether it passes a stateful junction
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
    List<ReplayPart> parts) {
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
    return "replay-" + Long.toHexString(startedNanos);
  }

  /** Returns the author of the installation's commands, which no token's name equals. */
  public String getInstallationAuthor() {
    return author + " (replay " + id + ")";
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
        parts);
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
        newParts);
  }
}
