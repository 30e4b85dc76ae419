package dev.penstock.testing.simulator;

import dev.penstock.testing.KnownBugs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random runs whose failure has no scripted test. Seeds shift with the code. */
final class FailingSeedTest {
  @ParameterizedTest
  @ValueSource(longs = {563, 773, 940, 3108})
  void keepsTheOrderBetweenEmitters(long seed) {
    KnownBugs.expectFailure("simulator-7", () -> ClusterRun.runSeed(seed));
  }
}
