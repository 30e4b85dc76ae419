package dev.penstock.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.log.storage.LogPolicy;
import dev.penstock.log.storage.OffsetRanges;
import dev.penstock.simulation.SimulatedDisk;
import dev.penstock.simulation.SimulatedServer;
import dev.penstock.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random load, faults and reassignments, then convergence. One server per seed has a bad disk. The
 * properties {@code log.firstSeed} and {@code log.seedCount} select other seeds.
 */
class RandomFaultTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f");
  private static final String BAD_DISK_SERVER = "a";
  private static final String SMALL_BUDGET_SERVER = "b";
  private static final int[] REPLICA_COUNTS = {1, 2, 3, 3, 3, 3, 5};
  private static final int LOG_COUNT = 4;
  private static final int STEP_COUNT = 300;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryCommittedEntryAndConverges(boolean hasGaps) {
    int firstSeed = Integer.getInteger("log.firstSeed", 0);
    int seedCount = Integer.getInteger("log.seedCount", 200);
    long entryCount =
        IntStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToLong(seed -> runSeed(seed, hasGaps).checker.countEntries())
            .sum();
    assertThat(entryCount).isGreaterThan(100L * seedCount);
  }

  /**
   * Log 1 keeps its replicas, one of which has the bad disk, and must lose no released entry. The
   * other logs move without learners, so their replicas must only end with the same entries.
   */
  @Test
  void retainsReleasedEntriesOnEveryReplica() {
    int firstSeed = Integer.getInteger("log.firstSeed", 0);
    IntStream.range(firstSeed, firstSeed + Integer.getInteger("log.seedCount", 100))
        .parallel()
        .forEach(seed -> {
          try {
            // Only even seeds have a server whose small budget evicts entries.
            new Scenario(2 * seed + 1, true).runWithRetention();
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Failed with seed=" + seed + ": " + e, e);
          }
        });
  }

  /** In this seed, a follower with deferred entries is to become a log's only replica. */
  @Test
  void keepsDeferredEntriesThroughAChangeOfReplicas() {
    assertThat(runSeed(906, true).checker.countEntries()).isPositive();
  }

  @Test
  void producesEqualTracesForEqualSeeds() {
    assertThat(runSeed(7, false).simulation.getTraceHash())
        .isEqualTo(runSeed(7, false).simulation.getTraceHash());
  }

  private static LogCluster runSeed(int seed, boolean hasGaps) {
    try {
      return new Scenario(seed, hasGaps).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Failed with seed=" + seed + ": " + e, e);
    }
  }

  private static final class Scenario {
    private final LogCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<SimulatedDisk.Snapshot> backups = new ArrayList<>();
    private final boolean hasGaps;
    private boolean hasSmallBudget;
    private long fixedLogId = -1;

    Scenario(int seed, boolean hasGaps) {
      this.hasGaps = hasGaps;
      LogConfig config = LogConfig.createSmall().withCacheBytes(16 << 10);
      hasSmallBudget = hasGaps && seed % 2 == 0;
      cluster =
          new LogCluster(
              seed,
              name ->
                  hasSmallBudget && name.equals(SMALL_BUDGET_SERVER)
                      ? config.withDiskBudgetBytes(128 << 10)
                      : config,
              NAMES);
      simulation = cluster.simulation;
      random = simulation.getRandom();
    }

    void runWithRetention() {
      fixedLogId = 1;
      for (long logId = 0; logId < LOG_COUNT; logId++) {
        cluster.policies.put(
            logId, new LogPolicy("p", "p.in" + logId, true, Duration.ofDays(1).toNanos()));
      }
      run();

      // A read finds the corrupt entries, which the replica then copies again.
      for (LogAssignment log : cluster.assignments.values()) {
        Quorums.listVoters(log).forEach(name -> cluster.findUnreadableOffsets(log.logId(), name));
      }
      simulation.runFor(LogCluster.TIMEOUT);
      for (LogAssignment log : cluster.assignments.values()) {
        OffsetRanges expected =
            log.logId() == fixedLogId
                ? OffsetRanges.EMPTY
                : cluster.findUnreadableOffsets(log.logId(), log.primary());
        for (String name : Quorums.listVoters(log)) {
          assertThat(cluster.findUnreadableOffsets(log.logId(), name))
              .as("logId=%d, server=%s", log.logId(), name)
              .isEqualTo(expected);
        }
      }
    }

    LogCluster run() {
      for (long logId = 0; logId < LOG_COUNT; logId++) {
        cluster.createLog(logId, logId == fixedLogId ? NAMES.subList(0, 3) : drawReplicas());
      }
      int faultPeriod = random.nextInt(2, 12);
      for (int step = 0; step < STEP_COUNT; step++) {
        if (random.nextInt(faultPeriod) == 0) {
          injectFault(NAMES.get(random.nextInt(random.nextBoolean() ? 1 : NAMES.size())));
        }
        if (random.nextInt(8) == 0) {
          endFaults();
        }
        reassignLog(cluster.assignments.get(random.nextLong(LOG_COUNT)));
        NAMES.stream().filter(cluster::isResponsive).forEach(this::generateLoad);
        simulation.runFor(
            Duration.ofNanos(random.nextLong(random.nextInt(40) == 0 ? 1_500_000_000 : 8_000_000)));
      }
      if (hasSmallBudget) {
        hasSmallBudget = false;
        cluster.getMachine(SMALL_BUDGET_SERVER).restart();
      }
      // Pending crashes happen within this time.
      endFaults();
      simulation.runFor(Duration.ofMillis(50));
      endFaults();
      cluster.waitUntilConverged();
      NAMES.forEach(name -> cluster.getServer(name).restartReaders());
      cluster.waitUntilConverged();
      return cluster;
    }

    private List<String> drawReplicas() {
      int count = REPLICA_COUNTS[random.nextInt(REPLICA_COUNTS.length)];
      List<String> names = new ArrayList<>(NAMES);
      if (count == 1) {
        names.remove(BAD_DISK_SERVER);
      }
      Collections.shuffle(names, random);
      return List.copyOf(names.subList(0, count));
    }

    /** Superseded primaries get load too. */
    private void generateLoad(String name) {
      LogServer server = cluster.getServer(name);
      for (ReplicatedLog log : List.copyOf(server.serving.values())) {
        for (int count = random.nextInt(4); count > 0 && !log.isFull(); count--) {
          int maxBytes = random.nextInt(100) == 0 ? 20_000 : 600;
          server.appendEntry(log.getLogId(), random.nextInt(1, maxBytes));
        }
        if (log.getLogId() > 0 && random.nextInt(30) == 0) {
          server.releaseBefore(log.getLogId(), random.nextLong(log.getCommitOffset() + 1));
        }
        if (hasGaps && random.nextInt(10) == 0) {
          long endOffset = random.nextLong(log.getCommitOffset() / 2, log.getCommitOffset() + 1);
          server.releaseRanges(
              log.getLogId(),
              OffsetRanges.of(Math.max(0, endOffset - random.nextInt(40)), endOffset));
        }
      }
    }

    private void reassignLog(LogAssignment log) {
      long logId = log.logId();
      List<String> next = log.nextReplicas();
      if (!next.isEmpty() && cluster.isServing(logId)) {
        cluster.assignGeneration(logId, drawElement(next), next, List.of(), List.of());
      } else if (random.nextInt(cluster.isResponsive(log.primary()) ? 10 : 2) == 0) {
        cluster.assignPrimary(logId, drawElement(log.replicas()));
      } else if (next.isEmpty() && random.nextInt(20) == 0) {
        List<String> learners = NAMES.stream().filter(_ -> random.nextInt(3) == 0).toList();
        cluster.amendAssignment(logId, learners, List.of());
      } else if (logId != fixedLogId && next.isEmpty() && random.nextInt(20) == 0) {
        cluster.assignGeneration(logId, log.primary(), log.replicas(), drawReplicas(), List.of());
      }
    }

    private void injectFault(String name) {
      SimulatedServer machine = cluster.getMachine(name);
      switch (random.nextInt(13)) {
        case 0 -> machine.kill();
        case 1 -> machine.restart();
        case 2 -> machine.cutPowerDuringDiskWrite();
        case 3 -> machine.killDuringDiskWrite();
        case 4 -> machine.pause();
        case 5 -> simulation.getTopology().isolate(name);
        case 6 -> simulation.getTopology().partitionOneWay(List.of(name), drawReplicas());
        case 7 -> simulation.getTopology().resetSession(name, drawElement(NAMES));
        case 8 -> cluster.disconnected.add(name);
        case 9 -> machine.getDisk().setExtraLatency(Duration.ofMillis(random.nextInt(50)));
        case 10 -> backups.add(cluster.getMachine(BAD_DISK_SERVER).getDisk().takeSnapshot());
        default -> corruptDisk(cluster.getMachine(BAD_DISK_SERVER));
      }
    }

    private void corruptDisk(SimulatedServer machine) {
      if (fixedLogId >= 0 && random.nextInt(3) == 0) {
        machine.getDisk().setCapacityBytes(random.nextLong(1 + machine.getDisk().getUsedBytes()));
        return;
      }
      if (random.nextBoolean()) {
        IntStream.range(0, 3).forEach(_ -> machine.getDisk().flipRandomBit());
        return;
      }
      machine.kill();
      if (backups.isEmpty() || random.nextInt(3) == 0) {
        machine.getDisk().wipe();
      } else {
        machine.getDisk().restoreSnapshot(drawElement(backups));
      }
      machine.start();
    }

    private void endFaults() {
      simulation.getTopology().heal();
      for (SimulatedServer machine : simulation.getServers()) {
        machine.resume();
        machine.getDisk().setExtraLatency(Duration.ZERO);
        if (fixedLogId >= 0) {
          machine.getDisk().setCapacityBytes(1L << 40);
        }
      }
      simulation.startAll();
      cluster.reconnectAll();
    }

    private <T> T drawElement(List<T> values) {
      return values.get(random.nextInt(values.size()));
    }
  }
}
