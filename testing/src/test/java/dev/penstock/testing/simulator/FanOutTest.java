package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Inspector;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many tasks of one pipeline on one server each write a record of 1 MiB to a log. */
final class FanOutTest {
  private static final int TASK_COUNT = 24;
  private static final String SERVER = "data-1";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'kind': 'relay', 'durability': 'replicated'",
        "'kind': 'junction', 'steps': [{'filter': '%d / (size(key) - size(key)) > 0'}]",
        "'kind': 'junction', 'steps': [{'state': {'n': {'initial': %d, 'update': 'state.n + 1'}}}]"
      })
  void limitsUncommittedWritesToEightMebibytes(String properties) {
    ScriptedCluster cluster = new ScriptedCluster(1);
    List<Operation> operations = new ArrayList<>();
    operations.add(createNode("p.in", SERVER, ScriptedCluster.INGESTOR));
    for (int i = 0; i < TASK_COUNT; i++) {
      operations.add(createNode("p.n" + i, SERVER, "'inputs': ['in'], " + properties.formatted(i)));
    }
    cluster.applyChange(operations);
    List<SimulatedServer> followers =
        cluster.members.dataServers.stream()
            .filter(name -> !name.equals(SERVER))
            .map(cluster.simulation::getServer)
            .toList();

    cluster.appendRecords("p.in", List.of("k".repeat(1 << 20)));
    followers.forEach(SimulatedServer::pause);
    cluster.simulation.runFor(Duration.ofMillis(200));
    assertThat(countProcessedRecords(cluster)).isBetween(1L, 8L);

    followers.forEach(SimulatedServer::resume);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(countProcessedRecords(cluster)).isEqualTo(TASK_COUNT);
  }

  private static long countProcessedRecords(ScriptedCluster cluster) {
    List<Inspector.ServerStatus> statuses = new ArrayList<>();
    cluster.members.runOn(
        SERVER,
        member -> {
          var _ = member.inspector().getStatus(SERVER, null).thenAccept(statuses::add);
        });
    cluster.simulation.runUntil(() -> !statuses.isEmpty(), Duration.ofSeconds(1));
    return statuses.getFirst().tasks().stream()
        .filter(task -> task.nodeId().startsWith("p.n"))
        .mapToLong(Inspector.TaskStatus::inputCount)
        .sum();
  }
}
