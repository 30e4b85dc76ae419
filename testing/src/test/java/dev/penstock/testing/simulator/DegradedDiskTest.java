package dev.penstock.testing.simulator;

import static dev.penstock.testing.simulator.ScriptedCluster.INGESTOR;
import static dev.penstock.testing.simulator.ScriptedCluster.createNode;
import static dev.penstock.testing.simulator.SequencedCluster.createEmitter;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.api.AdminCommand;
import dev.penstock.control.api.NodePlacement;
import dev.penstock.engine.api.EngineLimits;
import dev.penstock.engine.api.Partitions.AppendResult;
import dev.penstock.graph.Operation;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.Simulation;
import dev.penstock.slice.SliceItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Data servers whose disks stall or are nearly full. */
final class DegradedDiskTest {
  private static final long BUDGET_BYTES = 1 << 20;
  private static final long BELOW_RESERVE_BYTES = 40_000;
  private static final String COUNTER =
      "'kind': 'junction', 'inputs': ['in'], 'steps': [{'state': {'count': {'initial': 0, 'update': 'state.count + 1'}}}]";

  @Test
  void movesANewLogOffAStalledDisk() {
    ScriptedCluster cluster = createCluster(3);
    getDisk(cluster, "data-1").setSyncDelay(Duration.ofHours(1));

    cluster.applyChange(
        List.of(
            Operation.put("p.count", ("{" + COUNTER + "}").replace('\'', '"')),
            createEmitter("p.out", "data-2", "count", 1)));
    cluster.appendRecords("p.in", List.of("a"));
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getOutputs()).isNotEmpty();
  }

  @Test
  void movesAServingLogOffAStalledDisk() {
    ScriptedCluster cluster = createCluster(3);
    getDisk(cluster, "data-1").setSyncDelay(Duration.ofHours(1));
    // This exceeds the limit of unsynced bytes.
    cluster.appendRecords("p.in", List.of("x".repeat(200_000)));

    cluster.simulation.runFor(Duration.ofSeconds(12));

    cluster.appendRecords("p.in", List.of("a"));
    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isNotEqualTo("data-1");
  }

  @Test
  void movesAnIdleLogOffAStalledDiskThatRefusesAllWrites() {
    ScriptedCluster cluster = createCluster(3);
    cluster.applyChange(List.of(createNode("q.in", "data-1", INGESTOR)));
    getDisk(cluster, "data-1").setSyncDelay(Duration.ofHours(1));
    cluster.appendRecords("p.in", List.of("x".repeat(200_000)));

    cluster.simulation.runFor(Duration.ofSeconds(12));

    cluster.appendRecords("q.in", List.of("a"));
    assertThat(cluster.getNode("q.in").instances().getFirst().primary()).isNotEqualTo("data-1");
  }

  @Test
  void movesALogOffADiskBelowItsReserve() {
    ScriptedCluster cluster = createCluster(3);
    limitFreeSpace(getDisk(cluster, "data-1"), BELOW_RESERVE_BYTES);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isNotEqualTo("data-1");
    cluster.appendRecords("p.in", List.of("a"));

    limitFreeSpace(getDisk(cluster, "data-1"), 50 << 20);
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isEqualTo("data-1");
  }

  /**
   * The first shard reports for all, also if it writes nothing. The seed decides the number of
   * shards.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void movesALogOfAnyShardOffAFullDisk(long seed) {
    SimulatedCluster members = new SimulatedCluster(new Simulation(seed), 3, EngineLimits.DEFAULT);
    members.maxShardCount = 4;
    ScriptedCluster cluster = createCluster(members);
    limitFreeSpace(getDisk(cluster, "data-1"), 0);
    cluster.appendRecords("p.in", List.of("x".repeat(200_000)));

    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isNotEqualTo("data-1");
    cluster.appendRecords("p.in", List.of("a"));
    assertThat(members.await(member -> member.control().getCluster()).servers())
        .filteredOn(server -> server.info().name().equals("data-1"))
        .singleElement()
        .satisfies(server -> assertThat(server.slowness().detail()).contains("Its disk is full"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void movesALogOffADiskAtItsQuotaAndRestartsThere(long seed) {
    SimulatedCluster members = new SimulatedCluster(new Simulation(seed), 3, EngineLimits.DEFAULT);
    members.maxShardCount = 4;
    ScriptedCluster cluster = createCluster(members);
    getDisk(cluster, "data-1").setQuotaBytes(0);
    cluster.appendRecords("p.in", List.of("x".repeat(200_000)));

    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isNotEqualTo("data-1");
    cluster.simulation.getServer("data-1").restart();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.appendRecords("p.in", List.of("a"));

    getDisk(cluster, "data-1").setQuotaBytes(Long.MAX_VALUE);
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isEqualTo("data-1");
    cluster.appendRecords("p.in", List.of("b"));
  }

  @Test
  void placesNoPartitionOnAnIdleServerBelowItsReserve() {
    ScriptedCluster cluster = createCluster(4);
    limitFreeSpace(getDisk(cluster, "data-4"), BELOW_RESERVE_BYTES);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    String definition = ("{" + INGESTOR + ", 'partitions': 8}").replace('\'', '"');
    cluster.applyChange(List.of(Operation.put("q.in", definition)));

    assertThat(cluster.getNode("q.in").instances())
        .hasSize(8)
        .noneMatch(instance -> instance.primary().equals("data-4"));
  }

  @Test
  void drainsToAnotherServerIfTheFirstHasNoSpace() {
    ScriptedCluster cluster = createCluster(5);
    cluster.members.stalledDestinations.add(1);
    appendLargeKeys(cluster, 100);
    String drained = cluster.getNode("p.in").instances().getFirst().replicas().getLast();
    long logId = cluster.getNode("p.in").nodeKey();
    cluster.members.sliceListener =
        (server, item) -> {
          if (item instanceof SliceItem.Log log
              && log.assignment().logId() == logId
              && log.assignment().learners().contains(server)) {
            cluster.members.sliceListener = (_, _) -> {};
            limitFreeSpace(getDisk(cluster, server), 400_000);
          }
        };

    cluster.members.await(member ->
        member.control().runCommand("operator", new AdminCommand.DrainServer(drained, true)));
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNode("p.in").instances().getFirst().replicas()).doesNotContain(drained);
  }

  @Test
  void startsNoCheckpointThatWouldFillTheDisk() {
    ScriptedCluster cluster = createCluster(3);
    cluster.applyChange(
        List.of(
            createNode("p.count", "data-1", COUNTER),
            createEmitter("p.out", "data-2", "count", 1),
            createNode("other.in", "data-1", INGESTOR),
            createEmitter("other.out", "data-2", "in", 2)));
    appendLargeKeys(cluster, 100);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.members.dataServers.forEach(name -> limitFreeSpace(getDisk(cluster, name), 700_000));

    for (int index = 0; index < 10; index++) {
      cluster.submitRecords(cluster.getNode("p.in"), List.of("y".repeat(5000)));
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
    cluster.appendRecords("other.in", List.of("a"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getOutputs()).anyMatch(output -> output.destination() == 2);

    cluster.members.dataServers.forEach(name -> limitFreeSpace(getDisk(cluster, name), 50 << 20));
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.appendRecords("p.in", List.of("last"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getOutputs().getLast().fields()).containsEntry("key", "last");
  }

  @Test
  void activatesANewIngestorThatWasPlacedOnAFullDisk() {
    ScriptedCluster cluster = createCluster(4);
    cluster.simulation.getServer("data-4").kill();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    limitFreeSpace(getDisk(cluster, "data-4"), 0);
    cluster.simulation.getServer("data-4").start();
    // The leader does not know yet that the disk accepts no write.
    cluster.simulation.runFor(Duration.ofMillis(2500));

    cluster.applyChange(List.of(Operation.put("q.in", ("{" + INGESTOR + "}").replace('\'', '"'))));

    cluster.appendRecords("q.in", List.of("a"));
    assertThat(cluster.getNode("q.in").instances().getFirst().generation()).isGreaterThan(1);
  }

  @Test
  void continuesTwoJunctionsThatAreAheadOnDifferentIngestors() {
    ScriptedCluster cluster = createCluster(3);
    List<Operation> nodes = new ArrayList<>();
    for (String feed : List.of("a", "b")) {
      String inputs = "['%s', 'clean_%s']".formatted(feed, feed.equals("a") ? "b" : "a");
      nodes.add(createNode("d." + feed, "data-1", INGESTOR));
      nodes.add(createFilter("d.clean_" + feed, feed));
      nodes.add(createNode("d.count_" + feed, "data-1", COUNTER.replace("['in']", inputs)));
    }
    nodes.add(createEmitter("d.out", "data-2", "count_a', 'count_b", 2));
    cluster.applyChange(nodes);
    cluster.members.dataServers.forEach(name -> limitFreeSpace(getDisk(cluster, name), 3 << 20));
    List.of("d.clean_a", "d.clean_b").forEach(nodeId -> setPaused(cluster, nodeId, true));
    int acceptedCount = 0;
    for (int index = 0; index < 800; index++) {
      NodePlacement ingestor = cluster.getNode(index % 2 == 0 ? "d.a" : "d.b");
      if (cluster.submitRecords(ingestor, List.of("x".repeat(4000)))
          instanceof AppendResult.Accepted) {
        acceptedCount++;
      }
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(acceptedCount).isLessThan(800);

    List.of("d.clean_a", "d.clean_b").forEach(nodeId -> setPaused(cluster, nodeId, false));
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getOutputs().stream().map(RunHistory.Output::id).distinct().count())
        .isEqualTo(2L * acceptedCount);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "600, false", "0, true", "600, true"})
  void alignsALaggingInputBehindASharedLogThatIsFull(int clockSkewSeconds, boolean hasWindow) {
    ScriptedCluster cluster = createCluster(3);
    cluster.simulation.getServer("data-2").stepClock(Duration.ofSeconds(clockSkewSeconds));
    String junction =
        COUNTER
            .replace("['in']", "['shared']")
            .replace(
                "[{",
                hasWindow
                    ? "[{'window': {'time': 'time', 'size': '1s', 'idleTimeout': '1s'}}, {"
                    : "[{");
    cluster.applyChange(
        List.of(
            createNode("d.a", "data-1", INGESTOR),
            createNode("d.b", "data-2", INGESTOR),
            createFilter("d.clean", "b"),
            createNode("d.shared", "data-3", COUNTER.replace("['in']", "['a', 'clean']")),
            createNode("d.count", "data-1", junction),
            createEmitter("d.out", "data-2", "count", 2)));
    cluster.members.dataServers.forEach(name -> limitFreeSpace(getDisk(cluster, name), 3 << 20));
    setPaused(cluster, "d.clean", true);
    int acceptedCount = submitLargeKeys(cluster, "d.b", 49);
    // Only a key of the backlog makes the other input wait.
    cluster.appendRecords("d.b", List.of("shared"));
    cluster.applyChange(List.of(createNode("d.count", "data-1", junction.replace("+ 1", "+ 2"))));
    cluster.appendRecords("d.a", List.of("shared"));
    acceptedCount += 2 + submitLargeKeys(cluster, "d.a", 749);
    assertThat(acceptedCount).isLessThan(800);

    setPaused(cluster, "d.clean", false);
    cluster.simulation.runFor(Duration.ofMinutes(2));

    assertThat(
            cluster.getOutputs().stream()
                .mapToLong(output -> (long) output.fields().getOrDefault("recordCount", 1L))
                .sum())
        .isEqualTo(acceptedCount);
  }

  /** Returns the number of accepted records. */
  private static int submitLargeKeys(ScriptedCluster cluster, String nodeId, int keyCount) {
    int acceptedCount = 0;
    for (int index = 0; index < keyCount; index++) {
      AppendResult result =
          cluster.submitRecords(cluster.getNode(nodeId), List.of(nodeId + "x".repeat(4000)));
      acceptedCount += result instanceof AppendResult.Accepted ? 1 : 0;
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    return acceptedCount;
  }

  @Test
  void storesADeadLetterOnAFullDiskDespiteEarlierOnes() {
    ScriptedCluster cluster = createCluster(3);
    cluster.applyChange(
        List.of(createFilter("p.clean", "in"), createEmitter("p.out", "data-2", "clean", 1)));
    cluster.appendRecords("p.in", Collections.nCopies(200, "a"));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    setPaused(cluster, "p.clean", true);
    cluster.appendRecords("p.in", List.of("b"));
    appendLargeKeys(cluster, 100);
    cluster.members.dataServers.forEach(name -> limitFreeSpace(getDisk(cluster, name), 150_000));
    cluster.submitRecords(cluster.getNode("p.in"), List.of("x".repeat(20_000)));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.submitRecords(cluster.getNode("p.in"), List.of("refused")))
        .isInstanceOf(AppendResult.Refused.class);

    setPaused(cluster, "p.clean", false);
    cluster.simulation.runFor(Duration.ofSeconds(20));

    cluster.appendRecords("p.in", List.of("accepted"));
    assertThat(cluster.members.readDeadLetters("p.clean")).hasSize(201);
  }

  @Test
  void keepsTheBudgetOfASkippedFollower() {
    ScriptedCluster cluster = createClusterWithSkippedFollower();

    cluster.simulation.getServer("data-2").kill();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.applyChange(List.of(createEmitter("p.copy", "data-1", "in", 2)));

    assertThat(getDisk(cluster, "data-3").getUsedBytes()).isLessThan(BUDGET_BYTES);
    cluster.appendRecords("q.in", List.of("a"));
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getOutputs()).hasSize(200);
    cluster.appendRecords("p.in", List.of("a"));
  }

  @Test
  void movesNoPrimaryToASkippedFollower() {
    ScriptedCluster cluster = createClusterWithSkippedFollower();

    cluster.applyChange(List.of(createNode("p.in", "data-3", INGESTOR)));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(getDisk(cluster, "data-3").getUsedBytes()).isLessThan(BUDGET_BYTES);

    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getNode("p.in").instances().getFirst().primary()).isEqualTo("data-3");
  }

  @Test
  void continuesOnASkippedFollowerAfterTheLossOfTheOthers() {
    ScriptedCluster cluster = createClusterWithSkippedFollower();
    for (String server : List.of("data-2", "data-1")) {
      cluster.simulation.getServer(server).kill();
      cluster.simulation.runFor(Duration.ofSeconds(10));
    }
    for (String server : List.of("data-2", "data-1")) {
      cluster.members.await(member ->
          member
              .control()
              .runCommand("operator", new AdminCommand.DeclareServerLost(server, List.of())));
    }
    cluster.members.stalledDestinations.clear();
    cluster.simulation.runFor(Duration.ofSeconds(30));

    cluster.appendRecords("p.in", List.of("last"));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getOutputs()).hasSizeGreaterThan(20);
    assertThat(cluster.getOutputs().getLast().fields()).containsEntry("key", "last");
  }

  private static ScriptedCluster createClusterWithSkippedFollower() {
    ScriptedCluster cluster = createCluster(3);
    cluster.applyChange(List.of(createNode("q.in", "data-3", INGESTOR)));
    cluster.members.logConfig = cluster.members.logConfig.withDiskBudgetBytes(BUDGET_BYTES);
    cluster.simulation.getServer("data-3").restart();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.members.stalledDestinations.add(1);
    appendLargeKeys(cluster, 200);
    assertThat(getDisk(cluster, "data-3").getUsedBytes()).isLessThan(BUDGET_BYTES);
    return cluster;
  }

  /** It fails on a key of one character. */
  private static Operation createFilter(String nodeId, String input) {
    return createNode(
        nodeId,
        "data-1",
        "'kind': 'junction', 'inputs': ['%s'], 'steps': [{'filter': '1 / (size(key) - 1) >= 0'}]"
            .formatted(input));
  }

  private static void setPaused(ScriptedCluster cluster, String nodeId, boolean isPaused) {
    cluster.members.await(member ->
        member.control().runCommand("operator", new AdminCommand.PauseEmitter(nodeId, isPaused)));
    cluster.simulation.runFor(Duration.ofMillis(100));
  }

  private static ScriptedCluster createCluster(int dataServerCount) {
    return createCluster(
        new SimulatedCluster(new Simulation(1), dataServerCount, EngineLimits.DEFAULT));
  }

  private static ScriptedCluster createCluster(SimulatedCluster members) {
    members.logConfig = members.logConfig.withoutCompression();
    ScriptedCluster cluster = new ScriptedCluster(members);
    cluster.applyChange(
        List.of(createNode("p.in", "data-1", INGESTOR), createEmitter("p.out", "data-2", "in", 1)));
    return cluster;
  }

  private static void appendLargeKeys(ScriptedCluster cluster, int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      cluster.appendRecords("p.in", List.of(index + "x".repeat(10_000)));
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
  }

  private static void limitFreeSpace(SimulatedDisk disk, long freeBytes) {
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
  }

  private static SimulatedDisk getDisk(ScriptedCluster cluster, String server) {
    return cluster.simulation.getServer(server).getDisk();
  }
}
