package dev.penstock.operator.expression;

import dev.penstock.operator.WorkMeter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Kernels over UTF-8 strings and bytes. {@link Evaluation} propagates nulls and errors. */
final class StringKernels {
  /** Up to this length, a comparison at each offset takes about constant time. */
  private static final int MAX_SIMPLE_SEARCH_BYTES = 64;

  private StringKernels() {}

  static void concatenateValues(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      if (left.getLength(row) + right.getLength(row) > CelEnvironment.MAX_VALUE_BYTES) {
        result.setError(row, CelEnvironment.VALUE_TOO_LARGE);
      } else {
        result.setBytes(row, left.data, left.getStart(row), left.getLength(row));
        result.appendBytes(row, right.data, right.getStart(row), right.getLength(row));
      }
    }
  }

  static void testEquality(Vector result, Vector[] operands, int from, int to) {
    Vector left = operands[0];
    Vector right = operands[1];
    for (int row = from; row < to; row++) {
      boolean equal = left.getLength(row) == right.getLength(row) && matchesAt(left, right, row, 0);
      result.setLong(row, equal ? 1 : 0);
    }
  }

  /** Compares by code point. The arguments are the results for less, equal and greater. */
  static Kernel createComparison(long ifLess, long ifEqual, long ifGreater) {
    return (result, operands, from, to) -> {
      Vector left = operands[0];
      Vector right = operands[1];
      for (int row = from; row < to; row++) {
        int order =
            Arrays.compareUnsigned(
                left.data,
                left.getStart(row),
                left.getEnd(row),
                right.data,
                right.getStart(row),
                right.getEnd(row));
        result.setLong(row, order < 0 ? ifLess : order == 0 ? ifEqual : ifGreater);
      }
    };
  }

  static Kernel createAffixTest(boolean suffix) {
    return (result, operands, from, to) -> {
      for (int row = from; row < to; row++) {
        int excess = operands[0].getLength(row) - operands[1].getLength(row);
        boolean found =
            excess >= 0 && matchesAt(operands[0], operands[1], row, suffix ? excess : 0);
        result.setLong(row, found ? 1 : 0);
      }
    };
  }

  static void testContainment(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      int offset = operands[0].getLength(row) - operands[1].getLength(row);
      if (Math.min(offset, operands[1].getLength(row)) > MAX_SIMPLE_SEARCH_BYTES) {
        offset =
            new TextSearch(operands[1].getString(row)).findFirst(operands[0].getString(row), 0);
      } else {
        while (offset >= 0 && !matchesAt(operands[0], operands[1], row, offset)) {
          offset--;
        }
      }
      result.setLong(row, offset >= 0 ? 1 : 0);
    }
  }

  static Kernel createPatternTest(MeteredPattern pattern) {
    return (result, operands, from, to) -> {
      WorkMeter meter = WorkMeter.getCurrent();
      for (int row = from; row < to; row++) {
        result.setLong(row, pattern.containsMatch(operands[0].getString(row), meter) ? 1 : 0);
      }
    };
  }

  static void countCodePoints(Vector result, Vector[] operands, int from, int to) {
    Vector text = operands[0];
    for (int row = from; row < to; row++) {
      int count = 0;
      for (int i = text.getStart(row); i < text.getEnd(row); i++) {
        count += (text.data[i] & 0xC0) == 0x80 ? 0 : 1;
      }
      result.setLong(row, count);
    }
  }

  /** Returns a kernel that inverts the case of the 26 ASCII letters from {@code firstLetter}. */
  static Kernel createCaseConversion(char firstLetter) {
    return (result, operands, from, to) -> {
      Vector text = operands[0];
      for (int row = from; row < to; row++) {
        result.setBytes(row, text.data, text.getStart(row), text.getLength(row));
      }
      byte[] data = result.data;
      for (int i = result.offsets[from]; i < result.offsets[to]; i++) {
        data[i] =
            (byte)
                (data[i] >= firstLetter && data[i] < firstLetter + 26 ? data[i] ^ 0x20 : data[i]);
      }
    };
  }

  static void formatLongs(Vector result, Vector[] operands, int from, int to) {
    for (int row = from; row < to; row++) {
      byte[] digits = Long.toString(operands[0].getLong(row)).getBytes(StandardCharsets.ISO_8859_1);
      result.setBytes(row, digits, 0, digits.length);
    }
  }

  private static boolean matchesAt(Vector text, Vector part, int row, int offset) {
    int start = text.getStart(row) + offset;
    return Arrays.equals(
        text.data,
        start,
        start + part.getLength(row),
        part.data,
        part.getStart(row),
        part.getEnd(row));
  }
}
