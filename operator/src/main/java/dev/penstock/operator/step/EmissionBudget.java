package dev.penstock.operator.step;

import dev.penstock.operator.WorkMeter;

/**
 * Bounds one step of a sweep: the windows that it emits, and the entries that it rewrites for them.
 * A step exceeds the bound by at most one key. Used once.
 */
final class EmissionBudget {
  private static final long MAX_BYTES = 2 << 20;

  /** About the size of an output's id and of the fields that describe its window. */
  private static final int WINDOW_OVERHEAD_BYTES = 64;

  private long sizeBytes;

  boolean isExhausted() {
    return sizeBytes > MAX_BYTES;
  }

  void chargeWindow(OpenWindow window, byte[] key) {
    sizeBytes +=
        (long) WINDOW_OVERHEAD_BYTES
            + key.length
            + window.getFieldBytes()
            + window.encodedAggregates.length;
  }

  void chargeRewrite(int valueBytes) {
    sizeBytes += valueBytes;
    WorkMeter.chargeCost(valueBytes);
  }
}
