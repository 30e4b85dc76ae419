package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.ClusterView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScaleTest {
  private static final int PIPELINE_COUNT = 700;
  private static final int SERVER_COUNT = 200;

  @Test
  void failsOverOnlyTheSilentServersOfAThousand() {
    ControlCluster cluster = createCluster(1_000);
    String leader = cluster.simulation.getLeaderName();
    List<NodePlacement> placements = cluster.awaitResult(cluster.getClient().listNodes());

    cluster.simulation.getServer(leader).kill();
    assertThat(cluster.submitChange(ControlCluster.createFilter("p7.filter", "in", 1)).state())
        .isEqualTo(ChangeView.State.ACTIVE);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.awaitResult(cluster.getClient().listNodes())).isEqualTo(placements);

    List<String> silentServers = listDataServers(10);
    silentServers.forEach(cluster.simulation.getTopology()::isolate);
    cluster.simulation.runFor(Duration.ofMillis(1_200));
    assertThat(listDownDataServers(cluster)).containsExactlyInAnyOrderElementsOf(silentServers);

    cluster.simulation.getTopology().heal();
    cluster.pollUntil(() -> listDownDataServers(cluster).isEmpty(), Duration.ofSeconds(10));
  }

  @Test
  void movesNothingWhenManyServersOfAllZonesStallBriefly() {
    ControlCluster cluster = createCluster(SERVER_COUNT);
    List<NodePlacement> placements = cluster.awaitResult(cluster.getClient().listNodes());
    List<String> stalledServers = listDataServers(SERVER_COUNT / 3);

    stalledServers.forEach(name -> cluster.simulation.getServer(name).pause());
    cluster.simulation.runFor(Duration.ofSeconds(3));
    stalledServers.forEach(name -> cluster.simulation.getServer(name).resume());
    cluster.simulation.runFor(Duration.ofSeconds(8));

    assertThat(cluster.awaitResult(cluster.getClient().listNodes())).isEqualTo(placements);
  }

  @Test
  void movesNothingFromTheLastServersToRecoverFromAStall() {
    ControlCluster cluster = createCluster(SERVER_COUNT);
    List<NodePlacement> placements = cluster.awaitResult(cluster.getClient().listNodes());
    List<String> stalledServers = listDataServers(SERVER_COUNT / 3);

    stalledServers.forEach(name -> cluster.simulation.getServer(name).pause());
    cluster.simulation.runFor(Duration.ofSeconds(2));
    for (String name : stalledServers) {
      cluster.simulation.getServer(name).resume();
      cluster.simulation.runFor(Duration.ofMillis(15));
    }
    cluster.simulation.runFor(Duration.ofSeconds(8));

    assertThat(cluster.awaitResult(cluster.getClient().listNodes())).isEqualTo(placements);
  }

  @Test
  void sendsEachServerOnlyItsPartOfAVeryWideChange() {
    ControlCluster cluster = createCluster(SERVER_COUNT);
    cluster.shared.stalledPartitionIds.add(cluster.getNode("p0.in").nodeKey());
    var change =
        cluster
            .getClient()
            .submitChange(
                ControlCluster.createRequest(
                    "wide",
                    IntStream.range(0, PIPELINE_COUNT)
                        .mapToObj(
                            index -> ControlCluster.createFilter("p" + index + ".filter", "in", 1))
                        .toList()));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    List<SliceItem.PendingChange> items = cluster.getItems(SliceItem.PendingChange.class);
    List<SliceItem.PendingChange> parts =
        items.stream().filter(SliceItem.PendingChange::partial).toList();
    assertThat(items.size() - parts.size()).isEqualTo(1);
    SliceItem.PendingChange whole =
        items.stream().filter(SliceItem.PendingChange::isCoordinator).findAny().orElseThrow();
    String coordinator = whole.participants().getFirst().primary();
    long coordinatorPartitionCount =
        whole.participants().stream()
            .filter(partition -> partition.primary().equals(coordinator))
            .count();
    assertThat(parts.stream().mapToInt(part -> part.barriers().size()).sum())
        .isEqualTo(PIPELINE_COUNT - coordinatorPartitionCount);
    assertThat(change).isNotDone();
    cluster.shared.stalledPartitionIds.clear();
    assertThat(cluster.awaitResult(change).state()).isEqualTo(ChangeView.State.ACTIVE);
  }

  @Test
  void commitsSeveralChangesPerConsensusRound() {
    ControlCluster cluster = createCluster(10);
    cluster.simulation.getTopology().setDelay(Duration.ofMillis(20), Duration.ofMillis(20));
    var changes =
        IntStream.range(0, 100)
            .mapToObj(index ->
                cluster
                    .getClient()
                    .submitChange(
                        ControlCluster.createRequest(
                            "edit" + index,
                            List.of(
                                ControlCluster.createFilter("p" + index + ".filter", "in", 1)))))
            .toList();
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(changes)
        .allMatch(change -> change.isDone() && change.join().state() == ChangeView.State.ACTIVE);
  }

  @Test
  void failsOverAWholeZoneWithoutDelay() {
    ControlCluster cluster = createCluster(SERVER_COUNT);
    List<String> zone =
        IntStream.range(0, SERVER_COUNT)
            .filter(index -> index % 3 == 0)
            .mapToObj(index -> "d" + index)
            .toList();

    zone.forEach(cluster.simulation.getTopology()::isolate);
    cluster.simulation.runFor(Duration.ofMillis(1_200));

    assertThat(listDownDataServers(cluster)).containsExactlyInAnyOrderElementsOf(zone);
  }

  @Test
  void sendsAChangeOnlyToTheServersInScope() {
    ControlCluster cluster = createCluster(SERVER_COUNT);
    Set<String> replicas = Set.copyOf(cluster.getInstance("p7.in").replicas());
    cluster.shared.updatedServers.clear();
    assertThat(cluster.submitChange(ControlCluster.createFilter("p7.filter", "in", 1)).state())
        .isEqualTo(ChangeView.State.ACTIVE);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.shared.updatedServers).isEqualTo(replicas);
  }

  private static ControlCluster createCluster(int dataServerCount) {
    ControlCluster cluster = new ControlCluster(4, dataServerCount);
    cluster.submitChange(
        IntStream.range(0, PIPELINE_COUNT)
            .mapToObj(index -> ControlCluster.createPipeline("p" + index))
            .flatMap(List::stream)
            .toList());
    cluster.simulation.runFor(Duration.ofSeconds(5));
    return cluster;
  }

  private static List<String> listDataServers(int count) {
    return IntStream.range(0, count).mapToObj(index -> "d" + index).toList();
  }

  private static List<String> listDownDataServers(ControlCluster cluster) {
    return cluster.awaitResult(cluster.getClient().getCluster()).servers().stream()
        .filter(server -> server.info().data() && server.state() == ClusterView.State.DOWN)
        .map(server -> server.info().name())
        .toList();
  }
}
