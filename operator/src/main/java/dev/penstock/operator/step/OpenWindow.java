package dev.penstock.operator.step;

import dev.penstock.operator.state.ByteReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A window of one key while a batch is processed. */
final class OpenWindow {
  final long logicHash;
  long epoch;
  final long startNanos;
  final long endNanos;
  boolean partial;
  long recordCount;

  /** The partition of all its records; 0 if there are several, or if that is unknown. */
  long partitionId;

  /** Whether a sort releases this record after a newer one of its key. Not stored. */
  boolean isOutOfOrder;

  /** The {@link SourceSuffix} of a window that is being emitted. Not stored. */
  String sourceSuffix = "";

  /** The ingest time from which a {@link WindowCloser} may complete the window, or 0. */
  long dueNanos;

  /**
   * The fields of the first record. With a {@link #fieldsReference}, empty until they are loaded.
   */
  byte[] encodedFields = {};

  LargeFields.@Nullable Reference fieldsReference;

  /** Only the logic that opened the window can decode its aggregates. */
  byte[] encodedAggregates = {};

  /** The decoded aggregates, which replace {@link #encodedAggregates} once they are needed. */
  Aggregate.Accumulator @Nullable [] accumulators;

  OpenWindow(long logicHash, long epoch, long startNanos, long endNanos) {
    this.logicHash = logicHash;
    this.epoch = epoch;
    this.startNanos = startNanos;
    this.endNanos = endNanos;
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
