package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Gates that stay closed do not delay another pipeline. */
final class ClosedGateTest {
  private static final int PIPELINE_COUNT = 12;

  @Test
  void deliversOutsideTheScopeWhileAChangeCannotBecomeActive() {
    ScriptedCluster cluster = new ScriptedCluster(1);
    cluster.applyChange(
        List.of(
            createNode("edited.in", "data-1", INGESTOR),
            createEmitter("edited.out", "data-1", "in", 1),
            createEmitter("edited.sibling", "data-1", "in", 2),
            createNode("unrelated.in", "data-1", INGESTOR),
            createEmitter("unrelated.out", "data-1", "in", 3),
            createNode("blocking.in", "data-6", INGESTOR)));
    List<SimulatedServer> blockingServers =
        cluster.getNode("blocking.in").instances().getFirst().replicas().stream()
            .map(cluster.simulation::getServer)
            .toList();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            cluster.simulation.schedule(
                Duration.ZERO, () -> blockingServers.forEach(SimulatedServer::pause));
          }
        };
    List<Operation> operations =
        List.of(
            createNode(
                "edited.out",
                "data-1",
                "'kind': 'emitter', 'inputs': ['in'], 'format': 'csv', 'sink': {'destination': 1}"),
            createEmitter("blocking.out", "data-1", "in", 4));
    ChangeRequest request =
        new ChangeRequest("held", "operator", "", null, null, false, operations);
    cluster.members.runOn(
        "data-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
    cluster.simulation.runFor(Duration.ofMillis(200));

    for (int second = 0; second < 10; second++) {
      cluster.appendRecords("edited.in", List.of("k"));
      cluster.appendRecords("unrelated.in", List.of("k"));
      cluster.simulation.runFor(Duration.ofMillis(50));
      assertThat(cluster.getOutputs())
          .extracting(RunHistory.Output::destination)
          .containsExactlyInAnyOrder(2, 3);
      cluster.getOutputs().clear();
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.members.await(member -> member.control().getChange("held")).state())
        .isEqualTo(ChangeView.State.COMMITTED);

    cluster.members.sliceListener = (_, _) -> {};
    blockingServers.forEach(SimulatedServer::resume);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getOutputs())
        .hasSize(10)
        .allMatch(output -> output.destination() == 1 && output.format().equals("csv"));
  }

  /** The relay's new primary has no lane for an ended flow, and so reports no active revision. */
  @Test
  void deliversLargeEntriesOfReplacedIngestorsAfterAFailoverOfTheirRelay() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            new SimulatedCluster(new Simulation(1), 3, SimulatedCluster.SMALL_LIMITS));
    byte[] noise = new byte[(int) SimulatedCluster.SMALL_LIMITS.retainedFeedBytes()];
    new Random(1).nextBytes(noise);
    Operation ingestor = createNode("p.in", "data-1", INGESTOR);
    cluster.applyChange(
        List.of(
            ingestor,
            createNode(
                "p.relay",
                "data-2",
                "'kind': 'relay', 'durability': 'replicated', 'inputs': ['in']"),
            createEmitter("p.out", "data-2", "relay", 1)));
    cluster.setPaused("p.out", true);
    for (int generation = 0; generation < 4; generation++) {
      for (int i = 0; i < 5; i++) {
        cluster.appendRecords("p.in", List.of(HexFormat.of().formatHex(noise)));
      }
      cluster.applyChange(List.of(Operation.delete("p.in"), ingestor));
    }
    cluster.simulation.getServer("data-2").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    cluster.setPaused("p.out", false);

    assertThat(cluster.getOutputs().size()).isEqualTo(20);
  }

  @Test
  void deliversALargeEntryWhileGatedEmittersHaveOneEach() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            new SimulatedCluster(new Simulation(1), 3, SimulatedCluster.SMALL_LIMITS));
    byte[] noise = new byte[(int) SimulatedCluster.SMALL_LIMITS.sinkWindowBytes() / 4];
    new Random(1).nextBytes(noise);
    List<String> largeKeys = List.of(HexFormat.of().formatHex(noise));
    List<Operation> creation = new ArrayList<>();
    List<Operation> replacement = new ArrayList<>();
    for (int i = 0; i < PIPELINE_COUNT; i++) {
      creation.add(createNode("p" + i + ".in", "data-1", INGESTOR));
      creation.add(createEmitter("p" + i + ".old", "data-3", "in", i));
      replacement.add(Operation.delete("p" + i + ".old"));
      replacement.add(createEmitter("p" + i + ".new", "data-2", "in", i));
    }
    cluster.applyChange(creation);
    for (int i = 1; i < PIPELINE_COUNT; i++) {
      cluster.members.stalledDestinations.add(i);
      cluster.appendRecords("p" + i + ".in", List.of("k"));
    }
    cluster.applyChange(replacement);
    for (int i = PIPELINE_COUNT - 1; i >= 0; i--) {
      cluster.simulation.runFor(Duration.ofMillis(50));
      cluster.appendRecords("p" + i + ".in", largeKeys);
    }

    cluster.simulation.runFor(Duration.ofMillis(250));

    assertThat(cluster.getOutputs()).extracting(RunHistory.Output::destination).containsExactly(0);
  }
}
