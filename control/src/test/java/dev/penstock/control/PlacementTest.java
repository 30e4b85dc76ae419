package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createEmitter;
import static dev.penstock.control.ControlCluster.createIngestor;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRelay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Timeouts here are in simulated time, so they do not depend on the machine. */
class PlacementTest {
  private final ControlCluster cluster = new ControlCluster(2, 6);

  @Test
  void spreadsReplicasOverZonesAndKeepsChainsLocal() {
    cluster.submitChange(createPipeline("p"));
    assertThat(cluster.getInstance("p.in").replicas())
        .extracting(server -> cluster.getServer(server).info().zone())
        .containsExactlyInAnyOrder("z0", "z1", "z2");
    assertThat(cluster.getPrimary("p.out")).isEqualTo(cluster.getPrimary("p.in"));
  }

  @Test
  void spreadsTheConsumersOfAWideRelay() {
    List<Operation> operations =
        new ArrayList<>(List.of(createIngestor("p.in", ""), createRelay("p.relay", "in", "")));
    IntStream.range(0, 400)
        .forEach(i -> operations.add(createEmitter("p.out" + i, "relay", "url" + i, "")));
    cluster.submitChange(operations);
    assertThat(cluster.awaitResult(cluster.getClient().getCluster()).servers())
        .filteredOn(server -> server.info().data())
        .allSatisfy(server -> assertThat(server.primaryCount()).isBetween(50, 100));
  }

  @Test
  void failsOverAKilledServerAtOnceAndReturnsLater() {
    cluster.submitChange(createPipeline("p"));
    String primary = cluster.getPrimary("p.in");
    cluster.simulation.getServer(primary).kill();
    waitForMove(primary, Duration.ofMillis(50));
    assertThat(cluster.getPrimary("p.out")).isEqualTo(cluster.getPrimary("p.in"));
    assertThat(cluster.getServer(primary).state()).isEqualTo(ClusterView.State.DOWN);
    cluster.shared.laggingServers.add(primary);
    cluster.simulation.getServer(primary).start();
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getServer(primary).state()).isEqualTo(ClusterView.State.RECOVERING);
    assertThat(cluster.getPrimary("p.in")).isNotEqualTo(primary);
    cluster.shared.laggingServers.clear();
    cluster.pollUntil(() -> cluster.getPrimary("p.out").equals(primary), Duration.ofSeconds(5));
    assertThat(cluster.getServer(primary).state()).isEqualTo(ClusterView.State.UP);
  }

  @Test
  void failsOverASilentServerDuringAChange() {
    cluster.submitChange(createPipeline("p"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    String primary = cluster.getPrimary("p.in");
    cluster.simulation.getServer(primary).pause();
    CompletableFuture<ChangeView> change =
        cluster
            .getClient()
            .submitChange(
                ControlCluster.createRequest(
                    "edit", List.of(ControlCluster.createFilter("p.filter", "in", 1))));
    waitForMove(primary, Duration.ofMillis(1200));
    assertThat(cluster.awaitResult(change).state()).isEqualTo(ChangeView.State.ACTIVE);
  }

  @Test
  void movesPrimariesOffAServerThatItsPeersCannotReach() {
    cluster.submitChange(createPipeline("p"));
    cluster.simulation.runFor(Duration.ofSeconds(3));
    NodePlacement.Instance instance = cluster.getInstance("p.in");
    List<String> peers = instance.replicas().subList(1, 3);
    peers.forEach(peer -> cluster.sendTraffic(instance.primary(), peer));
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.simulation.getTopology().partitionOneWay(List.of(instance.primary()), peers);

    waitForMove(instance.primary(), Duration.ofMillis(1500));
  }

  @Test
  void movesPrimariesOffAServerThatLosesItsPeersOneAfterTheOther() {
    ControlCluster small = new ControlCluster(3, 3);
    small.submitChange(createIngestor("p.in", ",'server':'d2'"));
    small.simulation.runFor(Duration.ofSeconds(3));

    for (String peer : List.of("d0", "d1")) {
      small.sendTraffic("d2", peer);
      small.simulation.runFor(Duration.ofMillis(100));
      small.simulation.getTopology().partitionOneWay(List.of("d2"), List.of(peer));
      small.simulation.runFor(Duration.ofMillis(1500));
    }

    assertThat(small.getServer("d2").primaryCount()).isZero();
  }

  @Test
  void drainsAServerWhileTheOnlyServerOfAnotherZoneIsDown() {
    ControlCluster small = new ControlCluster(3, 5);
    small.submitChange(createIngestor("p.in", ",'server':'d2'"));
    String drained = small.getInstance("p.in").replicas().contains("d0") ? "d0" : "d3";
    small.simulation.getServer("d2").kill();
    small.simulation.runFor(Duration.ofSeconds(35));

    small.runCommand(new AdminCommand.DrainServer(drained, true));

    small.pollUntil(() -> small.getServer(drained).replicaCount() == 0, Duration.ofSeconds(5));
  }

  @Test
  void movesNothingWhenTheLeaderIsPausedOrIsolated() {
    cluster.submitChange(createPipeline("p"));
    // The dead-letter logs start on the first three servers, and then spread over the zones.
    cluster.simulation.runFor(Duration.ofSeconds(5));
    List<SliceItem.Log> logs = cluster.getItems(SliceItem.Log.class);
    String leader = cluster.simulation.getLeaderName();
    cluster.simulation.getServer(leader).pause();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.simulation.getServer(leader).resume();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.simulation.getTopology().isolate(cluster.simulation.getLeaderName());
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.simulation.getTopology().heal();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getItems(SliceItem.Log.class)).isEqualTo(logs);
  }

  @Test
  void honorsEveryPinBeforeAnswering() {
    for (int index = 0; index < 6; index++) {
      String server = "d" + index;
      String other = "d" + (index + 1) % 6;
      cluster.submitChange(
          createIngestor("p.in", ",'server':'" + server + "'"),
          createRelay("p.relay", "in", ",'server':'" + other + "'"),
          createEmitter("p.out", "relay", "url", ""));
      assertThat(cluster.getPrimary("p.in")).isEqualTo(server);
      assertThat(cluster.getInstance("p.in").replicas()).hasSize(3);
      assertThat(cluster.getPrimary("p.out")).isEqualTo(other);
    }
  }

  @Test
  void returnsAPinnedNodePromptlyAfterEachOfSeveralCleanRestarts() {
    cluster.submitChange(createIngestor("p.in", ",'server':'d1'"));
    for (int restartIndex = 0; restartIndex < 6; restartIndex++) {
      cluster.awaitResult(cluster.getClient("d1").handOver());
      assertThat(cluster.getPrimary("p.in")).isNotEqualTo("d1");
      cluster.simulation.getServer("d1").kill();
      cluster.simulation.runFor(Duration.ofSeconds(1));
      cluster.simulation.getServer("d1").start();
      cluster.pollUntil(() -> cluster.getPrimary("p.in").equals("d1"), Duration.ofSeconds(4));
    }
  }

  @Test
  void rebuildsTheReplicasOfADeadServerAfterADelay() {
    cluster.submitChange(createPipeline("p"));
    String dead = cluster.getPrimary("p.in");
    cluster.simulation.getServer(dead).kill();
    cluster.simulation.runFor(Duration.ofSeconds(25));
    assertThat(cluster.getInstance("p.in").replicas()).contains(dead);
    assertThatThrownBy(() -> cluster.runCommand(new AdminCommand.DecommissionServer(dead)))
        .hasMessageContaining("replicaCount");
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getInstance("p.in").replicas()).hasSize(3).doesNotContain(dead);
    cluster.runCommand(new AdminCommand.DecommissionServer(dead));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getClient().findServer(dead)).isNull();
  }

  @Test
  void restoresADefinitionWithAPinToADecommissionedServer() {
    cluster.submitChange(createPipeline("p"));
    String server = cluster.getPrimary("p.in");
    String definition = "{\"kind\":\"relay\",\"inputs\":[\"in\"],\"server\":\"" + server + "\"}";
    cluster.submitChange(Operation.put("p.relay", definition));
    cluster.simulation.getServer(server).kill();
    cluster.simulation.runFor(Duration.ofSeconds(35));
    cluster.runCommand(new AdminCommand.DecommissionServer(server));
    cluster.submitChange(Operation.delete("p.relay"));

    assertThat(cluster.submitChange(Operation.put("p.other", definition)).refusal()).isNotNull();
    assertThat(cluster.submitChange(Operation.put("p.relay", definition)).refusal()).isNull();
    assertThat(cluster.getPrimary("p.relay")).isNotEqualTo(server);
  }

  @Test
  void repartitionsTheInputOfANodeWithAPinToADecommissionedServer() {
    cluster.submitChange(createPipeline("p"));
    String server = cluster.getPrimary("p.in");
    cluster.submitChange(
        ControlCluster.createNode(
            "p.count",
            "'kind':'junction','inputs':['in'],'server':'%s','steps':[{'state':{'n':{'initial':0,'update':'state.n + 1'}}}]"
                .formatted(server)));
    long nodeKey = cluster.getNode("p.count").nodeKey();
    cluster.simulation.getServer(server).kill();
    cluster.simulation.runFor(Duration.ofSeconds(35));
    cluster.runCommand(new AdminCommand.DecommissionServer(server));

    assertThat(cluster.submitChange(createIngestor("p.in", ",'partitions':2")).refusal()).isNull();
    assertThat(cluster.getNode("p.count").nodeKey()).isNotEqualTo(nodeKey);
  }

  @Test
  void drainsHandsOverAndMovesOnRequest() {
    cluster.submitChange(createPipeline("p"));
    String drained = cluster.getPrimary("p.in");
    cluster.runCommand(new AdminCommand.DrainServer(drained, true));
    cluster.pollUntil(() -> cluster.getServer(drained).replicaCount() == 0, Duration.ofSeconds(5));
    String leaving = cluster.getPrimary("p.in");
    cluster.awaitResult(cluster.getClient(leaving).handOver());
    assertThat(cluster.getServer(leaving).primaryCount()).isZero();
    cluster.runCommand(new AdminCommand.DrainServer(drained, false));
    cluster.runCommand(new AdminCommand.MovePrimary("p.out", 0, drained));
    cluster.pollUntil(() -> cluster.getPrimary("p.out").equals(drained), Duration.ofSeconds(5));
  }

  @Test
  void placesReplicasOnDrainingServersIfNoOthersExist() {
    ControlCluster small = new ControlCluster(3, 3);
    small.runCommand(new AdminCommand.DrainServer("d1", true));
    small.runCommand(new AdminCommand.DrainServer("d2", true));
    small.submitChange(createPipeline("p"));

    assertThat(
            small.awaitResult(small.getClient().getNode("p.in")).instances().getFirst().replicas())
        .containsExactlyInAnyOrder("d0", "d1", "d2");
  }

  @Test
  void placesNodesAndFailsOverWhenEveryServerIsDraining() {
    IntStream.range(0, 6)
        .forEach(index -> cluster.runCommand(new AdminCommand.DrainServer("d" + index, true)));
    cluster.submitChange(createPipeline("p"));
    assertThat(cluster.getInstance("p.in").replicas()).hasSize(3);
    String primary = cluster.getPrimary("p.in");
    cluster.simulation.getServer(primary).kill();
    waitForMove(primary, Duration.ofSeconds(1));
    assertThat(cluster.getPrimary("p.out")).isNotEqualTo(primary);
  }

  @Test
  void growsReplicaSetsAndRebalancesWhenServersJoin() {
    ControlCluster small = new ControlCluster(3, 1);
    IntStream.range(0, 12).forEach(index -> small.submitChange(createPipeline("p" + index)));
    for (int index = 1; index < 3; index++) {
      small.addDataServer(index);
      small.simulation.getServer("d" + index).start();
    }
    small.waitUntil(() -> small.getClient().findServer("d2") != null);
    small.pollUntil(
        () ->
            small.getServer("d2").replicaCount() == 16 && small.getServer("d2").primaryCount() >= 6,
        Duration.ofSeconds(20));
    assertThat(small.getInstance("p0.in").replicas()).hasSize(3);
  }

  @Test
  void createsNoLogBeforeTheMinimumOfDataServersHasRegistered() {
    ControlCluster starting = new ControlCluster(3, 1, 3);
    assertThatThrownBy(() -> starting.submitChange(createPipeline("p")))
        .hasMessageContaining("registeredDataServers=1 is below minDataServers=3");
    assertThat(starting.getItems(SliceItem.Log.class)).isEmpty();

    for (int index = 1; index < 3; index++) {
      starting.addDataServer(index);
      starting.simulation.getServer("d" + index).start();
    }
    starting.submitChange(createPipeline("p"));
    assertThat(starting.getItems(SliceItem.Log.class))
        .isNotEmpty()
        .allMatch(log -> log.assignment().replicas().size() == 3);
  }

  private void waitForMove(String source, Duration timeout) {
    cluster.pollUntil(() -> !cluster.getPrimary("p.in").equals(source), timeout);
  }
}
