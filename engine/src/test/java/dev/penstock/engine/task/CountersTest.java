package dev.penstock.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CountersTest {
  private long nowNanos;
  private final Counters counters = new Counters(() -> nowNanos);

  @Test
  void remembersTheLongestGapOfTheCurrentRevision() {
    counters.add(1, 50, 0, 0);
    counters.add(1, 50, 50, 0);
    counters.add(1, 70, 0, 0);
    assertThat(counters.getBaseline().longestGapCount()).isEqualTo(50);

    counters.add(2, 5, 0, 0);
    counters.add(2, 5, 5, 0);
    assertThat(counters.getBaseline().longestGapCount()).isEqualTo(5);
  }

  @Test
  void excludesTheBacklogOfReplacedLogicFromTheGap() {
    counters.add(1, 10, 10, 0);
    counters.add(1, 50, 0, 50);
    counters.setFirstCurrentRevision(2);
    counters.discardGap();
    counters.add(1, 20, 0, 20);
    assertThat(counters.inputCountSinceOutput).isZero();

    counters.add(2, 5, 0, 0);
    assertThat(counters.inputCountSinceOutput).isEqualTo(5);
    assertThat(counters.getBaseline().inputCount()).isEqualTo(70);
    assertThat(counters.getBaseline().failureCount()).isEqualTo(70);
  }

  @Test
  void reportsAnOutputAsRecentForFiveSeconds() {
    counters.add(1, 1, 1, 0);
    assertThat(counters.getBaseline().hasRecentOutput()).isTrue();

    nowNanos += TimeUnit.SECONDS.toNanos(5);
    counters.add(1, 1, 0, 0);
    assertThat(counters.getBaseline().hasRecentOutput()).isFalse();
  }
}
