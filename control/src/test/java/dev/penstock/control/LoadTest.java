package dev.penstock.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.NodePlacement;
import dev.penstock.graph.Operation;
import dev.penstock.slice.Cost;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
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
  void movesPrimariesOffAServerThatStaysOverloadedAndDoesNotReturnThem() {
    setCosts(_ -> 100);
    int primaryCount = cluster.getServer("d1").primaryCount();
    busyServers.add("d1");
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getServer("d1").primaryCount()).isEqualTo(primaryCount);

    // It achieves 0.3 cores, so it keeps one of its three pipelines.
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getServer("d1").primaryCount()).isEqualTo(primaryCount - 6);

    busyServers.clear();
    List<String> primaries = listPrimaries();
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(listPrimaries()).isEqualTo(primaries);
  }

  @Test
  void relievesAnOverloadedServerWithHalfOfItsProcessorWithinSeconds() {
    setCosts(_ -> 160);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    int primaryCount = cluster.getServer("d1").primaryCount();
    cluster.simulation.getServer("d1").setCpuShare(0.5);
    busyServers.add("d1");

    cluster.simulation.runFor(Duration.ofSeconds(7));

    assertThat(cluster.getServer("d1").slowness()).isNull();
    assertThat(cluster.getServer("d1").primaryCount()).isBetween(1, primaryCount - 3);
  }

  @Test
  void relievesAnOverloadedSuccessorRightAfterAFault() {
    String primary = cluster.getPrimary("p0.in");
    String successor = overloadSuccessor();
    int primaryCount = cluster.getServer(successor).primaryCount();

    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getServer(successor).primaryCount()).isEqualTo(primaryCount - 9);
    assertThat(cluster.getPrimary("p0.in")).isEqualTo(successor);

    busyServers.clear();
    cluster.simulation.getServer(primary).resume();
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getServer(successor).primaryCount()).isGreaterThanOrEqualTo(9);
  }

  @Test
  void returnsAPrimaryEarlyFromAnOverloadedSuccessor() {
    String primary = cluster.getPrimary("p0.in");
    overloadSuccessor();
    cluster.simulation.getServer(primary).resume();

    cluster.simulation.runFor(Duration.ofSeconds(4));

    assertThat(cluster.getPrimary("p0.in")).isEqualTo(primary);
  }

  @Test
  void movesNoOtherPrimaryToAServerWhoseOwnAreStillReturning() {
    IntStream.range(18, 90)
        .forEach(index -> cluster.submitChange(ControlCluster.createPipeline("p" + index)));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    IntStream.range(0, 90)
        .forEach(index ->
            cluster.shared.costsByNodeId.put("p" + index + ".in", new Cost(40_000_000, 0, 0)));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    Set<String> ownNodeIds = listNodeIds("d0");
    cluster.simulation.getServer("d0").pause();
    IntStream.range(1, 6).forEach(index -> busyServers.add("d" + index));
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(listNodeIds("d0")).isEmpty();

    cluster.simulation.getServer("d0").resume();

    for (int step = 0; step < 100; step++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      assertThat(listNodeIds("d0")).isSubsetOf(ownNodeIds);
    }
    assertThat(listNodeIds("d0")).isEqualTo(ownNodeIds);
  }

  private Set<String> listNodeIds(String primary) {
    return listNodes().stream()
        .filter(node -> node.instances().getFirst().primary().equals(primary))
        .map(NodePlacement::nodeId)
        .collect(Collectors.toSet());
  }

  /** Pauses the primary of a costly pipeline, and returns the server that takes it over. */
  private String overloadSuccessor() {
    cluster.simulation.runFor(Duration.ofSeconds(5));
    setCosts(_ -> 100);
    cluster.shared.costsByNodeId.put("p0.in", new Cost(600_000_000, 0, 0));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServer(cluster.getPrimary("p0.in")).pause();
    cluster.simulation.runFor(Duration.ofMillis(1200));
    String successor = cluster.getPrimary("p0.in");
    busyServers.add(successor);
    return successor;
  }

  @Test
  void movesNothingWhenEveryServerIsOverloaded() {
    IntStream.range(0, 6).forEach(index -> busyServers.add("d" + index));
    cluster.simulation.runFor(Duration.ofSeconds(15));
    setCosts(primary -> primary.equals("d1") ? 300 : 100);
    assertNoMoves(Duration.ofMinutes(2));
  }

  @Test
  void movesNothingToAServerThatHasJustRestarted() {
    int primaryCount = cluster.getServer("d0").primaryCount();
    setCosts(primary -> primary.equals("d0") ? 0 : 200);
    cluster.simulation.getServer("d0").kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServer("d0").start();
    cluster.simulation.runFor(Duration.ofSeconds(40));
    assertThat(cluster.getServer("d0").primaryCount()).isEqualTo(primaryCount);
  }

  @Test
  void failsOverToTheReplicaWithTheLowerCost() {
    NodePlacement.Instance partition = cluster.getInstance("p0.in");
    String idleReplica = partition.replicas().getLast();
    setCosts(
        primary -> primary.equals(idleReplica) || primary.equals(partition.primary()) ? 1 : 40);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServer(partition.primary()).kill();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getPrimary("p0.in")).isEqualTo(idleReplica);
  }

  @Test
  void dividesAFailedServersPartitionsAmongTheirReplicas() {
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
    assertThat(ingestorIds.stream().map(cluster::getPrimary)).hasSize(3).doesNotHaveDuplicates();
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

  /** Gives each pipeline a cost in milliseconds per second, as a function of its primary. */
  private void setCosts(ToIntFunction<String> millisByPrimary) {
    for (int index = 0; index < 18; index++) {
      String nodeId = "p" + index + ".in";
      long nanos = 1_000_000L * millisByPrimary.applyAsInt(cluster.getPrimary(nodeId));
      cluster.shared.costsByNodeId.put(nodeId, new Cost(nanos, 0, 0));
    }
  }

  private void assertNoMoves(Duration duration) {
    List<NodePlacement> placements = listNodes();
    cluster.simulation.runFor(duration);
    assertThat(listNodes()).isEqualTo(placements);
  }

  private List<String> listPrimaries() {
    return listNodes().stream().map(node -> node.instances().getFirst().primary()).toList();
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
