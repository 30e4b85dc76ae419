package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Different outputs at one destination have different ids. */
final class OutputIdTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distinguishesTheWindowsOfJunctionsBehindDifferentRoutes(boolean isSplitByChange) {
    String window =
        "'kind': 'junction', 'inputs': ['split:%s'], 'steps': [{'window': {'time': 'time', 'size': '1h', 'idleTimeout': '10s'}}]";
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createSplit(5),
            createNode("p.first", "data-2", window.formatted("early")),
            createNode("p.second", "data-2", window.formatted("default")),
            createEmitter("p.out", "'first', 'second'", 1)));
    Batch batch =
        Batch.fromRows(
            ScriptedCluster.SCHEMA,
            List.of(List.of("a", 0L), List.of("a", Duration.ofSeconds(9).toNanos())));
    AppendRequest request =
        new AppendRequest(cluster.getNode("p.in").nodeKey(), "source", 0, -1, 0, batch);
    cluster.members.runOn(
        "data-1", member -> member.dataPlane().getPartitions().append(request, _ -> {}));

    if (isSplitByChange) {
      cluster.applyChange(List.of(createSplit(6)));
    }
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getOutputs())
        .extracting(RunHistory.Output::id)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  private static Operation createSplit(int limitSeconds) {
    return createNode(
        "p.split",
        "data-1",
        "'kind': 'junction', 'inputs': ['in'], 'routes': [{'name': 'early', 'when': 'time < timestamp(%d)'}]"
            .formatted(limitSeconds));
  }

  private static Operation createEmitter(String nodeId, String inputs, int destination) {
    return createNode(
        nodeId,
        "data-3",
        "'kind': 'emitter', 'inputs': [%s], 'sink': {'destination': %d}"
            .formatted(inputs, destination));
  }
}
