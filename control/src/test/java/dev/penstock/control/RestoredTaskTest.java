package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ClusterView;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A restored state would give a task a generation that its input logs have fenced. */
class RestoredTaskTest {
  private final ControlCluster cluster = new ControlCluster(1, 3);

  @Test
  void refusesAServerThatHasRunALaterGenerationOfATask() {
    cluster.submitChange(ControlCluster.createPipeline("p"));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    Runnable restoreBackup = cluster.simulation.createConsensusBackup();
    String target = cluster.getPrimary("p.out").equals("d0") ? "d1" : "d0";
    cluster.runCommand(new AdminCommand.MovePrimary("p.out", 0, target));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getPrimary("p.out")).isEqualTo(target);

    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    restoreBackup.run();
    cluster.shared.primariesByGeneration.clear();
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getServer(target).state()).isEqualTo(ClusterView.State.DOWN);
  }
}
