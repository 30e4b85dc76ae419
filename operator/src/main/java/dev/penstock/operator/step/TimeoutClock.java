package dev.penstock.operator.step;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.penstock.operator.Junction;
import dev.penstock.operator.state.ClockSteps;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures the timeouts of a window or sort in ingest time, for one batch. The steps of clocks do
 * not count, nor for a sort the gaps of restores.
 */
final class TimeoutClock {
  private final Junction.StateContext state;
  private final ClockSteps steps;
  private final RangeSet<Long> gaps = TreeRangeSet.create();
  private final Map<Long, ImmutableRangeSet<Long>> rangesByPartitionId = new HashMap<>();

  TimeoutClock(WindowTiming timing, Junction.StateContext state, ClockSteps steps) {
    this.state = state;
    this.steps = steps;
    if (timing.isSort()) {
      state.restores().gaps().stream()
          .filter(gap -> gap.cutNanos() < gap.restoreNanos())
          .forEach(gap -> gaps.add(Range.closedOpen(gap.cutNanos(), gap.restoreNanos())));
    }
  }

  /** Returns the progress at which {@code durationNanos} have passed for a key of the partition. */
  long addDuration(long partitionId, long startNanos, long durationNanos) {
    return isContinuous()
        ? startNanos + durationNanos
        : addDuration(getRanges(partitionId), startNanos, durationNanos);
  }

  /** The inverse of {@link #addDuration}. */
  long subtractDuration(long partitionId, long endNanos, long durationNanos) {
    long startNanos = endNanos - durationNanos;
    for (Range<Long> range : getRanges(partitionId).asDescendingSetOfRanges()) {
      if (startNanos < range.upperEndpoint()) {
        startNanos -=
            Math.max(0, Math.min(endNanos, range.upperEndpoint()) - range.lowerEndpoint());
      }
    }
    return startNanos;
  }

  /**
   * Returns whether the partition's own clock shows that the duration has passed, although that of
   * another input is behind.
   */
  boolean hasPassedAhead(long partitionId, long startNanos, long durationNanos) {
    long confirmedNanos = state.clockSkew().getConfirmedNanos(partitionId);
    if (confirmedNanos == 0 || confirmedNanos < startNanos + durationNanos) {
      return false;
    }
    RangeSet<Long> ranges = steps.selectRanges(id -> id == partitionId, _ -> false);
    ranges.addAll(gaps);
    return confirmedNanos >= addDuration(ranges, startNanos, durationNanos);
  }

  private boolean isContinuous() {
    return steps.isEmpty() && gaps.isEmpty();
  }

  /** With one ingestor, a key has the clock of its partition, and before that of an ended one. */
  private RangeSet<Long> getRanges(long partitionId) {
    boolean hasOwnClock = state.otherIngestorsNanos() == Long.MAX_VALUE;
    return rangesByPartitionId.computeIfAbsent(
        partitionId,
        _ ->
            ImmutableRangeSet.copyOf(gaps)
                .union(
                    steps.selectRanges(
                        id -> hasOwnClock && id == partitionId,
                        id -> !hasOwnClock || !state.inputPartitionIds().contains(id))));
  }

  private static long addDuration(RangeSet<Long> ranges, long startNanos, long durationNanos) {
    long endNanos = startNanos + durationNanos;
    for (Range<Long> range : ranges.asRanges()) {
      if (endNanos > range.lowerEndpoint()) {
        endNanos +=
            Math.max(0, range.upperEndpoint() - Math.max(startNanos, range.lowerEndpoint()));
      }
    }
    return endNanos;
  }
}
