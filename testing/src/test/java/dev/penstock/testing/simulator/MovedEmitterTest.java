package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.concat;
import static java.util.stream.LongStream.empty;
import static java.util.stream.LongStream.range;

import dev.penstock.graph.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An emitter moves away from a stalled sink that has a backlog of 300 records for each key. */
final class MovedEmitterTest {
  private final SequencedCluster cluster = new SequencedCluster(1);

  @BeforeEach
  void createBacklog() {
    cluster.applyChange(createIngestor("p.in", 2), moveEmitter(1));
    cluster.stalledDestinations.add(1);
    for (int i = 0; i < 30; i++) {
      cluster.appendRecords("p.in", 10);
    }
  }

  @Test
  void startsTheNewDestinationAndKeepsTheBacklogForTheOldOne() {
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 305));

    cluster.simulation.getServer("data-5").kill();
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, range(300, 310));
    cluster.assertDeliveries(1, empty());

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, range(0, 300));
  }

  @Test
  void deliversTheBacklogFirstAfterAMoveBack() {
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(1));
    cluster.appendRecords("p.in", 5);
    cluster.applyChange(moveEmitter(2));
    cluster.appendRecords("p.in", 5);
    cluster.assertDeliveries(2, concat(range(300, 305), range(310, 315)));

    cluster.stalledDestinations.clear();
    cluster.assertDeliveries(1, concat(range(0, 300), range(305, 310)));
  }

  private static Operation moveEmitter(int destination) {
    return createEmitter("p.out", "data-5", "in", destination);
  }
}
