package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.EngineLimits;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * During the outage of data-2's zone, data-1 and data-4, which share a zone, commit a record alone
 * and then lose power.
 */
final class SharedZoneTest {
  private static final List<String> ZONE_SERVERS = List.of("data-1", "data-4");

  private final Simulation simulation = new Simulation(1);
  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(simulation, 4, EngineLimits.DEFAULT));

  @BeforeEach
  void commitInOneZone() {
    cluster.applyChange(
        List.of(createNode("p.in", "data-1", INGESTOR), createEmitter("p.out", "data-1", "in", 1)));
    cluster.members.stalledDestinations.add(1);
    simulation.getServer("data-2").cutPower();
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(cluster.getNode("p.in").instances().getFirst().replicas())
        .containsExactlyInAnyOrder("data-1", "data-3", "data-4");

    simulation.getServer("data-3").kill();
    cluster.appendRecords("p.in", List.of("a"));
    ZONE_SERVERS.forEach(name -> simulation.getServer(name).cutPower());
    cluster.members.history.outputs.clear();
    cluster.members.stalledDestinations.clear();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data-1", "data-4"})
  void deliversTheRecordAfterTheLossOfOneDisk(String wipedServer) {
    simulation.getServer(wipedServer).getDisk().wipe();
    // The only replica with the record returns last.
    List.of("data-2", "data-3", wipedServer).forEach(name -> simulation.getServer(name).start());
    simulation.runFor(Duration.ofSeconds(60));
    ZONE_SERVERS.stream()
        .filter(name -> !name.equals(wipedServer))
        .forEach(name -> simulation.getServer(name).start());
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getOutputs()).anyMatch(output -> "a".equals(output.fields().get("key")));
  }

  @Test
  void waitsForADeclaredLossAfterTheLossOfBothDisks() {
    ZONE_SERVERS.forEach(name -> simulation.getServer(name).getDisk().wipe());
    List.of("data-1", "data-2", "data-3", "data-4")
        .forEach(name -> simulation.getServer(name).start());
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getNode("p.in").instances().getFirst().waitingFor())
        .containsExactlyInAnyOrderElementsOf(ZONE_SERVERS);
  }
}
