package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.storage.StorageConfig;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One pipeline saturates a resource that all logs share. Another must neither wait nor be full. */
class FairnessTest {
  private static final List<String> REPLICAS = List.of("a", "b", "c");
  private static final long BYSTANDER_LOG_ID = 100;
  private static final long MAX_LATENCY_NANOS = Duration.ofMillis(100).toNanos();

  /** At this rate, a chunk takes 16 ms and the window 256 ms, about as with the default sizes. */
  private static final long BYTES_PER_SECOND = 256 << 10;

  private LogCluster cluster;
  private Simulation simulation;
  private List<Long> floodLogIds;
  private Duration floodInterval = Duration.ofMillis(1);
  private long maxLatencyNanos;
  private long floodBytes;
  private boolean wasFloodFull;
  private boolean wasFloodOutOfSpace;

  @Test
  void keepsASaturatedLinkShort() {
    startCluster(createLargeWalConfig().withCacheBytes(1 << 20), 8);
    simulation.getTopology().setBytesPerSecond(BYTES_PER_SECOND);
    runFlood(1000, true);
    assertThat(maxLatencyNanos).isLessThan(MAX_LATENCY_NANOS);
    assertThat(floodBytes).isGreaterThan(5 * BYTES_PER_SECOND * 7 / 10);
  }

  @Test
  void sendsLargeEntriesOnAnotherLane() {
    startCluster(createLargeWalConfig().withCacheBytes(1 << 20), 1);
    simulation.getTopology().setBytesPerSecond(BYTES_PER_SECOND);
    runFlood(100_000, true);
    assertThat(maxLatencyNanos).isLessThan(MAX_LATENCY_NANOS);
    assertThat(floodBytes).isGreaterThan(5 * BYTES_PER_SECOND * 7 / 10);
  }

  @Test
  void keepsTheWriteQueuesOfSlowFollowersShort() {
    startCluster(createLargeWalConfig(), 8);
    cluster.getMachine("b").getDisk().setBytesPerSecond(BYTES_PER_SECOND);
    cluster.getMachine("c").getDisk().setBytesPerSecond(BYTES_PER_SECOND);
    runFlood(1000, true);
    assertThat(maxLatencyNanos).isLessThan(MAX_LATENCY_NANOS);
  }

  @Test
  void refusesOnlyThePipelineThatFillsTheWriteBacklog() {
    startCluster(createLargeWalConfig(), 1);
    cluster.getMachine("a").getDisk().setBytesPerSecond(BYTES_PER_SECOND);
    runFlood(1000, true);
    assertThat(maxLatencyNanos).isLessThan(MAX_LATENCY_NANOS);
  }

  @Test
  void refusesOnlyThePipelineThatOutrunsReclamation() {
    StorageConfig storage =
        new StorageConfig(16 << 10, 64 << 10, 1 << 20, Long.MAX_VALUE, 64 << 10, 64 << 10);
    startCluster(new LogConfig(storage, 4 << 10, 64 << 10, 4 << 20), 1);
    REPLICAS.forEach(name -> cluster.getMachine(name).getDisk().setBytesPerSecond(2 << 20));
    runFlood(3000, false);
    assertThat(wasFloodOutOfSpace).isTrue();
  }

  @Test
  void sharesTheDiskByPipelineAndNotByLog() {
    startCluster(LogConfig.createSmall().withDiskBudgetBytes(4 << 20), 40);
    cluster.commitEntries(BYSTANDER_LOG_ID, 500, 1000);
    cluster.pipelines.put(200L, "flood");
    cluster.createLog(200, REPLICAS);
    floodInterval = Duration.ofMillis(40);
    runFlood(700, false);
    LogServer primary = cluster.getServer("a");
    assertThat(floodLogIds).anyMatch(logId -> primary.getLog(logId).isOutOfSpace());
    // The pipeline's backlog must be able to drain through a log that holds nothing.
    cluster.waitUntil(() -> !primary.getLog(200).isFull());
  }

  private static LogConfig createLargeWalConfig() {
    StorageConfig storage =
        new StorageConfig(1 << 20, 1 << 20, 64 << 20, Long.MAX_VALUE, 64 << 10, 256 << 10);
    return new LogConfig(storage, 4 << 10, 64 << 10, 4 << 20);
  }

  private void startCluster(LogConfig config, int floodLogCount) {
    cluster = new LogCluster(1, config, REPLICAS);
    simulation = cluster.simulation;
    floodLogIds = LongStream.rangeClosed(1, floodLogCount).boxed().toList();
    for (long logId : floodLogIds) {
      cluster.pipelines.put(logId, "flood");
      cluster.createLog(logId, REPLICAS);
    }
    cluster.pipelines.put(BYSTANDER_LOG_ID, "bystander");
    cluster.createLog(BYSTANDER_LOG_ID, REPLICAS);
    cluster.waitUntilConverged();
  }

  /** Appends to the flood's logs whenever they are not full, and commits small entries beside. */
  private void runFlood(int entryBytes, boolean releasesEntries) {
    long endNanos = simulation.getNowNanos() + Duration.ofSeconds(5).toNanos();
    appendFlood(entryBytes, releasesEntries, endNanos);
    while (simulation.getNowNanos() < endNanos) {
      assertThat(cluster.getServer("a").getLog(BYSTANDER_LOG_ID).isFull()).isFalse();
      long startNanos = simulation.getNowNanos();
      cluster.commitEntries(BYSTANDER_LOG_ID, 1, 20);
      maxLatencyNanos = Math.max(maxLatencyNanos, simulation.getNowNanos() - startNanos);
      simulation.runFor(Duration.ofMillis(50));
    }
    assertThat(wasFloodFull).isTrue();
  }

  private void appendFlood(int entryBytes, boolean releasesEntries, long endNanos) {
    LogServer primary = cluster.getServer("a");
    for (long logId : floodLogIds) {
      ReplicatedLog log = primary.getLog(logId);
      if (log.isFull()) {
        wasFloodFull = true;
        wasFloodOutOfSpace |= log.isOutOfSpace();
      } else {
        primary.appendEntry(logId, entryBytes);
        floodBytes += entryBytes;
      }
      if (releasesEntries) {
        primary.releaseBefore(logId, log.getCommitOffset());
      }
    }
    if (simulation.getNowNanos() < endNanos) {
      simulation.schedule(floodInterval, () -> appendFlood(entryBytes, releasesEntries, endNanos));
    }
  }
}
