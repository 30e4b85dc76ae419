package dev.penstock.operator.step;

import java.util.List;

/**
 * One read of a counter, and how often the intervals from it to the next read have been emitted.
 */
final class CounterRead {
  final long timeNanos;

  /** The interval that contains {@link #timeNanos}, counted from the epoch. */
  final long intervalIndex;

  /** An int, or the bits of a double. */
  final long value;

  /** The rollovers among removed reads since the previous kept one, beyond what those two show. */
  long extraRolloverCount;

  /** In the last read of an interval, the kept reads after its first. Replaced, never modified. */
  List<CounterRead> innerReads = List.of();

  /** The version of the interval {@link #intervalIndex}; 0 before its first output. */
  long version;

  /** The version of the intervals between that one and the next read's. */
  long gapVersion;

  CounterRead(long timeNanos, long intervalIndex, long value) {
    this.timeNanos = timeNanos;
    this.intervalIndex = intervalIndex;
    this.value = value;
  }

  CounterRead withInnerReads(List<CounterRead> reads) {
    CounterRead copy = new CounterRead(timeNanos, intervalIndex, value);
    copy.extraRolloverCount = extraRolloverCount;
    copy.innerReads = reads;
    copy.version = version;
    copy.gapVersion = gapVersion;
    return copy;
  }
}
