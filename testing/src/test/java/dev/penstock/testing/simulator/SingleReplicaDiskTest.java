package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk of the only data server is replaced by an earlier copy. */
final class SingleReplicaDiskTest {
  @Test
  void waitsForADeclaredLossAfterARestoreOfItsDisk() {
    ScriptedCluster cluster = new ScriptedCluster(new SimulatedCluster(new Simulation(1), 1));
    cluster.applyChange(
        List.of(ScriptedCluster.createNode("p.in", "data-1", ScriptedCluster.INGESTOR)));
    SimulatedServer server = cluster.simulation.getServer("data-1");
    server.kill();
    SimulatedDisk.Snapshot copy = server.getDisk().takeSnapshot();
    server.start();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.appendRecords("p.in", List.of("lost"));
    server.kill();
    server.getDisk().restoreSnapshot(copy);
    server.start();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    AppendResult result = cluster.submitRecords(cluster.getNode("p.in"), List.of("later"));

    assertThat(result).isInstanceOf(AppendResult.Refused.class);
    server.kill();
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.members.awaitAt(
        () -> "control-1",
        member ->
            member.control().runCommand("operator", new AdminCommand.DeclareServerLost("data-1")));
    cluster.simulation.runFor(Duration.ofSeconds(3));
    for (int startCount = 0; startCount < 2; startCount++) {
      server.start();
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.appendRecords("p.in", List.of("later"));
      server.kill();
    }
  }
}
