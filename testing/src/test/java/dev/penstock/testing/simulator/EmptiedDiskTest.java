package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster of one data server, whose logs have no other replica. */
final class EmptiedDiskTest {
  private static final NodeSpec INGESTOR =
      new NodeSpec(0, NodeSpec.Template.INGESTOR, List.of(), 0, 0, "");
  private static final NodeSpec EMITTER =
      new NodeSpec(10_000, NodeSpec.Template.EMITTER, List.of(new NodeSpec.Input(0, "")), 0, 1, "");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 1);
  private final SimulatedServer server = simulation.getServer("data-1");

  @BeforeEach
  void acknowledgeABacklog() {
    simulation.startAll();
    createPipeline("create");
    cluster.stalledDestinations.add(EMITTER.destination());
    sendReadings();
    server.kill();
    cluster.stalledDestinations.clear();
    cluster.history.outputs.clear();
  }

  @Test
  void waitsUntilTheDiskIsRestored() {
    var backup = server.getDisk().takeSnapshot();
    server.getDisk().wipe();
    server.start();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getIngestor().instances().getFirst().waitingFor()).containsExactly("data-1");

    server.kill();
    server.getDisk().restoreSnapshot(backup);
    server.start();
    waitForEveryReading();
  }

  @Test
  void recreatesThePipelineAfterTheLossIsDeclared() {
    wipeDiskAndDeclareLoss();
    assertThat(getIngestor().instances().getFirst().waitingFor()).isEmpty();
    assertThat(
            cluster
                .await(member -> member.inspector().getStatus("data-1", INGESTOR.getNodeId()))
                .tasks())
        .anyMatch(status -> String.valueOf(status.error()).contains("log is lost"));

    // An edit must not reopen the partition, whose record ids would start again.
    NodeSpec csvEmitter =
        new NodeSpec(EMITTER.index(), EMITTER.template(), EMITTER.inputs(), 1, 1, "");
    submitChange("edit", Operation.put(EMITTER.getNodeId(), csvEmitter.toDefinitionJson()));
    long partitionId = getIngestor().nodeKey();
    boolean acceptsRecords =
        cluster.await(member ->
            CompletableFuture.completedFuture(
                member.dataPlane().getPartitions().getLogic(partitionId) != null));
    assertThat(acceptsRecords).isFalse();

    submitChange(
        "delete", Operation.delete(INGESTOR.getNodeId()), Operation.delete(EMITTER.getNodeId()));
    createPipeline("recreate");
    cluster.history.readings.clear();
    sendReadings();
    waitForEveryReading();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.await(member -> member.control().getChange("delete")).state())
        .isEqualTo(ChangeView.State.RETIRED);
  }

  @Test
  void replacesALostIngestorThatHasASource() {
    String definition =
        "{'kind': 'ingestor', 'key': 'key', 'source': {'type': 'topic'}, 'schema': {'key': 'string', 'number': 'int', 'site': 'int'}}";
    Operation put = Operation.put("p.topic", definition.replace('\'', '"'));
    server.start();
    submitChange("add", put);
    server.kill();
    wipeDiskAndDeclareLoss();

    submitChange("replace", Operation.delete("p.topic"), put);
  }

  private void wipeDiskAndDeclareLoss() {
    server.getDisk().wipe();
    simulation.runFor(Duration.ofSeconds(3));
    cluster.runOn(
        "control-1",
        member -> {
          var _ =
              member.control().runCommand("operator", new AdminCommand.DeclareServerLost("data-1"));
        });
    simulation.runFor(Duration.ofSeconds(1));
    server.start();
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void createPipeline(String changeId) {
    submitChange(
        changeId,
        Operation.put(INGESTOR.getNodeId(), INGESTOR.toDefinitionJson()),
        Operation.put(EMITTER.getNodeId(), EMITTER.toDefinitionJson()));
  }

  private void submitChange(String id, Operation... operations) {
    var request = new ChangeRequest(id, "operator", "", null, null, false, List.of(operations));
    assertThat(cluster.await(member -> member.control().submitChange(request)).state())
        .isEqualTo(ChangeView.State.ACTIVE);
  }

  private NodePlacement getIngestor() {
    return cluster.await(member -> member.control().getNode(INGESTOR.getNodeId()));
  }

  private void sendReadings() {
    SimulatedSource source = new SimulatedSource(cluster, 0, getIngestor().nodeKey(), 10);
    simulation.runUntil(source::isFinished, Duration.ofSeconds(30));
  }

  private void waitForEveryReading() {
    List<String> ids = cluster.history.readings.stream().map(reading -> reading.id).toList();
    simulation.runUntil(
        () -> cluster.history.outputs.stream().map(RunHistory.Output::id).toList().containsAll(ids),
        Duration.ofSeconds(30));
  }
}
