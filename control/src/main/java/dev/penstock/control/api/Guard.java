package dev.penstock.control.api;

import dev.penstock.core.Durations;
import java.util.List;
import java.util.Map;

/**
 * The guard of one change.
 *
 * @param duration how long it watches after the activation, such as {@code 10m}
 * @param maxOutputDrop the share of its outputs that an emitter may lose
 * @param scopes those of the change's author, which also limit the revert
 * @param reason empty while it watches
 * @param revertRevision 0 unless the state is {@code REVERTED}
 * @param baselines by an emitter's node key, its sink's answers before the change. They are stored
 *     because a task's counters end with its generation. Empty once the guard has ended
 */
public record Guard(
    String duration,
    double maxOutputDrop,
    List<String> scopes,
    State state,
    String reason,
    long revertRevision,
    Counts counts,
    Map<Long, SinkCounts> baselines) {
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

  /** The records that a sink has answered, and how many of those it has rejected. */
  public record SinkCounts(long recordCount, long rejectedCount) {
    public static final SinkCounts NONE = new SinkCounts(0, 0);

    public SinkCounts add(SinkCounts other) {
      return new SinkCounts(recordCount + other.recordCount, rejectedCount + other.rejectedCount);
    }

    public SinkCounts subtract(SinkCounts other) {
      return new SinkCounts(recordCount - other.recordCount, rejectedCount - other.rejectedCount);
    }
  }

  public static Guard createWatching(String duration, double maxOutputDrop, List<String> scopes) {
    return new Guard(duration, maxOutputDrop, scopes, State.WATCHING, "", 0, Counts.NONE, Map.of());
  }

  public long getDurationNanos() {
    return Durations.parseNanos(duration).orElseThrow();
  }

  public Guard withCounts(Counts newCounts) {
    return new Guard(
        duration, maxOutputDrop, scopes, state, reason, revertRevision, newCounts, baselines);
  }

  public Guard withBaselines(Map<Long, SinkCounts> newBaselines) {
    return new Guard(
        duration, maxOutputDrop, scopes, state, reason, revertRevision, counts, newBaselines);
  }

  public Guard withOutcome(State newState, String newReason, long newRevertRevision) {
    return new Guard(
        duration, maxOutputDrop, scopes, newState, newReason, newRevertRevision, counts, Map.of());
  }
}
