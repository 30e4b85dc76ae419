package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    cluster.simulation.runFor(Duration.ofSeconds(6));
    assertThat(listEvents()).isEmpty();
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(listEvents()).hasSize(KEYS.size());
  }

  @Test
  void doesNotCountAPeriodWithoutAQuorum() {
    checkPeriodWithoutAQuorum(() -> {});
  }

  @Test
  void doesNotCountAPeriodWithoutAQuorumInWhichOtherKeysSend() {
    long partitionId = cluster.getNode("p.in").nodeKey();
    expectFailure(
        "all-2", () -> checkPeriodWithoutAQuorum(() -> submitWithoutWaiting(partitionId)));
  }

  private void submitWithoutWaiting(long partitionId) {
    AppendRequest request =
        new AppendRequest(
            partitionId,
            "other",
            nextSequence++,
            -1,
            0,
            ScriptedCluster.createBatch(List.of("k1")));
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
    expectFailure("silence-1", () -> RepartitionRun.runSeedWithOutages(770005));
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
