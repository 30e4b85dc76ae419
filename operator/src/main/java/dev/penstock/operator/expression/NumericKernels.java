package dev.penstock.operator.expression;

import java.util.function.DoubleUnaryOperator;

/**
 * Kernels over numbers, timestamps and durations. Each has its own loop, so that the JIT compiles
 * it without a call. They ignore nulls and errors in operands, which {@link Evaluation} propagates.
 */
final class NumericKernels {
  static final String OVERFLOW = "integer, timestamp or duration overflow";
  static final String DIVISION_BY_ZERO = "division by zero";

  private NumericKernels() {}

  static void addLongs(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      long sum = left.getLong(row) + right.getLong(row);
      result.setLong(row, sum);
      if (((left.getLong(row) ^ sum) & (right.getLong(row) ^ sum)) < 0) {
        result.setError(row, OVERFLOW);
      }
    }
  }

  static void subtractLongs(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      long difference = left.getLong(row) - right.getLong(row);
      result.setLong(row, difference);
      if (((left.getLong(row) ^ right.getLong(row)) & (left.getLong(row) ^ difference)) < 0) {
        result.setError(row, OVERFLOW);
      }
    }
  }

  static void multiplyLongs(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      long product = left.getLong(row) * right.getLong(row);
      result.setLong(row, product);
      if (Math.multiplyHigh(left.getLong(row), right.getLong(row)) != product >> 63) {
        result.setError(row, OVERFLOW);
      }
    }
  }

  static Kernel createLongDivision(boolean remainder) {
    return (result, operands, from, to) -> {
      for (int row = from; row < to; row++) {
        long dividend = operands[0].getLong(row);
        long divisor = operands[1].getLong(row);
        if (divisor == 0) {
          result.setError(row, DIVISION_BY_ZERO);
        } else if (divisor == -1 && dividend == Long.MIN_VALUE) {
          result.setError(row, OVERFLOW);
        } else {
          result.setLong(row, remainder ? dividend % divisor : dividend / divisor);
        }
      }
    };
  }

  static Kernel createLongNegation(boolean absolute) {
    return (result, operands, from, to) -> {
      for (int row = from; row < to; row++) {
        long value = operands[0].getLong(row);
        result.setLong(row, absolute ? Math.abs(value) : -value);
        if (value == Long.MIN_VALUE) {
          result.setError(row, OVERFLOW);
        }
      }
    };
  }

  static void addDoubles(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      result.setDouble(row, left.getDouble(row) + right.getDouble(row));
    }
  }

  static void subtractDoubles(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      result.setDouble(row, left.getDouble(row) - right.getDouble(row));
    }
  }

  static void multiplyDoubles(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      result.setDouble(row, left.getDouble(row) * right.getDouble(row));
    }
  }

  static void divideDoubles(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      result.setDouble(row, left.getDouble(row) / right.getDouble(row));
    }
  }

  /** The less frequent functions share one loop, and pay for an indirect call per row. */
  static Kernel createDoubleFunction(DoubleUnaryOperator function) {
    return (result, operands, from, to) -> {
      for (int row = from; row < to; row++) {
        result.setDouble(row, function.applyAsDouble(operands[0].getDouble(row)));
      }
    };
  }

  /** Rounds half away from zero. As in cel-java, a finite result must be in the range of int. */
  static void roundDoubles(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      double value = operands[0].getDouble(row);
      double floor = Math.floor(Math.abs(value));
      double magnitude = Math.abs(value) - floor >= 0.5 ? floor + 1 : floor;
      result.setDouble(row, magnitude == 0 ? 0 : Math.copySign(magnitude, value));
      if (Double.isFinite(value) && (value >= 0x1p63 || value < -0x1p63)) {
        result.setError(row, "double is out of range for math.round");
      }
    }
  }

  static void convertToDouble(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      result.setDouble(row, (double) operands[0].getLong(row));
    }
  }

  static void convertToLong(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      double value = operands[0].getDouble(row);
      result.setLong(row, (long) value);
      if (!(Math.abs(value) < 0x1p63)) {
        result.setError(row, "double is out of range for int");
      }
    }
  }

  /** Returns a kernel for the number of whole units since the epoch, modulo {@code period}. */
  static Kernel createTimeField(long unitNanos, long period) {
    return (result, operands, from, to) -> {
      for (int row = from; row < to; row++) {
        long units = Math.floorDiv(operands[0].getLong(row), unitNanos);
        result.setLong(row, period == 0 ? units : Math.floorMod(units, period));
      }
    };
  }

  /** The arguments are the results, 0 or 1, for less, equal and greater. */
  static Kernel createLongComparison(long ifLess, long ifEqual, long ifGreater) {
    return (result, operands, from, to) -> {
      Vector left = operands[0];
      Vector right = operands[1];
      long outcomes = ifLess | ifEqual << 1 | ifGreater << 2;
      for (int row = from; row < to; row++) {
        result.setLong(
            row,
            outcomes >> (Long.signum(Long.compare(left.getLong(row), right.getLong(row))) + 1) & 1);
      }
    };
  }

  /** As {@link #createLongComparison}; a comparison with NaN is false. */
  static Kernel createDoubleComparison(long ifLess, long ifEqual, long ifGreater) {
    return (result, operands, from, to) -> {
      Vector left = operands[0];
      Vector right = operands[1];
      for (int row = from; row < to; row++) {
        double first = left.getDouble(row);
        double second = right.getDouble(row);
        long less = first < second ? 1 : 0;
        long equal = first == second ? 1 : 0;
        long greater = first > second ? 1 : 0;
        result.setLong(row, (less & ifLess) | (equal & ifEqual) | (greater & ifGreater));
      }
    };
  }
}
