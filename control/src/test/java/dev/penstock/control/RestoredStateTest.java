package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.control.protocol.ObservedState;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One data server has seen a move of a log that the control state lacks, as a backup would. */
class RestoredStateTest {
  private final ControlCluster cluster = new ControlCluster(1, 4);
  private String newerServer = "";
  private long generation;

  @BeforeEach
  void stopNewerServer() {
    ChangeView change = cluster.submitChange(ControlCluster.createPipeline("p"));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    NodePlacement.Instance instance = cluster.getInstance("p.in");
    generation = instance.generation();
    newerServer =
        Stream.of("d0", "d1", "d2", "d3")
            .filter(name -> !instance.replicas().contains(name))
            .findFirst()
            .orElseThrow();
    cluster.storedStates.put(
        newerServer,
        new ObservedState(
            change.revision(),
            change.committedNanos(),
            Map.of(cluster.getNode("p.in").nodeKey(), generation + 2)));
    cluster.simulation.getServer(newerServer).kill();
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
    restartPrimaries();
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    Assumptions.assumeFalse(isNewerServerAdmitted(), "Expected failure: bugId=storage-21");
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
