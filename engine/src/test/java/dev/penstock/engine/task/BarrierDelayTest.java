package dev.penstock.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class BarrierDelayTest {
  private final BarrierDelay delay = new BarrierDelay();

  @Test
  void endsTheWaitIfTheDueTimeDoesNotAdvance() {
    assertThat(admitsWait(1, 10, 100)).isTrue();
    assertThat(admitsWait(1, 10, 102)).isTrue();
    assertThat(admitsWait(1, 10, 103)).isFalse();
  }

  @Test
  void limitsTheTotalWaitOfEachBarrier() {
    for (long second = 100; second < 130; second += 2) {
      assertThat(admitsWait(1, second, second)).isTrue();
    }

    assertThat(admitsWait(1, 130, 130)).isFalse();
    assertThat(admitsWait(2, 131, 131)).isTrue();
  }

  private boolean admitsWait(long revision, long dueSeconds, long nowSeconds) {
    return delay.admitsWait(
        revision, TimeUnit.SECONDS.toNanos(dueSeconds), TimeUnit.SECONDS.toNanos(nowSeconds));
  }
}
