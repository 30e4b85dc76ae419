package dev.penstock.control.api;

import dev.penstock.core.Durations;
import java.util.List;

/**
 * The guard of one change.
 *
 * @param duration how long it watches after the activation, such as {@code 10m}
 * @param maxOutputDrop the share of its outputs that an emitter may lose
 * @param scopes those of the change's author, which also limit the revert
 * @param reason empty while it watches
 * @param revertRevision 0 unless the state is {@code REVERTED}
 */
public record Guard(
    String duration,
    double maxOutputDrop,
    List<String> scopes,
    State state,
    String reason,
    long revertRevision,
    Counts counts) {
  /** The author of every revert. */
  public static final String AUTHOR = "guard";

  /** Every state but {@code WATCHING} is final. */
  public enum State {
    WATCHING,
    PASSED,
    REVERTED,
    /** It could not compare the records, or could not revert the change. */
    FAILED
  }

  /** What it has compared. {@code emitters} has those with the largest drop. */
  public record Counts(long recordCount, List<OutputCounts> emitters) {
    public static final Counts NONE = new Counts(0, List.of());
  }

  /** A node's outputs for the same records, without and with the change. */
  public record OutputCounts(String nodeId, long expectedCount, long actualCount) {
    public double getDrop() {
      return expectedCount == 0 ? 0 : (double) (expectedCount - actualCount) / expectedCount;
    }
  }

  public static Guard createWatching(String duration, double maxOutputDrop, List<String> scopes) {
    return new Guard(duration, maxOutputDrop, scopes, State.WATCHING, "", 0, Counts.NONE);
  }

  public long getDurationNanos() {
    return Durations.parseNanos(duration).orElseThrow();
  }

  public Guard withCounts(Counts newCounts) {
    return new Guard(duration, maxOutputDrop, scopes, state, reason, revertRevision, newCounts);
  }

  public Guard withOutcome(State newState, String newReason, long newRevertRevision) {
    return new Guard(
        duration, maxOutputDrop, scopes, newState, newReason, newRevertRevision, counts);
  }
}
