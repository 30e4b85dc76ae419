package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.slice.Cost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Costs are in milliseconds per second, and durations are in simulated time. */
class BalanceTest {
  @ParameterizedTest
  @CsvSource({"10, 44", "40, 175"})
  void balancesZipfCostsAndThenMovesNothing(int serverCount, int pipelineCount) {
    ControlCluster cluster = createCluster(serverCount, pipelineCount);
    // A pipeline above the limit would have several partitions.
    setCosts(cluster, pipelineCount, index -> Math.min(280, 75.0 * serverCount / (index + 1)));
    double initialRatio = computeBusiestRatio(cluster);
    assertThat(initialRatio).isGreaterThan(1.4);

    cluster.simulation.runFor(Duration.ofSeconds(25));
    assertThat(computeBusiestRatio(cluster)).isLessThan(1.25);

    cluster.simulation.runFor(Duration.ofSeconds(40));
    assertNoMoves(cluster);
  }

  @Test
  void movesNothingWhileCostsFluctuateAroundABalance() {
    ControlCluster cluster = createCluster(6, 30);
    List<NodePlacement> placements = listNodes(cluster);
    for (int second = 0; second < 60; second++) {
      int phase = second;
      // Each server in turn has a peak of 2 s.
      setCosts(cluster, 30, index -> index % 6 == phase / 2 % 6 ? 150 : 60 + (index + phase) % 7);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(listNodes(cluster)).isEqualTo(placements);
  }

  @Test
  void movesNothingAfterAShortPeakOnASlightlyBusierServer() {
    ControlCluster cluster = createCluster(6, 120);
    setCosts(cluster, 120, index -> index % 6 == 0 ? 30 : 20);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    setCosts(cluster, 120, index -> index % 6 == 0 ? 22.6 : 20);
    assertNoMoves(cluster);
  }

  @Test
  void movesNothingInALightlyLoadedCluster() {
    ControlCluster cluster = createCluster(6, 18);
    setCosts(cluster, 18, index -> index % 6 == 0 ? 40 : 1);
    assertNoMoves(cluster);
  }

  @Test
  void handsTheNeighborsOfAnOverloadingPipelineToTheirFollowers() {
    ControlCluster cluster = createCluster(6, 18);
    String server = cluster.getPrimary("p0.in");
    List<String> replicas = cluster.getInstance("p6.in").replicas();
    assertThat(cluster.getPrimary("p6.in")).isEqualTo(server);
    setCosts(cluster, 18, index -> index == 0 ? 900 : 50);
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getInstance("p0.in").generation()).isEqualTo(1);
    assertThat(cluster.getPrimary("p6.in")).isNotEqualTo(server);
    assertThat(cluster.getPrimary("p6.out")).isEqualTo(server);
    assertThat(cluster.getPrimary("p12.in")).isNotEqualTo(server);
    assertThat(cluster.getInstance("p6.in").replicas())
        .containsExactlyInAnyOrderElementsOf(replicas);
    assertNoMoves(cluster);
  }

  @Test
  void restartsNoEmitterOfAServerWithSpareCapacity() {
    ControlCluster cluster = createCluster(6, 18);
    setCosts(cluster, 18, index -> index % 6 == 0 ? 200 : 20);
    double initialRatio = computeBusiestRatio(cluster);
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(computeBusiestRatio(cluster)).isLessThan(initialRatio);
    assertThat(
            IntStream.range(0, 18)
                .mapToLong(i -> cluster.getInstance("p" + i + ".out").generation()))
        .containsOnly(1L);
  }

  @Test
  void spreadsAFailedServersConsumersOfOneRelay() {
    ControlCluster cluster = createCluster(3, 0);
    List<String> emitterIds = IntStream.range(0, 400).mapToObj(i -> "hub.out" + i).toList();
    List<Operation> operations = new ArrayList<>();
    operations.add(ControlCluster.createIngestor("hub.in", ""));
    operations.add(ControlCluster.createRelay("hub.relay", "in", ""));
    emitterIds.forEach(id -> operations.add(ControlCluster.createEmitter(id, "relay", id, "")));
    cluster.submitChange(operations);

    cluster.simulation.getServer(cluster.getPrimary("hub.relay")).kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(emitterIds.stream().collect(Collectors.groupingBy(cluster::getPrimary)).values())
        .extracting(List::size)
        .allSatisfy(emitterCount -> assertThat(emitterCount).isBetween(190, 210));
  }

  @Test
  void movesPrimariesOffABusyGateway() {
    ControlCluster cluster = createCluster(6, 18);
    setCosts(cluster, 18, _ -> 50);
    int primaryCount = cluster.getServer("d2").primaryCount();
    cluster.setGatewayShare("d2", 0.4);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getServer("d2").primaryCount()).isEqualTo(primaryCount - 2);
  }

  @Test
  void rebalancesOnRequestWithoutAddingToTheCostliestPartitionsServer() {
    ControlCluster cluster = createCluster(6, 24);
    String server = cluster.getPrimary("p0.in");
    setCosts(cluster, 24, index -> index == 0 ? 900 : 50);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    int primaryCount = cluster.getServer(server).primaryCount();
    cluster.runCommand(new AdminCommand.Rebalance());
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getPrimary("p0.in")).isEqualTo(server);
    assertThat(cluster.getServer(server).primaryCount()).isEqualTo(primaryCount);
  }

  @Test
  void movesNoPinnedNode() {
    ControlCluster cluster = createCluster(6, 0);
    for (int index = 0; index < 3; index++) {
      cluster.submitChange(ControlCluster.createIngestor("p" + index + ".in", ",'server':'d1'"));
    }
    setCosts(cluster, 3, _ -> 300);
    assertNoMoves(cluster);
  }

  @Test
  void movesNoIngestorWithAnExternalSource() {
    ControlCluster cluster = createCluster(6, 0);
    for (int index = 0; index < 18; index++) {
      cluster.submitChange(
          ControlCluster.createIngestor(
              "p" + index + ".in", ",'source':{'type':'mqtt','topic':'t" + index + "'}"));
    }
    String server = cluster.getPrimary("p0.in");
    List<Boolean> isOnServer =
        IntStream.range(0, 18)
            .mapToObj(i -> cluster.getPrimary("p" + i + ".in").equals(server))
            .toList();
    setCosts(cluster, 18, index -> isOnServer.get(index) ? 300 : 10);
    assertNoMoves(cluster);
  }

  @Test
  void waitsAfterAFault() {
    ControlCluster cluster = createCluster(6, 18);
    String server = cluster.getPrimary("p0.in");
    setCosts(cluster, 18, index -> index % 6 == 0 ? 200 : 20);
    cluster.simulation.getServer(cluster.getPrimary("p1.in")).kill();
    cluster.simulation.runFor(Duration.ofSeconds(40));
    assertThat(List.of("p0.in", "p6.in", "p12.in"))
        .allMatch(id -> cluster.getPrimary(id).equals(server));
    cluster.simulation.runFor(Duration.ofSeconds(25));
    assertThat(List.of("p0.in", "p6.in", "p12.in").stream().map(cluster::getPrimary))
        .doesNotHaveDuplicates();
  }

  @Test
  void spreadsAFailedServersPartitionsOverFourPeers() {
    ControlCluster cluster = createCluster(9, 72);
    List<String> ingestorIds =
        IntStream.range(0, 72)
            .mapToObj(index -> "p" + index + ".in")
            .filter(id -> cluster.getPrimary(id).equals("d5"))
            .toList();
    cluster.simulation.getServer("d5").kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(ingestorIds.stream().map(cluster::getPrimary).distinct()).hasSize(4);
  }

  @Test
  void replacesAFollowerThatCouldNotCarryACostlyLog() {
    ControlCluster cluster = createCluster(9, 0);
    cluster.submitChange(ControlCluster.createIngestor("p0.in", ",'server':'d0'"));
    List<String> replicas = cluster.getInstance("p0.in").replicas();
    for (int index = 1; index < 3; index++) {
      cluster.submitChange(
          ControlCluster.createIngestor(
              "p" + index + ".in", ",'server':'" + replicas.get(index) + "'"));
    }
    setCosts(cluster, 3, _ -> 800);

    cluster.simulation.runFor(Duration.ofSeconds(30));

    NodePlacement.Instance log = cluster.getInstance("p0.in");
    assertThat(log.primary()).isEqualTo("d0");
    assertThat(log.replicas())
        .extracting(server -> cluster.getServer(server).info().zone())
        .containsExactlyInAnyOrder("z0", "z1", "z2");
    assertNoMoves(cluster);
    List.of("d0", "d3", "d6").forEach(server -> cluster.simulation.getServer(server).kill());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getPrimary("p0.in")).isNotIn(replicas);
  }

  private static ControlCluster createCluster(int serverCount, int pipelineCount) {
    ControlCluster cluster = new ControlCluster(5, serverCount);
    for (int index = 0; index < pipelineCount; index++) {
      cluster.submitChange(ControlCluster.createPipeline("p" + index));
    }
    return cluster;
  }

  private static void setCosts(
      ControlCluster cluster, int pipelineCount, IntToDoubleFunction millisByIndex) {
    for (int index = 0; index < pipelineCount; index++) {
      long nanos = (long) (1e6 * millisByIndex.applyAsDouble(index));
      cluster.shared.costsByNodeId.put(
          "p" + index + ".in", new Cost(nanos / 4, nanos / 2, nanos / 10));
      cluster.shared.costsByNodeId.put("p" + index + ".out", new Cost(nanos / 4, 0, 0));
    }
  }

  /** Returns the cost of the busiest server divided by that of the median one. */
  private static double computeBusiestRatio(ControlCluster cluster) {
    Map<String, Long> costsByServer = new HashMap<>();
    cluster.shared.costsByNodeId.forEach((nodeId, cost) -> {
      NodePlacement.Instance instance = cluster.getInstance(nodeId);
      costsByServer.merge(
          instance.primary(),
          cost.primaryNanos() + cost.gatewayNanos() - cost.replicaNanos(),
          Long::sum);
      instance
          .replicas()
          .forEach(name -> costsByServer.merge(name, cost.replicaNanos(), Long::sum));
    });
    List<Long> sorted = costsByServer.values().stream().sorted().toList();
    return (double) sorted.getLast() / sorted.get(sorted.size() / 2);
  }

  private static void assertNoMoves(ControlCluster cluster) {
    List<NodePlacement> placements = listNodes(cluster);
    cluster.simulation.runFor(Duration.ofSeconds(70));
    assertThat(listNodes(cluster)).isEqualTo(placements);
  }

  private static List<NodePlacement> listNodes(ControlCluster cluster) {
    return cluster.awaitResult(cluster.getClient().listNodes());
  }
}
