package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timers and round trips of a failover, in simulated time and without processor time. */
final class FailoverTimeTest {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(1);

  @ParameterizedTest
  @CsvSource({"9, false, 60", "9, true, 900", "45, false, 60", "45, true, 900"})
  void redeliversABacklogSoonAfterItsServerFails(
      int serverCount, boolean pauses, long limitMillis) {
    ScriptedCluster cluster =
        new ScriptedCluster(new SimulatedCluster(new Simulation(1), serverCount));
    Simulation simulation = cluster.simulation;
    simulation.getTopology().setDelay(ONE_WAY_DELAY, ONE_WAY_DELAY);
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createNode(
                "p.out",
                "data-1",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}")));
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("key"));
    simulation.runFor(Duration.ofMillis(100));

    if (pauses) {
      simulation.getServer("data-1").pause();
    } else {
      simulation.getServer("data-1").kill();
    }
    cluster.members.stalledDestinations.clear();
    cluster.getOutputs().clear();

    simulation.runUntil(() -> !cluster.getOutputs().isEmpty(), Duration.ofMillis(limitMillis));

    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isNotEqualTo("data-1");
  }

  /** A kill, a pause in another zone, and then the loss of the rest of the first zone. */
  @ParameterizedTest
  @CsvSource({"false, 1000", "true, 2000"})
  void redeliversEveryBacklogSoonAfterAZoneAndTheLeaderFail(boolean pauses, long limitMillis) {
    int pipelineCount = 60;
    ScriptedCluster cluster = new ScriptedCluster(new SimulatedCluster(new Simulation(1), 30));
    Simulation simulation = cluster.simulation;
    simulation.getTopology().setDelay(ONE_WAY_DELAY, ONE_WAY_DELAY);
    List<Operation> operations = new ArrayList<>();
    for (int index = 0; index < pipelineCount; index++) {
      operations.add(createUnpinnedNode("p" + index + ".in", ScriptedCluster.INGESTOR));
      operations.add(
          createUnpinnedNode(
              "p" + index + ".out",
              "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 1}"));
    }
    cluster.applyChange(operations);
    simulation.getServer("data-1").kill();
    simulation.runFor(Duration.ofSeconds(25));
    simulation.getServer("data-2").pause();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getServer("data-2").resume();
    simulation.runFor(Duration.ofSeconds(22));
    cluster.members.stalledDestinations.add(1);
    for (int index = 0; index < pipelineCount; index++) {
      cluster.appendRecords("p" + index + ".in", List.of("key"));
    }
    simulation.runFor(Duration.ofMillis(100));

    List<String> failedServers = new ArrayList<>(cluster.members.dataServers);
    failedServers.removeIf(
        name -> !cluster.members.getZone(name).equals(cluster.members.getZone("data-1")));
    failedServers.remove("data-1");
    failedServers.add(cluster.members.await(member -> member.control().getCluster()).leader());
    for (String name : failedServers) {
      if (pauses) {
        simulation.getServer(name).pause();
      } else {
        simulation.getServer(name).kill();
      }
    }
    cluster.members.stalledDestinations.clear();
    cluster.getOutputs().clear();

    simulation.runUntil(
        () ->
            cluster.getOutputs().stream().map(RunHistory.Output::nodeId).distinct().count()
                == pipelineCount,
        Duration.ofMillis(limitMillis));

    List<NodePlacement> nodes = cluster.members.await(member -> member.control().listNodes());
    assertThat(nodes)
        .extracting(node -> node.instances().getFirst().primary())
        .doesNotContainAnyElementsOf(failedServers);
  }

  private static Operation createUnpinnedNode(String nodeId, String properties) {
    return Operation.put(nodeId, ("{" + properties + "}").replace('\'', '"'));
  }
}
