package dev.penstock.control.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a replay that one server reads, and how far it has come.
 *
 * @param next the ranges to read. Without state, only what remains of them
 * @param deliveredCount with state, the number of entries and changes passed whose outputs the sink
 *     has acknowledged
 * @param installedRevision the revision from which the rebuilt state is in use, or 0
 * @param error why the part has failed
 * @param verification null in a part that release 0.4.0 has stored
 */
public record ReplayPart(
    String server,
    Phase phase,
    String next,
    long deliveredCount,
    Counts counts,
    List<String> notes,
    long installedRevision,
    @Nullable String error,
    @Nullable Verification verification) {
  /** Creates a part whose verification is pending. */
  public ReplayPart(
      String server,
      Phase phase,
      String next,
      long deliveredCount,
      Counts counts,
      List<String> notes,
      long installedRevision,
      @Nullable String error) {
    this(
        server,
        phase,
        next,
        deliveredCount,
        counts,
        notes,
        installedRevision,
        error,
        Verification.PENDING);
  }

  /** The result of the pass through state that precedes every effect of a replay. */
  public enum Verification {
    PENDING,
    /** It is exact, or has {@code allowPartial}. */
    PASSED,
    REFUSED
  }

  /**
   * A restart can return to {@code WARMING_UP}, but not from {@code INSTALLING}. The end of an
   * installation does.
   */
  public enum Phase {
    WARMING_UP,
    REPLAYING,
    INSTALLING,
    DONE
  }

  /** A record on which a node has failed. */
  public record FailureSample(String id, String nodeId, String error) {}

  /**
   * The progress of a part.
   *
   * @param warmUpCount the records outside the range, which are read only for state
   * @param surplusCount the outputs that the range had in the live graph, and lacks in the replay
   * @param surplusIds the ids of a few of those, or of their records
   */
  public record Counts(
      long recordCount,
      long warmUpCount,
      long remainingCount,
      long outputCount,
      long failureCount,
      List<FailureSample> samples,
      long surplusCount,
      List<String> surplusIds) {
    public static final int MAX_SAMPLE_COUNT = 5;
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0, List.of(), 0, List.of());

    public Counts addCounts(Counts other) {
      return new Counts(
          recordCount + other.recordCount,
          warmUpCount + other.warmUpCount,
          remainingCount + other.remainingCount,
          outputCount + other.outputCount,
          failureCount + other.failureCount,
          Stream.concat(samples.stream(), other.samples.stream()).limit(MAX_SAMPLE_COUNT).toList(),
          surplusCount + other.surplusCount,
          Stream.concat(surplusIds.stream(), other.surplusIds.stream())
              .limit(MAX_SAMPLE_COUNT)
              .toList());
    }

    public Counts withRecords(long newRecordCount, long newWarmUpCount, long newRemainingCount) {
      return new Counts(
          newRecordCount,
          newWarmUpCount,
          newRemainingCount,
          outputCount,
          failureCount,
          samples,
          surplusCount,
          surplusIds);
    }
  }

  public ReplayPart withServer(String newServer) {
    return new ReplayPart(
        newServer,
        phase,
        next,
        deliveredCount,
        counts,
        notes,
        installedRevision,
        error,
        verification);
  }

  public ReplayPart withError(@Nullable String newError) {
    return new ReplayPart(
        server,
        phase,
        next,
        deliveredCount,
        counts,
        notes,
        installedRevision,
        newError,
        verification);
  }

  public ReplayPart withPhase(Phase newPhase) {
    return new ReplayPart(
        server,
        newPhase,
        next,
        deliveredCount,
        counts,
        notes,
        installedRevision,
        error,
        verification);
  }

  public ReplayPart withVerification(Verification result) {
    return new ReplayPart(
        server, phase, next, deliveredCount, counts, notes, installedRevision, error, result);
  }
}
