package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.protocol.ObservedState;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One data server has seen a move of a log that the restored control state lacks. */
class RestoredStateTest {
  private final ControlCluster cluster = new ControlCluster(1, 4);
  private String newerServer = "";
  private long generation;

  @BeforeEach
  void stopNewerServer() {
    cluster.submitChange(ControlCluster.createPipeline("p"));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    NodePlacement.Instance instance = cluster.getInstance("p.in");
    newerServer =
        Stream.of("d0", "d1", "d2", "d3")
            .filter(name -> !instance.replicas().contains(name))
            .findFirst()
            .orElseThrow();
    Runnable restoreBackup = cluster.simulation.createConsensusBackup();
    Map<String, ObservedState> olderStates = new HashMap<>(cluster.storedStates);
    olderStates.remove(newerServer);
    cluster.runCommand(new AdminCommand.DrainServer(instance.replicas().getLast(), true));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getInstance("p.in").replicas()).contains(newerServer);

    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    restoreBackup.run();
    cluster.shared.primariesByGeneration.clear();
    cluster.storedStates.putAll(olderStates);
    cluster.simulation.getServers().stream()
        .filter(server -> !server.getName().equals(newerServer))
        .forEach(SimulatedServer::start);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    generation = cluster.getInstance("p.in").generation();
  }

  @Test
  void movesNoLogUntilTheNewerServerHasStopped() {
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    restartPrimaries();
    assertThat(isNewerServerAdmitted()).isFalse();
    assertThat(cluster.getInstance("p.in").generation()).isEqualTo(generation);

    cluster.simulation.getServer(newerServer).kill();
    cluster.pollUntil(
        () -> cluster.getInstance("p.in").generation() > generation, Duration.ofSeconds(30));
  }

  @Test
  void refusesANewerServerThatWasDownDuringTheFailovers() {
    for (int round = 0; round < 10; round++) {
      cluster.simulation.getServers().stream()
          .filter(SimulatedServer::isRunning)
          .forEach(SimulatedServer::restart);
      cluster.simulation.runFor(Duration.ofSeconds(5));
    }
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(isNewerServerAdmitted()).isFalse();
  }

  private boolean isNewerServerAdmitted() {
    return cluster.getServer(newerServer).state() != ClusterView.State.DOWN;
  }

  private void restartPrimaries() {
    for (int round = 0; round < 4; round++) {
      cluster.simulation.getServer(cluster.getPrimary("p.in")).restart();
      cluster.simulation.runFor(Duration.ofSeconds(15));
    }
  }
}
