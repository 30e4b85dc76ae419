package dev.penstock.testing.process;

import static dev.penstock.testing.process.TestCluster.runPenstock;
import static dev.penstock.testing.process.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.local.LocalCluster;
import dev.penstock.cli.setup.ClusterSetup;
import dev.penstock.client.cluster.ClusterFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A server with both roles cannot be stopped for the command that accepts its loss. */
final class DeclaredLossOnOnlyServerTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void continuesALogThatHasLostItsLastEntries() throws Exception {
    ClusterSetup setup = new ClusterSetup(directory);
    setup.createCluster(CombinedServers.createConfigs(directory, List.of("s1")));
    Files.writeString(directory.resolve("bootstrap-pending"), "");
    try (RecordingSink sink = new RecordingSink()) {
      LocalCluster.start(directory, 0, 0);
      Path graph =
          Files.writeString(
              directory.resolve("graph.yaml"),
              """
              pipelines:
                p:
                  nodes:
                    in: {kind: ingestor, key: key, partitions: 1, schema: {key: string}}
                    out: {kind: emitter, inputs: [in], sink: {type: http, url: "%s"}}
              """
                  .formatted(sink.getUrl("out")));
      runCommand("apply", "-f", graph.toString(), "--yes");
      sendRecord("kept");
      sendRecord("zeroed-record");
      waitUntil("both records are delivered", () -> sink.countDistinctIds("out") == 2);
      killServer(setup);
      zeroLogFrom("zeroed-record");
      LocalCluster.restartServer(directory, "s1");
      waitUntil(
          "the log waits",
          () -> Files.readString(directory.resolve("logs/s1.log")).contains("Not serving"));

      runCommand("admin", "declare-lost", "s1", "--yes");

      sendRecord("later");
      waitUntil("the later record has a new id", () -> sink.countDistinctIds("out") == 3);
      assertThat(sink.countDistinctIds("out")).isEqualTo(3);
    } finally {
      killServer(setup);
    }
  }

  private void sendRecord(String key) throws IOException {
    Path file = Files.writeString(directory.resolve(key + ".csv"), "key\n" + key + "\n");
    runCommand(
        "send", "p.in", file.toString(), "--state-dir", directory.resolve("state").toString());
  }

  private void runCommand(String... words) {
    runPenstock(
        Stream.concat(Stream.of(words), Stream.of("--cluster", directory.toString()))
            .toArray(String[]::new));
  }

  private void killServer(ClusterSetup setup) throws IOException {
    ClusterFile.Server server = ClusterFile.read(setup.getClusterFilePath()).getServer("s1");
    LocalCluster.findProcess(directory, server).ifPresent(ProcessHandle::destroyForcibly);
    waitUntil("s1 has exited", () -> LocalCluster.findProcess(directory, server).isEmpty());
  }

  private void zeroLogFrom(String marker) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("data/s1/log"))) {
      for (Path file :
          files.filter(path -> path.getFileName().toString().contains("wal-")).toList()) {
        byte[] content = Files.readAllBytes(file);
        int index = new String(content, StandardCharsets.ISO_8859_1).indexOf(marker);
        if (index >= 0) {
          Arrays.fill(content, index, content.length, (byte) 0);
          Files.write(file, content);
        }
      }
    }
  }
}
