package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Every shape of pipeline and kind of change under random faults, judged by the history checker.
 */
final class RandomFaultsTest {
  @Test
  void violatesNoSafetyGuarantee(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 4, 3)) {
      String results = directory.resolve("results").toString();
      TestCluster.runPenstock(
          "bench",
          "faults",
          "--cluster",
          cluster.directory.toString(),
          "--dir",
          results,
          "--set=seed=" + Long.getLong("faults.seed", 1),
          "--set=duration=60s",
          "--set=drainTimeout=2m",
          "--set=load.rate=2000",
          "--set=load.sites=24",
          "--set=load.sendInterval=100ms",
          "--set=graph.pipelines=15",
          "--set=graph.partitionRate=300",
          "--set=changes.count=60",
          "--set=recording.retention=10m");
      JsonNode verdict =
          JsonMapper.shared()
              .readTree(TestCluster.runPenstock("verify", results, "--output", "json"));
      assertThat(verdict.path("outputCount").asLong()).isPositive();
      assertThat(verdict.path("faults")).isNotEmpty();
    }
  }
}
