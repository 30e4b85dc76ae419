package dev.penstock.operator.step;

import java.util.ArrayList;
import java.util.List;

/**
 * Maintains the reads between the first and the last of an interval. They affect its value only
 * through their decreases, each of which counts as a rollover.
 *
 * @param maxCount how many of them an interval keeps
 */
record InnerReads(CounterArithmetic arithmetic, int maxCount) {
  /** The reads on each side of a decrease that a correction of one of its two reads needs. */
  private static final int NEIGHBOR_COUNT = 2;

  /** Returns {@code last} after its inner reads. */
  static List<CounterRead> listReads(CounterRead last) {
    List<CounterRead> reads = new ArrayList<>(last.innerReads.size() + 2);
    reads.addAll(last.innerReads);
    reads.add(last);
    return reads;
  }

  /** Makes {@code middle}, which lies between the two others, an inner read of {@code last}. */
  void addInnerRead(CounterRead first, CounterRead middle, CounterRead last) {
    List<CounterRead> reads = listReads(middle);
    middle.innerReads = List.of();
    reads.addAll(last.innerReads);
    last.innerReads = reads;
    applyLimit(first, last);
  }

  /** Removes the inner reads of {@code last} above {@link #maxCount}, and keeps their decreases. */
  void applyLimit(CounterRead first, CounterRead last) {
    if (last.innerReads.size() <= maxCount) {
      return;
    }
    List<CounterRead> reads = listReads(last);
    reads.addFirst(first);
    List<CounterRead> kept = new ArrayList<>();
    for (int i = 1; i < reads.size() - 1; i++) {
      if (isNearDecrease(reads, i)) {
        kept.add(reads.get(i));
      }
    }
    while (kept.size() > maxCount) {
      CounterRead removed = kept.removeFirst();
      CounterRead next = kept.isEmpty() ? last : kept.getFirst();
      next.extraRolloverCount =
          arithmetic.countDecreases(first, removed)
              + arithmetic.countDecreases(removed, next)
              - (arithmetic.isRollover(first, next) ? 1 : 0);
    }
    last.innerReads = kept.isEmpty() ? List.of() : kept;
  }

  private boolean isNearDecrease(List<CounterRead> reads, int index) {
    int end = Math.min(reads.size() - 1, index + NEIGHBOR_COUNT);
    for (int i = Math.max(0, index - NEIGHBOR_COUNT); i < end; i++) {
      if (arithmetic.countDecreases(reads.get(i), reads.get(i + 1)) > 0) {
        return true;
      }
    }
    return false;
  }
}
