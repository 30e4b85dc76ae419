package dev.penstock.control.api;

import dev.penstock.graph.NodeProblem;
import dev.penstock.graph.PlanSummary;
import dev.penstock.slice.Report;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change and its progress. Times are epoch nanoseconds, and 0 until the event has happened.
 *
 * @param revision the revision that the change created; until then, the one it was planned against
 * @param plan the diff, the scope and the plan hash; null if the change has no valid plan
 * @param refusal set exactly in state {@code REFUSED}
 * @param gateTimes kept for recent revisions only, and for a bounded number of gates
 * @param maxPauseNanos the longest time that one of its gates was closed after draining
 * @param redirectsAlias whether it gave a sink another host or scheme and redirected the backlog
 * @param repairs those under this revision, oldest first; null if they are unknown, as for a change
 *     of release 0.4.0 or an earlier one
 * @param expiredHistory set in the oldest change, once earlier ones have left the history
 */
public record ChangeView(
    String id,
    State state,
    long revision,
    String author,
    String message,
    @Nullable PlanSummary plan,
    @Nullable Refusal refusal,
    long submittedNanos,
    long committedNanos,
    long activeNanos,
    List<Report.GatePassed> gateTimes,
    long maxPauseNanos,
    boolean redirectsAlias,
    @Nullable Guard guard,
    @Nullable List<RepairEvent> repairs,
    @Nullable ExpiredHistory expiredHistory) {
  /** Creates a change that no repair has followed. */
  public ChangeView(
      String id,
      State state,
      long revision,
      String author,
      String message,
      @Nullable PlanSummary plan,
      @Nullable Refusal refusal,
      long submittedNanos,
      long committedNanos,
      long activeNanos,
      List<Report.GatePassed> gateTimes,
      long maxPauseNanos,
      boolean redirectsAlias,
      @Nullable Guard guard) {
    this(
        id,
        state,
        revision,
        author,
        message,
        plan,
        refusal,
        submittedNanos,
        committedNanos,
        activeNanos,
        gateTimes,
        maxPauseNanos,
        redirectsAlias,
        guard,
        List.of(),
        null);
  }

  /** The states, in the order in which a change passes them. */
  public enum State {
    PLANNED,
    PREPARING,
    REFUSED,
    COMMITTED,
    ACTIVE,
    RETIRED
  }

  /**
   * Why a change was refused.
   *
   * @param code {@code INVALID}, or {@code CONFLICT} for a stale base revision or plan hash
   */
  public record Refusal(ControlException.Code code, String detail, List<NodeProblem> problems) {}

  /** Returns this change at a later stage. */
  public ChangeView withProgress(
      State newState,
      long newActiveNanos,
      List<Report.GatePassed> newGateTimes,
      long newMaxPauseNanos) {
    return new ChangeView(
        id,
        newState,
        revision,
        author,
        message,
        plan,
        refusal,
        submittedNanos,
        committedNanos,
        newActiveNanos,
        newGateTimes,
        newMaxPauseNanos,
        redirectsAlias,
        guard,
        repairs,
        expiredHistory);
  }

  public ChangeView withGuard(Guard newGuard) {
    return withOutcomes(newGuard, repairs, expiredHistory);
  }

  public ChangeView withRepairs(@Nullable List<RepairEvent> newRepairs) {
    return withOutcomes(guard, newRepairs, expiredHistory);
  }

  public ChangeView withExpiredHistory(ExpiredHistory history) {
    return withOutcomes(guard, repairs, history);
  }

  private ChangeView withOutcomes(
      @Nullable Guard newGuard,
      @Nullable List<RepairEvent> newRepairs,
      @Nullable ExpiredHistory newHistory) {
    return new ChangeView(
        id,
        state,
        revision,
        author,
        message,
        plan,
        refusal,
        submittedNanos,
        committedNanos,
        activeNanos,
        gateTimes,
        maxPauseNanos,
        redirectsAlias,
        newGuard,
        newRepairs,
        newHistory);
  }
}
