package dev.penstock.control;

import static dev.penstock.control.ControlCluster.createFilter;
import static dev.penstock.control.ControlCluster.createPipeline;
import static dev.penstock.control.ControlCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.GraphView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultTest {
  private static final int PIPELINE_COUNT = 4;

  @Test
  void finishesAChangeWheneverTheLeaderAndAPrimaryDie() {
    for (int delayMicros = 0; delayMicros < 20_000; delayMicros += 400) {
      ControlCluster cluster = createCluster(delayMicros);
      String primary = cluster.getPrimary("p0.in");
      List<Operation> edits =
          IntStream.range(0, PIPELINE_COUNT)
              .mapToObj(i -> createFilter("p" + i + ".filter", "in", 1))
              .toList();
      CompletableFuture<ChangeView> change =
          cluster.getClient().submitChange(createRequest("edit", edits));
      cluster.simulation.runFor(Duration.ofNanos(delayMicros * 1000L));
      cluster.simulation.getServer(cluster.simulation.getLeaderName()).kill();
      cluster.simulation.getServer(primary).kill();
      assertThat(cluster.awaitResult(change).revision()).isEqualTo(PIPELINE_COUNT + 1);
      cluster.pollUntil(
          () -> cluster.getChangeState("edit") == ChangeView.State.RETIRED, Duration.ofSeconds(5));
    }
  }

  @Test
  void transfersTheLeadershipFromAServerThatReachesNoDataServer() {
    ControlCluster cluster = new ControlCluster(1, 3);
    cluster.submitChange(createPipeline("p"));
    String leader = cluster.simulation.getLeaderName();
    cluster.simulation.getTopology().partitionOneWay(List.of("d0", "d1", "d2"), List.of(leader));
    long startNanos = cluster.simulation.getNowNanos();

    assertThat(cluster.submitChange(createFilter("p.filter", "in", 1)).state())
        .isEqualTo(ChangeView.State.ACTIVE);

    assertThat(Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
    String successor = cluster.simulation.getLeaderName();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.simulation.getLeaderName()).isEqualTo(successor).isNotEqualTo(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void transfersTheLeadershipFromAServerThatLosesTwoDataServers(int dataServerCount) {
    ControlCluster cluster = new ControlCluster(1, dataServerCount);
    String leader = cluster.simulation.getLeaderName();

    cluster.simulation.getTopology().partitionOneWay(List.of("d0", "d1"), List.of(leader));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.simulation.getLeaderName()).isNotEqualTo(leader);
    assertThat(cluster.getServer("d0").state()).isEqualTo(ClusterView.State.UP);
  }

  @Test
  void keepsALeaderIfEveryControlServerReachesHalfOfTheDataServers() {
    ControlCluster cluster = new ControlCluster(1, 4);
    cluster.simulation.getTopology().partitionOneWay(List.of("d0", "d1"), List.of("c0"));
    cluster.simulation.getTopology().partitionOneWay(List.of("d2", "d3"), List.of("c1", "c2"));
    cluster.simulation.runFor(Duration.ofSeconds(5));

    String leader = cluster.simulation.getLeaderName();
    for (int second = 0; second < 20; second++) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
      assertThat(cluster.simulation.getLeaderName()).isEqualTo(leader);
    }
  }

  @Test
  void convergesAfterRandomFaultsAndConcurrentChanges() {
    for (int seed = 0; seed < Integer.getInteger("seedCount", 10); seed++) {
      runRandomFaults(seed);
    }
  }

  @Test
  void producesOneTraceForOneSeed() {
    assertThat(runRandomFaults(99)).isEqualTo(runRandomFaults(99));
  }

  private static ControlCluster createCluster(long seed) {
    ControlCluster cluster = new ControlCluster(seed, 5);
    IntStream.range(0, PIPELINE_COUNT).forEach(i -> cluster.submitChange(createPipeline("p" + i)));
    return cluster;
  }

  /** Returns the trace hash. Control servers restart from snapshots along the way. */
  private static long runRandomFaults(long seed) {
    ControlCluster cluster = createCluster(seed);
    RandomGenerator random = cluster.simulation.getRandom();
    List<SimulatedServer> servers =
        cluster.simulation.getServers().stream()
            .filter(s -> !s.getName().equals("gateway"))
            .toList();
    Map<ChangeRequest, CompletableFuture<ChangeView>> changes = new LinkedHashMap<>();
    for (int step = 0; step < 40; step++) {
      for (int index = 0; index < 2; index++) {
        ChangeRequest request = createRequest(step + "-" + index, createRandomOperations(random));
        changes.put(request, cluster.getClient().submitChange(request));
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(15)));
      SimulatedServer server = servers.get(random.nextInt(servers.size()));
      switch (random.nextInt(8)) {
        case 0 -> server.kill();
        case 1 -> server.restart();
        case 2 -> server.pause();
        case 3 -> cluster.simulation.getTopology().isolate(server.getName());
        default -> healFaults(cluster);
      }
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    healFaults(cluster);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    List<Long> revisions = new ArrayList<>();
    changes.forEach((request, first) -> {
      ChangeView outcome = cluster.awaitResult(cluster.getClient().submitChange(request));
      assertThat(outcome.state()).isIn(ChangeView.State.ACTIVE, ChangeView.State.REFUSED);
      if (!first.isCompletedExceptionally()) {
        assertThat(outcome.revision()).isEqualTo(cluster.awaitResult(first).revision());
      }
      if (outcome.refusal() == null) {
        revisions.add(outcome.revision());
      }
    });
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(revisions).doesNotHaveDuplicates();
    GraphView graph = cluster.awaitResult(cluster.getClient().getGraph(null));
    assertThat(graph.revision()).isEqualTo(revisions.size() + PIPELINE_COUNT);
    assertThat(cluster.awaitResult(cluster.getClient().listNodes()))
        .extracting(NodePlacement::nodeId)
        .containsExactlyInAnyOrderElementsOf(graph.definitionJsonByNodeId().keySet());
    assertThat(cluster.getItems(SliceItem.PendingChange.class)).isEmpty();
    assertThat(cluster.getItems(SliceItem.Flow.class))
        .allMatch(flow -> flow.segments().size() == 1 && flow.segments().getFirst().active());
    return cluster.simulation.getTraceHash();
  }

  private static List<Operation> createRandomOperations(RandomGenerator random) {
    String pipeline = "p" + random.nextInt(PIPELINE_COUNT);
    String other = "p" + random.nextInt(PIPELINE_COUNT);
    return switch (random.nextInt(6)) {
      case 0 -> List.of(createFilter(pipeline + ".filter", other + ".in", random.nextInt(3)));
      case 1 -> List.of(Operation.delete(pipeline + ".out"));
      case 2 -> List.of(ControlCluster.createEmitter(pipeline + ".out", "filter", other, ""));
      case 3 ->
          List.of(
              Operation.delete(pipeline + ".in"),
              ControlCluster.createIngestor(
                  pipeline + ".in", ",'server':'d" + random.nextInt(5) + "'"));
      case 4 ->
          List.of(
              ControlCluster.createRelay(
                  pipeline + ".filter", other + ".in", ",'durability':'replicated'"));
      default -> createPipeline(pipeline);
    };
  }

  private static void healFaults(ControlCluster cluster) {
    cluster.simulation.getTopology().heal();
    for (SimulatedServer server : cluster.simulation.getServers()) {
      if (!server.isRunning()) {
        server.start();
      } else if (server.isPaused()) {
        server.resume();
      }
    }
  }
}
