package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingestor of another pipeline follows a deleted one in front of the same relay. */
final class LaterIngestorTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheBacklogOfTheDeletedIngestorFirst(boolean replacesEmitter) {
    SequencedCluster cluster = new SequencedCluster(1);
    cluster.applyChange(
        createIngestor("p.in", 1),
        createIngestor("p.other", 1),
        createRelay("'other', 'in'"),
        createNode(
            "p.out",
            "data-2",
            "'kind': 'emitter', 'inputs': ['relay'], 'sink': {'destination': 1, 'stallId': 2}"));
    cluster.stalledDestinations.add(2);
    cluster.appendRecords("p.in", 1);
    cluster.applyChange(Operation.delete("p.in"), createRelay("'other'"));
    if (replacesEmitter) {
      cluster.applyChange(Operation.delete("p.out"), createEmitter("p.out", "data-2", "relay", 1));
    }

    cluster.applyChange(createIngestor("q.in", 1), createRelay("'other', 'q.in'"));
    cluster.appendRecords("q.in", 1);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, LongStream.range(0, 2));
  }

  private static Operation createRelay(String inputs) {
    return createNode("p.relay", "data-2", "'kind': 'relay', 'inputs': [" + inputs + "]");
  }
}
