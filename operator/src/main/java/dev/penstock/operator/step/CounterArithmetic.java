package dev.penstock.operator.step;

import com.google.common.math.BigIntegerMath;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Computes with the values of a counter, which are ints or the bits of doubles. An integer overflow
 * throws {@link ArithmeticException}.
 *
 * @param rollover the value at which the counter restarts from 0, or 0 if it does not
 */
record CounterArithmetic(boolean isDouble, long rollover) {
  boolean isValid(long value) {
    if (isDouble) {
      double number = toDouble(value);
      return rollover == 0 ? Double.isFinite(number) : number >= 0 && number < toDouble(rollover);
    }
    return rollover == 0 || (value >= 0 && value < rollover);
  }

  long addValues(long first, long second) {
    return isDouble ? toBits(toDouble(first) + toDouble(second)) : Math.addExact(first, second);
  }

  /** Adds two differences of one interval. An int wraps around, so later ones restore the sum. */
  long addChanges(long first, long second) {
    return isDouble ? addValues(first, second) : first + second;
  }

  long subtractValues(long first, long second) {
    return isDouble
        ? toBits(toDouble(first) - toDouble(second))
        : Math.subtractExact(first, second);
  }

  boolean isRollover(CounterRead from, CounterRead to) {
    return rollover != 0
        && (isDouble ? toDouble(to.value) < toDouble(from.value) : to.value < from.value);
  }

  /** Returns the number of rollovers between two reads that have no kept read between them. */
  long countDecreases(CounterRead from, CounterRead to) {
    return to.extraRolloverCount + (isRollover(from, to) ? 1 : 0);
  }

  /** Returns the number of rollovers from {@code from} through the inner reads of {@code to}. */
  long countRollovers(CounterRead from, CounterRead to) {
    long count = 0;
    CounterRead previous = from;
    for (CounterRead inner : to.innerReads) {
      count += countDecreases(previous, inner);
      previous = inner;
    }
    return count + countDecreases(previous, to);
  }

  /**
   * Returns the linear share, until {@code timeNanos}, of the increase between two consecutive
   * reads.
   */
  long computeShare(CounterRead from, CounterRead to, long timeNanos) {
    if (timeNanos <= from.timeNanos) {
      return 0;
    }
    long rolloverCount = countRollovers(from, to);
    long increase =
        addValues(
            subtractValues(to.value, from.value),
            isDouble
                ? toBits(toDouble(rollover) * (double) rolloverCount)
                : Math.multiplyExact(rollover, rolloverCount));
    if (timeNanos >= to.timeNanos) {
      return increase;
    }
    long elapsedNanos = timeNanos - from.timeNanos;
    long totalNanos = to.timeNanos - from.timeNanos;
    if (isDouble) {
      return toBits(toDouble(increase) * ((double) elapsedNanos / (double) totalNanos));
    }
    long product = increase * elapsedNanos;
    return Math.multiplyHigh(increase, elapsedNanos) == product >> (Long.SIZE - 1)
        ? Math.floorDiv(product, totalNanos)
        : BigIntegerMath.divide(
                BigInteger.valueOf(increase).multiply(BigInteger.valueOf(elapsedNanos)),
                BigInteger.valueOf(totalNanos),
                RoundingMode.FLOOR)
            .longValueExact();
  }

  private static double toDouble(long bits) {
    return Double.longBitsToDouble(bits);
  }

  private static long toBits(double value) {
    return Double.doubleToRawLongBits(value);
  }
}
