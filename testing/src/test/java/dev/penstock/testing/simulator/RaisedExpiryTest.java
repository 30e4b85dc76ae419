package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change raises the {@code within} of a junction whose input has no clock of its own. */
final class RaisedExpiryTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'kind': 'relay', 'key': 'key', 'partitions': 2",
        "'kind': 'junction', 'steps': [{'sort': {'time': 'time', 'lateness': '1s'}}]",
        "'kind': 'junction', 'steps': [{'sort': {'time': 'time', 'lateness': '1s', 'maxHoldTime': '4s'}}]"
      })
  void revivesNoExpiredEntryAndKeepsTheOthers(String inputProperties) {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createNode("p.hop", "data-2", inputProperties + ", 'inputs': ['in']"),
            createDeduplicate("20s"),
            SequencedCluster.createEmitter("p.out", "data-4", "unique", 1)));
    cluster.appendRecords("p.in", List.of("expired"));
    runFor(10);
    cluster.appendRecords("p.in", List.of("recent"));
    runFor(17);

    cluster.applyChange(List.of(createDeduplicate("1h")));
    runFor(30);
    cluster.appendRecords("p.in", List.of("expired", "recent"));
    runFor(10);

    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("key"))
        .containsExactly("expired", "recent", "expired");
  }

  private static Operation createDeduplicate(String within) {
    return createJunction(
        "unique", "'hop'", "{'deduplicate': {'fields': ['key'], 'within': '" + within + "'}}");
  }

  private void runFor(long seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
