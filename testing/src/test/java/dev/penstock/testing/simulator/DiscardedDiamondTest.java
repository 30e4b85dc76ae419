package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createIngestor;
import static java.util.stream.LongStream.range;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An emitter merges a log at {@code maxBacklog} with a junction that discards its backlog. */
final class DiscardedDiamondTest {
  private static final String COUNTER = "{'state': {'n': {'initial': 0, 'update': 'state.n + 1'}}}";

  @Test
  void deliversTheOtherInputBeforeTheDiscardedSegmentEnds() {
    SequencedCluster cluster = new SequencedCluster(1);
    cluster.applyChange(
        createIngestor("p.in", 1),
        createJunction("p.first", "data-2", "in", COUNTER),
        createJunction("p.second", "data-3", "first", COUNTER),
        createNode(
            "p.out",
            "data-4",
            "'kind': 'emitter', 'inputs': ['first', 'second'], 'sink': {'destination': 1}"));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", true));
    for (int i = 0; i < 20; i++) {
      cluster.appendRecords("p.in", 20);
    }
    cluster.applyChange(
        createJunction("p.second", "data-3", "first", COUNTER + ", {'filter': 'true'}"));
    cluster.runCommand(new AdminCommand.DiscardBacklog("p.second", 2, Map.of()));
    cluster.runCommand(new AdminCommand.PauseEmitter("p.second", false));
    cluster.assertDeliveries(1, range(0, 400));
  }

  private static Operation createJunction(
      String nodeId, String server, String input, String steps) {
    return createNode(
        nodeId,
        server,
        "'kind': 'junction', 'inputs': ['%s'], 'maxBacklog': '8KiB', 'steps': [%s]"
            .formatted(input, steps));
  }
}
