package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Behind a sort, two segments of one emitter are read at once and await the same predecessor. */
final class DiscardBehindSortTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void deliversTheSecondSegmentAfterADiscardOfTheFirst() {
    cluster.members.stalledDestinations.add(1);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR), createEmitter("p.direct", "data-2", "in", 1)));
    cluster.appendTimes("p.in", 0, 60);
    cluster.applyChange(
        List.of(
            Operation.delete("p.direct"),
            createJunction(
                "sort",
                "'in'",
                "{'sort': {'time': 'time', 'lateness': '2m', 'idleTimeout': '1h'}}"),
            createJunction("scale", "'sort'", "{'filter': 'true'}"),
            createEmitter("p.out", "data-2", "scale", 1)),
        true);
    cluster.appendTimes("p.in", 120, 180, 240, 300, 360);
    cluster.applyChange(List.of(createJunction("scale", "'sort'", "{'filter': '1 == 1'}")));
    cluster.members.await(member ->
        member
            .control()
            .runCommand("operator", new AdminCommand.DiscardBacklog("p.out", 3, Map.of())));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.appendTimes("p.in", 420, 480, 900);

    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getOutputs())
        .extracting(output -> TimeUnit.NANOSECONDS.toSeconds((Long) output.fields().get("time")))
        .contains(0L, 60L, 420L, 480L)
        .doesNotContain(120L);
  }
}
