package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.range;

import dev.penstock.control.api.AdminCommand;
import org.junit.jupiter.api.Test;

final class SmallBacklogTest {
  /** The records are about 60 backlogs, and the assertion waits for 10 s of simulated time. */
  @Test
  void passesABacklogAsSoonAsTheConsumerHasFinishedIt() {
    SequencedCluster cluster = new SequencedCluster(1);
    cluster.applyChange(
        createIngestor("p.in", 1),
        ScriptedCluster.createNode(
            "p.relay",
            "data-3",
            "'kind': 'relay', 'durability': 'replicated', 'maxBacklog': '2KiB', 'inputs': ['in']"),
        createEmitter("p.out", "data-5", "relay", 1));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", true));
    for (int i = 0; i < 80; i++) {
      cluster.appendRecords("p.in", 10);
    }
    cluster.runCommand(new AdminCommand.PauseEmitter("p.out", false));
    cluster.assertDeliveries(1, range(0, 800));
  }
}
