package dev.penstock.log.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An immutable set of offsets. Part of the disk and wire formats.
 *
 * @param ranges ascending, and none is empty or adjacent to another
 */
public record OffsetRanges(List<Range> ranges) {
  public static final OffsetRanges EMPTY = new OffsetRanges(List.of());

  private static final Comparator<Range> START_ORDER = Comparator.comparingLong(Range::start);

  /** The offsets from {@code start} and below {@code end}. */
  public record Range(long start, long end) {}

  public static OffsetRanges of(long start, long end) {
    return of(List.of(new Range(start, end)));
  }

  /** Returns the union of {@code ranges}, which may overlap or be empty. */
  public static OffsetRanges of(Collection<Range> ranges) {
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges.stream().sorted(START_ORDER).toList()) {
      if (!merged.isEmpty() && range.start <= merged.getLast().end) {
        Range last = merged.removeLast();
        merged.add(new Range(last.start, Math.max(last.end, range.end)));
      } else if (range.start < range.end) {
        merged.add(range);
      }
    }
    return new OffsetRanges(merged);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long offset) {
    return findNextAbsent(offset) > offset;
  }

  /** Returns the first offset from {@code offset} on that is not in this set. */
  public long findNextAbsent(long offset) {
    int index = findFloorIndex(offset);
    return index < 0 ? offset : Math.max(offset, ranges.get(index).end);
  }

  /** Returns the first start of a range above {@code offset}, or {@link Long#MAX_VALUE}. */
  public long findNextStart(long offset) {
    int index = findFloorIndex(offset) + 1;
    return index < ranges.size() ? ranges.get(index).start : Long.MAX_VALUE;
  }

  /** Returns how many offsets of this set are below {@code end}. */
  public long countBelow(long end) {
    long count = 0;
    for (Range range : ranges) {
      count += Math.max(0, Math.min(range.end, end) - range.start);
    }
    return count;
  }

  public OffsetRanges addAll(OffsetRanges other) {
    return of(Stream.concat(ranges.stream(), other.ranges.stream()).toList());
  }

  public OffsetRanges removeAll(OffsetRanges other) {
    return getComplement().addAll(other).getComplement();
  }

  public OffsetRanges retainRange(long start, long end) {
    return of(
        ranges.stream()
            .map(range -> new Range(Math.max(range.start, start), Math.min(range.end, end)))
            .toList());
  }

  /** Returns the offsets from 0 on that are not in this set. */
  public OffsetRanges getComplement() {
    List<Range> gaps = new ArrayList<>();
    long start = 0;
    for (Range range : ranges) {
      gaps.add(new Range(start, range.start));
      start = range.end;
    }
    gaps.add(new Range(start, Long.MAX_VALUE));
    return of(gaps);
  }

  private int findFloorIndex(long offset) {
    if (ranges.isEmpty()) {
      return -1;
    }
    int index = Collections.binarySearch(ranges, new Range(offset, offset), START_ORDER);
    return index < 0 ? -index - 2 : index;
  }
}
