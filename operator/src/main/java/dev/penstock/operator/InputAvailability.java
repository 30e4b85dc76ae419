package dev.penstock.operator;

import java.util.function.LongPredicate;

/**
 * What is known of the ingestor of an entry, in the ingest time of the entry's partition. All its
 * partitions accepted requests from {@code fromNanos} to {@code untilNanos}, which can be an empty
 * period. With a single partition, that period is unbounded, since the entries show the outages.
 *
 * @param connectedNanos when the entry's partition was connected
 * @param hasPartition tests whether a partition belongs to the ingestor
 */
public record InputAvailability(
    long connectedNanos, LongPredicate hasPartition, long fromNanos, long untilNanos) {
  public static final InputAvailability NONE =
      new InputAvailability(0, _ -> false, 0, Long.MAX_VALUE);
}
