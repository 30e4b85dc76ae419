package dev.penstock.operator;

import java.util.List;
import java.util.function.LongPredicate;

/**
 * What the partition of an entry has recorded of its whole ingestor, in its own ingest time.
 *
 * @param connectedNanos when the entry's partition was connected
 * @param hasPartition tests whether a partition belongs to the ingestor
 * @param outages the periods up to {@code untilNanos} in which a partition accepted no request
 * @param untilNanos {@link Long#MAX_VALUE} if the gaps between the entries show all outages
 */
public record InputAvailability(
    long connectedNanos, LongPredicate hasPartition, List<Outage> outages, long untilNanos) {
  public static final InputAvailability NONE =
      new InputAvailability(0, _ -> false, List.of(), Long.MAX_VALUE);
}
