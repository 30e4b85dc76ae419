package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three data servers is down, and the other two are restarted cleanly in turn. */
final class PlannedRestartTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void acceptsRecordsAfterEachRestart(long seed) {
    Simulation simulation = new Simulation(seed);
    ScriptedCluster cluster = new ScriptedCluster(new SimulatedCluster(simulation, 3));
    cluster.applyChange(
        List.of(
            Operation.put(
                "p.in",
                "{\"kind\": \"ingestor\", \"key\": \"key\", \"schema\": {\"key\": \"string\", \"time\": \"timestamp\"}}"),
            Operation.put(
                "p.out",
                "{\"kind\": \"emitter\", \"inputs\": [\"in\"], \"sink\": {\"destination\": 1}}")));
    cluster.appendRecords("p.in", List.of("before"));
    List<String> running = new ArrayList<>(cluster.members.dataServers);
    simulation.getServer(running.remove((int) seed % 3)).kill();
    simulation.runFor(Duration.ofSeconds(5));

    for (String server : running) {
      List<Boolean> handOvers = new ArrayList<>();
      cluster.members.runOn(
          server,
          member -> {
            var _ = member.control().handOver().thenRun(() -> handOvers.add(true));
          });
      simulation.runUntil(() -> !handOvers.isEmpty(), Duration.ofSeconds(10));
      simulation.getServer(server).kill();
      simulation.runFor(Duration.ofSeconds(seed));
      simulation.getServer(server).start();
      simulation.runFor(Duration.ofSeconds(3));
      cluster.appendRecords("p.in", List.of(server));
    }

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getOutputs().stream().map(output -> output.fields().get("key")).distinct())
        .containsExactly("before", running.get(0), running.get(1));
  }
}
