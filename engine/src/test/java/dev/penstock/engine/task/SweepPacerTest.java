package dev.penstock.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.state.LogState;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SweepPacerTest {
  private static final int MAX_ROW_COUNT = 4096;

  private final Simulation simulation = new Simulation(1);
  private int retryCount;

  @ParameterizedTest
  @CsvSource({"0, 1000", "3, 6000", "500, 20000"})
  void pausesAfterASmallStep(long stepMillis, long expectedPauseMicros) {
    simulation.addServer("server", _ -> {});
    simulation.startAll();
    SweepPacer pacer =
        new SweepPacer(
            simulation.getServer("server").getProcess(), new LogState(), 1, () -> retryCount++);
    assertThat(pacer.admitStep(MAX_ROW_COUNT)).isEqualTo(256);
    simulation.runFor(Duration.ofMillis(stepMillis));
    pacer.finishStep();

    simulation.runFor(Duration.ofNanos(1000 * (expectedPauseMicros - 100)));
    assertThat(pacer.admitStep(MAX_ROW_COUNT)).isZero();
    simulation.runUntil(() -> retryCount > 0, Duration.ofMillis(10));

    assertThat(pacer.admitStep(MAX_ROW_COUNT)).isEqualTo(256);
  }
}
