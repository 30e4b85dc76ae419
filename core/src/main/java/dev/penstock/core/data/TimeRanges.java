package dev.penstock.core.data;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * A superset of some event times, of bounded size. Immutable.
 *
 * @param ranges disjoint and ascending
 */
public record TimeRanges(List<Range> ranges) {
  public static final TimeRanges NONE = new TimeRanges(List.of());
  public static final TimeRanges ALL = of(Long.MIN_VALUE, Long.MAX_VALUE);

  private static final int MAX_RANGE_COUNT = 8;

  /** Both bounds are inclusive. */
  public record Range(long firstNanos, long lastNanos) {}

  public static TimeRanges of(long firstNanos, long lastNanos) {
    return new TimeRanges(List.of(new Range(firstNanos, lastNanos)));
  }

  /** Returns the union of {@code ranges}. Only its widest gaps remain if it has too many. */
  public static TimeRanges fromRanges(List<Range> ranges) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.sort(Comparator.comparingLong(Range::firstNanos));
    List<Range> merged = new ArrayList<>();
    for (Range range : sorted) {
      if (merged.isEmpty() || range.firstNanos > merged.getLast().lastNanos) {
        merged.add(range);
      } else {
        Range last = merged.removeLast();
        merged.add(new Range(last.firstNanos, Math.max(last.lastNanos, range.lastNanos)));
      }
    }
    return new TimeRanges(merged.size() <= MAX_RANGE_COUNT ? merged : closeNarrowGaps(merged));
  }

  private static List<Range> closeNarrowGaps(List<Range> ranges) {
    Comparator<Integer> byGapWidth =
        Comparator.comparingDouble(
            index -> (double) ranges.get(index).firstNanos - ranges.get(index - 1).lastNanos);
    List<Integer> endIndexes =
        new ArrayList<>(
            IntStream.range(1, ranges.size())
                .boxed()
                .sorted(byGapWidth.reversed())
                .limit(MAX_RANGE_COUNT - 1)
                .toList());
    endIndexes.add(ranges.size());
    endIndexes.sort(null);
    List<Range> result = new ArrayList<>(MAX_RANGE_COUNT);
    int startIndex = 0;
    for (int endIndex : endIndexes) {
      result.add(new Range(ranges.get(startIndex).firstNanos, ranges.get(endIndex - 1).lastNanos));
      startIndex = endIndex;
    }
    return result;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public TimeRanges addAll(TimeRanges other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    List<Range> all = new ArrayList<>(ranges);
    all.addAll(other.ranges);
    return fromRanges(all);
  }

  /** Returns the intersection. */
  public TimeRanges retainAll(TimeRanges other) {
    List<Range> common = new ArrayList<>();
    for (Range range : ranges) {
      for (Range otherRange : other.ranges) {
        long firstNanos = Math.max(range.firstNanos, otherRange.firstNanos);
        long lastNanos = Math.min(range.lastNanos, otherRange.lastNanos);
        if (firstNanos <= lastNanos) {
          common.add(new Range(firstNanos, lastNanos));
        }
      }
    }
    return fromRanges(common);
  }

  /** Replaces the bounds of each range. */
  public TimeRanges mapBounds(LongUnaryOperator mapFirst, LongUnaryOperator mapLast) {
    return fromRanges(
        ranges.stream()
            .map(range ->
                new Range(
                    mapFirst.applyAsLong(range.firstNanos), mapLast.applyAsLong(range.lastNanos)))
            .toList());
  }

  /** Returns whether it has a time in {@code [startNanos, endNanos)}. */
  public boolean overlaps(long startNanos, long endNanos) {
    for (int i = 0; i < ranges.size(); i++) {
      if (ranges.get(i).firstNanos < endNanos && ranges.get(i).lastNanos >= startNanos) {
        return true;
      }
    }
    return false;
  }
}
