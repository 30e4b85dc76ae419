package dev.penstock.operator;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.state.StateStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A junction's compiled steps and routes. Immutable. */
public interface Junction {
  Schema getOutputSchema();

  /** Returns the output names. They exclude each other, and index 0 is {@code default}. */
  List<String> getRouteNames();

  /** Returns whether a step keeps state, so that the junction owns a log. */
  boolean isStateful();

  /** Returns the name and layout of each kind of state, which a change must keep or reset. */
  Map<String, String> getStateLayouts();

  /** Returns the names of the {@link StateStore} tables that this junction uses under stateId. */
  Set<String> getStateTableNames(long stateId);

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
   * Runs the steps and routes, and adds the windows of one sweep to the outputs of the last record.
   * {@code state} is null exactly if the junction is stateless.
   */
  Output process(Records input, @Nullable StateContext state);

  /** As {@link #process}, for a caller that runs each sweep with {@link #emitIdleWindows}. */
  Output processWithoutSweep(Records input, StateContext state);

  /**
   * Emits and removes up to {@code maxRowCount} open windows of this junction's logic whose epoch
   * is below {@code state.epoch()}, marked partial, and runs the later steps on them. It skips the
   * keys whose windows hold only the records of another partition. Returns null when none is left.
   * Every output has origin row 0 and an id suffix that starts with {@code suffixPrefix}.
   */
  @Nullable Output flushWindows(FlushRequest request, StateContext state, int maxRowCount);

  /** As above, at a barrier after which the destinations continue. */
  default @Nullable Output flushWindows(
      Origin origin, String suffixPrefix, StateContext state, int maxRowCount) {
    return flushWindows(
        new FlushRequest(origin, suffixPrefix, false, Set.of(), Set.of()), state, maxRowCount);
  }

  /**
   * The flush at one partition's barrier.
   *
   * @param endsOrder whether no destination continues, so that a sort may accept older records
   *     again
   * @param unaffectedPartitionIds the partitions outside the scope, whose windows may stay open
   * @param continuingPartitionIds the partitions that emit the split windows of their own keys
   *     later
   */
  record FlushRequest(
      Origin origin,
      String suffixPrefix,
      boolean endsOrder,
      Set<Long> unaffectedPartitionIds,
      Set<Long> continuingPartitionIds) {}

  /**
   * Returns the shortest ingest time after which state expires or a window is idle, or {@link
   * Long#MAX_VALUE}.
   */
  long getTimeoutNanos();

  /** Returns whether a step is a {@code window} or a {@code sort}. */
  boolean hasWindow();

  boolean hasOpenWindows(StateContext state);

  /**
   * Returns whether an expression runs in the interpreter or matches a regular expression. Its cost
   * then has no small static bound.
   */
  boolean isInterpreted();

  /**
   * Advances ingest time without a record, and runs one step of the sweep for windows that are due
   * or idle. Returns the output for at most {@code maxKeyCount} keys, or null if it found none.
   */
  @Nullable Output emitIdleWindows(SweepRequest request, StateContext state, int maxKeyCount);

  /**
   * One step of a sweep, at the ingest time of {@code origin}.
   *
   * @param originRow the row that the ids derive from, with {@code suffixPrefix}
   * @param rowCount the step examines keys in proportion to a batch of this size
   * @param hasInput whether the junction has records at this ingest time
   */
  record SweepRequest(
      Origin origin, int originRow, String suffixPrefix, int rowCount, boolean hasInput) {
    /**
     * Returns the request for the batch {@code input}, with ids that derive from its {@code row}.
     */
    public static SweepRequest fromInput(Records input, int row, int rowCount) {
      return new SweepRequest(
          input.origin(),
          input.originRows()[row],
          input.suffixes() == null ? "" : input.suffixes().getString(row),
          rowCount,
          true);
    }

    /** Returns a request that gives the same ids relative to {@code earlier}. */
    public SweepRequest withOrigin(Origin earlier) {
      int shift = (int) (origin.firstRecordNumber() - earlier.firstRecordNumber());
      return new SweepRequest(earlier, originRow + shift, suffixPrefix, rowCount, hasInput);
    }
  }

  /**
   * The content of a junction's open windows.
   *
   * @param logicHash see {@link StateLineage.WindowEncoding}
   * @param recordFields the fields that a window keeps of its first record
   */
  record WindowFormat(long logicHash, List<Field> recordFields, List<Field> aggregateFields) {}

  /**
   * Where a stateful junction keeps state.
   *
   * @param stateId changes only with {@code resetState}; state under another id is not visible
   * @param epoch records of different epochs never share a window
   * @param oldestPendingNanos a lower bound on the ingest time of the inputs that are still to
   *     come; 0 suspends eviction
   * @param partitionEpochs returns the epoch of a partition's next records, or {@link
   *     #ENDED_EPOCH}; null if all partitions pass a barrier together
   * @param inputPartitionIds the partitions from which further entries will come
   * @param otherIngestorsNanos the ingest time up to which the partitions of all other ingestors
   *     are processed; {@link Long#MAX_VALUE} if the junction has no other ingestor
   * @param separatesLargeFields whether every replica can read windows whose records are in another
   *     table
   */
  record StateContext(
      StateStore store,
      long stateId,
      long epoch,
      long oldestPendingNanos,
      @Nullable LongUnaryOperator partitionEpochs,
      Set<Long> inputPartitionIds,
      long otherIngestorsNanos,
      boolean separatesLargeFields) {
    /** The epoch of a partition whose flow through the junction has ended. */
    public static final long ENDED_EPOCH = -1;

    /** Creates the context of a junction that has no lagging input. */
    public StateContext(StateStore store, long stateId, long epoch) {
      this(store, stateId, epoch, Long.MAX_VALUE, null, Set.of(), Long.MAX_VALUE, true);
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
