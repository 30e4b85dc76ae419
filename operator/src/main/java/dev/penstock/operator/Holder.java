package dev.penstock.operator;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.operator.Junction.Output;
import dev.penstock.operator.Junction.StateContext;
import dev.penstock.operator.state.ClockSteps;
import dev.penstock.operator.state.SourceChange;
import dev.penstock.operator.state.SourceHistory;
import dev.penstock.operator.state.StateStore;
import dev.penstock.operator.state.StreamHistory;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A junction with a {@code window} or {@code sort}, as the start of a stream. Immutable. Every call
 * needs exclusive use of the store.
 *
 * <p>A window leaves under the stream's current revision. A sorted record leaves under the revision
 * of its arrival, and an <i>old part</i>, which is a window that a barrier has split, under the
 * revision before that barrier. Both pass the later steps and routes of that revision. A row that
 * an input has held across such a barrier counts as having arrived before it.
 */
public interface Holder {
  /** Unless an input lags, a row leaves at most about this long after it is due. */
  long MAX_EMISSION_DELAY_NANOS = 2_000_000_000L;

  long DEFAULT_MAX_CLOCK_SKEW_NANOS = 600_000_000_000L;

  /**
   * Records that the barrier of {@code revision} may have moved keys to the junction from
   * elsewhere. Call it if the barrier opens, changes or closes an input flow whose stream has had
   * records. Idempotent.
   */
  static void recordInputChange(StateStore store, long revision, long ingestTimeNanos) {
    StreamHistory.read(store).addInputChange(revision, ingestTimeNanos);
  }

  /**
   * Records that any key may lack records from up to {@code ingestTimeNanos}, because they were
   * discarded or took another path.
   */
  static void recordGap(StateStore store, long ingestTimeNanos) {
    StreamHistory.read(store).addGap(ingestTimeNanos);
  }

  /** Records the steps of entries, before those are processed. Idempotent. */
  static void recordClockSteps(StateStore store, ClockSteps steps) {
    StreamHistory history = StreamHistory.read(store);
    history.setClockSteps(history.getClockSteps().addAll(steps));
  }

  /** Records what the barrier of {@code revision} does to the junction's sources. Idempotent. */
  static void recordSourceChanges(StateStore store, long revision, List<SourceChange> changes) {
    changes.forEach(change -> new SourceHistory(store).addChange(revision, change));
  }

  /**
   * Records that the input partitions {@code partitionIds} hold rows across the barrier that ends
   * {@code streamRevision} at {@code revision}. Call it before {@link #passBarrier}. Idempotent.
   */
  static void recordHeldInputs(
      StateStore store, List<Long> partitionIds, long streamRevision, long revision) {
    partitionIds.forEach(
        id -> StreamHistory.read(store).addHeldInput(id, streamRevision, revision));
  }

  /**
   * Records the lowest revision that the further rows of each input partition can have, and returns
   * whether any of {@link #recordHeldInputs} is still to come.
   */
  static boolean advanceHeldInputs(StateStore store, Map<Long, Long> revisionsByPartitionId) {
    StreamHistory history = StreamHistory.read(store);
    history.advanceHeldInputs(revisionsByPartitionId);
    return history.getOldestInputRevision() != Long.MAX_VALUE;
  }

  /** Returns whether {@link #passBarrier} has ended a revision of the store's rows. */
  static boolean hasPassedBarrier(StateStore store) {
    return StreamHistory.read(store).getFirstRevision() != 0;
  }

  /** Runs the steps and routes. The old parts of a key precede its other outputs. */
  Emission processRecords(Records input, StateContext state);

  /**
   * Advances ingest time without a record, and runs one step of the sweep for windows that are due
   * or idle. Returns the outputs of at most {@code maxKeyCount} keys.
   */
  Emission emitDue(SweepRequest request, StateContext state, int maxKeyCount);

  /** Emits up to {@code maxRowCount} old parts. Returns null if none was left. */
  @Nullable Emission emitOldParts(StateContext state, long nowNanos, int maxRowCount);

  /**
   * Emits up to {@code maxRowCount} windows or held records. Returns null if none was left.
   *
   * @param passesOlderRecords whether a sort then releases at once, instead of sorting, each record
   *     that is older than a drained one of its key
   */
  @Nullable Emission drain(
      StateContext state, long nowNanos, int maxRowCount, boolean passesOlderRecords);

  /**
   * Ends {@code state.streamRevision()} at the barrier of {@code revision}, without visiting a key.
   * Call it on the version of the junction from before the barrier. Idempotent.
   *
   * @param splits whether the open windows become old parts; ignored by a sort
   */
  void passBarrier(StateContext state, long revision, boolean splits);

  /** Returns the lowest revision that a later output can have. */
  long getOldestHeldRevision(StateContext state);

  /** Returns the current value of {@link Emission#heldTimes}. */
  UnaryOperator<HeldTimes> getHeldTimes(StateContext state);

  /** Returns whether a window is open or a record is held. */
  boolean holdsRecords(StateContext state);

  /**
   * One step of a sweep, at the ingest time of {@code inputOrigin}.
   *
   * @param rowCount the step examines keys in proportion to a batch of this size
   * @param hasInput whether the junction has records at this ingest time
   */
  record SweepRequest(Origin inputOrigin, int rowCount, boolean hasInput) {}

  /**
   * The result of one call.
   *
   * @param runs in stream order. Each has one revision and at least one row, numbered from 0
   * @param reorderedCount the records that a sort has passed on after a newer one of their key
   * @param oldestHeldRevision the lowest revision that an output after all runs can have
   * @param heldTimes computes those of the runs from those of the junction's inputs, on any thread.
   *     Null unless a {@link Holder} has made the call
   */
  record Emission(
      List<Output> runs,
      List<RecordFailure> failures,
      int reorderedCount,
      long oldestHeldRevision,
      @Nullable UnaryOperator<HeldTimes> heldTimes) {
    /** Creates the result of a call that no {@link Holder} has made. */
    public Emission(List<Output> runs, List<RecordFailure> failures) {
      this(runs, failures, 0, 0, null);
    }

    public int getRowCount() {
      return runs.stream().mapToInt(run -> run.records().getRowCount()).sum();
    }

    /** Returns the lowest revision that an output after the run {@code runIndex} can have. */
    public long getOldestHeldRevision(int runIndex) {
      return runs.stream()
          .skip(runIndex + 1L)
          .mapToLong(run -> run.records().origin().revision())
          .reduce(oldestHeldRevision, Math::min);
    }
  }
}
