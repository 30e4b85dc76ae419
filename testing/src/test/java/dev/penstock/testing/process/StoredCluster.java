package dev.penstock.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** An archive of the data directories of a killed cluster with a backlog. */
final class StoredCluster {
  static final int DATA_SERVER_COUNT = 3;
  static final int CONTROL_SERVER_COUNT = 1;
  static final List<String> KEYS = List.of("a", "b", "c", "d");

  /** The archive holds the readings 1 to this number of each key, all in one open window. */
  static final int READING_COUNT = 10;

  /** Each has a paused emitter, which {@link #getEmitterId} names. */
  static final List<String> EMITTER_INPUTS = List.of("in", "totals", "windows");

  private StoredCluster() {}

  static String getEmitterId(String input) {
    return "stored." + input + "-out";
  }

  static Change putEmitter(Change change, String input, String url) {
    return change.putNode(
        getEmitterId(input),
        "kind: emitter, inputs: [%s], sink: {type: http, url: '%s'}".formatted(input, url));
  }

  /** Sends the reading {@code sequence} of every key. */
  static void sendReadings(TestCluster cluster, long requestSequence, int sequence, String time)
      throws IOException {
    String lines =
        KEYS.stream()
            .map(key ->
                "{\"key\": \"%s\", \"sequence\": %d, \"time\": \"%s\"}\n"
                    .formatted(key, sequence, time))
            .collect(Collectors.joining());
    var response =
        cluster.sendWithRetries(
            cluster.createIngestRequest("data-1", "stored.in", requestSequence, lines));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  /** Creates one directory for each server in {@code dataDirectories}. */
  static void extractArchive(Path archive, Path dataDirectories) throws IOException {
    try (var input = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = dataDirectories.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
  }
}
