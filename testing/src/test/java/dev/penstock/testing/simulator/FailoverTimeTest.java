package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timers and round trips of a failover, in simulated time and without processor time. */
final class FailoverTimeTest {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(1);

  @ParameterizedTest
  @CsvSource({"9, false, 60", "9, true, 900", "45, false, 60", "45, true, 900"})
  void redeliversABacklogSoonAfterItsServerFails(
      int serverCount, boolean pauses, long limitMillis) {
    ScriptedCluster cluster =
        new ScriptedCluster(new SimulatedCluster(new Simulation(1), serverCount));
    Simulation simulation = cluster.simulation;
    simulation.getTopology().setDelay(ONE_WAY_DELAY, ONE_WAY_DELAY);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode(
                "p.out",
                "data-1",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}")));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("key"));
    simulation.runFor(Duration.ofMillis(100));

    if (pauses) {
      simulation.getServer("data-1").pause();
    } else {
      simulation.getServer("data-1").kill();
    }
    cluster.members.stalledDestinations.clear();
    cluster.getOutputs().clear();

    simulation.runUntil(() -> !cluster.getOutputs().isEmpty(), Duration.ofMillis(limitMillis));

    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isNotEqualTo("data-1");
  }
}
