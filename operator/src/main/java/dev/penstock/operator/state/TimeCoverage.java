package dev.penstock.operator.state;

import com.google.common.math.LongMath;
import dev.penstock.core.data.TimeRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongCounterMap;

/**
 * A multiset of ranges of event time, in units of {@link OpenWindowCounts#TIME_UNIT_NANOS}. Each
 * operation takes amortized logarithmic time.
 */
final class TimeCoverage {
  /** The union is computed again after one change for this many bounds. */
  private static final int BOUNDS_PER_CHANGE = 4;

  /** Without changes, the union becomes exact after one read for this many bounds. */
  private static final int BOUNDS_PER_IDLE_READ = 16_384;

  private static final int MIN_COMPACTED_CAPACITY = 1024;

  /** For each unit, the number of ranges that contain it, minus that for the previous unit. */
  private final Long2LongCounterMap differences = new Long2LongCounterMap(0);

  private TimeRanges union = TimeRanges.NONE;

  // What has changed since the union was computed.
  private long coveredBoundCount;
  private long firstAddedUnit = Long.MAX_VALUE;
  private long lastAddedUnit = Long.MIN_VALUE;

  /** Adds {@code count} copies of a range with inclusive bounds, or removes {@code -count}. */
  void addRange(long firstUnit, long lastUnit, long count) {
    differences.addAndGet(firstUnit, count);
    differences.addAndGet(lastUnit + 1, -count);
    coveredBoundCount += BOUNDS_PER_CHANGE;
    if (count > 0) {
      firstAddedUnit = Math.min(firstAddedUnit, firstUnit);
      lastAddedUnit = Math.max(lastAddedUnit, lastUnit);
    }
  }

  /** Returns a superset of the union. It can include removed ranges while there are many. */
  TimeRanges getUnion(boolean isIdle) {
    if (coveredBoundCount == 0) {
      return union;
    }
    coveredBoundCount += isIdle ? BOUNDS_PER_IDLE_READ : BOUNDS_PER_CHANGE;
    if (coveredBoundCount >= differences.size()) {
      union = computeUnion();
      coveredBoundCount = 0;
    } else if (firstAddedUnit <= lastAddedUnit) {
      union = union.addAll(new TimeRanges(List.of(createRange(firstAddedUnit, lastAddedUnit + 1))));
    }
    firstAddedUnit = Long.MAX_VALUE;
    lastAddedUnit = Long.MIN_VALUE;
    return union;
  }

  private TimeRanges computeUnion() {
    if (differences.capacity() > Math.max(MIN_COMPACTED_CAPACITY, 8L * differences.size())) {
      differences.compact();
    }
    long[] units = new long[differences.size()];
    int[] unitCount = {0};
    differences.forEach((unit, _) -> units[unitCount[0]++] = unit);
    Arrays.sort(units);
    List<TimeRanges.Range> ranges = new ArrayList<>();
    long rangeCount = 0;
    long firstUnit = 0;
    for (long unit : units) {
      firstUnit = rangeCount == 0 ? unit : firstUnit;
      rangeCount += differences.get(unit);
      if (rangeCount == 0) {
        ranges.add(createRange(firstUnit, unit));
      }
    }
    return TimeRanges.fromRanges(ranges);
  }

  private static TimeRanges.Range createRange(long startUnit, long endUnit) {
    return new TimeRanges.Range(
        LongMath.saturatedMultiply(startUnit, OpenWindowCounts.TIME_UNIT_NANOS),
        LongMath.saturatedMultiply(endUnit, OpenWindowCounts.TIME_UNIT_NANOS) - 1);
  }
}
