package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.cli.local.LocalCluster;
import dev.penstock.protocol.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades to a build with additions to the formats, while records flow and the graph changes. */
final class RollingUpgradeTest extends ClusterFixture {
  private static final String NEW_COMMAND_ACTION = "use feature level 5";

  private final Set<String> upgradedServers = new TreeSet<>();
  private NextRelease next;
  private CheckedPipeline pipeline;

  RollingUpgradeTest() {
    super(3, 3);
  }

  @Test
  void upgradesDowngradesAndFinalizes(@TempDir Path directory) throws IOException {
    next = NextRelease.build(directory);
    pipeline = startPipeline();
    replaceZone(1, true);
    replaceZone(2, true);
    assertThatThrownBy(() -> cluster.runConfirmed("admin finalize-upgrade"))
        .hasMessageContaining("data-3 has version " + Release.CURRENT.version());
    replaceZone(1, false);
    LocalCluster.stop(cluster.directory);
    upgradedServers.addAll(listZone(3));
    launchServers(IntStream.of(1, 2, 3).boxed().flatMap(zone -> listZone(zone).stream()).toList());
    replaceZone(1, true);
    assertThat(cluster.getDocument("/v1/cluster").path("featureLevel").asInt()).isEqualTo(4);
    assertThat(cluster.getDocument("/v1/audit").toString()).doesNotContain(NEW_COMMAND_ACTION);

    cluster.runConfirmed("admin finalize-upgrade");
    assertThat(cluster.getDocument("/v1/cluster").path("featureLevel").asInt()).isEqualTo(5);
    waitUntil(
        "the new command is applied",
        () -> cluster.getDocument("/v1/audit").toString().contains(NEW_COMMAND_ACTION));
    Path levelFile = cluster.getDataDirectory("data-1").resolve("feature-level");
    waitUntil("data-1 has recorded the level", () -> Files.readString(levelFile).startsWith("5"));
    assertDowngradeIsRefused("data-1");
    // The leader refuses a server that has not recorded the level.
    Files.delete(levelFile);
    assertDowngradeIsRefused("data-1");
    launchServers(List.of("data-1"));
  }

  private static List<String> listZone(int zone) {
    return List.of("control-" + zone, "data-" + zone);
  }

  private void replaceZone(int zone, boolean isUpgrade) throws IOException {
    listZone(zone).forEach(isUpgrade ? upgradedServers::add : upgradedServers::remove);
    launchServers(listZone(zone));
  }

  /** Launches each server with its release, and then changes the graph. */
  private void launchServers(List<String> servers) throws IOException {
    Stream<Runnable> launches =
        servers.stream()
            .map(server ->
                upgradedServers.contains(server)
                    ? () -> next.launchServer(cluster, server)
                    : () -> cluster.launchServer(server));
    launches
        .map(launch -> CompletableFuture.runAsync(launch, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    for (String server : servers) {
      cluster.waitUntilUp(server);
      assertThat(cluster.getServerStatus(server).path("version").asString())
          .isEqualTo(
              upgradedServers.contains(server) ? NextRelease.VERSION : Release.CURRENT.version());
    }
    pipeline.editTag(createChange()).commit();
    pipeline.waitForDelivery();
  }

  private void assertDowngradeIsRefused(String server) throws IOException {
    String message = Release.CURRENT.describeMismatch(5);
    String earlierLog = cluster.readLog(server);
    cluster.launchServer(server);
    waitUntil(
        server + " has exited with the reason",
        () ->
            cluster.readLog(server).substring(earlierLog.length()).contains(message)
                && cluster.findProcess(server).isEmpty());
    // The fixture treats any other halt as a failure.
    Files.writeString(cluster.directory.resolve("logs").resolve(server + ".log"), earlierLog);
  }
}
