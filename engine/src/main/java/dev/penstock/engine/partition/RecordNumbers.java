package dev.penstock.engine.partition;

import dev.penstock.core.data.RestoreEpoch;
import java.util.random.RandomGenerator;

/**
 * Chooses where each generation of a partition starts to number its records.
 *
 * <p>Numbers only increase, so one history of a log never repeats one. A log that was restored from
 * a backup has a second history, of which no server knows anything. Its restart is a new
 * generation, which therefore starts at the wall clock in nanoseconds: a partition accepts less
 * than one record per nanosecond, so every number that the lost history gave is below that. If the
 * clock is behind the numbers, a random distance separates the histories instead.
 *
 * <p>The original of a cluster that {@code penstock restore} has filled may still run. So each such
 * restore moves the numbers to a random point in a further band above the clock's range.
 */
final class RecordNumbers {
  /** Leaves room for millions of further generations after a clock step into the far future. */
  private static final long MAX_CLOCK_NANOS = RestoreEpoch.MIN_RESTORED_NUMBER;

  private static final long MAX_RANDOM_DISTANCE = 1L << 40;

  private RecordNumbers() {}

  /** Returns the first number of {@code generation}, in a log that ends at {@code nextNumber}. */
  static long selectFirstNumber(
      long generation, long nextNumber, long epochNanos, RandomGenerator random) {
    if (generation <= 1) {
      return nextNumber;
    }
    long bandStart = RestoreEpoch.fromGeneration(generation).getMinRecordNumber();
    if (nextNumber < bandStart) {
      return bandStart + random.nextLong(RestoreEpoch.BAND_WIDTH / 2);
    }
    long clockNumber = Math.min(epochNanos, MAX_CLOCK_NANOS);
    return clockNumber > nextNumber
        ? clockNumber
        : nextNumber + random.nextLong(MAX_RANDOM_DISTANCE);
  }
}
