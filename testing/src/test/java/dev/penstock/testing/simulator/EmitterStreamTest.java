package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;

import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A native sink has a stream for each emitter, and that of {@code p.chart} is stalled. */
final class EmitterStreamTest {
  private static final int STALLED_ID = 2;

  private final SequencedCluster cluster = new SequencedCluster(1);

  @BeforeEach
  void createBacklog() {
    cluster.applyChange(
        createIngestor("p.in", 1), createFilter(0), createEmitter("p.chart", "clean", STALLED_ID));
    cluster.stalledDestinations.add(STALLED_ID);
    cluster.appendRecords("p.in", 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversAnotherEmittersStream(boolean replacesIngestor) {
    cluster.applyChange(createEmitter("p.billing", "clean:default", 1));
    if (replacesIngestor) {
      cluster.applyChange(Operation.delete("p.in"), createIngestor("p.in", 2));
    } else {
      cluster.applyChange(createFilter(1));
    }

    cluster.appendRecords("p.in", 5);

    cluster.assertDeliveries(1, LongStream.range(5, 10));
  }

  @Test
  void continuesTheStreamOfAReplacedEmitterAfterItsBacklog() {
    cluster.applyChange(Operation.delete("p.chart"), createEmitter("p.chart", "in", 1));
    cluster.appendRecords("p.in", 5);
    cluster.simulation.runFor(Duration.ofSeconds(2));

    cluster.stalledDestinations.clear();

    cluster.assertDeliveries(1, LongStream.range(0, 10));
  }

  private static Operation createFilter(int minSeq) {
    return createNode(
        "p.clean",
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'filter': 'seq >= %d'}], 'routes': [{'name': 'peak', 'when': 'seq > 100'}]"
            .formatted(minSeq));
  }

  private static Operation createEmitter(String nodeId, String input, int stallId) {
    return createNode(
        nodeId,
        "data-2",
        "'kind': 'emitter', 'inputs': ['%s'], 'sink': {'destination': 1, 'scheme': 'native', 'host': 'a', 'stallId': %d}"
            .formatted(input, stallId));
  }
}
