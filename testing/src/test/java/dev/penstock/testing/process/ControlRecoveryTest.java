package dev.penstock.testing.process;

import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.bench.load.FileTrees;
import dev.penstock.cli.local.LocalCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Control servers that start without their data. */
final class ControlRecoveryTest extends ClusterFixture {
  ControlRecoveryTest() {
    super(1, 3);
  }

  @Test
  void keepsTheLogsUnderTheControlStateOfAnotherBootstrap(@TempDir Path directory)
      throws IOException {
    CheckedPipeline pipeline = stopWithBacklog();
    TestCluster other = TestCluster.start(directory, 1, 3);
    other.close();
    for (String name : cluster.listServers("control")) {
      Files.move(getControlDirectory(name), directory.resolve(name));
      Files.move(other.getDataDirectory(name).resolve("control"), getControlDirectory(name));
      cluster.launchServer(name);
    }

    cluster.launchServer("data-1");
    waitUntil("data-1 refuses the leader", () -> cluster.readLog("data-1").contains("Not joining"));

    restoreControlServers(directory);
    pipeline.verifyDeliveries();
  }

  @Test
  void keepsTheLogsUnderAnOlderBackupOfTheControlState(@TempDir Path directory) throws IOException {
    LocalCluster.stop(cluster.directory);
    for (String name : cluster.listServers("control")) {
      FileTrees.copyTree(getControlDirectory(name), directory.resolve("backup-" + name));
    }
    cluster.startAll();
    CheckedPipeline pipeline = stopWithBacklog();
    for (String name : cluster.listServers("control")) {
      Files.move(getControlDirectory(name), directory.resolve(name));
      Files.move(directory.resolve("backup-" + name), getControlDirectory(name));
      cluster.launchServer(name);
    }

    for (String name : cluster.listServers("data")) {
      cluster.launchServer(name);
      waitUntil(
          "the leader refuses " + name,
          () -> readControlLogs().contains(name + ": it has seen a newer"));
    }

    restoreControlServers(directory);
    pipeline.verifyDeliveries();
  }

  @Test
  void reportsAControlServerAsRecoveringUntilItHasEveryTable() throws IOException {
    HttpRequest.Builder upload =
        cluster
            .createRequest("data-1", "/v1/tables")
            .header("Content-Type", "text/csv")
            .PUT(HttpRequest.BodyPublishers.ofString("k,v\n1,2\n"));
    String table =
        JsonMapper.shared()
            .readTree(cluster.sendWithRetries(upload).body())
            .path("table")
            .asString();
    cluster.killServer("control-1");
    cluster.waitUntilDown("control-1");
    FileTrees.deleteTree(cluster.getDataDirectory("control-1"));
    Path copy = cluster.getDataDirectory("control-1").resolve(table.replace("sha256:", "tables/"));
    Path obstacle = Files.createDirectories(Path.of(copy + ".tmp", "child"));

    cluster.launchServer("control-1");
    waitUntil("control-1 has joined", () -> cluster.getProbeStatus("control-1", "/readyz") == 200);
    waitUntil(
        "control-1 is recovering",
        () -> cluster.getServerStatus("control-1").path("state").asString().equals("recovering"));

    Files.delete(obstacle);
    cluster.waitUntilUp("control-1");
    assertThat(copy).exists();
  }

  private CheckedPipeline stopWithBacklog() throws IOException {
    CheckedPipeline pipeline = startPipeline();
    sink.setMode(pipeline.getId("out"), RecordingSink.Mode.FORBID);
    pipeline.waitForReceipts();
    pipeline.getSource().finish();
    LocalCluster.stop(cluster.directory);
    return pipeline;
  }

  private void restoreControlServers(Path directory) throws IOException {
    LocalCluster.stop(cluster.directory);
    for (String name : cluster.listServers("control")) {
      FileTrees.deleteTree(getControlDirectory(name));
      Files.move(directory.resolve(name), getControlDirectory(name));
    }
    cluster.startAll();
    sink.acceptAll();
  }

  private String readControlLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (String name : cluster.listServers("control")) {
      logs.append(cluster.readLog(name));
    }
    return logs.toString();
  }

  private Path getControlDirectory(String name) throws IOException {
    return cluster.getDataDirectory(name).resolve("control");
  }
}
