package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SimulatedCluster.CONTROL_SERVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Open bugs that involve several servers. */
final class ClusterKnownBugsTest {
  private final Simulation simulation = new Simulation(1);
  private final ScriptedCluster cluster =
      new ScriptedCluster(SimulatedCluster.createWithDefaultExecution(simulation, 3));

  @Test
  void deliversALongBacklogWithoutAControlMajority() {
    startPipeline();

    deliverBacklogWithoutMajority(40);

    assertThat(cluster.getOutputs()).hasSize(40);
  }

  @Test
  void deliversManyLongBacklogsWithoutAControlMajority() {
    startPipeline();
    cluster.applyChange(
        IntStream.range(2, 65)
            .mapToObj(
                index -> SequencedCluster.createEmitter("p.out" + index, "data-2", "clean", index))
            .toList());
    IntStream.range(2, 65).forEach(cluster.members.stalledDestinations::add);

    deliverBacklogWithoutMajority(20);

    assertThat(
            cluster.getOutputs().stream()
                .collect(Collectors.groupingBy(RunHistory.Output::nodeId))
                .values())
        .hasSize(64)
        .allSatisfy(outputs ->
            assertThat(outputs.stream().map(RunHistory.Output::revision))
                .isEqualTo(LongStream.range(3, 23).boxed().toList()));
  }

  @Test
  void resumesAFlowThatARepairHoldsWithoutAControlMajority() {
    startPipeline();
    cluster.members.stalledDestinations.add(1);
    cluster.appendRecords("p.in", List.of("k"));
    cluster.applyChange(List.of(createJunction("{'filter': 'size(key) < 5'}")));
    cluster.appendRecords("p.in", List.of("k"));
    cluster.members.await(member -> member.control().holdEmitter("p.out"));

    deliverBacklogWithoutMajority(0);

    expectFailure("K18", () -> assertThat(cluster.getOutputs()).hasSize(2));
  }

  private void deliverBacklogWithoutMajority(int changeCount) {
    cluster.members.stalledDestinations.add(1);
    for (int index = 0; index < changeCount; index++) {
      cluster.applyChange(List.of(createJunction("{'filter': 'size(key) < " + (index + 2) + "'}")));
      cluster.appendRecords("p.in", List.of("k"));
    }
    CONTROL_SERVERS.forEach(name -> simulation.getServer(name).kill());
    cluster.members.stalledDestinations.clear();
    simulation.runFor(Duration.ofSeconds(60));
  }

  @Test
  void failsOverFromAServerThatReachesOnlyTheControlServers() {
    startPipeline();
    simulation.getTopology().partition(List.of("data-1"), List.of("data-2"));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getTopology().partition(List.of("data-1"), List.of("data-3"));
    simulation.runFor(Duration.ofSeconds(15));

    NodePlacement ingestor = cluster.getNode("p.in");
    assertThat(ingestor.instances().getFirst().primary()).isNotEqualTo("data-1");
  }

  private void startPipeline() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", INGESTOR),
            createJunction("{'filter': 'size(key) > 0'}"),
            createEmitter("p.out", "data-2", "clean", 1)));
  }

  private static Operation createJunction(String step) {
    return Operation.put(
        "p.clean",
        ("{'kind': 'junction', 'inputs': ['in'], 'steps': [" + step + "]}").replace('\'', '"'));
  }
}
