package dev.penstock.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class AdaptiveIntervalTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private long busyNanos;
  private final AdaptiveInterval interval =
      new AdaptiveInterval(() -> busyNanos, 0.25, 4 * MILLISECOND_NANOS);

  @Test
  void isZeroBelowTheTargetAndTheMaximumUnderOverload() {
    assertThat(runForSeconds(5, 0.2)).isZero();
    assertThat(runForSeconds(1, 0.9)).isEqualTo(4 * MILLISECOND_NANOS);
    assertThat(runForSeconds(1, 0.05)).isZero();
  }

  @Test
  void isZeroAtOnceAfterAnIdlePeriod() {
    runForSeconds(1, 0.9);
    assertThat(interval.getIntervalNanos(nowNanos + 1000 * MILLISECOND_NANOS)).isZero();
  }

  private long runForSeconds(int seconds, double utilization) {
    for (int i = 0; i < 1000 * seconds; i++) {
      nowNanos += MILLISECOND_NANOS;
      busyNanos += (long) (utilization * MILLISECOND_NANOS);
      interval.getIntervalNanos(nowNanos);
    }
    return interval.getIntervalNanos(nowNanos);
  }
}
