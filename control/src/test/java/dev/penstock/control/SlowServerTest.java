package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.ClusterView.Slowness.Cause;
import dev.penstock.control.api.NodePlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Durations are in simulated time. */
class SlowServerTest {
  private static final int SEED_COUNT = Integer.getInteger("slowServer.seedCount", 5);

  @ParameterizedTest
  @CsvSource({"CPU, 3", "CPU, 6", "DISK, 3", "DISK, 6", "NETWORK, 3", "NETWORK, 6"})
  void movesPrimariesOffASlowServerUntilItIsHealthy(Cause cause, int serverCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControlCluster cluster = createCluster(seed, serverCount);
      int primaryCount = cluster.getServer("d1").primaryCount();

      setSlow(cluster, "d1", cause, true);
      for (int millis = 250; millis <= 60_000; millis += 250) {
        cluster.simulation.runFor(Duration.ofMillis(250));
        assertThat(listSlowServers(cluster))
            .as("seed=%d, millis=%d", seed, millis)
            .isSubsetOf("d1");
        if (millis >= 5000) {
          assertThat(cluster.getServer("d1").primaryCount())
              .as("seed=%d, millis=%d", seed, millis)
              .isZero();
        }
      }
      cluster.pollUntil(() -> cluster.getServer("d1").slowness() != null, Duration.ofSeconds(5));
      assertThat(cluster.getServer("d1").slowness().cause()).isEqualTo(cause);

      setSlow(cluster, "d1", cause, false);
      cluster.pollUntil(
          () -> cluster.getServer("d1").primaryCount() == primaryCount, Duration.ofSeconds(40));
      assertThat(listSlowServers(cluster)).isEmpty();
    }
  }

  @ParameterizedTest
@CsvSource({"0.45, 0.1, true", "0.25, 0, false", "0.45, 0.3, false"})
void movesPrimariesOffAMachineWhoseHostTakesFarMoreThanItsPeers(double stolenShare, double peerShare, boolean isSlow) {
  ControlCluster cluster = createCluster(1, 6);
  int primaryCount = cluster.getServer("d1").primaryCount();
  IntStream.range(0, 6).forEach(index -> cluster.simulation.getServer("d" + index).setStolenShare(index == 1 ? stolenShare : peerShare));
  cluster.simulation.runFor(Duration.ofSeconds(5));

  assertThat(listSlowServers(cluster)).isEqualTo(isSlow ? List.of("d1") : List.of());
  assertThat(cluster.getServer("d1").primaryCount()).isEqualTo(isSlow ? 0 : primaryCount);
}

@ParameterizedTest @EnumSource void movesPrimariesOffASlowZone(Cause cause) {
    ControlCluster cluster = createCluster(1, 9);
    List<String> zone = List.of("d0", "d3", "d6");
    zone.forEach(server -> setSlow(cluster, server, cause, true));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(zone).allMatch(server -> cluster.getServer(server).primaryCount() == 0);
    assertThat(listSlowServers(cluster)).isSubsetOf(zone);
  }

  @ParameterizedTest
  @CsvSource({"CPU, 6", "CPU, 4", "DISK, 6", "DISK, 4", "DISK, 0"})
  void movesNothingIfMostServersOrNoneAreSlow(Cause cause, int slowCount) {
    ControlCluster cluster = createCluster(1, 6);
    List<NodePlacement> placements = listNodes(cluster);
    for (boolean isSlow : List.of(true, false)) {
      IntStream.range(0, slowCount).forEach(index -> setSlow(cluster, "d" + index, cause, isSlow));
      cluster.simulation.runFor(Duration.ofSeconds(60));
    }
    assertThat(listNodes(cluster)).isEqualTo(placements);
  }

  @Test
  void movesNothingIfAllLinksLoseSomePackets() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ControlCluster cluster = createCluster(seed, 3);
      List<NodePlacement> placements = listNodes(cluster);
      IntStream.range(0, 3)
          .forEach(index -> cluster.simulation.getTopology().setLossRate("d" + index, 0.02));
      cluster.simulation.runFor(Duration.ofSeconds(60));
      assertThat(listNodes(cluster)).as("seed=%d", seed).isEqualTo(placements);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPU", "DISK"})
  void movesNothingForABriefSlowdown(Cause cause) {
    ControlCluster cluster = createCluster(1, 3);
    List<NodePlacement> placements = listNodes(cluster);
    for (int round = 0; round < 10; round++) {
      setSlow(cluster, "d1", cause, true);
      cluster.simulation.runFor(Duration.ofMillis(900));
      setSlow(cluster, "d1", cause, false);
      cluster.simulation.runFor(Duration.ofMillis(4030));
    }
    assertThat(listNodes(cluster)).isEqualTo(placements);
  }

  @Test
  void doublesTheRecoveryPeriodWithEachRecurrence() {
    ControlCluster cluster = createCluster(1, 3);
    List<Long> recoverySeconds = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      setSlow(cluster, "d1", Cause.DISK, true);
      cluster.simulation.runFor(Duration.ofSeconds(5));
      setSlow(cluster, "d1", Cause.DISK, false);
      long startNanos = cluster.simulation.getNowNanos();
      cluster.pollUntil(() -> listSlowServers(cluster).isEmpty(), Duration.ofSeconds(50));
      recoverySeconds.add((cluster.simulation.getNowNanos() - startNanos) / 5_000_000_000L * 5);
    }
    assertThat(recoverySeconds).containsExactly(5L, 10L, 20L, 40L);
  }

  @Test
  void keepsPrimariesOffASlowServerAfterAnElection() {
    ControlCluster cluster = createCluster(1, 3);
    setSlow(cluster, "d1", Cause.DISK, true);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    List<NodePlacement> placements = listNodes(cluster);

    cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(listNodes(cluster)).isEqualTo(placements);
    assertThat(listSlowServers(cluster)).containsExactly("d1");
  }

  @Test
  void placesANewPipelineOnAHealthyServerDespiteItsPin() {
    ControlCluster cluster = createCluster(1, 3);
    setSlow(cluster, "d1", Cause.CPU, true);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    cluster.submitChange(ControlCluster.createIngestor("new.in", ",'server':'d1'"));

    assertThat(cluster.getPrimary("new.in")).isNotEqualTo("d1");
    assertThat(cluster.getInstance("new.in").replicas()).hasSize(3);
  }

  private static void setSlow(ControlCluster cluster, String server, Cause cause, boolean isSlow) {
    switch (cause) {
      case CPU -> cluster.simulation.getServer(server).setCpuShare(isSlow ? 0.15 : 1);
      case DISK ->
          cluster
              .simulation
              .getServer(server)
              .getDisk()
              .setSyncDelay(Duration.ofMillis(isSlow ? 300 : 0));
      case NETWORK -> cluster.simulation.getTopology().setLossRate(server, isSlow ? 0.15 : 0);
    }
  }

  private static ControlCluster createCluster(long seed, int serverCount) {
    ControlCluster cluster = new ControlCluster(seed, serverCount);
    for (int index = 0; index < 2 * serverCount; index++) {
      cluster.submitChange(ControlCluster.createPipeline("p" + index));
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));
    return cluster;
  }

  private static List<String> listSlowServers(ControlCluster cluster) {
    ClusterView view = cluster.awaitResult(cluster.getClient().getCluster());
    return view.servers().stream()
        .filter(server -> server.slowness() != null)
        .map(server -> server.info().name())
        .toList();
  }

  private static List<NodePlacement> listNodes(ControlCluster cluster) {
    return cluster.awaitResult(cluster.getClient().listNodes());
  }
}
