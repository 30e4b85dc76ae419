package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition's ingest time under clock steps. */
final class IngestTimeTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void advancesIngestTimeAfterACorrectedClockStep(boolean failsOver) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode(
                "p.unique",
                "data-2",
                "'kind': 'junction', 'inputs': ['in'], 'steps': [{'deduplicate': {'fields': ['key'], 'within': '10s'}}]"),
            createEmitter("p.out", "data-2", "unique", 1)));
    cluster.simulation.getServer("data-1").stepClock(Duration.ofHours(1));
    cluster.appendRecords("p.in", List.of("a"));
    cluster.simulation.getServer("data-1").stepClock(Duration.ofHours(-1));

    cluster.simulation.runFor(Duration.ofSeconds(15));
    if (failsOver) {
      cluster.simulation.getServer("data-1").kill();
      cluster.simulation.runFor(Duration.ofSeconds(2));
    }
    cluster.appendRecords("p.in", List.of("a"));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct()).hasSize(2);
  }
}
