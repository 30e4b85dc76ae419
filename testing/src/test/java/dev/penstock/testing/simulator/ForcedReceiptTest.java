package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator forces the deletion of an ingestor whose replicas are all down. */
final class ForcedReceiptTest {
  private static final Batch BATCH =
      Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("a", 0L)));

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesReceiptsIntoAServingSuccessor(boolean restartsServers) {
    replaceUnreachableIngestor();
    assertThat(sendRequest(1).revision()).isEqualTo(3);
    if (restartsServers) {
      simulation.getServers().stream()
          .filter(SimulatedServer::isRunning)
          .forEach(SimulatedServer::kill);
    }
    simulation.startAll();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(sendRequest(0).revision()).isEqualTo(1);
    assertThat(sendRequest(2).revision()).isEqualTo(3);
  }

  @Test
  void recognizesARetryBeforeTheReplicasReturn() {
    replaceUnreachableIngestor();

    long revision = sendRequest(0).revision();
    expectFailure("operator-57", () -> assertThat(revision).isEqualTo(1));
  }

  private void replaceUnreachableIngestor() {
    Operation ingestor =
        Operation.put("p.in", ("{" + ScriptedCluster.INGESTOR + "}").replace('\'', '"'));
    cluster.applyChange(List.of(ingestor));
    sendRequest(0);
    List<String> replicas = cluster.getNode("p.in").instances().getFirst().replicas();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            cluster.members.sliceListener = (_, _) -> {};
            simulation.schedule(
                Duration.ZERO,
                () -> replicas.forEach(name -> simulation.getServer(name).cutPower()));
          }
        };
    ChangeRequest request =
        new ChangeRequest(
            "forced", "operator", "", null, null, false, List.of(Operation.delete("p.in")));
    cluster.members.call(member -> member.control().submitChange(request), _ -> {});
    simulation.runFor(Duration.ofSeconds(10));
    cluster.members.await(
        member -> member.control().runCommand("operator", new AdminCommand.ForceActivation(2)));
    cluster.applyChange(List.of(ingestor));
    simulation.runFor(Duration.ofSeconds(5));
  }

  private AppendResult.Accepted sendRequest(long sequence) {
    NodePlacement node = cluster.getNode("p.in");
    AppendRequest request = new AppendRequest(node.nodeKey(), "h:site", sequence, -1, 0, BATCH);
    List<AppendResult> results = new ArrayList<>();
    cluster.members.runOn(
        node.instances().getFirst().primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return (AppendResult.Accepted) results.getFirst();
  }
}
