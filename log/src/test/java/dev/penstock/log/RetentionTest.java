package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.storage.LogPolicy;
import dev.penstock.simulation.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retained entries on three replicas: their copies, their expiry and their disk space. */
class RetentionTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final List<String> REPLICAS = NAMES.subList(0, 3);
  private static final long DAY_NANOS = Duration.ofDays(1).toNanos();
  private static final int BUDGET_BYTES = 2 << 20;
  private static final int ENTRY_BYTES = 1000;

  private final LogCluster cluster =
      new LogCluster(1, LogConfig.createSmall().withDiskBudgetBytes(BUDGET_BYTES), NAMES);

  @Test
  void keepsEntriesThroughAPowerLossOfAllReplicas() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 300);

    REPLICAS.forEach(name -> cluster.getMachine(name).cutPower());
    cluster.simulation.startAll();
    runSeconds(1);

    REPLICAS.forEach(name -> assertThat(cluster.findUnreadableOffsets(1, name).ranges()).isEmpty());
  }

  @Test
  void keepsEntriesWhileWritesFailForAnotherCauseThanSpace() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 300);

    REPLICAS.forEach(name -> cluster.getMachine(name).getDisk().setWritesFailing(true));
    cluster.getPrimary(1).appendEntry(1, ENTRY_BYTES);
    runSeconds(60);
    REPLICAS.forEach(name -> cluster.getMachine(name).getDisk().setWritesFailing(false));
    runSeconds(5);

    REPLICAS.forEach(name -> assertThat(cluster.findUnreadableOffsets(1, name).ranges()).isEmpty());
  }

  @Test
  void evictsEntriesForAWriteThatExceedsAQuota() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 1000);

    for (String name : REPLICAS) {
      SimulatedDisk disk = cluster.getMachine(name).getDisk();
      disk.setQuotaBytes(disk.getUsedBytes());
    }
    commitAndRelease(1, 500);

    assertThat(getRetention(1, "a").getContiguousOffset()).isPositive();
  }

  @Test
  void reportsABackfillUntilTheLearnerHasTheEntries() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 500);

    cluster.amendAssignment(1, List.of("d"), List.of());
    cluster.waitUntil(() -> cluster.isCaughtUp(1, "d") && listBackfills(1).isEmpty());

    assertThat(getRetention(1, "d").getContiguousOffset()).isZero();
    assertThat(cluster.findUnreadableOffsets(1, "d").ranges()).isEmpty();
  }

  @Test
  void replacesADeadServerWithoutWaitingForTheBackfill() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 500);
    cluster.getMachine("c").kill();

    cluster.amendAssignment(1, List.of("d"), List.of());
    cluster.waitUntil(() -> cluster.isCaughtUp(1, "d"));

    assertThat(getRetention(1, "d").getStatus().isBackfilling()).isTrue();
    cluster.waitUntil(() -> getRetention(1, "d").getContiguousOffset() == 0);
  }

  @Test
  void endsABackfillOfEntriesThatNoPeerHas() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 3000);
    cluster.getMachine("c").kill();
    cluster.getMachine("c").getDisk().wipe();
    cluster.getMachine("c").start();
    runSeconds(5);

    for (int step = 0; step < 3000; step++) {
      cluster.simulation.runFor(Duration.ofMillis(10));
      assertThat(listBackfills(1)).isEmpty();
    }
    assertThat(getRetention(1, "c").getContiguousOffset()).isBetween(1000L, 2300L);
  }

  @Test
  void fillsTheGapOfARestartedBestEffortReplica() {
    createLog(1, "p", LogPolicy.BEST_EFFORT);
    commitAndRelease(1, 100);
    cluster.getMachine("c").kill();
    commitAndRelease(1, 200);

    cluster.getMachine("c").start();
    runSeconds(5);

    assertThat(cluster.findUnreadableOffsets(1, "c").ranges()).isEmpty();
  }

  @Test
  void copiesCorruptEntriesAgain() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 300);
    SimulatedDisk disk = cluster.getMachine("b").getDisk();
    listSpillFiles("b").forEach(name -> disk.flipBit(name, 500));

    assertThat(cluster.findUnreadableOffsets(1, "b").ranges()).isNotEmpty();
    runSeconds(5);

    assertThat(cluster.findUnreadableOffsets(1, "b").ranges()).isEmpty();
  }

  @Test
  void deletesExpiredEntriesAndIgnoresAClockStep() {
    createLog(1, "p", Duration.ofSeconds(60).toNanos());
    commitAndRelease(1, 400);
    REPLICAS.forEach(name -> cluster.getMachine(name).stepClock(Duration.ofDays(30)));
    runSeconds(40);
    commitAndRelease(1, 100);
    assertThat(getRetention(1, "a").getContiguousOffset()).isZero();

    runSeconds(40);

    for (String name : REPLICAS) {
      assertThat(getRetention(1, name).getContiguousOffset()).isBetween(300L, 400L);
      assertThat(getRetention(1, name).getStatus().isEvicted()).isFalse();
      assertThat(cluster.getMachine(name).getDisk().getUsedBytes()).isLessThan(300 * ENTRY_BYTES);
    }
  }

  @Test
  void countsTheRetentionOfABacklogFromItsReleaseAlsoAfterARestart() {
    createLog(1, "p", Duration.ofSeconds(60).toNanos());
    for (int index = 0; index < 400; index++) {
      cluster.commitEntries(1, 1, ENTRY_BYTES);
    }
    runSeconds(100);
    releaseAll(1);
    commitAndRelease(1, 10);
    runSeconds(10);
    REPLICAS.forEach(name -> cluster.getMachine(name).cutPower());
    cluster.simulation.startAll();

    runSeconds(45);
    REPLICAS.forEach(name -> assertThat(getRetention(1, name).getContiguousOffset()).isZero());
    runSeconds(20);
    REPLICAS.forEach(
        name -> assertThat(getRetention(1, name).getContiguousOffset()).isGreaterThan(200));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictsOnlyTheBusyPipeline(boolean hasDuration) {
    createLog(1, "quiet", LogPolicy.BEST_EFFORT);
    createLog(2, "busy", hasDuration ? DAY_NANOS : LogPolicy.BEST_EFFORT);
    commitAndRelease(1, 100);

    commitAndRelease(2, 3000);

    for (String name : REPLICAS) {
      assertThat(cluster.findUnreadableOffsets(1, name).ranges()).isEmpty();
      assertThat(getRetention(2, name).getContiguousOffset()).isBetween(1000L, 2300L);
      assertThat(getRetention(2, name).getStatus().isEvicted()).isEqualTo(hasDuration);
      assertThat(cluster.getMachine(name).getDisk().getUsedBytes()).isLessThan(BUDGET_BYTES);
    }
  }

  @Test
  void givesABacklogTheSameSpaceAsWithoutRetention() {
    createLog(1, "retaining", DAY_NANOS);
    createLog(2, "stalled", 0);
    int expectedCount = fillLog(2);
    commitAndRelease(2, 1);
    commitAndRelease(1, 2000);

    assertThat(fillLog(2)).isGreaterThan(expectedCount * 97 / 100);
    runSeconds(1);
    assertThat(cluster.getMachine("a").getDisk().getUsedBytes()).isLessThan(BUDGET_BYTES);
  }

  @Test
  void yieldsToAFullFileSystemAndRecoversTheEntriesAfterwards() {
    createLog(1, "p", DAY_NANOS);
    commitAndRelease(1, 700);
    SimulatedDisk disk = cluster.getMachine("a").getDisk();

    disk.setCapacityBytes(disk.getUsedBytes() / 2);
    runSeconds(3);
    assertThat(cluster.getPrimary(1).serving.get(1L).isFull()).isFalse();
    assertThat(getRetention(1, "a").getStatus().isEvicted()).isTrue();

    disk.setCapacityBytes(1L << 30);
    runSeconds(30);
    assertThat(cluster.findUnreadableOffsets(1, "a").ranges()).isEmpty();
    assertThat(getRetention(1, "a").getStatus().isEvicted()).isFalse();
  }

  @Test
  void stalledPipelinesLeaveSpaceForOthers() {
    LongStream.rangeClosed(1, 8).forEach(logId -> createLog(logId, "wide", 0));
    createLog(9, "second", 0);
    createLog(10, "healthy", 0);

    int wideCount = LongStream.rangeClosed(1, 8).mapToInt(this::fillLog).sum();
    int secondCount = fillLog(9);

    assertThat(wideCount * ENTRY_BYTES).isGreaterThan(BUDGET_BYTES * 6 / 10);
    assertThat(secondCount * ENTRY_BYTES).isGreaterThan(BUDGET_BYTES / 40);
    assertThat(cluster.getPrimary(10).serving.get(10L).isFull()).isFalse();
  }

  @Test
  void mergesTheSmallFilesOfAQuietLog() {
    createLog(1, "quiet", DAY_NANOS);
    createLog(2, "busy", 0);

    for (int round = 0; round < 40; round++) {
      cluster.commitEntries(1, 1, 10);
      releaseAll(1);
      commitAndRelease(2, 80);
    }

    assertThat(listSpillFiles("a")).hasSizeLessThan(15);
    assertThat(cluster.findUnreadableOffsets(1, "a").ranges()).isEmpty();
  }

  /** The entries are released only at the end, and then retained. */
  @Test
  void keepsTheBacklogOfAQuietLogInFewFiles() {
    createLog(1, "quiet", DAY_NANOS);
    createLog(2, "busy", 0);

    for (int round = 0; round < 40; round++) {
      cluster.commitEntries(1, 1, 10);
      commitAndRelease(2, 80);
    }
    assertThat(listSpillFiles("a")).hasSizeLessThan(10);
    REPLICAS.forEach(name -> cluster.getMachine(name).cutPower());
    cluster.simulation.startAll();
    cluster.waitUntilConverged();
    releaseAll(1);
    runSeconds(1);

    REPLICAS.forEach(name -> assertThat(cluster.findUnreadableOffsets(1, name).ranges()).isEmpty());
  }

  @Test
  void compressesABacklog() {
    createLog(1, "p", 0);
    ReplicatedLog log = cluster.getPrimary(1).serving.get(1L);

    for (int index = 0; index < 2 * BUDGET_BYTES / ENTRY_BYTES; index++) {
      String text = "meter=%04d".formatted(index).repeat(ENTRY_BYTES / 10);
      long offset = log.append(text.getBytes(StandardCharsets.UTF_8), false);
      cluster.waitUntil(() -> log.getCommitOffset() > offset);
    }

    assertThat(log.isFull()).isFalse();
    assertThat(log.estimateLimitBytes()).isGreaterThan(4L * BUDGET_BYTES);
    assertThat(cluster.findUnreadableOffsets(1, "b").ranges()).isEmpty();
  }

  private void createLog(long logId, String pipeline, long retentionNanos) {
    cluster.policies.put(logId, new LogPolicy(pipeline, pipeline + ".in", true, retentionNanos));
    cluster.createLog(logId, REPLICAS);
    cluster.waitUntilConverged();
  }

  private void commitAndRelease(long logId, int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      cluster.commitEntries(logId, 1, ENTRY_BYTES);
      releaseAll(logId);
    }
  }

  private void releaseAll(long logId) {
    LogServer primary = cluster.getPrimary(logId);
    primary.releaseBefore(logId, primary.serving.get(logId).getCommitOffset());
  }

  /** Appends until the log is full, and returns the number of entries. */
  private int fillLog(long logId) {
    int entryCount = 0;
    for (; !cluster.getPrimary(logId).serving.get(logId).isFull(); entryCount++) {
      cluster.commitEntries(logId, 1, ENTRY_BYTES);
    }
    return entryCount;
  }

  private List<LogStatus.Backfill> listBackfills(long logId) {
    return cluster.getPrimary(logId).statuses.get(logId).backfills();
  }

  private LogRetention getRetention(long logId, String name) {
    return cluster.getServer(name).service.getRetention(logId);
  }

  private List<String> listSpillFiles(String server) {
    return cluster.getMachine(server).getDisk().listFiles().stream()
        .filter(name -> name.startsWith("log-"))
        .toList();
  }

  private void runSeconds(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
