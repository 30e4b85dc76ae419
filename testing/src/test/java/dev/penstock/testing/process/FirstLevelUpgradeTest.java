package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes a cluster from feature level 1 to 2, while records flow and the graph changes. */
final class FirstLevelUpgradeTest extends ClusterFixture {
  FirstLevelUpgradeTest() {
    super(3, 3);
  }

  @Test
  void upgradesEachServerAndFinalizes(@TempDir Path directory) throws IOException {
    restartEmpty(NextRelease.build(directory, "first-level.patch"));
    CheckedPipeline pipeline = startPipeline();

    for (int zone = 1; zone <= 3; zone++) {
      cluster.restartServer("control-" + zone);
      assertThatThrownBy(() -> cluster.runConfirmed("admin finalize-upgrade"))
          .hasMessageContaining("data-3 has version previous");
      cluster.restartServer("data-" + zone);
      pipeline.editTag(createChange()).commit();
      pipeline.waitForDelivery();
    }
    assertThat(getFeatureLevel()).isEqualTo(1);

    cluster.runConfirmed("admin finalize-upgrade");

    assertThat(getFeatureLevel()).isEqualTo(2);
    pipeline.editTag(createChange()).commit();
    pipeline.waitForDelivery();
    cluster.restartServer(cluster.getDocument("/v1/cluster").path("leader").asString());
    cluster.restartServer("data-1");
    pipeline.editTag(createChange()).commit();
    pipeline.waitForDelivery();
  }

  private int getFeatureLevel() throws IOException {
    return cluster.getDocument("/v1/cluster").path("featureLevel").asInt();
  }

  /** Bootstraps the cluster again, so that {@code release} sets its feature level. */
  private void restartEmpty(NextRelease release) throws IOException {
    LocalCluster.stop(cluster.directory);
    Files.move(
        cluster.getDataDirectory("data-1").getParent(),
        cluster.directory.resolveSibling("replaced"));
    Files.writeString(cluster.directory.resolve("bootstrap-pending"), "");
    release.runLocal(cluster, "start");
  }
}
