package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed segment's backlog retains its own entries, and not those after it. */
final class ClosedBacklogTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3, EngineLimits.DEFAULT));

  @ParameterizedTest
  @ValueSource(strings = {"in", "relay"})
  void releasesTheRecordsAfterThoseOfAFormerSink(String input) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR + ", 'maxBacklog': '1MiB'"),
            createNode(
                "p.relay",
                "data-1",
                "'kind': 'relay', 'inputs': ['in'], 'durability': 'replicated', 'maxBacklog': '1MiB'"),
            createEmitter("p.out", "data-2", input, 1)));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("old"));
    cluster.applyChange(List.of(createEmitter("p.out", "data-2", input, 2)));

    for (int index = 0; index < 200; index++) {
      cluster.appendRecords("p.in", List.of("x".repeat(30_000)));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }

    for (String name : cluster.members.dataServers) {
      SimulatedServer server = cluster.simulation.getServer(name);
      assertThat(server.getDisk().getUsedBytes()).isLessThan(2 << 20);
      server.restart();
      cluster.simulation.runFor(Duration.ofSeconds(10));
      server.kill();
      server.getDisk().wipe();
      server.start();
      cluster.simulation.runFor(Duration.ofSeconds(10));
      assertThat(server.getDisk().getUsedBytes()).isLessThan(2 << 20);
    }
    cluster.appendRecords("p.in", List.of("new"));
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getOutputs().stream().filter(output -> output.destination() == 1))
        .extracting(output -> output.fields().get("key"))
        .containsOnly("old");
    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct().count())
        .isEqualTo(202);
  }
}
