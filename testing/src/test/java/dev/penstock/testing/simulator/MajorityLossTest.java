package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static dev.penstock.testing.simulator.SimulatedCluster.CONTROL_SERVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All control servers fail between the commit of a change and its activation. */
final class MajorityLossTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @Test
  void keepsDeliveringIfAMovedEmitterHasNoSlice() {
    cluster.applyChange(
        List.of(createNode("p.in", "data-1", INGESTOR), createEmitter("p.out", "data-5", "in", 1)));
    NodePlacement ingestor = cluster.getNode("p.in");
    cluster.members.sliceListener =
        (server, item) -> {
          if (server.equals("data-5") && item instanceof SliceItem.Preparation) {
            cluster.simulation.getTopology().partitionOneWay(CONTROL_SERVERS, List.of(server));
            cluster.simulation.schedule(Duration.ofMillis(150), this::killControlServers);
          }
        };

    submitChange(createEmitter("p.out", "data-5", "in", 2));
    cluster.appendRecords(ingestor, List.of("k"));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getOutputs()).hasSize(1);
  }

  @Test
  void activatesAVeryWideChange() {
    int width = 130;
    List<String> ingestorIds = IntStream.range(0, width).mapToObj(index -> "p.in" + index).toList();
    List<Operation> operations =
        new ArrayList<>(
            List.of(createFilter(ingestorIds, 5), createEmitter("p.out", "data-5", "hub", 1)));
    for (int index = 0; index < width; index++) {
      operations.add(createNode(ingestorIds.get(index), "data-" + (1 + index % 3), INGESTOR));
      operations.add(createNode("p.relay" + index, "data-5", "'kind': 'relay', 'inputs': ['hub']"));
    }
    cluster.applyChange(operations);
    List<NodePlacement> ingestors = ingestorIds.stream().limit(3).map(cluster::getNode).toList();
    List<SliceItem.PendingChange> receivedChanges = new ArrayList<>();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange change) {
            receivedChanges.add(change);
            cluster.simulation.schedule(Duration.ZERO, this::killControlServers);
          }
        };

    submitChange(createFilter(ingestorIds, 6));
    ingestors.forEach(ingestor -> cluster.appendRecords(ingestor, List.of("k")));
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(receivedChanges)
        .extracting(SliceItem.PendingChange::isCoordinator)
        .containsExactly(true);
    assertThat(cluster.getOutputs())
        .extracting(RunHistory.Output::revision)
        .containsExactly(2L, 2L, 2L);
  }

  private void submitChange(Operation operation) {
    ChangeRequest request =
        new ChangeRequest("last", "operator", "", null, null, false, List.of(operation));
    cluster.members.runOn(
        "data-1",
        member -> {
          var _ = member.control().submitChange(request);
        });
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }

  private void killControlServers() {
    CONTROL_SERVERS.forEach(name -> cluster.simulation.getServer(name).kill());
  }

  private static Operation createFilter(List<String> inputs, int maxLength) {
    return createNode(
        "p.hub",
        "data-1",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': 'size(key) < %d'}]"
            .formatted(String.join("', '", inputs), maxLength));
  }
}
