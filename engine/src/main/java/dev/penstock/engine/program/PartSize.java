package dev.penstock.engine.program;

import dev.penstock.operator.BatchLimit;

/**
 * The size of the next part of a batch. It shrinks when a part is too large, and grows again after
 * some have passed. It depends on nothing else, so every server divides a batch alike.
 */
public final class PartSize {
  private static final int SUCCESSES_PER_DOUBLING = 8;

  private long maxCount = Integer.MAX_VALUE;
  private int successCount;

  public long getMaxCount() {
    return maxCount;
  }

  /** Takes note that a part with {@code count} elements was too large. */
  public void shrinkFrom(long count) {
    maxCount = Math.ceilDiv(count, BatchLimit.DIVISOR);
    successCount = 0;
  }

  public void countSuccess() {
    if (++successCount % SUCCESSES_PER_DOUBLING == 0) {
      maxCount = Math.min(2 * maxCount, Integer.MAX_VALUE);
    }
  }
}
