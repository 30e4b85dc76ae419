package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ForkJoinPool;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Runs the seeds from {@code -Dsimulation.firstSeed}, {@code -Dsimulation.seedCount} of them. */
final class ClusterSimulationTest {
  @Test
  void keepsEveryGuaranteeUnderRandomChangesAndFaults() throws InterruptedException {
    checkSeeds(ClusterRun::runSeed, 200);
  }

  @Test
  void mergesSharedKeysUnderRandomLagsAndEdits() throws InterruptedException {
    checkSeeds(SharedKeyRun::runSeed, 100);
  }

  @Test
  void conservesHeldRecordsUnderRandomChangesAndFaults() throws InterruptedException {
    checkSeeds(StreamRun::runSeed, 200);
  }

  @Test
  void conservesHeldRecordsAtSinksThatRoll() throws InterruptedException {
    checkSeeds(StreamRun::runSeedWithRollingSinks, 40);
  }

  @Test
  void conservesHeldRecordsWhileNodesAreSwapped() throws InterruptedException {
    checkSeeds(StreamRun::runSeedWithSwaps, 100);
  }

  @Test
  void conservesHeldRecordsBetweenKeyedRelays() throws InterruptedException {
    checkSeeds(StreamRun::runSeedWithKeyedRelays, 100);
  }

  @Test
  void keepsStateAndReceiptsThroughSplitsAndMerges() throws InterruptedException {
    checkSeeds(RepartitionRun::runSeed, 25);
  }

  @Test
  void correctsIntervalsAndTotalsThroughSplitsAndMerges() throws InterruptedException {
    checkSeeds(RepartitionRun::runSeedWithCorrections, 8);
  }

  @Test
  void continuesExactlyFromABackupUnderFaults() throws InterruptedException {
    checkSeeds(RepartitionRun::runSeedWithRestore, 6);
  }

  @Test
  void repairsBadChangesExactlyThroughFaults() throws InterruptedException {
    checkSeeds(ReplayRun::runSeed, 24);
  }

  @Test
  void judgesGuardedChangesThroughLaterEditsAndFaults() throws InterruptedException {
    checkSeeds(GuardRun::runSeed, 24);
  }

  @Test
  void raisesNoFalseAlertThroughEditsAndFaults() throws InterruptedException {
    checkSeeds(RepartitionRun::runSeedWithOutages, 6);
  }

  @Test
  void keepsEveryGuaranteeWhileRandomGraphsAreRepartitioned() throws InterruptedException {
    checkSeeds(ClusterRun::runSeedWithRepartitioning, 20);
  }

  @Test
  void keepsEveryGuaranteeWhileServersRestartWithOtherShardCounts() throws InterruptedException {
    checkSeeds(ClusterRun::runSeedWithShards, 12);
  }

  @Test
  void computesExactTotalsOfRekeyedRecords() throws InterruptedException {
    checkSeeds(RekeyRun::runSeed, 60);
  }

  @Test
  void computesExactTotalsOfRekeyedWindowsAndSortedRecords() throws InterruptedException {
    checkSeeds(RekeyRun::runSeedWithHolder, 16);
  }

  private static void checkSeeds(LongFunction<ClusterRun.Summary> run, long defaultSeedCount)
      throws InterruptedException {
    SeedRunner.Result result =
        SeedRunner.runSeeds(
            run,
            Long.getLong("simulation.firstSeed", 1),
            Long.getLong("simulation.seedCount", defaultSeedCount),
            Integer.getInteger(
                "simulation.threadCount", ForkJoinPool.getCommonPoolParallelism() + 1));
    if (!result.failures().isEmpty()) {
      throw new AssertionError(
          "Failed seeds: " + result.failures().keySet(), result.failures().firstEntry().getValue());
    }
    assertThat(result.summaries())
        .anyMatch(summary ->
            summary.outputCount() > 0 && summary.changeCount() > 1 && summary.faultCount() > 0);
  }

  @Test
  void repeatsTheTraceOfOneSeed() {
    assertThat(ClusterRun.runSeed(7))
        .isEqualTo(ClusterRun.runSeed(7))
        .isNotEqualTo(ClusterRun.runSeed(8));
  }
}
