package dev.penstock.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.MachineProbe.CpuUsage;
import java.util.ArrayDeque;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;

/** Each sample covers one second, and its counters are in milliseconds. */
final class CpuMeterTest {
  private final ArrayDeque<DoubleConsumer> loadTests = new ArrayDeque<>();
  private CpuMeter.Counters counters = new CpuMeter.Counters(0, 0, 0, 0, 0, 0, 0);
  private final CpuMeter meter = new CpuMeter(counters, loadTests::add);

  @Test
  void countsOwnThreadsAndPausesAsLoadOnly() {
    assertThat(addSample(1000, 300, 300, 700, 0, 0)).isEqualTo(new CpuUsage(1, 1, true));
    assertThat(addSample(250, 900, 100, 0, 900, 900)).isEqualTo(new CpuUsage(0.9, 1, true));
  }

  @Test
  void measuresTheShareOfAnIdleProcessThatIsStopped() {
    CpuUsage usage = addSample(20, 10, 10, 0, 850, 0);
    assertThat(usage.share()).isBetween(0.14, 0.16);
    assertThat(usage.isConclusive()).isTrue();
  }

  @Test
  void drawsNoConclusionFromTheWaitsOfAnIdleShard() {
    assertThat(addSample(10, 10, 10, 140, 0, 0).isConclusive()).isFalse();
  }

  @Test
  void keepsAShortageWhileIdleUntilALoadTestEndsIt() {
    for (int index = 0; index < 3; index++) {
      assertThat(addSample(80, 700, 150, 850, 0, 0).share()).isBetween(0.14, 0.17);
    }
    assertThat(addSample(20, 10, 10, 0, 0, 0).share()).isBetween(0.14, 0.17);
    loadTests.remove().accept(0.2);
    for (int index = 0; index < 5; index++) {
      assertThat(addSample(20, 10, 10, 0, 0, 0).share()).isEqualTo(0.2);
    }

    loadTests.remove().accept(1);

    assertThat(addSample(20, 10, 10, 0, 0, 0).share()).isEqualTo(1);
    assertThat(loadTests).isEmpty();
  }

  private CpuUsage addSample(
      long processMillis,
      long busyMillis,
      long runMillis,
      long waitMillis,
      long stalledMillis,
      long collectionMillis) {
    counters =
        new CpuMeter.Counters(
            counters.timeNanos() + 1_000_000_000,
            counters.processNanos() + processMillis * 1_000_000,
            counters.busyNanos() + busyMillis * 1_000_000,
            counters.runNanos() + runMillis * 1_000_000,
            counters.waitNanos() + waitMillis * 1_000_000,
            counters.stalledNanos() + stalledMillis * 1_000_000,
            counters.collectionNanos() + collectionMillis * 1_000_000);
    return meter.computeUsage(counters);
  }
}
