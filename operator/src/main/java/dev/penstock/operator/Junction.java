package dev.penstock.operator;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.state.KeyIndex;
import dev.penstock.operator.state.StateStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A junction's compiled steps and routes. Immutable. */
public interface Junction {
  /**
   * Returns how often a junction asks its idle partitions for their time, given its {@link
   * #getTimeoutNanos}.
   */
  static long getHeartbeatIntervalNanos(long timeoutNanos) {
    return Math.clamp(timeoutNanos / 8, TimeUnit.SECONDS.toNanos(1), TimeUnit.MINUTES.toNanos(1));
  }

  Schema getOutputSchema();

  /** Returns the output names. They exclude each other, and index 0 is {@code default}. */
  List<String> getRouteNames();

  /** Returns whether a step keeps state, so that the junction owns a log. */
  boolean isStateful();

  /** Returns the name and layout of each kind of state, which a change must keep or reset. */
  Map<String, String> getStateLayouts();

  /** Returns the names of the {@link StateStore} tables that this junction uses under stateId. */
  Set<String> getStateTableNames(long stateId);

  /**
   * Returns, for each table that a {@code state} or {@code deduplicate} step reads, the function
   * from input records to their keys in it. Its result is null if the keys depend on an earlier
   * step, or the records lack a field.
   */
  Map<String, Function<Records, @Nullable KeyIndex>> getKeyReaders(long stateId);

  /** Returns what an open window holds, or null if the junction has no window. */
  @Nullable WindowFormat getWindowFormat();

  /**
   * Records that the state which has expired at {@code nowNanos} stays expired under later logic.
   * Call it at the barrier that closes the segment of {@code openRevision}.
   */
  void finalizeExpiry(StateContext state, long openRevision, long nowNanos);

  /**
   * Evicts a bounded part of the state that has expired at {@code state.oldestPendingNanos()}, and
   * returns whether it found any.
   */
  boolean evictExpired(StateContext state);

  /**
   * Runs the steps and routes. {@code state} is null exactly if the junction is stateless. With a
   * window or sort, this is only for a store that passes no barrier, as in a preview. The outputs
   * of one sweep then follow those of the last record.
   */
  Output process(Records input, @Nullable StateContext state);

  /**
   * Returns a junction that also passes the outputs of its {@code window} and {@code resample} to
   * {@code listener}.
   */
  Junction reportIntervals(Consumer<Intervals> listener);

  /**
   * Returns a junction that ends with its {@code window} or {@code sort}, which it must have. Its
   * outputs are the input of {@link #selectLaterSteps}.
   */
  Junction selectEarlierSteps();

  /** Returns a junction of the routes, and the steps behind its {@code window} or {@code sort}. */
  Junction selectLaterSteps();

  /** Returns null unless a step is a {@code window} or a {@code sort}. */
  @Nullable Holder getHolder();

  /**
   * Returns the shortest ingest time after which state expires or a window is idle, or {@link
   * Long#MAX_VALUE}.
   */
  long getTimeoutNanos();

  /** Returns whether a step is a {@code window} or a {@code sort}. */
  default boolean hasWindow() {
    return getHolder() != null;
  }

  /**
   * Returns whether an expression runs in the interpreter or matches a regular expression. Its cost
   * then has no small static bound.
   */
  boolean isInterpreted();

  /**
   * The content of a junction's open windows.
   *
   * @param logicHash see {@link StateLineage.WindowEncoding}
   * @param recordFields the fields that a window keeps of its first record
   * @param keepsOnChange whether the step has {@code onChange: keep}
   * @param hasLaterState whether a stateful step follows it in the junction
   */
  record WindowFormat(
      long logicHash,
      List<Field> recordFields,
      List<Field> aggregateFields,
      boolean keepsOnChange,
      boolean hasLaterState) {}

  /** The partitions of one node's stream, and the event times that are still to come in them. */
  record HeldInput(LongPredicate hasPartition, HeldTimes times) {}

  /**
   * Where a stateful junction keeps state.
   *
   * @param stateId changes only with {@code resetState}; state under another id is not visible
   * @param streamRevision the revision of the latest barrier in the stream of a {@link Holder}
   * @param oldestPendingNanos a lower bound on the ingest time of the inputs that are still to
   *     come; 0 suspends eviction
   * @param hasEnded tests whether a partition's flow through the junction has ended
   * @param inputPartitionIds the partitions from which further entries will come; empty if all
   *     inputs arrive in the order of ingest time
   * @param otherIngestorsNanos the ingest time up to which the partitions of all other ingestors
   *     are processed; {@link Long#MAX_VALUE} if the junction has no other ingestor
   * @param streamPartitionId the partition that a {@link Holder} emits to
   * @param lineage what has become of the partitions that a key has come from
   * @param availability {@link InputAvailability#NONE} unless the junction has a {@code silence}
   * @param heldInputs the input nodes whose rows a window or sort still holds
   * @param clockSkew {@link ClockSkew#NONE} unless the clocks of the input partitions differ
   */
  record StateContext(
      StateStore store,
      long stateId,
      long streamRevision,
      long oldestPendingNanos,
      LongPredicate hasEnded,
      Set<Long> inputPartitionIds,
      long otherIngestorsNanos,
      long streamPartitionId,
      InputLineage lineage,
      InputAvailability availability,
      RestoreContext restores,
      List<HeldInput> heldInputs,
      ClockSkew clockSkew) {
    /** Creates a context in which all inputs have one clock. */
    public StateContext(
        StateStore store,
        long stateId,
        long streamRevision,
        long oldestPendingNanos,
        LongPredicate hasEnded,
        Set<Long> inputPartitionIds,
        long otherIngestorsNanos,
        long streamPartitionId,
        InputLineage lineage,
        InputAvailability availability,
        RestoreContext restores,
        List<HeldInput> heldInputs) {
      this(
          store,
          stateId,
          streamRevision,
          oldestPendingNanos,
          hasEnded,
          inputPartitionIds,
          otherIngestorsNanos,
          streamPartitionId,
          lineage,
          availability,
          restores,
          heldInputs,
          ClockSkew.NONE);
    }

    /** Creates the context of a junction whose inputs arrive in the order of ingest time. */
    public StateContext(StateStore store, long stateId, long streamRevision) {
      this(
          store,
          stateId,
          streamRevision,
          Long.MAX_VALUE,
          _ -> false,
          Set.of(),
          Long.MAX_VALUE,
          0L,
          InputLineage.NONE,
          InputAvailability.NONE,
          RestoreContext.NONE,
          List.of());
    }
  }

  /**
   * The result for one input.
   *
   * @param routes for each row, its index in {@link #getRouteNames}; null if all are 0
   * @param failures the input records on which a step failed; they have no output
   */
  record Output(Records records, byte @Nullable [] routes, List<RecordFailure> failures) {}
}
