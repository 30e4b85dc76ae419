package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadTest {
  private final ControlCluster cluster = new ControlCluster(3, 6);
  private final Set<String> busyServers = new TreeSet<>();

  LoadTest() {
    IntStream.range(0, 18)
        .forEach(index -> cluster.submitChange(ControlCluster.createPipeline("p" + index)));
    addBusyTime();
  }

  @Test
  void movesPrimariesOnlyWhileAServerStaysOverloaded() {
    int primaryCount = cluster.getServer("d1").primaryCount();
    busyServers.add("d1");
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getServer("d1").primaryCount()).isEqualTo(primaryCount);

    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getServer("d1").primaryCount()).isEqualTo(primaryCount - 3);

    busyServers.clear();
    List<NodePlacement> placements = listNodes();
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(listNodes()).isEqualTo(placements);
  }

  @Test
  void movesNothingWhenEveryServerIsOverloaded() {
    List<NodePlacement> placements = listNodes();
    IntStream.range(0, 6).forEach(index -> busyServers.add("d" + index));
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(listNodes()).isEqualTo(placements);
  }

  @Test
  void movesNothingToAServerThatHasJustRestarted() {
    IntStream.range(1, 6).forEach(index -> busyServers.add("d" + index));
    int primaryCount = cluster.getServer("d0").primaryCount();
    cluster.simulation.runFor(Duration.ofSeconds(25));
    cluster.simulation.getServer("d0").kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServer("d0").start();
    cluster.simulation.runFor(Duration.ofSeconds(60));
    assertThat(cluster.getServer("d0").primaryCount()).isEqualTo(primaryCount);
  }

  @Test
  void dividesAFailedServersPartitionsBetweenBothReplicas() {
    NodePlacement.Instance partition = cluster.getInstance("p0.in");
    // Tasks on one replica must not send every partition to the other.
    cluster.submitChange(
        IntStream.range(0, 30)
            .mapToObj(index ->
                Operation.put(
                    "p0.relay" + index,
                    "{\"kind\": \"relay\", \"inputs\": [\"in\"], \"server\": \"%s\"}"
                        .formatted(partition.replicas().getLast())))
            .toList());
    List<String> ingestorIds =
        IntStream.range(0, 18)
            .mapToObj(index -> "p" + index + ".in")
            .filter(id -> cluster.getPrimary(id).equals(partition.primary()))
            .toList();
    cluster.simulation.getServer(partition.primary()).kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(ingestorIds.stream().map(cluster::getPrimary).distinct()).hasSize(2);
  }

  @Test
  void placesNewAndFailedPrimariesOnServersWithCapacity() {
    NodePlacement.Instance partition = cluster.getInstance("p0.in");
    IntStream.range(0, 6).forEach(index -> busyServers.add("d" + index));
    String idleReplica = partition.replicas().getLast();
    busyServers.remove(idleReplica);
    cluster.simulation.runFor(Duration.ofSeconds(15));

    for (String pipeline : List.of("first", "second")) {
      cluster.submitChange(ControlCluster.createPipeline(pipeline));
      assertThat(cluster.getPrimary(pipeline + ".in")).isEqualTo(idleReplica);
    }
    cluster.simulation.getServer(partition.primary()).kill();
    busyServers.remove(partition.primary());
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getPrimary("p0.in")).isEqualTo(idleReplica);
  }

  private List<NodePlacement> listNodes() {
    return cluster.awaitResult(cluster.getClient().listNodes());
  }

  private void addBusyTime() {
    Duration interval = Duration.ofMillis(100);
    busyServers.forEach(
        name -> cluster.simulation.getServer(name).getProcess().addBusyNanos(interval.toNanos()));
    cluster.simulation.schedule(interval, this::addBusyTime);
  }
}
