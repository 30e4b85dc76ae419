package dev.penstock.core;

import java.util.concurrent.TimeUnit;

/** An exponential backoff: delays double from {@code minNanos} up to {@code maxNanos}. */
public record Backoff(long minNanos, long maxNanos) {
  public static Backoff ofMillis(long minMillis, long maxMillis) {
    return new Backoff(
        TimeUnit.MILLISECONDS.toNanos(minMillis), TimeUnit.MILLISECONDS.toNanos(maxMillis));
  }

  /** Returns the delay that follows {@code previousNanos}, or the first one if that is 0. */
  public long getNextDelayNanos(long previousNanos) {
    return Math.clamp(2 * previousNanos, minNanos, maxNanos);
  }
}
