package dev.penstock.operator;

import java.util.Collections;
import java.util.Map;

/**
 * Relates the times of a junction's partitions while their clocks differ. The progress of all
 * inputs has the slowest clock, so a time of any other would wait for that difference.
 *
 * @param nextCutNanos once the progress has reached this, every record is read that was stored
 *     before the current entry or an earlier one was processed
 * @param confirmedNanosByPartitionId each partition's time by its own clock, of which that is true
 *     already
 */
public record ClockSkew(long nextCutNanos, Map<Long, Long> confirmedNanosByPartitionId) {
  public static final ClockSkew NONE = new ClockSkew(Long.MAX_VALUE, Map.of());

  public long getLatestConfirmedNanos() {
    return confirmedNanosByPartitionId.isEmpty()
        ? 0
        : Collections.max(confirmedNanosByPartitionId.values());
  }

  public long getConfirmedNanos(long partitionId) {
    return confirmedNanosByPartitionId.getOrDefault(partitionId, 0L);
  }
}
