package dev.penstock.log;
import java.util.ArrayList;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.Simulation;
import dev.penstock.simulation.Topology;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted failovers. The cluster's checker fails each one on a lost or different entry. */
class FailoverTest {
  private static final long LOG_ID = 1;
  private static final List<String> REPLICAS = List.of("a", "b", "c");
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final Duration LONG_WAIT = Duration.ofSeconds(5);

  private final LogCluster cluster = new LogCluster(1, LogConfig.createSmall(), NAMES);
  private final Simulation simulation = cluster.simulation;
  private final Topology topology = simulation.getTopology();

  @BeforeEach
  void createLog() {
    cluster.createLog(LOG_ID, REPLICAS);
    cluster.commitEntries(LOG_ID, 3, 100);
    cluster.waitUntilConverged();

    simulation.runFor(Duration.ofMillis(10));
  }

  /** A new primary seals one of two logs on a follower, and cannot reach the old primary. */
@Test
void confirmsOnlyTheGenerationsThatAFollowerStillHas() {
List<String> names = List.of("a", "b", "c");
LogCluster shared = new LogCluster(1, LogConfig.createSmall(), names);
shared.createLog(1, names); shared.createLog(2, names); shared.waitUntilConverged();
List<ReplicatedLog> logs = List.of(shared.getServer("a").getLog(1), shared.getServer("a").getLog(2));
List<Long> confirmedLogIds = new ArrayList<>();
Runnable confirmAll = () -> {
confirmedLogIds.clear();
logs.forEach(log -> log.confirmGeneration(() -> confirmedLogIds.add(log.getLogId())));
shared.simulation.runFor(Duration.ofSeconds(1));
};
for (int round = 0; round < 2; round++) { confirmAll.run(); assertThat(confirmedLogIds).containsExactlyInAnyOrder(1L, 2L); }

shared.disconnected.add("a");
shared.simulation.getTopology().partition(List.of("a"), List.of("b"));
shared.assignPrimary(1, "b");
shared.waitUntil(() -> shared.isServing(1));
confirmAll.run();

assertThat(confirmedLogIds).containsExactly(2L);
}

@Test
  void keepsAnEntryThatTheSuccessorDidNotKnowToBeCommitted() {
    topology.isolate("c");
    cluster.commitEntries(LOG_ID, 1, 100);
    assertThat(cluster.getServer("b").getLog(LOG_ID).getCommitOffset()).isEqualTo(4);
    cluster.getMachine("a").kill();
    topology.heal();
    failOverTo("c");
    assertThat(cluster.getPrimary(LOG_ID).getLog(LOG_ID).getCommitOffset()).isEqualTo(6);
  }

  @Test
  void truncatesToTheLastCommonEntryAfterTwoFailovers() {
    isolateWithUncommittedEntries("a", 9);
    failOverTo("b");
    isolateWithUncommittedEntries("b", 5);
    topology.heal();
    topology.isolate("b");
    failOverTo("a");
    assertThat(cluster.getPrimary(LOG_ID).getLog(LOG_ID).getEndOffset()).isEqualTo(6);
    cluster.commitEntries(LOG_ID, 10, 100);
    healAndConverge();
  }

  @Test
  void ignoresADelayedAssignment() {
    LogAssignment delayed = cluster.assignments.get(LOG_ID);
    failOverTo("b");
    cluster.waitUntilConverged();
    cluster.getServer("a").service.applyAssignment(delayed);
    cluster.commitEntries(LOG_ID, 3, 100);
    assertThat(cluster.getServer("a").serving).isEmpty();
    assertThat(cluster.getServer("a").service.getStatuses()).isEmpty();
  }

  @Test
  void countsNoEarlierAcknowledgementOfAReplacedDisk() {
    cluster.getMachine("b").kill();
    cluster.getMachine("b").getDisk().wipe();
    cluster.disconnected.add("b");
    cluster.getMachine("b").start();
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().caughtUp()).containsOnlyKeys("a", "c");
    healAndConverge();
  }

  @Test
  void keepsCommittedEntriesWhenEveryServerLosesPower() {
    cluster.commitEntries(LOG_ID, 20, 1000);
    REPLICAS.forEach(name -> cluster.getMachine(name).cutPower());
    healAndConverge();
    assertThat(cluster.getServer("c").getReadOffset(LOG_ID)).isEqualTo(25);
  }

  @Test
  void remembersASealAcrossARestart() {
    cluster.disconnected.add("a");
    topology.isolate("a");
    failOverTo("b");
    cluster.getMachine("b").kill();
    cluster.disconnected.add("c");
    cluster.getMachine("c").cutPower();
    cluster.getMachine("c").start();
    topology.heal();
    cluster.waitUntil(() -> cluster.getServer("a").serving.isEmpty());
    assertThat(cluster.getServer("a").getLog(LOG_ID).getGeneration()).isEqualTo(2);
  }

  @Test
  void repeatsALostSeal() {
    cluster.getMachine("a").kill();
    topology.isolate("c");
    cluster.assignPrimary(LOG_ID, "b");
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().waitingFor()).containsExactly("a", "c");
    topology.heal();
    cluster.commitEntries(LOG_ID, 1, 100);
  }

  @Test
  void waitsForTheOnlyCompleteReplicaInsteadOfTrustingAnEmptyOne() {
    topology.isolate("c");
    cluster.commitEntries(LOG_ID, 3, 100);
    cluster.getMachine("a").kill();
    cluster.getMachine("b").kill();
    cluster.getMachine("b").getDisk().wipe();
    cluster.getMachine("b").start();
    topology.heal();
    cluster.assignPrimary(LOG_ID, "c");
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().serving()).isFalse();
    assertThat(getStatus().waitingFor()).containsExactly("a");
    healAndConverge();
  }

  @Test
  void failsOverHundredsOfLogsInThreeRoundTripsDespiteAHungReplica() {
    topology.setDelay(Duration.ofMillis(20), Duration.ofMillis(20));
    for (long logId = 2; logId <= 300; logId++) {
      cluster.createLog(logId, REPLICAS);
    }
    cluster.waitUntilConverged();
    failOverTo("b");
    cluster.waitUntilConverged();
    failOverTo("a");
    cluster.waitUntilConverged();
    cluster.getMachine("a").pause();
    long startNanos = simulation.getNowNanos();
    List.copyOf(cluster.assignments.keySet()).forEach(logId -> cluster.assignPrimary(logId, "b"));
    cluster.waitUntil(() -> cluster.getServer("b").serving.size() == 300);
    assertThat(simulation.getNowNanos() - startNanos).isLessThan(3 * 40_000_000L);
  }

  @Test
  void failsOverAnIdleLogAfterEachServerHasRestarted() {
    for (String name : List.of("b", "c", "a", "b", "c")) {
      String previous = cluster.assignments.get(LOG_ID).primary();
      cluster.getMachine(previous).kill();
      cluster.assignPrimary(LOG_ID, name);
      simulation.runUntil(() -> cluster.isServing(LOG_ID), Duration.ofMillis(50));
      healAndConverge();
    }
  }

  @Test
  void rejectsAResumedPrimaryAfterAFollowerHasForgottenTheSeal() {
    SimulatedDisk.Snapshot backup = cluster.getMachine("c").getDisk().takeSnapshot();
    cluster.disconnected.addAll(List.of("a", "c"));
    cluster.getMachine("a").pause();
    failOverTo("b");
    cluster.commitEntries(LOG_ID, 3, 100);
    cluster.getMachine("c").kill();
    cluster.getMachine("c").getDisk().restoreSnapshot(backup);
    topology.isolate("b");
    cluster.getMachine("c").start();
    cluster.getMachine("a").resume();
    cluster.getServer("a").appendEntry(LOG_ID, 100);
    simulation.runFor(LONG_WAIT);
    assertThat(cluster.getServer("a").getLog(LOG_ID).getCommitOffset()).isEqualTo(4);
    healAndConverge();
  }

  @Test
  void admitsARestartedFollowerWhileTheControlPlaneIsDown() {
    cluster.disconnected.addAll(NAMES);
    cluster.getMachine("b").restart();
    cluster.waitUntil(() -> cluster.isCaughtUp(LOG_ID, "b"));
    cluster.getMachine("c").kill();
    cluster.commitEntries(LOG_ID, 3, 100);
    assertThat(getStatus().waitingFor()).isEmpty();
  }

  @Test
  void keepsEntriesThatThePrimaryCommittedWithTheOutgoingReplica() {
    cluster.amendAssignment(LOG_ID, List.of("d"), List.of());
    cluster.waitUntilConverged();
    cluster.disconnected.addAll(List.of("a", "c"));
    topology.partition(List.of("a", "c"), List.of("b", "d"));
    List<String> next = List.of("a", "b", "d");
    cluster.assignGeneration(LOG_ID, "b", REPLICAS, next, List.of());
    cluster.getServer("a").appendEntry(LOG_ID, 100);
    simulation.runFor(LONG_WAIT);
    assertThat(cluster.getServer("a").getLog(LOG_ID).getCommitOffset()).isEqualTo(5);
    assertThat(cluster.isServing(LOG_ID)).isFalse();
    cluster.getMachine("a").kill();
    topology.heal();
    cluster.waitUntil(() -> cluster.isServing(LOG_ID));
    cluster.assignGeneration(LOG_ID, "d", next, List.of(), List.of());
    healAndConverge();
    assertThat(cluster.getServer("d").getReadOffset(LOG_ID)).isGreaterThanOrEqualTo(7);
  }

  @Test
  void servesAJointGenerationOnlyWithAMajorityOfTheNewReplicas() {
    topology.isolate("d");
    topology.isolate("e");
    cluster.assignGeneration(LOG_ID, "a", REPLICAS, List.of("a", "d", "e"), List.of());
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().serving()).isFalse();
    assertThat(getStatus().waitingFor()).containsExactly("d", "e");
    healAndConverge();
  }

  @Test
  void fencesAPrimaryThatWasRemovedDuringAPartition() {
    cluster.disconnected.add("a");
    topology.isolate("a");
    List<String> next = List.of("d", "e");
    cluster.assignGeneration(LOG_ID, "b", REPLICAS, next, List.of());
    cluster.waitUntil(() -> cluster.isServing(LOG_ID));
    cluster.assignGeneration(LOG_ID, "d", next, List.of(), List.of());
    cluster.commitEntries(LOG_ID, 3, 100);
    topology.heal();
    cluster.getServer("a").appendEntry(LOG_ID, 100);
    simulation.runFor(LONG_WAIT);
    assertThat(cluster.getServer("a").getLog(LOG_ID).getCommitOffset()).isEqualTo(4);
  }

  @Test
  void continuesWithOneReplicaOnlyAfterTheOthersAreDeclaredLost() {
    cluster.getMachine("a").kill();
    cluster.getMachine("b").kill();
    cluster.assignPrimary(LOG_ID, "c");
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().waitingFor()).containsExactly("a", "b");
    cluster.amendAssignment(LOG_ID, List.of(), List.of("a", "b"));
    List<String> next = List.of("c", "d", "e");
    cluster.assignGeneration(LOG_ID, "c", REPLICAS, next, List.of());
    cluster.commitEntries(LOG_ID, 1, 100);
    cluster.assignGeneration(LOG_ID, "c", next, List.of(), List.of());
    cluster.waitUntilConverged();
  }

  @Test
  void sealsFourOfFiveRestartedReplicas() {
    cluster.createLog(2, NAMES);
    cluster.commitEntries(2, 3, 100);
    NAMES.forEach(name -> cluster.getMachine(name).cutPower());
    REPLICAS.forEach(name -> cluster.getMachine(name).start());
    simulation.runFor(LONG_WAIT);
    assertThat(cluster.isServing(2)).isFalse();
    cluster.getMachine("d").start();
    cluster.commitEntries(2, 1, 100);
  }

  @Test
  void waitsWhenTheEmptiedReplicasCouldHaveCommittedAlone() {
    topology.isolate("c");
    cluster.commitEntries(LOG_ID, 3, 100);
    List.of("a", "b").forEach(this::restartWithEmptyDisk);
    topology.heal();
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().serving()).isFalse();
    assertThat(getStatus().waitingFor()).containsExactly("a", "b");
  }

  @Test
  void recoversFromOneEmptiedDiskAfterThePrimaryLostItsUnsyncedFirstEntry() {
    createLogWithSlowPrimary(2);
    cluster.commitEntries(2, 3, 100);
    cluster.waitUntil(() -> !cluster.assignments.get(2L).founders().containsKey("b"));
    cluster.getMachine("a").cutPower();
    cluster.getMachine("a").getDisk().setExtraLatency(Duration.ZERO);
    restartWithEmptyDisk("b");
    cluster.getMachine("a").start();
    cluster.commitEntries(2, 1, 100);
    cluster.waitUntilConverged();
  }

  @Test
  void reportsThePrimaryAsCaughtUpOnlyAfterItsFirstEntryIsSynced() {
    createLogWithSlowPrimary(2);
    cluster.waitUntil(() -> cluster.isCaughtUp(2, "b") && cluster.isCaughtUp(2, "c"));
    assertThat(cluster.isCaughtUp(2, "a")).isFalse();
    cluster.waitUntil(() -> cluster.assignments.get(2L).founders().isEmpty());
  }

  @Test
  void waitsWhenTheLastReplicaThatIsNotLostIsEmptied() {
    cluster.getMachine("b").kill();
    cluster.getMachine("c").kill();
    cluster.amendAssignment(LOG_ID, List.of(), List.of("b", "c"));
    cluster.commitEntries(LOG_ID, 3, 100);
    restartWithEmptyDisk("a");
    simulation.runFor(LONG_WAIT);
    assertThat(getStatus().serving()).isFalse();
    assertThat(getStatus().waitingFor()).containsExactly("a");
  }

  @Test
  void servesASingleReplicaOnlyAfterItsFirstEntryIsRecorded() {
    cluster.createLog(2, List.of("d"));
    cluster.waitUntil(() -> cluster.getServer("d").slice.containsKey(2L));
    cluster.disconnected.add("d");
    simulation.runFor(LONG_WAIT);
    assertThat(cluster.isServing(2)).isFalse();

    restartWithEmptyDisk("d");
    cluster.reconnectAll();
    cluster.commitEntries(2, 3, 100);
    restartWithEmptyDisk("d");
    simulation.runFor(LONG_WAIT);
    assertThat(cluster.getServer("d").statuses.get(2L).waitingFor()).containsExactly("d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void discardsAnUnreadableEntryThatOnlyTheMostAdvancedReplicaHolds(String successor) {
    topology.isolate("a");
    IntStream.range(0, 200).forEach(_ -> cluster.getServer("a").appendEntry(LOG_ID, 1000));
    simulation.runFor(LONG_WAIT);
    corruptSpillFileAndRestart("a", 10);
    // The seal now needs every replica, so it adopts the log of the former primary.
    cluster.getMachine("b").restart();
    cluster.assignPrimary(LOG_ID, successor);
    healAndConverge();
    cluster.commitEntries(LOG_ID, 3, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void skipsAnUnreadableEntryThatAnotherReplicaHasReleased(String successor) {
    topology.isolate("c");
    cluster.commitEntries(LOG_ID, 200, 1000);

    simulation.runFor(LONG_WAIT);
    topology.isolate("b");
    cluster.getServer("a").releaseBefore(LOG_ID, 200);
    cluster.disconnected.add("a");
    simulation.runFor(LONG_WAIT);
    cluster.getMachine("a").kill();
    corruptSpillFileAndRestart("b", 10);

    cluster.assignPrimary(LOG_ID, successor);
    healAndConverge();
  }

  /** Spill files are verified only when they are read, so the restart does not notice the flip. */
  private void corruptSpillFileAndRestart(String name, long offset) {
    cluster.getMachine(name).kill();
    SimulatedDisk disk = cluster.getMachine(name).getDisk();
    String file =
        disk.listFiles().stream()
            .filter(candidate -> candidate.startsWith("log-"))
            .filter(candidate -> Long.parseLong(candidate.split("-", -1)[3]) >= offset)
            .findFirst()
            .orElseThrow();
    disk.flipBit(file, 1500);
    cluster.getMachine(name).start();
  }

  private void createLogWithSlowPrimary(long logId) {
    cluster.getMachine("a").getDisk().setExtraLatency(Duration.ofSeconds(1));
    cluster.createLog(logId, REPLICAS);
  }

  private void restartWithEmptyDisk(String name) {
    cluster.getMachine(name).kill();
    cluster.getMachine(name).getDisk().wipe();
    cluster.getMachine(name).start();
  }

  private LogStatus getStatus() {
    return cluster.getPrimary(LOG_ID).statuses.get(LOG_ID);
  }

  private void failOverTo(String name) {
    cluster.assignPrimary(LOG_ID, name);
    cluster.waitUntil(() -> cluster.isServing(LOG_ID));
  }

  private void isolateWithUncommittedEntries(String name, int entryCount) {
    topology.isolate(name);
    IntStream.range(0, entryCount).forEach(_ -> cluster.getServer(name).appendEntry(LOG_ID, 100));
    simulation.runFor(LONG_WAIT);
  }

  private void healAndConverge() {
    topology.heal();
    simulation.startAll();
    cluster.reconnectAll();
    cluster.waitUntilConverged();
  }
}
