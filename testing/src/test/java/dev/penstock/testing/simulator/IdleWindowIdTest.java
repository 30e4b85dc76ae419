package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.core.data.Origin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An entry whose records are filtered out before a window emits that window, in a diamond. */
final class IdleWindowIdTest {
  private static final int RECORD_COUNT = 40;

  @Test
  void keepsTheIdsOfRecordsThatAreMergedWithAnIdleWindow() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode(
                "p.first",
                "data-2",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'int(key) == 0'}]"),
            createNode(
                "p.window",
                "data-2",
                "'kind': 'junction', 'inputs': ['first'], 'steps': [{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '5s'}}]"),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['window', 'in'], 'sink': {'destination': 1}")));

    for (int number = 0; number < RECORD_COUNT; number++) {
      cluster.appendRecords("p.in", List.of(Integer.toString(number)));
      cluster.simulation.runFor(Duration.ofMillis(200));
    }

    String prefix = Origin.getIdPrefix(cluster.getNode("p.in").nodeKey());
    assertThat(cluster.getOutputs())
        .hasSize(RECORD_COUNT + 1)
        .filteredOn(output -> output.id().endsWith("/p.in"))
        .hasSize(RECORD_COUNT)
        .allSatisfy(output ->
            assertThat(output.id()).isEqualTo(prefix + output.fields().get("key") + "/p.in"));
  }
}
