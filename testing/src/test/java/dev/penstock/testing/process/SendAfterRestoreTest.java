package dev.penstock.testing.process;

import static dev.penstock.testing.process.BackupTest.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A growing file is sent before and after a backup, and again to the restored cluster. */
final class SendAfterRestoreTest {
  @Test
  void sendsExactlyWhatTheBackupLacks(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    Path archive = directory.resolve("cluster.backup");
    Path file = Files.writeString(directory.resolve("readings.csv"), "key\n");
    try (TestCluster original = TestCluster.start(directory.resolve("original"), 1, 1)) {
      new Change(original)
          .putNode("p.in", "kind: ingestor, key: key, partitions: 3, schema: {key: string}")
          .commit();
      appendAndSend(original, file, 100);
      runOn(original, "backup", archive, "--max-pause", "5s");
      appendAndSend(original, file, 20);
    }
    try (TestCluster restored = TestCluster.start(directory.resolve("restored"), 1, 1)) {
      restored.runConfirmed("restore " + archive);

      assertThat(appendAndSend(restored, file, 3)).contains("Sent 23 records", "Skipped 100");
      assertThat(appendAndSend(restored, file, 1)).contains("Sent 1 records", "Skipped 123");
    }
  }

  private static String appendAndSend(TestCluster cluster, Path file, int rowCount)
      throws IOException {
    Files.writeString(file, "meter\n".repeat(rowCount), StandardOpenOption.APPEND);
    return runOn(cluster, "send", "p.in", file, "--state-dir", file.resolveSibling("state"));
  }
}
