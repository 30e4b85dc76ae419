package dev.penstock.operator.step;

import dev.penstock.core.data.Provenance;
import dev.penstock.core.data.Records;
import dev.penstock.operator.expression.AllocationBudget;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import dev.penstock.operator.state.StreamHistory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window of one key, or a record that a sort holds, while a batch is processed. */
final class OpenWindow {
  private static final byte[] NO_BYTES = {};

  final long logicHash;

  /** The revision of the junction's stream when the first record arrived. */
  long streamRevision;

  // Only the bounds of a session change.
  long startNanos;
  long endNanos;

  /** Whether {@link #endNanos} is one nanosecond after the {@code windowEnd} of the output. */
  boolean isSession;

  boolean partial;
  long recordCount;

  /**
   * Whether it is emitted before it is complete. Unlike {@link #partial}, a later version does not
   * inherit that.
   */
  boolean isEarly;

  /** How often the window has been emitted. */
  long version;

  // The id of the first record.
  long partitionId;
  long recordNumber;
  byte[] idSuffix = NO_BYTES;

  /** The index of this window among those that contain its first record. */
  int slideIndex;

  /** The {@code _revision} of a held record; 0 if it takes that of its emission. */
  long recordRevision;

  /** The ingest time at which a held record arrived. */
  long arrivalNanos;

  /** Whether a held record is a partial window of an earlier step. */
  boolean isPartialRecord;

  /** Whether it is one of the {@link ReleasedRecords}. */
  boolean isReleased;

  /** Whether a held or released record follows a newer one of its key. */
  boolean isReordered;

  /** See {@link Provenance.Row#laggingInputNanos}. Stored only if {@link #isReleased}. */
  long laggingInputNanos = Provenance.NO_PROGRESS;

  /** The ingest time from which a {@link WindowCloser} may complete the window, or 0. */
  long dueNanos;

  /** The fields of the first record. Empty with a {@link #fieldsReference}. */
  byte[] encodedFields = NO_BYTES;

  LargeFields.@Nullable Reference fieldsReference;

  /** Not null if this stands for several records, which are its fields. */
  RecordPages.@Nullable Summary page;

  /** Only the logic that opened the window can decode its aggregates. */
  byte[] encodedAggregates = NO_BYTES;

  /** The decoded aggregates, which replace {@link #encodedAggregates} once they are needed. */
  Aggregate.Accumulator @Nullable [] accumulators;

  OpenWindow(long logicHash, long streamRevision, long startNanos, long endNanos) {
    this.logicHash = logicHash;
    this.streamRevision = streamRevision;
    this.startNanos = startNanos;
    this.endNanos = endNanos;
  }

  /** Takes the id of {@code row}. */
  void setId(Records input, int row, Attempt attempt) {
    partitionId = input.getPartitionId(row);
    recordNumber = attempt.getRecordNumber(input, row);
    idSuffix =
        input.suffixes() == null ? NO_BYTES : input.getSuffix(row).getBytes(StandardCharsets.UTF_8);
    AllocationBudget.chargeBytes(idSuffix.length);
  }

  /** Returns the range whose logic emits this window, or null if that is the current logic. */
  StreamHistory.@Nullable ClosedRange findClosedRange(StreamHistory history) {
    StreamHistory.ClosedRange range = history.findRange(streamRevision);
    return range != null && range.logicHash() == logicHash ? range : null;
  }

  /** Replaces the content of {@code output} with the stored form of the aggregates. */
  void encodeAggregates(List<Aggregate> aggregates, ByteWriter output) {
    output.clear();
    if (accumulators == null) {
      output.writeBytes(encodedAggregates, 0, encodedAggregates.length);
      return;
    }
    for (int i = 0; i < accumulators.length; i++) {
      aggregates.get(i).writeAccumulator(accumulators[i], output);
    }
  }

  /** Returns the number of windows or records that this stands for. */
  int getElementCount() {
    return page == null ? 1 : page.recordCount();
  }

  int getFieldBytes() {
    return fieldsReference == null ? encodedFields.length : fieldsReference.sizeBytes();
  }

  boolean hasEmptyAggregate(List<Aggregate> aggregates) {
    return Arrays.stream(decodeAccumulators(aggregates)).anyMatch(Aggregate.Accumulator::isEmpty);
  }

  Aggregate.Accumulator[] decodeAccumulators(List<Aggregate> aggregates) {
    if (accumulators == null) {
      ByteReader input = new ByteReader(encodedAggregates, 0);
      accumulators = new Aggregate.Accumulator[aggregates.size()];
      for (int i = 0; i < accumulators.length; i++) {
        accumulators[i] =
            encodedAggregates.length == 0
                ? new Aggregate.Accumulator()
                : aggregates.get(i).readAccumulator(input);
      }
    }
    return accumulators;
  }
}
