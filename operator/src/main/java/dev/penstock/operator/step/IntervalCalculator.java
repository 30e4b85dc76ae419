package dev.penstock.operator.step;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds reads to their neighbors, and collects the intervals that they affect. Used for one batch.
 */
final class IntervalCalculator {
  /**
   * Reads that are more intervals apart have none between them. It bounds the outputs of a read.
   */
  private static final int MAX_GAP_COUNT = 10_000;

  /** One output. {@code value} and {@code change} have the counter's type. */
  record Interval(
      int row, long startNanos, long value, boolean isEstimated, long version, long change) {}

  final List<Interval> intervals = new ArrayList<>();

  private final long intervalNanos;
  private final CounterArithmetic arithmetic;
  private final InnerReads innerReads;

  /** The current read's neighbors without it. */
  private final List<CounterRead> formerReads = new ArrayList<>();

  IntervalCalculator(long intervalNanos, InnerReads innerReads) {
    this.intervalNanos = intervalNanos;
    this.arithmetic = innerReads.arithmetic();
    this.innerReads = innerReads;
  }

  /** Returns the number of {@code reads} before {@code timeNanos}. */
  static int countReadsBefore(List<CounterRead> reads, long timeNanos) {
    int count = reads.size();
    while (count > 0 && reads.get(count - 1).timeNanos >= timeNanos) {
      count--;
    }
    return count;
  }

  /** Returns the first kept read at or after {@code timeNanos}, which can be an inner one. */
  static @Nullable CounterRead findCeilingRead(List<CounterRead> reads, long timeNanos) {
    int position = countReadsBefore(reads, timeNanos);
    if (position == reads.size()) {
      return null;
    }
    List<CounterRead> candidates = InnerReads.listReads(reads.get(position));
    return candidates.get(countReadsBefore(candidates, timeNanos));
  }

  /** Returns whether removed reads next to {@code timeNanos} had decreases. */
  static boolean hasRemovedDecreases(List<CounterRead> reads, long timeNanos) {
    CounterRead ceiling = findCeilingRead(reads, timeNanos);
    CounterRead next = findCeilingRead(reads, timeNanos + 1);
    return (ceiling != null && ceiling.extraRolloverCount != 0)
        || (next != null && next.extraRolloverCount != 0);
  }

  /**
   * Puts {@code read} into {@code reads}, in place of any with its time, and collects the complete
   * intervals between its two neighbors. {@link #hasRemovedDecreases} must be false for its time.
   *
   * @throws ArithmeticException on an integer overflow
   */
  void addRead(List<CounterRead> reads, CounterRead read, int row) {
    int position = countReadsBefore(reads, read.timeNanos);
    boolean replaces = position < reads.size() && reads.get(position).timeNanos == read.timeNanos;
    if (!replaces
        && position > 0
        && position < reads.size()
        && reads.get(position - 1).intervalIndex == reads.get(position).intervalIndex) {
      putInnerRead(reads, position, read, row);
      return;
    }
    formerReads.clear();
    // The intervals that the newest read completes have no former value.
    formerReads.addAll(
        reads.subList(position < reads.size() ? 0 : Math.max(0, position - 1), reads.size()));
    read.version = findVersion(read.intervalIndex);
    read.gapVersion = findVersion(read.intervalIndex + 1);
    if (replaces) {
      read.innerReads = reads.set(position, read).innerReads;
    } else {
      reads.add(position, read);
    }
    int first = isFilled(reads, position - 1) ? position - 1 : position;
    int last = isFilled(reads, position) ? position + 1 : position;
    int outputStart = intervals.size();
    for (long index = reads.get(first).intervalIndex;
        index * intervalNanos < reads.get(last).timeNanos;
        index++) {
      collectInterval(reads, index, row);
    }
    updateVersions(reads, position, outputStart);
    removeInnerRead(reads, position + 1);
    removeInnerRead(reads, position - 1);
  }

  /** Collects the interval of the read at {@code position} if {@code read} alters its rollovers. */
  private void putInnerRead(List<CounterRead> reads, int position, CounterRead read, int row) {
    CounterRead first = reads.get(position - 1);
    CounterRead former = reads.get(position);
    List<CounterRead> inner = new ArrayList<>(former.innerReads);
    inner.removeIf(other -> other.timeNanos == read.timeNanos);
    inner.add(countReadsBefore(inner, read.timeNanos), read);
    CounterRead last = former.withInnerReads(inner);
    formerReads.clear();
    formerReads.addAll(reads);
    reads.set(position, last);
    if (arithmetic.countRollovers(first, last) != arithmetic.countRollovers(first, former)) {
      int outputStart = intervals.size();
      collectInterval(reads, read.intervalIndex, row);
      updateVersions(reads, position, outputStart);
    }
    innerReads.applyLimit(first, last);
  }

  private void collectInterval(List<CounterRead> reads, long index, int row) {
    long startNanos = index * intervalNanos;
    int first = countReadsBefore(reads, startNanos + 1) - 1;
    int last = countReadsBefore(reads, startNanos + intervalNanos);
    if (!isFilled(reads, first) || !isFilled(reads, last - 1)) {
      return;
    }
    long value = computeIncrease(reads, startNanos);
    long formerVersion = findVersion(index);
    intervals.add(
        new Interval(
            row,
            startNanos,
            value,
            reads.get(last).timeNanos - reads.get(first).timeNanos != intervalNanos,
            formerVersion + 1,
            formerVersion == 0
                ? value
                : arithmetic.subtractValues(value, computeIncrease(formerReads, startNanos))));
  }

  /** Returns the value of an interval that {@code reads} cover. */
  private long computeIncrease(List<CounterRead> reads, long startNanos) {
    long endNanos = startNanos + intervalNanos;
    long sum = 0;
    for (int i = countReadsBefore(reads, startNanos + 1) - 1;
        reads.get(i).timeNanos < endNanos;
        i++) {
      CounterRead from = reads.get(i);
      CounterRead to = reads.get(i + 1);
      sum =
          arithmetic.addValues(
              sum,
              arithmetic.subtractValues(
                  arithmetic.computeShare(from, to, endNanos),
                  arithmetic.computeShare(from, to, startNanos)));
    }
    return sum;
  }

  /**
   * Returns whether reads at {@code position} and after it exist, and have intervals between them.
   */
  private static boolean isFilled(List<CounterRead> reads, int position) {
    return position >= 0
        && position + 1 < reads.size()
        && reads.get(position + 1).intervalIndex - reads.get(position).intervalIndex
            <= MAX_GAP_COUNT;
  }

  /** Returns the version that an interval had before the current read. */
  private long findVersion(long index) {
    for (int i = formerReads.size() - 1; i >= 0; i--) {
      CounterRead read = formerReads.get(i);
      if (read.intervalIndex <= index) {
        return read.intervalIndex == index ? read.version : read.gapVersion;
      }
    }
    return 0;
  }

  /** Counts the outputs from {@code outputStart} on, which are consecutive intervals. */
  private void updateVersions(List<CounterRead> reads, int position, int outputStart) {
    if (outputStart == intervals.size()) {
      return;
    }
    long firstIndex = intervals.get(outputStart).startNanos / intervalNanos;
    long endIndex = firstIndex + intervals.size() - outputStart;
    for (int i = Math.max(0, position - 2); i < Math.min(reads.size(), position + 3); i++) {
      CounterRead read = reads.get(i);
      long gapIndex = read.intervalIndex + 1;
      if (read.intervalIndex >= firstIndex && read.intervalIndex < endIndex) {
        read.version++;
      }
      if (gapIndex >= firstIndex
          && gapIndex < endIndex
          && reads.get(i + 1).intervalIndex > gapIndex) {
        read.gapVersion++;
      }
    }
  }

  /**
   * Makes the read at {@code position} an inner one if it lies between two others of its interval.
   */
  private void removeInnerRead(List<CounterRead> reads, int position) {
    if (position > 0
        && position + 1 < reads.size()
        && reads.get(position - 1).intervalIndex == reads.get(position + 1).intervalIndex) {
      CounterRead inner = reads.remove(position);
      innerReads.addInnerRead(reads.get(position - 1), inner, reads.get(position));
    }
  }
}
