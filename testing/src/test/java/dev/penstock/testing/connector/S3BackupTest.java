package dev.penstock.testing.connector;

import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.Main;
import dev.penstock.cli.api.ApiClient;
import dev.penstock.cli.local.LocalCluster;
import dev.penstock.client.cluster.ClusterFile;
import dev.penstock.runtime.system.LoopbackPorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A backup of several upload parts to SeaweedFS, and its restore. */
final class S3BackupTest {
  private static final int RECORD_COUNT = 30;
  private static final int PADDING_BYTES = 600 << 10;

  @Test
  void restoresABacklogFromAnObject(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    Path original = directory.resolve("original");
    Path restored = directory.resolve("restored");
    try (S3Server server = new S3Server()) {
      Path s3 = writeSettings(directory, server);
      LocalCluster.start(original, 1, 1);
      try {
        createBacklog(directory, original);
        assertThat(runOn(original, "backup b/monday --max-pause 5s --s3 " + s3))
            .contains("s3://lake/b/monday");
      } finally {
        LocalCluster.stop(original);
      }
      assertThat(
              server
                  .client
                  .headObject(request -> request.bucket(S3Server.BUCKET).key("b/monday"))
                  .contentLength())
          .isGreaterThan(16 << 20);

      LocalCluster.start(restored, 1, 1);
      try (ApiClient api = new ApiClient(ClusterFile.read(restored))) {
        assertThat(runOn(restored, "restore b/missing --yes --s3 " + s3)).contains("NoSuchKey");
        assertThat(runOn(restored, "restore b/monday --yes --s3 " + s3))
            .contains("Restored revision 1");
        Awaitility.await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> api.get("/v1/nodes/p.out").path("backlogRecords").asLong() == RECORD_COUNT);
      } finally {
        LocalCluster.stop(restored);
      }
    }
  }

  /** Returns the file of the option {@code --s3}. */
  static Path writeSettings(Path directory, S3Server server) throws IOException {
    Files.writeString(directory.resolve("secret"), "admin-secret");
    return Files.writeString(
        directory.resolve("s3.yaml"),
        "{endpoint: 'http://127.0.0.1:%d', bucket: %s, accessKeyId: admin, secretAccessKey: {file: secret}}"
            .formatted(server.plainPort, S3Server.BUCKET));
  }

  private static void createBacklog(Path directory, Path cluster) throws IOException {
    Path graph =
        Files.writeString(
            directory.resolve("graph.yaml"),
            """
            pipelines:
              p:
                nodes:
                  in: {kind: ingestor, key: key, schema: {key: string, padding: bytes}}
                  out: {kind: emitter, inputs: [in], sink: {type: http, url: "http://127.0.0.1:%d/"}}
            """
                .formatted(LoopbackPorts.reservePort()));
    runOn(cluster, "apply --yes -f " + graph);
    SplittableRandom random = new SplittableRandom(1);
    byte[] padding = new byte[PADDING_BYTES];
    try (ApiClient api = new ApiClient(ClusterFile.read(cluster))) {
      for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
        random.nextBytes(padding);
        api.send(
            "POST",
            "/v1/ingestors/p.in/records",
            Map.of(
                "Content-Type",
                "application/json",
                "Penstock-Producer-Id",
                "source",
                "Penstock-Sequence",
                Integer.toString(sequence)),
            JsonMapper.shared().writeValueAsBytes(Map.of("key", "k", "padding", padding)));
      }
    }
  }

  /** Returns the command's output and errors; {@code words} is split at spaces. */
  static String runOn(Path cluster, String words) {
    String[] arguments = (words + " --cluster " + cluster).split(" ");
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
    return output.toString();
  }
}
