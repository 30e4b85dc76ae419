package dev.penstock.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.ExecutionLimits;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacedActionsTest {
  private final Simulation simulation = new Simulation(1);
  private final List<Object> finished = new ArrayList<>();
  private PacedActions actions;

  @BeforeEach
  void submitManyActions() {
    simulation.addServer(
        "a", process -> actions = new PacedActions(process, ExecutionLimits.DEFAULT));
    simulation.startAll();
    simulation.runFor(Duration.ofMillis(10));
    IntStream.range(0, 1000).forEach(key -> actions.submit("large", key, () -> finished.add(key)));
  }

  @Test
  void runsALargePipelineInStepsAndAnotherAtOnce() {
    actions.submit("small", "small", () -> finished.add("small"));
    assertThat(finished).hasSize(33).endsWith("small");
    simulation.runFor(Duration.ofNanos(1_500_000));
    assertThat(finished).hasSize(65);
    simulation.runFor(Duration.ofSeconds(1));
    finished.remove("small");
    assertThat(finished).isEqualTo(IntStream.range(0, 1000).boxed().toList());
  }

  @Test
  void runsEachKeyOnceAfterAReplacementOrAnEarlyRun() {
    actions.submit("other", 500, () -> finished.add("replacement"));
    actions.runNow(999);
    assertThat(finished).hasSize(33).endsWith(999);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(finished).hasSize(1000).contains("replacement").doesNotContain(500);
  }
}
