package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Keys;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a {@code silence} emits, on a cluster whose keys report every second. */
final class SilenceTimingTest {
  private static final List<String> KEYS =
      IntStream.range(0, 5000).mapToObj(index -> "k" + index).toList();

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  private long nextSequence;

  @BeforeEach
  void startGraph() {
    cluster.applyChange(
        List.of(
            createNode("p.in", "data-1", ScriptedCluster.INGESTOR),
            createSilence(""),
            createNode(
                "p.out",
                "data-3",
                "'kind': 'emitter', 'inputs': ['silence:silent', 'silence:restored'], 'sink': {'destination': 1}")));
    cluster.appendRecords("p.in", KEYS);
  }

  @Test
  void emitsTheSilentKeysOnTimeWhileOneKeySends() {
    sendHeartbeats(List.of("k0"), 5);
    assertThat(listEvents()).isEmpty();

    sendHeartbeats(List.of("k0"), 3);
    assertThat(listEvents()).hasSize(KEYS.size() - 1).allMatch(event -> event.endsWith(" true"));

    sendHeartbeats(List.of("k0", "k1"), 3);
    assertThat(listEvents()).hasSize(KEYS.size()).last().isEqualTo("k1 false");
  }

  @Test
  void doesNotCountAnOutageOfTheCluster() {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(4));

    sendHeartbeats(KEYS.subList(1, KEYS.size()), 8);

    assertThat(listEvents()).containsExactly("k0 true");
  }

  @Test
  void doesNotCountAnOutageRightAfterARepartitioning() {
    cluster.applyChange(
        List.of(createNode("p.in", "data-1", ScriptedCluster.INGESTOR + ", 'partitions': 4")));
    cluster.simulation.getServers().forEach(SimulatedServer::kill);
    cluster.simulation.runFor(Duration.ofMinutes(1));
    cluster.simulation.startAll();

    // Of the 6 s, 2 have passed between the change and the outage.
    cluster.simulation.runFor(Duration.ofSeconds(4));
    assertThat(listEvents()).isEmpty();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(listEvents()).hasSize(KEYS.size());
  }

  @Test
  void doesNotCountAPeriodWithoutAQuorum() {
    checkPeriodWithoutAQuorum(() -> {});
  }

  @Test
  void doesNotCountAPeriodWithoutAQuorumInWhichOtherKeysSend() {
    long partitionId = cluster.getNode("p.in").nodeKey();
    checkPeriodWithoutAQuorum(() -> submitWithoutWaiting(partitionId, "k1"));
  }

  @Test
  void doesNotCountAPeriodInWhichAnotherPartitionHasNoQuorum() {
    cluster.applyChange(
        List.of(
            Operation.put(
                "p.in",
                ("{" + ScriptedCluster.INGESTOR + ", 'partitions': 8}").replace('\'', '"'))));
    List<String> keys = listKeysOfFirstPartition();
    sendHeartbeats(keys, 4);
    Set<String> sparedServers = new HashSet<>(Set.of("data-3"));
    for (String nodeId : List.of("p.in", "p.silence")) {
      sparedServers.addAll(cluster.getNode(nodeId).instances().getFirst().replicas());
    }
    cluster.getNode("p.in").instances().stream()
        .map(instance -> Sets.difference(Set.copyOf(instance.replicas()), sparedServers))
        .filter(servers -> servers.size() >= 2)
        .findFirst()
        .orElseThrow()
        .stream()
        .sorted()
        .forEach(name -> cluster.simulation.getServer(name).kill());
    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(2));

    sendHeartbeats(keys.subList(1, keys.size()), 10);

    assertThat(listEvents())
        .filteredOn(event -> keys.contains(event.split(" ", 2)[0]))
        .containsExactly(keys.getFirst() + " true");
  }

  @Test
  void doesNotCountAPeriodInWhichAnotherPartitionIsFull() {
    cluster.applyChange(
        List.of(
            createNode(
                "p.in",
                "data-1",
                ScriptedCluster.INGESTOR + ", 'partitions': 2, 'maxBacklog': '1MiB'"),
            createNode(
                "p.raw",
                "data-3",
                "'kind': 'emitter', 'inputs': ['in'], 'sink': {'destination': 2}")));
    cluster.setPaused("p.raw", true);
    List<String> keys = listKeysOfFirstPartition();
    sendHeartbeats(keys, 1);
    long otherId = cluster.getNode("p.in").nodeKey() + 1;
    submitWithoutWaiting(otherId, "x".repeat(2 << 20));
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getOutputs()).isEmpty();

    cluster.setPaused("p.raw", false);
    sendHeartbeats(keys.subList(1, keys.size()), 10);

    assertThat(listEvents())
        .filteredOn(event -> keys.contains(event.split(" ", 2)[0]))
        .containsExactly(keys.getFirst() + " true");
  }

  @Test
  void emitsTheAlertsOfABacklogAfterTheIngestorHasMoved() {
    String ingestor = ScriptedCluster.INGESTOR + ", 'partitions': 3";
    cluster.applyChange(List.of(createNode("p.in", "data-1", ingestor)));
    List<String> keys = listKeysOfFirstPartition();
    sendHeartbeats(keys, 3);
    cluster.setPaused("p.silence", true);
    sendHeartbeats(keys.subList(1, keys.size()), 20);
    sendHeartbeats(keys, 5);
    cluster.applyChange(List.of(createNode("p.in", "data-3", ingestor)));
    sendHeartbeats(keys, 3);

    cluster.setPaused("p.silence", false);
    sendHeartbeats(keys, 5);

    assertThat(listEvents())
        .filteredOn(event -> keys.contains(event.split(" ", 2)[0]))
        .containsExactly(keys.getFirst() + " true", keys.getFirst() + " false");
  }

  @ParameterizedTest
  @CsvSource({"1, none", "3, none", "1, restart", "3, restart", "3, full", "3, repartition"})
  void emitsTheSameAlertsAfterAPauseWithSparseRecords(int partitionCount, String event) {
    String ingestor = ScriptedCluster.INGESTOR + ", 'maxBacklog': '1MiB', 'partitions': ";
    cluster.applyChange(List.of(createNode("p.in", "data-1", ingestor + partitionCount)));
    List<String> keys = listKeysOfFirstPartition().subList(0, 3);
    sendHeartbeats(keys, 3);
    cluster.setPaused("p.silence", true);
    for (int round = 0; round < 6; round++) {
      cluster.appendRecords("p.in", keys.subList(round == 5 ? 0 : 1, round < 2 ? 3 : 2));
      cluster.simulation.runFor(Duration.ofSeconds(round == 5 ? 0 : 4));
    }
    switch (event) {
      case "restart" -> {
        cluster.simulation.getServers().forEach(SimulatedServer::kill);
        cluster.simulation.runFor(Duration.ofMinutes(1));
        cluster.simulation.startAll();
        cluster.simulation.runFor(Duration.ofSeconds(4));
      }
      case "full" -> {
        submitWithoutWaiting(cluster.getNode("p.in").nodeKey() + 1, "x".repeat(2 << 20));
        cluster.simulation.runFor(Duration.ofSeconds(20));
      }
      case "repartition" ->
          cluster.applyChange(List.of(createNode("p.in", "data-1", ingestor + 1)));
      default -> {}
    }

    cluster.setPaused("p.silence", false);
    sendHeartbeats(keys.subList(0, 2), 5);

    assertThat(listEvents())
        .filteredOn(alert -> keys.contains(alert.split(" ", 2)[0]))
        .containsExactlyInAnyOrder(
            keys.getFirst() + " true", keys.getFirst() + " false", keys.getLast() + " true");
  }

  private List<String> listKeysOfFirstPartition() {
    Column column = ScriptedCluster.createBatch(KEYS).columns().getFirst();
    int partitionCount = cluster.getNode("p.in").instances().size();
    return IntStream.range(0, KEYS.size())
        .filter(row -> Keys.selectPartition(column, row, partitionCount) == 0)
        .mapToObj(KEYS::get)
        .toList();
  }

  private void submitWithoutWaiting(long partitionId, String key) {
    AppendRequest request =
        new AppendRequest(
            partitionId, "other", nextSequence++, -1, 0, ScriptedCluster.createBatch(List.of(key)));
    cluster.members.runOn(
        "data-1", member -> member.dataPlane().getPartitions().append(request, _ -> {}));
  }

  private void checkPeriodWithoutAQuorum(Runnable eachSecond) {
    sendHeartbeats(KEYS, 2);
    List<SimulatedServer> followers =
        cluster.getNode("p.in").instances().getFirst().replicas().stream()
            .filter(name -> !name.equals("data-1"))
            .map(cluster.simulation::getServer)
            .toList();
    followers.forEach(SimulatedServer::kill);
    for (int second = 0; second < 20; second++) {
      eachSecond.run();
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    cluster.simulation.startAll();

    sendHeartbeats(KEYS.subList(1, KEYS.size()), 10);

    assertThat(listEvents()).containsExactly("k0 true");
  }

  @Test
  void emitsTheLastRecordOnTimeAfterAClockStepAndARepartitioning() {
    RepartitionRun.runSeedWithOutages(770005);
  }

  @Test
  void raisesNoAlertWhenItsStateIsResetOrItIsRemoved() {
    Operation.Put put = (Operation.Put) createSilence("{'filter': 'true'}, ");
    cluster.applyChange(List.of(new Operation.Put(put.nodeId(), put.definitionJson(), true)));
    sendHeartbeats(KEYS, 2);
    cluster.applyChange(List.of(Operation.delete("p.silence"), Operation.delete("p.out")));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(listEvents()).isEmpty();
  }

  private void sendHeartbeats(List<String> keys, int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.appendRecords("p.in", keys);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private List<String> listEvents() {
    return cluster.getOutputs().stream()
        .filter(output -> output.destination() == 1)
        .map(output -> output.fields().get("key") + " " + output.fields().get("silent"))
        .toList();
  }

  private static Operation createSilence(String earlierSteps) {
    return createNode(
        "p.silence",
        "data-2",
        "'kind': 'junction', 'inputs': ['in'], 'steps': ["
            + earlierSteps
            + "{'silence': {'after': '6s'}}]");
  }
}
