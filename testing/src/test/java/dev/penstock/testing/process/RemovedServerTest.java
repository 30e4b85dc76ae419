package dev.penstock.testing.process;

import static dev.penstock.testing.process.TestCluster.runPenstock;
import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.control.protocol.Hashes;
import dev.penstock.server.config.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Rotations in a cluster from which a data server has been removed. */
final class RemovedServerTest {
  @Test
  void rotatesCredentialsAfterADecommission(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(parent, 4, 1)) {
      String directory = cluster.directory.toString();
      String formerToken = cluster.readFile().token();
      cluster.runConfirmed("admin drain data-4");
      waitUntil(
          "data-4 is drained",
          () ->
              cluster
                  .getServerStatus("data-4")
                  .path("drain")
                  .path("state")
                  .asString("")
                  .equals("done"));
      cluster.killServer("data-4");
      cluster.waitUntilDown("data-4");
      cluster.runConfirmed("admin decommission data-4");

      for (String step : List.of("rotate-token", "rotate-authority", "finish-rotation")) {
        runPenstock("cluster", step, "--dir", directory);
      }
      assertThat(Credentials.readReplacedTokenHashes(cluster.getConfigFile("data-1").getParent()))
          .containsExactly(Hashes.computeSha256(formerToken));

      cluster.killServer("data-3");
      runPenstock("cluster", "revoke-server", "data-3", "--dir", directory);
      Path certificateFile =
          cluster.getConfigFile("data-3").resolveSibling(Credentials.CERTIFICATE_FILE);
      String revokedCertificate = Files.readString(certificateFile);
      runPenstock("cluster", "rotate-authority", "--dir", directory);
      assertThat(certificateFile).hasContent(revokedCertificate);
    }
  }
}
