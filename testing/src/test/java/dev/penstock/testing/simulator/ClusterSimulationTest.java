package dev.penstock.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

/** Runs the seeds from {@code -Dsimulation.firstSeed}, {@code -Dsimulation.seedCount} of them. */
final class ClusterSimulationTest {
  @Test
  void keepsEveryGuaranteeUnderRandomChangesAndFaults() throws InterruptedException {
    SeedRunner.Result result =
        SeedRunner.runSeeds(
            Long.getLong("simulation.firstSeed", 1),
            Long.getLong("simulation.seedCount", 200),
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
