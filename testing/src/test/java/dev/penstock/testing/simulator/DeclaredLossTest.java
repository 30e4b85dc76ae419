package dev.penstock.testing.simulator;

import static dev.penstock.testing.KnownBugs.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.ChangeRequest;
import dev.penstock.control.api.ChangeView;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.core.data.Batch;
import dev.penstock.core.format.BatchCodec;
import dev.penstock.engine.api.Partitions.AppendRequest;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.engine.entry.EncodedShare;
import dev.penstock.graph.Operation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that continues from a lagging replica, because the two others are declared lost. */
final class DeclaredLossTest {
  private ScriptedCluster cluster = new ScriptedCluster(1);
  private long nextSequence;

  @BeforeEach
  void createGraph() {
    cluster.applyChange(
        List.of(
            createIngestor(),
            createCounter(1),
            createEmitter("p.raw", "in", 1),
            createEmitter("p.counted", "count", 2),
            createEmitter("p.both", "in', 'count", 3)));
    sendRecords("first", 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.in", "p.count"})
  void deliversEveryLaterRecord(String nodeId) {
    loseEntries(nodeId, () -> sendRecords("lost", 30));

    assertDelivered(sendRecords("later", 5), 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.in", "p.count"})
  void appliesTheChangesWhoseBarriersAreLost(String nodeId) {
    loseEntries(
        nodeId,
        () -> {
          sendRecords("lost", 10);
          cluster.applyChange(List.of(createEmitter("p.raw", "in", 4), createCounter(2)));
          cluster.members.stalledDestinations.addAll(List.of(2, 3));
          sendRecords("stalled", 10);
          cluster.applyChange(List.of(createEmitter("p.counted", "count", 5)));
          cluster.applyChange(List.of(createEmitter("p.added", "count", 6), createCounter(3)));
          sendRecords("last", 10);
        });
    cluster.members.stalledDestinations.clear();

    List<String> keys = sendRecords("later", 5);

    assertDelivered(keys, 3, 4, 5, 6);
    assertThat(cluster.getOutputs())
        .filteredOn(output -> keys.contains(output.fields().get("key")))
        .allMatch(output -> output.revision() == 4 && output.destination() >= 3);
    List<ChangeView> changes =
        cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes).allMatch(change -> change.state() == ChangeView.State.RETIRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"p.in", "p.count", "p.sorted"})
  void restoresTheLostBarriersOfASort(String nodeId) {
    cluster.applyChange(
        List.of(
            ScriptedCluster.createNode(
                "p.sorted",
                "data-7",
                "'kind': 'junction', 'inputs': ['count'], 'steps': [{'sort': {'time': 'time', 'lateness': '1s', 'idleTimeout': '2s'}}]"),
            createEmitter("p.out", "sorted", 4)));
    loseEntries(
        nodeId,
        () -> {
          sendRecords("lost", 10);
          cluster.members.stalledDestinations.add(4);
          cluster.applyChange(List.of(createEmitter("p.out", "sorted", 5)));
          cluster.applyChange(List.of(createCounter(2)));
          sendRecords("last", 10);
        });
    cluster.members.stalledDestinations.clear();

    List<String> keys = sendRecords("later", 5);
    cluster.applyChange(List.of(createEmitter("p.out", "sorted", 6)));

    assertDelivered(keys, 5);
    assertDelivered(sendRecords("moved", 5), 6);
    List<ChangeView> changes =
        cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes).allMatch(change -> change.state() == ChangeView.State.RETIRED);
  }

  @Test
  void repeatsNoWindowIdWithOtherContent() {
    cluster.applyChange(
        List.of(
            ScriptedCluster.createNode("p.times", "data-1", ScriptedCluster.INGESTOR),
            ScriptedCluster.createNode(
                "p.window",
                "data-7",
                "'kind': 'junction', 'inputs': ['times'], 'steps': [{'window': {'time': 'time', 'size': '10s', 'idleTimeout': '1h'}}]"),
            createEmitter("p.out", "window", 4)));
    cluster.appendTimes("p.times", 1);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    loseEntries("p.window", () -> cluster.appendTimes("p.times", 2, 11));

    cluster.appendTimes("p.times", 21, 31);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    List<RunHistory.Output> windows =
        cluster.getOutputs().stream().filter(output -> output.destination() == 4).toList();
    assertThat(windows.getFirst().fields()).containsEntry("recordCount", 2L);
    assertThat(windows).hasSizeGreaterThan(1);
    expectFailure(
        "leads12-4",
        () ->
            assertThat(windows)
                .filteredOn(window -> window.id().equals(windows.getFirst().id()))
                .extracting(RunHistory.Output::fields)
                .containsOnly(windows.getFirst().fields()));
  }

  @Test
  void retiresARemovedJunctionThatHasLostItsLastBarrier() {
    loseEntries(
        "p.count",
        () -> {
          cluster.members.stalledDestinations.add(2);
          sendRecords("lost", 10);
          cluster.applyChange(
              List.of(
                  Operation.delete("p.both"),
                  Operation.delete("p.count"),
                  createEmitter("p.counted", "in", 2)));
        });
    cluster.members.stalledDestinations.clear();

    assertDelivered(sendRecords("later", 5), 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesBehindABacklogOfAReleasedIngestor(boolean losesBarrier) {
    cluster.applyChange(List.of(Operation.delete("p.both")));
    cluster.members.stalledDestinations.add(2);
    List<String> backlog = sendRecords("backlog", 5);
    Runnable replaceIngestor =
        () -> {
          cluster.applyChange(List.of(Operation.delete("p.in"), createIngestor()));
          cluster.simulation.runFor(Duration.ofSeconds(10));
        };
    if (!losesBarrier) {
      replaceIngestor.run();
    }
    loseEntries("p.count", losesBarrier ? replaceIngestor : () -> {});
    cluster.members.stalledDestinations.clear();

    assertDelivered(backlog, 2);
    assertDelivered(sendRecords("later", 5), 1, 2);
    List<ChangeView> changes =
        cluster.members.await(member -> member.control().getHistory(Long.MAX_VALUE, 10));
    assertThat(changes).allMatch(change -> change.state() == ChangeView.State.RETIRED);
  }

  @Test
  void deliversTheIntactBacklogOfAnEmitterThatHasLeftTheJunction() {
    List<String> backlog = new ArrayList<>();
    cluster.members.stalledDestinations.addAll(List.of(1, 2));
    sendRecords("stalled", 5);
    loseEntries(
        "p.count",
        () -> {
          cluster.applyChange(List.of(createEmitter("p.counted", "in", 2)));
          backlog.addAll(sendRecords("backlog", 10));
        });
    List<String> later = sendRecords("later", 5);
    cluster.members.stalledDestinations.clear();

    assertDelivered(backlog, 1, 2);
    assertDelivered(later, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "p.count | count | in | false",
        "p.count | count | in | true",
        "p.count | count | in', 'count | false",
        "p.count | in', 'count | in', 'count | false",
        "p.count | in', 'count | in', 'count | true",
        "p.in | in | count | false",
        "p.in | in | count | true",
        "p.in | in', 'count | in', 'count | false",
      })
  void deliversTheBacklogOfAnIntactLogAcrossLostBarriers(
      String lostNodeId, String inputs, String newInputs, boolean isStateful) {
    cluster.applyChange(createConsumer(inputs, isStateful, 0));
    String consumerId = isStateful ? "p.tag" : "p.consumer";
    runCommand(new AdminCommand.PauseEmitter(consumerId, true));
    sendRecords("paused", 2);
    List<List<String>> backlogs = new ArrayList<>();
    loseEntries(
        lostNodeId,
        () -> {
          for (int version = 1; version <= 3; version++) {
            cluster.applyChange(createConsumer(newInputs, isStateful, version));
            backlogs.add(sendRecords("backlog" + version + "-", 5));
          }
        });
    List<String> later = sendRecords("later", 5);
    runCommand(new AdminCommand.PauseEmitter(consumerId, false));

    assertDelivered(later, 7);
    for (int index = 0; index < backlogs.size(); index++) {
      List<String> keys = backlogs.get(index);
      assertDelivered(keys, 7);
      assertThat(cluster.getOutputs())
          .filteredOn(o -> o.destination() == 7 && keys.contains(o.fields().get("key")))
          .extracting(output -> output.fields().get("version"))
          .containsOnly(index + 1L);
    }
  }

  @Test
  void storesLaterDeadLettersInAShortenedLog() {
    List<String> replicas = new ArrayList<>();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.Log log
              && log.assignment().logId() == SliceItem.getDeadLetterLogId("p.count")
              && replicas.isEmpty()) {
            replicas.addAll(log.assignment().replicas());
          }
        };
    cluster.members.dataServers.forEach(server -> cluster.simulation.getServer(server).kill());
    restartServers();
    loseEntries(
        replicas,
        () -> IntStream.range(0, 10).forEach(i -> cluster.appendRecords("p.in", List.of("" + i))));

    sendRequest("c", "d");
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.members.readDeadLetters("p.count").toString()).contains("\"c\"", "\"d\"");
  }

  @Test
  void continuesAJunctionThatNoReplicaHasKept() {
    declareLost(wipeReplicas(cluster.getNode("p.count")));
    restartServers();

    assertDelivered(sendRecords("later", 5), 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesAnIngestorThatNoReplicaHasKept(boolean restartsServers) {
    declareLost(wipeReplicas(cluster.getNode("p.in")));
    if (restartsServers) {
      restartServers();
    }

    cluster.applyChange(List.of(Operation.delete("p.in"), createIngestor()));

    assertDelivered(sendRecords("later", 5), 1, 2, 3);
  }

  @Test
  void reportsALostPartitionAfterAForcedActivation() {
    NodePlacement ingestor = cluster.getNode("p.in");
    List<String> lost = new ArrayList<>();
    cluster.members.sliceListener =
        (_, item) -> {
          if (item instanceof SliceItem.PendingChange) {
            cluster.members.sliceListener = (_, _) -> {};
            cluster.simulation.schedule(Duration.ZERO, () -> lost.addAll(wipeReplicas(ingestor)));
          }
        };
    ChangeRequest request =
        new ChangeRequest(
            "add", "operator", "", null, null, false, List.of(createEmitter("p.added", "in", 4)));
    cluster.members.call(member -> member.control().submitChange(request), _ -> {});
    cluster.simulation.runUntil(() -> !lost.isEmpty(), Duration.ofSeconds(10));
    cluster.members.await(
        member -> member.control().runCommand("operator", new AdminCommand.ForceActivation(2)));
    declareLost(lost);
    restartServers();

    NodePlacement restarted = cluster.getNode("p.in");
    assertThat(cluster.submitRecords(restarted, List.of("later")))
        .isInstanceOf(AppendResult.Refused.class);
    String primary = restarted.instances().getFirst().primary();
    assertThat(
            cluster.members.await(member -> member.inspector().getStatus(primary, "p.in")).tasks())
        .anyMatch(status -> String.valueOf(status.error()).contains("log is lost"));
  }

  @Test
  void storesTheLaterDeadLettersOfAJunction() {
    loseEntries(
        "p.count",
        () -> {
          sendRecords("lost", 30);
          sendRequest("a", "b");
        });

    sendRequest("c", "d");
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.members.readDeadLetters("p.count").toString()).contains("\"c\"", "\"d\"");
  }

  /**
   * Runs {@code action} while one replica of the node's first log is down, and then loses the
   * others.
   */
  private void loseEntries(String nodeId, Runnable action) {
    loseEntries(cluster.getNode(nodeId).instances().getFirst().replicas(), action);
  }

  private void loseEntries(List<String> replicas, Runnable action) {
    List<String> lost = new ArrayList<>(replicas);
    String survivor = lost.removeLast();
    cluster.simulation.getServer(survivor).kill();
    cluster.simulation.runFor(Duration.ofSeconds(3));
    action.run();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    lost.forEach(server -> cluster.simulation.getServer(server).kill());
    cluster.simulation.getServer(survivor).start();
    declareLost(lost);
  }

  /** Stops every replica of the node's first log and empties its disk. */
  private List<String> wipeReplicas(NodePlacement node) {
    List<String> replicas = node.instances().getFirst().replicas();
    for (String server : replicas) {
      cluster.simulation.getServer(server).kill();
      cluster.simulation.getServer(server).getDisk().wipe();
    }
    return replicas;
  }

  private void restartServers() {
    cluster.simulation.startAll();
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  private void declareLost(List<String> lost) {
    cluster.simulation.runFor(Duration.ofSeconds(3));
    lost.forEach(server -> runCommand(new AdminCommand.DeclareServerLost(server)));
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }

  private void runCommand(AdminCommand command) {
    cluster.members.await(member -> member.control().runCommand("operator", command));
  }

  private List<String> sendRecords(String prefix, int requestCount) {
    List<String> keys =
        IntStream.range(0, 2 * requestCount).mapToObj(index -> prefix + index).toList();
    for (int index = 0; index < keys.size(); index += 2) {
      sendRequest(keys.get(index), keys.get(index + 1));
    }
    return keys;
  }

  /** Sends a request whose verdict is in partition 0, with a share for partition 1. */
  private void sendRequest(String key, String shareKey) {
    NodePlacement ingestor = cluster.getNode("p.in");
    EncodedShare share =
        new EncodedShare(ingestor.nodeKey() + 1, BatchCodec.encode(createBatch(shareKey)));
    AppendRequest request =
        new AppendRequest(
            ingestor.nodeKey(),
            "h:site",
            nextSequence++,
            -1,
            0,
            createBatch(key),
            0,
            List.of(share));
    List<AppendResult> results = new ArrayList<>();
    cluster.members.runOn(
        ingestor.instances().getFirst().primary(),
        member -> member.dataPlane().getPartitions().append(request, results::add));
    cluster.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
    assertThat(results.getFirst()).isInstanceOf(AppendResult.AcceptedShares.class);
  }

  private void assertDelivered(List<String> keys, int... destinations) {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    for (int destination : destinations) {
      assertThat(cluster.getOutputs())
          .filteredOn(output -> output.destination() == destination)
          .extracting(output -> output.fields().get("key"))
          .as("destination=%d", destination)
          .containsAll(keys);
    }
    for (NodePlacement.Instance partition : cluster.getNode("p.in").instances()) {
      assertThat(
              cluster
                  .members
                  .await(member -> member.inspector().getStatus(partition.primary(), "p.in"))
                  .logs())
          .isNotEmpty()
          .allMatch(log -> log.backlogBytes() == 0);
    }
  }

  private static Batch createBatch(String key) {
    return Batch.fromRows(ScriptedCluster.SCHEMA, List.of(List.of(key, 0L)));
  }

  private static Operation createIngestor() {
    return ScriptedCluster.createNode(
        "p.in", "data-1", ScriptedCluster.INGESTOR + ", 'partitions': 2");
  }

  private static Operation createCounter(int version) {
    return ScriptedCluster.createNode(
        "p.count",
        "data-8",
        "'kind': 'junction', 'inputs': ['in'], 'steps': [{'state': {'count': {'initial': 0, 'update': 'state.count + 1'}}}, {'set': {'ratio': '%d / (size(key) - 1)'}}]"
            .formatted(version));
  }

  private static List<Operation> createConsumer(String inputs, boolean isStateful, int version) {
    String state = "{'state': {'total': {'initial': 0, 'update': 'state.total + 1'}}}, ";
    return List.of(
        ScriptedCluster.createNode(
            "p.tag",
            "data-9",
            "'kind': 'junction', 'inputs': ['%s'], 'steps': [%s{'set': {'version': '%d'}}]"
                .formatted(inputs, isStateful ? state : "", version)),
        createEmitter("p.consumer", "tag", 7));
  }

  private static Operation createEmitter(String nodeId, String inputs, int destination) {
    return SequencedCluster.createEmitter(nodeId, "data-9", inputs, destination);
  }
}
