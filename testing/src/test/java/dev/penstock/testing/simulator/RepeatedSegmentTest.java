package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.WindowCompletenessTest.createJunction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeView;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a failover, a junction reads a segment again whose outputs its log already has. */
final class RepeatedSegmentTest {
  @Test
  void finishesTheSegmentOfAnIngestorThatHasBeenConnectedAgain() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.applyChange(
        List.of(
            createNode("p.a", "data-1", INGESTOR),
            createNode("p.b", "data-1", INGESTOR),
            createJunction("selector", "'a'", ""),
            createJunction(
                "window",
                "'selector'",
                "{'window': {'time': 'time', 'size': '60s', 'idleTimeout': '3s'}}"),
            createEmitter("p.out", "data-1", "window", 1)));
    cluster.setPaused("p.selector", true);
    cluster.appendTimes("p.a", 0);
    cluster.applyChange(List.of(createJunction("selector", "'b'", "")));
    cluster.appendTimes("p.b", 1);
    cluster.applyChange(List.of(createJunction("selector", "'a', 'b'", "")));

    // The followers get both barriers of p.a, but the primary commits none and finishes no cursor.
    List<String> replicas = cluster.getNode("p.window").instances().getFirst().replicas();
    assertThat(replicas).startsWith("data-3").doesNotContain("data-1");
    cluster.simulation.getTopology().partitionOneWay(replicas.subList(1, 3), List.of("data-3"));
    cluster.members.await(member ->
        member
            .control()
            .runCommand("operator", new AdminCommand.PauseEmitter("p.selector", false)));
    cluster.simulation.runFor(Duration.ofMillis(200));
    cluster.simulation.getServer("data-3").kill();
    cluster.simulation.getTopology().heal();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    List<ChangeView> changes =
        cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes).extracting(ChangeView::state).containsOnly(ChangeView.State.RETIRED);
    assertThat(cluster.getOutputs())
        .extracting(output -> output.fields().get("recordCount"))
        .containsExactly(1L, 1L);
  }
}
