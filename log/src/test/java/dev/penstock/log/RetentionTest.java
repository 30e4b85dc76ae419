package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Released entries that the replicas keep, copy and evict. */
class RetentionTest {
  private static final List<String> REPLICAS = List.of("a", "b", "c");
  private static final int ENTRY_BYTES = 1000;
  private static final long BUDGET_BYTES = 2 << 20;

  private final LogCluster cluster =
      new LogCluster(
          1,
          LogConfig.createSmall().withDiskBudgetBytes(BUDGET_BYTES),
          List.of("a", "b", "c", "d"));

  @Test
  void keepsReleasedEntriesAcrossRestartsUntilTheyExpire() {
    List<String> expected = createRetainedLog(1, 400);
    REPLICAS.forEach(name -> cluster.getMachine(name).kill());
    REPLICAS.forEach(name -> cluster.getMachine(name).start());
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.waitUntilConverged();
    appendAndRelease(1, 100);
    REPLICAS.forEach(
        name -> assertThat(readEntries(name, 1)).startsWith(expected.toArray(String[]::new)));

    getLog("b", 1).getRetention().retainFrom("1", 300);
    assertThat(getLog("b", 1).getStartOffset()).isBetween(280L, 300L);
    getLog("b", 1).getRetention().retainFrom("1", LogRetention.NO_ENTRIES);
    assertThat(getLog("b", 1).getRetention().getRetentionStatus().sizeBytes()).isZero();
  }

  @Test
  void rebuildsEveryReplicaInTurnWithAllRetainedEntries() {
    List<String> expected = createRetainedLog(1, 300);
    for (String name : REPLICAS) {
      cluster.getMachine(name).kill();
      cluster.getMachine(name).getDisk().wipe();
      cluster.getMachine(name).start();
      cluster.simulation.runFor(Duration.ofMillis(10));
      retainAll(name, 1);
      cluster.waitUntilConverged();
      cluster.waitUntil(() -> !getLog(name, 1).getRetention().isBackfilling());
      appendAndRelease(1, 100);
      assertThat(readEntries(name, 1)).startsWith(expected.toArray(String[]::new));
    }
  }

  @Test
  void countsALearnerAsCaughtUpOnlyWithTheRetainedEntries() {
    List<String> expected = createRetainedLog(1, 400);
    cluster.amendAssignment(1, List.of("d"), List.of());
    cluster.waitUntil(() -> cluster.getServer("d").slice.containsKey(1L));
    retainAll("d", 1);
    cluster.waitUntil(() -> cluster.isCaughtUp(1, "d"));
    assertThat(getLog("d", 1).getStartOffset()).isEqualTo(LogRetention.ALL_ENTRIES);
    assertThat(readEntries("d", 1)).isEqualTo(expected);
  }

  @Test
  void continuesAFollowerThatIsBehindTheReleaseOffset() {
    createRetainedLog(1, 200);
    cluster.getMachine("c").kill();
    appendAndRelease(1, 200);
    cluster.getMachine("c").start();
    cluster.simulation.runFor(Duration.ofMillis(5));
    cluster.waitUntil(() -> {
      assertThat(getLog("c", 1).getStartOffset()).isLessThanOrEqualTo(1);
      return cluster.isConverged(1);
    });
    assertThat(readEntries("c", 1)).isEqualTo(readEntries("a", 1));
  }

  @Test
  void evictsFromTheLargestGroupAndRefusesNoAppend() {
    List<String> expected = createRetainedLog(1, 200);
    fillRetainedLog(2, 4000);
    Map<Long, LogRetention.Status> statuses = new HashMap<>();
    for (long logId = 1; logId <= 2; logId++) {
      statuses.put(logId, getLog("a", logId).getRetention().getRetentionStatus());
    }
    assertThat(statuses.get(1L).evicted()).isFalse();
    assertThat(statuses.get(2L).evicted()).isTrue();
    assertThat(statuses.get(1L).sizeBytes() + statuses.get(2L).sizeBytes())
        .isBetween(statuses.get(1L).limitBytes() * 9 / 10, statuses.get(1L).limitBytes());
    assertThat(readEntries("a", 1)).isEqualTo(expected);
    assertThat(getLog("a", 2).getRetention().isBackfilling()).isFalse();
  }

  @Test
  void yieldsItsSpaceToABacklog() {
    fillRetainedLog(1, 2000);
    long limitBytes = getLog("a", 1).getRetention().getRetentionStatus().limitBytes();
    cluster.createLog(2, REPLICAS);
    for (long sizeBytes = 0; sizeBytes < limitBytes * 9 / 10; sizeBytes += ENTRY_BYTES + 50) {
      cluster.commitEntries(2, 1, ENTRY_BYTES);
      assertThat(getLog("a", 2).isOutOfSpace()).isFalse();
    }
    assertThat(getLog("a", 1).getRetention().getRetentionStatus().sizeBytes())
        .isLessThan(limitBytes / 4);
  }

  private List<String> createRetainedLog(long logId, int entryCount) {
    fillRetainedLog(logId, entryCount);
    return readEntries("a", logId);
  }

  private void fillRetainedLog(long logId, int entryCount) {
    cluster.createLog(logId, REPLICAS);
    cluster.waitUntilConverged();
    REPLICAS.forEach(name -> retainAll(name, logId));
    appendAndRelease(logId, entryCount);
  }

  private void retainAll(String server, long logId) {
    getLog(server, logId).getRetention().retainFrom(Long.toString(logId), LogRetention.ALL_ENTRIES);
  }

  private void appendAndRelease(long logId, int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      cluster.commitEntries(logId, 1, ENTRY_BYTES);
      ReplicatedLog log = cluster.getPrimary(logId).serving.get(logId);
      assertThat(log.isOutOfSpace()).isFalse();
      cluster.getPrimary(logId).releaseBefore(logId, log.getCommitOffset());
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private ReplicatedLog getLog(String server, long logId) {
    return cluster.getServer(server).service.getLog(logId);
  }

  /** Reads every entry from offset 1. */
  private List<String> readEntries(String server, long logId) {
    ReplicatedLog log = getLog(server, logId);
    List<String> entries = new ArrayList<>();
    while (entries.size() + 1 < log.getCommitOffset()) {
      List<List<byte[]>> results = new ArrayList<>();
      log.read(entries.size() + 1L, 1 << 20, results::add);
      cluster.waitUntil(() -> !results.isEmpty());
      assertThat(results.getFirst())
          .as("server=%s, offset=%d", server, entries.size() + 1)
          .isNotEmpty();
      results
          .getFirst()
          .forEach(payload -> entries.add(Base64.getEncoder().encodeToString(payload)));
    }
    return entries;
  }
}
