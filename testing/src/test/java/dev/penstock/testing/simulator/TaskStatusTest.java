package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.entry.OutputHistory;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task reports for the alarms of {@code penstock status}. */
final class TaskStatusTest {
  private static final String COUNTER =
      "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}, ";

  private final SequencedCluster cluster = new SequencedCluster(2);

  @ParameterizedTest
  @ValueSource(strings = {"", COUNTER})
  void keepsTheCountsOfAJunctionWithoutOutputInEachGeneration(String firstSteps) {
    cluster.applyChange(createIngestor("p.in", 1), createFilter("data-2", firstSteps));
    appendRecords(2);
    appendRecords(20);
    assertHistory(132, 12, 120);

    cluster.simulation.getServer(getPrimary("p.filter")).restart();
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertHistory(132, 12, 120);

    appendRecords(5);
    cluster.applyChange(createFilter("data-3", firstSteps));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(getPrimary("p.filter")).isEqualTo("data-3");
    assertHistory(162, 12, 150);

    appendRecords(5);
    restartDataServers();
    assertHistory(192, 18, 0);
  }

  @Test
  void ignoresTheOlderCountsInTheCursorOfAnIdleInput() {
    cluster.applyChange(
        createIngestor("p.in", 1),
        createIngestor("p.idle", 1),
        createNode(
            "p.filter",
            "data-2",
            "'kind': 'junction', 'inputs': ['in', 'idle'], 'steps': [{'filter': 'seq >= 20'}]"));
    cluster.appendRecords("p.idle", 20);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    appendRecords(1);
    restartDataServers();
    assertHistory(126, 6, 0);
  }

  @Test
  void namesTheNodeWhoseBacklogAnEmitterWaitsFor() {
    cluster.applyChange(createIngestor("p.in", 1), createEmitter("p.old", "data-2", "in", 1));
    long oldKey = cluster.scripted.getNode("p.old").nodeKey();
    cluster.runCommand(new AdminCommand.PauseEmitter("p.old", true));
    appendRecords(5);
    cluster.applyChange(Operation.delete("p.old"), createEmitter("p.new", "data-3", "in", 1));
    appendRecords(5);
    assertThat(getStatus("p.new").awaitedNodeKeys()).containsExactly(oldKey);

    cluster.runCommand(new AdminCommand.PauseEmitter("p.old", false));
    cluster.assertDeliveries(1, LongStream.range(0, 10));
    assertThat(getStatus("p.new").awaitedNodeKeys()).isEmpty();
  }

  private static Operation createFilter(String server, String firstSteps) {
    return createNode(
        "p.filter",
        server,
        "'kind': 'junction', 'inputs': ['in'], 'steps': [%s{'filter': 'seq < 2 || seq > 30'}]"
            .formatted(firstSteps));
  }

  private void appendRecords(int countPerKey) {
    cluster.appendRecords("p.in", countPerKey);
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }

  private void restartDataServers() {
    cluster.scripted.members.dataServers.forEach(
        name -> cluster.simulation.getServer(name).restart());
    cluster.simulation.runFor(Duration.ofSeconds(20));
  }

  private String getPrimary(String nodeId) {
    return cluster.scripted.getNode(nodeId).instances().getFirst().primary();
  }

  private Inspector.TaskStatus getStatus(String nodeId) {
    String primary = getPrimary(nodeId);
    return cluster
        .scripted
        .members
        .await(member -> member.inspector().getStatus(primary, nodeId))
        .tasks()
        .getFirst();
  }

  private void assertHistory(long inputCount, long outputCount, long inputCountSinceOutput) {
    OutputHistory history = getStatus("p.filter").history();
    assertThat(
            List.of(history.inputCount(), history.outputCount(), history.inputCountSinceOutput()))
        .containsExactly(inputCount, outputCount, inputCountSinceOutput);
  }
}
