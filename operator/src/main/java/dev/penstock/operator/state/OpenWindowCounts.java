package dev.penstock.operator.state;

import dev.penstock.core.data.HeldTimes;
import dev.penstock.core.data.TimeRanges;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Counts a table's open windows by the stream revision at which they opened. It reads the header
 * that every value of a window table starts with: a version byte, the number of windows, and pairs
 * of a revision and a count that add up to that number. If that is not 0, three times in {@link
 * #TIME_UNIT_NANOS} follow: the first start, and the last nanosecond of the windows that end first
 * and last, each relative to the previous. A byte of flags comes next, and with {@link #SORT_FLAG}
 * the oldest arrival time. One thread writes, and any may read the counts.
 */
public final class OpenWindowCounts {
  /** Values of this version, which releases before 0.4.0 have stored, have no pairs. */
  public static final int VERSION_WITHOUT_REVISIONS = 1;

  /** Values up to this version have no times. */
  public static final int VERSION_WITHOUT_TIMES = 2;

  public static final int SORT_FLAG = 8;

  /** The resolution of {@link #getHeldTimes}. It bounds the memory that a sort needs for them. */
  public static final long TIME_UNIT_NANOS = 100_000_000;

  /** Keeps the stored unit of the first start from being negative. */
  public static final long START_UNIT_BIAS = Long.MAX_VALUE / TIME_UNIT_NANOS + 1;

  /** The revision of the windows in a value without revisions. */
  public static final long UNKNOWN_REVISION = 0;

  private final NavigableMap<Long, AtomicLong> counts = new ConcurrentSkipListMap<>();

  // Consecutive writes mostly belong to one revision. Only its count can be 0.
  private long lastRevision = -1;
  private AtomicLong lastCount = new AtomicLong();

  private final TimeCoverage spans = new TimeCoverage();
  private final TimeCoverage ends = new TimeCoverage();

  /** The oldest arrival time of each key of a sort. */
  private final TimeCoverage arrivals = new TimeCoverage();

  /** The oldest arrival time that has been subtracted since the last {@link #getHeldTimes}. */
  private long removedArrivalNanos = Long.MAX_VALUE;

  // Consecutive writes mostly have the same times, so these reach the coverages as one change.
  private long pendingStartUnit;
  private long pendingFirstEndUnit;
  private long pendingLastEndUnit;
  private long pendingCount;

  /** The offset of the next varint in the header that is being read. */
  private int position;

  /** Adds the windows of the value at {@code offset} if {@code sign} is 1, or subtracts them. */
  void addWindows(UnsafeBuffer page, int offset, int sign) {
    position = offset + 1;
    long remainingCount = readVarint(page);
    if (page.getByte(offset) == VERSION_WITHOUT_REVISIONS) {
      addCount(UNKNOWN_REVISION, sign * remainingCount);
      return;
    }
    while (remainingCount > 0) {
      long revision = readVarint(page);
      long count = readVarint(page);
      addCount(revision, sign * count);
      remainingCount -= count;
    }
    if (page.getByte(offset) > VERSION_WITHOUT_TIMES) {
      long startUnit = readVarint(page) - START_UNIT_BIAS;
      long firstEndUnit = startUnit + readVarint(page);
      addTimes(startUnit, firstEndUnit, firstEndUnit + readVarint(page), sign);
      if ((page.getByte(position) & SORT_FLAG) != 0) {
        addArrival(page.getLong(position + 1, ByteOrder.LITTLE_ENDIAN), sign);
      }
    }
  }

  /**
   * Returns the times of the open windows. The arrival time also covers the records that have left
   * since the previous call, because they may still be on their way. The caller must have the
   * store.
   *
   * @param isIdle whether the junction has no input, and so can afford a more exact result
   */
  public HeldTimes getHeldTimes(boolean isIdle) {
    flushTimes();
    TimeRanges arrivalTimes = arrivals.getUnion(isIdle);
    long arrivalNanos =
        arrivalTimes.isEmpty()
            ? removedArrivalNanos
            : Math.min(removedArrivalNanos, arrivalTimes.ranges().getFirst().firstNanos());
    removedArrivalNanos = Long.MAX_VALUE;
    return new HeldTimes(
        spans.getUnion(isIdle),
        ends.getUnion(isIdle),
        arrivalNanos == Long.MAX_VALUE ? 0 : Math.max(1, arrivalNanos));
  }

  private void addArrival(long arrivalNanos, int sign) {
    long unit = Math.floorDiv(arrivalNanos, TIME_UNIT_NANOS);
    arrivals.addRange(unit, unit, sign);
    if (sign < 0) {
      removedArrivalNanos = Math.min(removedArrivalNanos, arrivalNanos);
    }
  }

  private void addTimes(long startUnit, long firstEndUnit, long lastEndUnit, int sign) {
    if (startUnit != pendingStartUnit
        || firstEndUnit != pendingFirstEndUnit
        || lastEndUnit != pendingLastEndUnit) {
      flushTimes();
      pendingStartUnit = startUnit;
      pendingFirstEndUnit = firstEndUnit;
      pendingLastEndUnit = lastEndUnit;
    }
    pendingCount += sign;
  }

  private void flushTimes() {
    if (pendingCount != 0) {
      spans.addRange(pendingStartUnit, pendingLastEndUnit, pendingCount);
      // A windowEnd is one nanosecond after the window's last.
      ends.addRange(pendingFirstEndUnit, pendingLastEndUnit + 1, pendingCount);
      pendingCount = 0;
    }
  }

  /** Returns the lowest revision of an open window, or {@link Long#MAX_VALUE}. */
  public long getOldestRevision() {
    return getOldestRevisionFrom(0);
  }

  /** As {@link #getOldestRevision}, among the revisions from {@code minRevision} on. */
  public long getOldestRevisionFrom(long minRevision) {
    for (Map.Entry<Long, AtomicLong> count : counts.tailMap(minRevision).entrySet()) {
      if (count.getValue().get() != 0) {
        return count.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  Map<Long, Long> copyCounts() {
    Map<Long, Long> copy = new TreeMap<>();
    counts.forEach((revision, count) -> copy.put(revision, count.get()));
    return copy;
  }

  private void addCount(long revision, long addedCount) {
    if (revision != lastRevision) {
      if (lastCount.getPlain() == 0) {
        counts.remove(lastRevision);
      }
      lastRevision = revision;
      lastCount = counts.computeIfAbsent(revision, _ -> new AtomicLong());
    }
    lastCount.setRelease(lastCount.getPlain() + addedCount);
  }

  private long readVarint(UnsafeBuffer page) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = page.getByte(position++);
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
