package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.log.storage.LogPolicy;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replication, retention and disk faults under a stable primary. */
class ReplicationTest {
  private static final List<String> REPLICAS = List.of("a", "b", "c");

  private final LogCluster cluster =
      new LogCluster(1, LogConfig.createSmall(), List.of("a", "b", "c", "d"));
  private final Simulation simulation = cluster.simulation;

  @BeforeEach
  void createLog() {
    cluster.createLog(1, REPLICAS);
    cluster.waitUntilConverged();
  }

  /** A slow sync leaves unsynced bytes, and slow maintenance leaves unreclaimed segments. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOnlyTheLogThatOverloadsTheDisk(boolean delaysSyncs) {
    List<String> names = List.of("a", "b", "c");
    LogCluster shared = new LogCluster(1, LogConfig.createSmall(), names);
    for (long logId = 1; logId <= 2; logId++) {
      shared.createLog(logId, names);
      shared.commitEntries(logId, 1, 10);
    }
    if (delaysSyncs) {
      shared.getMachine("a").getDisk().setSyncDelay(Duration.ofMillis(100));
    }
    LogServer primary = shared.getServer("a");

    int refusalCount = 0;
    for (int step = 0; step < 2000; step++) {
      if (primary.serving.get(1L).isFull()) {
        refusalCount++;
      } else {
        primary.appendEntry(1, 2000);
      }
      assertThat(primary.serving.get(2L).isFull()).as("step=%d", step).isFalse();
      shared.simulation.runFor(Duration.ofNanos(200_000));
    }

    assertThat(refusalCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOnlyThePipelineWhoseManyLogsOverloadTheDisk(boolean delaysSyncs) {
    List<String> names = List.of("a", "b", "c");
    LogCluster shared = new LogCluster(1, LogConfig.createSmall(), names);
    int busyLogCount = 64;
    for (long logId = 1; logId <= busyLogCount + 1; logId++) {
      String pipeline = logId == 1 ? "quiet" : "busy";
      shared.policies.put(logId, new LogPolicy(pipeline, pipeline + ".in", true, 0));
      shared.createLog(logId, names);
      shared.commitEntries(logId, 1, 10);
    }
    if (delaysSyncs) {
      shared.getMachine("a").getDisk().setSyncDelay(Duration.ofMillis(100));
    }
    LogServer primary = shared.getServer("a");

    int refusalCount = 0;
    for (int step = 0; step < 2000; step++) {
      long logId = 2L + step % busyLogCount;
      if (primary.serving.get(logId).isFull()) {
        refusalCount++;
      } else {
        primary.appendEntry(logId, 1000);
      }
      assertThat(primary.serving.get(1L).isFull()).as("step=%d", step).isFalse();
      shared.simulation.runFor(Duration.ofNanos(200_000));
    }

    assertThat(refusalCount).isPositive();
  }

  @Test
  void rejectsInvalidCalls() {
    ReplicatedLog log = cluster.getServer("a").getLog(1);
    assertThatThrownBy(() -> log.append(new byte[0], false)).hasMessageContaining("payloadBytes=0");
    assertThatThrownBy(() -> log.releaseBefore(2)).hasMessageContaining("commitOffset=1");
    assertThatThrownBy(() -> log.read(1, 1, _ -> {})).hasMessageContaining("commitOffset=1");
    assertThatThrownBy(() -> cluster.getServer("b").getLog(1).append(new byte[1], false))
        .hasMessageContaining("Not the serving primary");
  }

  @Test
  void aReplayingFollowerCommitsEntriesButIsNotCaughtUp() {
    cluster.getServer("b").getLog(1).setReplaying(true);
    cluster.getMachine("c").kill();
    cluster.commitEntries(1, 3, 100);
    assertThat(cluster.isCaughtUp(1, "b")).isFalse();
    cluster.getServer("b").getLog(1).setReplaying(false);
    cluster.waitUntil(() -> cluster.isCaughtUp(1, "b"));
  }

  @Test
  void commitsOnlyAfterAMajorityHasSynced() {
    cluster.getMachine("b").getDisk().setExtraLatency(Duration.ofMillis(300));
    long startNanos = simulation.getNowNanos();
    cluster.commitEntries(1, 1, 100);
    assertThat(simulation.getNowNanos() - startNanos).isLessThan(50_000_000);
    cluster.getMachine("a").getDisk().setExtraLatency(Duration.ofMillis(300));
    cluster.commitEntries(1, 1, 100);
    assertThat(simulation.getNowNanos() - startNanos).isGreaterThan(300_000_000);
  }

  @Test
  void sharesFramesAndSyncsBetweenLogsAndCostsNothingWhenIdle() {
    LogCluster large = new LogCluster(1, LogConfig.createDefault(), REPLICAS);
    int logCount = 500;
    IntStream.range(0, logCount).forEach(logId -> large.createLog(logId, REPLICAS));
    large.waitUntilConverged();
    long messageCount = large.simulation.getTopology().getMessageCount();
    long syncCount = large.getMachine("b").getDisk().getSyncCount();
    for (int index = 0; index < 20_000; index++) {
      large.getServer("a").appendEntry(index % logCount, 100);
      large.simulation.runFor(Duration.ofNanos(50_000));
    }
    large.waitUntilConverged();
    assertThat(large.simulation.getTopology().getMessageCount() - messageCount).isLessThan(4200);
    assertThat(large.getMachine("b").getDisk().getSyncCount() - syncCount).isLessThan(1100);
    assertThat(large.getServer("b").diskReadCount).isZero();
    large.simulation.runFor(Duration.ofSeconds(1));
    long eventCount = large.simulation.getEventCount();
    large.simulation.runFor(Duration.ofHours(1));
    assertThat(large.simulation.getEventCount()).isEqualTo(eventCount);
  }

  @Test
  void isFullWhileNoMajorityAcknowledges() {
    simulation.getTopology().isolate("a");
    ReplicatedLog log = cluster.getServer("a").getLog(1);
    for (int index = 0; index < 70; index++) {
      cluster.getServer("a").appendEntry(1, 1000);
    }
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(log.isFull()).isTrue();
    assertThat(cluster.getServer("a").statuses.get(1L).waitingFor()).containsExactly("b", "c");
    simulation.getTopology().heal();
    cluster.waitUntil(() -> !log.isFull());
  }

  @Test
  void copiesToALearnerFromTheReleaseOffset() {
    cluster.commitEntries(1, 400, 1000);
    cluster.getServer("a").releaseBefore(1, 150);
    cluster.amendAssignment(1, List.of("d"), List.of());
    cluster.waitUntilConverged();
    assertThat(cluster.getServer("d").getLog(1).getStartOffset()).isEqualTo(150);
  }

  @Test
  void rewritesNothingThatIsReleasedInTimeAndKeepsItReadable() {
    for (int index = 0; index < 100; index++) {
      cluster.commitEntries(1, 5, 1000);
      cluster.getServer("a").releaseBefore(1, cluster.getServer("a").getLog(1).getCommitOffset());
      assertThat(cluster.getMachine("b").getDisk().listFiles())
          .hasSizeLessThan(10)
          .allMatch(name -> name.startsWith("wal-"));
    }
    ReplicatedLog log = cluster.getServer("b").getLog(1);
    assertThat(log.getReleaseOffset() - log.getStartOffset()).isBetween(25L, 64L);
  }

  @Test
  void appliesBackpressureOnlyToTheLogThatPinsTheDisk() {
    cluster.createLog(2, REPLICAS);
    REPLICAS.forEach(name -> cluster.getMachine(name).getDisk().setCapacityBytes(1 << 20));
    fillLog();
    LogServer primary = cluster.getServer("a");
    for (int index = 0; index < 300; index++) {
      cluster.commitEntries(2, 1, 1000);
      primary.releaseBefore(2, primary.getLog(2).getCommitOffset());
      assertThat(primary.getLog(2).isFull()).isFalse();
    }
    cluster.commitEntries(1, 10, 50);
    primary.releaseBefore(1, primary.getLog(1).getCommitOffset());
    cluster.waitUntil(() -> !primary.getLog(1).isFull());
  }

  @Test
  void skipsOneFullFollowerAndIsFullWithTwo() {
    cluster.getMachine("b").getDisk().setCapacityBytes(400 << 10);
    cluster.getMachine("c").getDisk().setCapacityBytes(1 << 20);
    fillLog();
    LogServer primary = cluster.getServer("a");
    assertThat(primary.getLog(1).getCommitOffset()).isGreaterThan(400);
    primary.releaseBefore(1, primary.getLog(1).getCommitOffset());
    cluster.waitUntil(() -> !primary.getLog(1).isFull());
    cluster.waitUntilConverged();
  }

  @Test
  void resumesAfterAnotherProgramHasFilledTheDisks() {
    REPLICAS.forEach(name -> cluster.getMachine(name).getDisk().setCapacityBytes(0));
    cluster.getServer("a").appendEntry(1, 50_000);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getServer("a").getLog(1).getCommitOffset()).isEqualTo(1);
    assertThat(cluster.getServer("a").getLog(1).isFull()).isTrue();
    REPLICAS.forEach(name -> cluster.getMachine(name).getDisk().setCapacityBytes(1 << 30));
    cluster.waitUntilConverged();
    cluster.waitUntil(() -> !cluster.getServer("a").getLog(1).isFull());
  }

  @Test
  void terminatesTheServerAfterAFailedSync() {
    cluster.getMachine("b").getDisk().failNextSyncs(1);
    cluster.getServer("a").appendEntry(1, 100);
    assertThatThrownBy(cluster::waitUntilConverged).hasMessageContaining("Cannot sync");
    cluster.getMachine("b").restart();
    cluster.waitUntilConverged();
  }

  @Test
  void repairsDifferentCorruptEntriesOnEveryReplica() {
    cluster.commitEntries(1, 300, 1000);
    simulation.runFor(Duration.ofSeconds(1));
    // A follower's disk learns a commit offset only with a later entry.
    cluster.commitEntries(1, 1, 1000);
    for (String name : REPLICAS) {
      SimulatedDisk disk = cluster.getMachine(name).getDisk();
      disk.flipBit(disk.listFiles().get(3 * REPLICAS.indexOf(name)), 1500);
      cluster.getServer(name).restartReaders();
    }
    cluster.waitUntilConverged();
    cluster.getMachine("a").kill();
    cluster.getMachine("b").kill();
    cluster.getMachine("c").restart();

    cluster.waitUntil(() -> cluster.getServer("c").getReadOffset(1) >= 300);
  }

  @Test
  void deletesTheFilesOfARemovedLog() {
    cluster.commitEntries(1, 200, 1000);
    SimulatedDisk disk = cluster.getMachine("c").getDisk();
    assertThat(disk.listFiles()).anyMatch(name -> name.startsWith("log-1-"));
    cluster.getMachine("c").kill();
    cluster.assignments.remove(1L);
    cluster.getMachine("c").start();
    cluster.waitUntil(() -> disk.listFiles().stream().allMatch(name -> name.startsWith("wal-")));
  }

  private void fillLog() {
    for (int index = 0; !cluster.getServer("a").getLog(1).isFull(); index++) {
      assertThat(index).isLessThan(1024);
      cluster.commitEntries(1, 1, 1000);
    }
  }
}
