package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Batch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A complete window that waits for the time of a second ingestor. */
final class DeferredWindowTest {
  @ParameterizedTest
  @ValueSource(ints = {15, 35})
  void leavesSoonAfterAFailoverOfItsJunction(int delayMillis) {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.b", "data-2", INGESTOR),
            createNode(
                "p.stage0",
                "data-3",
                "'kind': 'junction', 'inputs': ['a', 'b'], 'steps': [{'window': {'time': 'time', 'size': '10s', 'idleTimeout': '7d'}}]"),
            RepartitionGraph.putEmitter("stage0", 0)));
    cluster.submitBatch(
        cluster.getNode("p.a"),
        Batch.fromRows(
            ScriptedCluster.SCHEMA, List.of(List.of("k", 0L), List.of("k", 20_000_000_000L))));
    cluster.simulation.runFor(Duration.ofMillis(delayMillis));
    assertThat(cluster.getOutputs()).isEmpty();

    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("partial"))
        .containsOnly(false);
  }
}
