package dev.penstock.engine.api;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A growing set of longs, stored as disjoint ranges. Not thread-safe. */
public final class RangeSet {
  private final TreeMap<Long, Long> endsByStart = new TreeMap<>();

  /** Returns the set of {@code bounds}, as {@link #toBounds} lists them. */
  public static RangeSet of(long[] bounds) {
    RangeSet set = new RangeSet();
    set.addBounds(bounds);
    return set;
  }

  public boolean contains(long value) {
    Map.Entry<Long, Long> range = endsByStart.floorEntry(value);
    return range != null && value < range.getValue();
  }

  /** Adds {@code [start, end)}, which may be empty. */
  public void addRange(long start, long end) {
    if (start >= end) {
      return;
    }
    long mergedStart = start;
    long mergedEnd = end;
    for (Map.Entry<Long, Long> range = endsByStart.floorEntry(end);
        range != null && range.getValue() >= start;
        range = endsByStart.floorEntry(end)) {
      mergedStart = Math.min(mergedStart, range.getKey());
      mergedEnd = Math.max(mergedEnd, range.getValue());
      endsByStart.remove(range.getKey());
    }
    endsByStart.put(mergedStart, mergedEnd);
  }

  public void addBounds(long[] bounds) {
    for (int index = 0; index < bounds.length; index += 2) {
      addRange(bounds[index], bounds[index + 1]);
    }
  }

  public int getRangeCount() {
    return endsByStart.size();
  }

  /** Returns the start and the exclusive end of each range, ascending. */
  public long[] toBounds() {
    return endsByStart.entrySet().stream()
        .flatMapToLong(range -> LongStream.of(range.getKey(), range.getValue()))
        .toArray();
  }
}
