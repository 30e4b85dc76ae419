package dev.penstock.operator.step;

/**
 * One read of a counter, and how often the intervals from it to the next read have been emitted.
 */
final class CounterRead {
  final long timeNanos;

  /** The interval that contains {@link #timeNanos}, counted from the epoch. */
  final long intervalIndex;

  /** An int, or the bits of a double. */
  final long value;

  /** The rollovers since the previous read that the two values do not show. */
  long extraRolloverCount;

  /** The version of the interval {@link #intervalIndex}; 0 before its first output. */
  long version;

  /** The version of the intervals between that one and the next read's. */
  long gapVersion;

  CounterRead(long timeNanos, long intervalIndex, long value) {
    this.timeNanos = timeNanos;
    this.intervalIndex = intervalIndex;
    this.value = value;
  }
}
