package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.engine.api.Inspector;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.api.Partitions.Reason;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A deleted ingestor's receipts pass to the next ingestor of its name. */
final class DeletedIngestorTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(new SimulatedCluster(new Simulation(1), 3));

  @Test
  void answersARetryAfterTheDeletionOfItsIngestorIsReverted() {
    cluster.applyChange(List.of(createIngestor("p.in"), createIngestor("p.unused")));
    AppendResult receipt = sendRequest(7);
    cluster.applyChange(List.of(Operation.delete("p.in"), Operation.delete("p.unused")));
    cluster.simulation.getServers().forEach(SimulatedServer::restart);
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(listLogNames()).containsExactly("p.in");
    assertThat(cluster.members.<List<NodePlacement>>await(member -> member.control().listNodes()))
        .isEmpty();

    cluster.applyChange(List.of(createIngestor("p.in")));

    assertThat(sendRequest(7)).isInstanceOf(AppendResult.Accepted.class).isEqualTo(receipt);
    assertThat(listLogNames()).as("with the log for replays").containsExactly("p.in", "p.in");
    cluster.applyChange(
        List.of(
            Operation.put(
                "p.in",
                "{%s, 'retention': '1s'}".formatted(ScriptedCluster.INGESTOR).replace('\'', '"'))));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(listLogNames()).containsExactly("p.in");
  }

  @Test
  void answersRetriesOfBothIngestorsAfterARenameToADeletedName() {
    cluster.applyChange(List.of(createIngestor("p.in"), createIngestor("p.next")));
    AppendResult deletedReceipt = sendRequest(7);
    AppendResult renamedReceipt = sendRequest("p.next", 8);
    cluster.applyChange(List.of(Operation.delete("p.in")));

    cluster.applyChange(
        List.of(Operation.delete("p.next"), createRenamedIngestor("p.in", "p.next")));

    assertThat(sendRequest(7)).isInstanceOf(AppendResult.Accepted.class).isEqualTo(deletedReceipt);
    assertThat(sendRequest(8)).isInstanceOf(AppendResult.Accepted.class).isEqualTo(renamedReceipt);
    assertThat(sendRequest(9)).isInstanceOf(AppendResult.Accepted.class);
  }

  @Test
  void removesTheLogOfADeletedIngestorAfterADay() {
    cluster.applyChange(List.of(createIngestor("p.in")));
    sendRequest(7);
    cluster.applyChange(List.of(Operation.delete("p.in")));

    cluster.simulation.getServers().forEach(server -> server.stepClock(Duration.ofHours(25)));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(listLogNames()).as("after a clock step").containsExactly("p.in");

    // Paused servers cost no simulation events.
    cluster.simulation.getServers().forEach(SimulatedServer::pause);
    cluster.simulation.runFor(Duration.ofHours(25));
    cluster.simulation.getServers().forEach(SimulatedServer::resume);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(listLogNames()).isEmpty();
  }

  @Test
  void refusesEveryAttemptOfASequenceBelowTheInheritedReceipts() {
    restoreIngestorAfterRequests();

    for (long sequence : new long[] {2, 2, 0, 0, 1}) {
      assertThat(sendRequest(sequence))
          .isInstanceOfSatisfying(
              AppendResult.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(Reason.SEQUENCE_TOO_OLD));
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(sendRequest(41)).isInstanceOf(AppendResult.Accepted.class);
  }

  @Test
  void repartitionsWithoutAMessageForEachPairOfPartitions() {
    cluster.applyChange(List.of(createPartitionedIngestor(255)));
    long startCount = cluster.simulation.getTopology().getMessageCount();

    cluster.applyChange(List.of(Operation.delete("p.in"), createPartitionedIngestor(256)));

    assertThat(sendRequest(1)).isInstanceOf(AppendResult.Accepted.class);
    assertThat(cluster.simulation.getTopology().getMessageCount() - startCount)
        .isLessThan(255 * 256 / 2);
  }

  private static Operation createPartitionedIngestor(int partitionCount) {
    return Operation.put(
        "p.in",
        "{%s, 'partitions': %d}"
            .formatted(ScriptedCluster.INGESTOR, partitionCount)
            .replace('\'', '"'));
  }

  private static Operation createIngestor(String nodeId) {
    return createNode(nodeId, "data-1", ScriptedCluster.INGESTOR);
  }

  private static Operation createRenamedIngestor(String nodeId, String formerId) {
    return createNode(
        nodeId, "data-1", ScriptedCluster.INGESTOR + ", 'renamedFrom': '" + formerId + "'");
  }

  private AppendResult sendRequest(long sequence) {
    return sendRequest("p.in", sequence);
  }

  private AppendResult sendRequest(String nodeId, long sequence) {
    NodePlacement node = cluster.getNode(nodeId);
    Batch batch = Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of("a", 0L)));
    AppendRequest request = new AppendRequest(node.nodeKey(), "h:site", sequence, -1, 0, batch);
    List<AppendResult> results = new ArrayList<>();
    cluster.members.runOn(
        node.instances().getFirst().primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    return results.getFirst();
  }

  private List<String> listLogNames() {
    return cluster.members.dataServers.stream()
        .flatMap(server ->
            cluster
                .members
                .await(member -> member.inspector().getStatus(server, null))
                .logs()
                .stream())
        .map(Inspector.LogUsage::nodeId)
        .filter(nodeId -> !nodeId.isEmpty())
        .toList();
  }

  private void restoreIngestorAfterRequests() {
    cluster.applyChange(List.of(createIngestor("p.in")));
    LongStream.rangeClosed(1, 40).forEach(this::sendRequest);
    cluster.applyChange(List.of(Operation.delete("p.in")));
    cluster.applyChange(List.of(createIngestor("p.in")));
  }
}
