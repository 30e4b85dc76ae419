package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.runtime.system.LoopbackPorts;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldBackSourceTest {
  /** The queued messages also exceed the source's buffer, so they block its I/O thread. */
  @Test
  void subscribesToAnAddedFilterAtMaxBacklog(@TempDir Path directory) throws Exception {
    try (MosquittoBroker broker = new MosquittoBroker();
        ClusterApi cluster = new ClusterApi(directory)) {
      String closedUrl = "http://" + ExternalServer.HOST + ":" + LoopbackPorts.reservePort();
      Map<String, Object> emitter =
          Map.of(
              "sink",
              Map.of("type", "http", "url", closedUrl),
              "kind",
              "emitter",
              "inputs",
              List.of("in"));
      cluster.applyChange(Map.of("p.in", createIngestor(broker, "kept/#"), "p.out", emitter));
      waitUntil(() -> assertThat(broker.readLog()).contains("kept/#"));
      broker.publishMessages(
          "kept/a",
          IntStream.range(0, 4000)
              .mapToObj(
                  number -> "{\"number\":%d,\"note\":\"%s\"}".formatted(number, "x".repeat(10_000)))
              .map(text -> text.getBytes(StandardCharsets.UTF_8))
              .toList());
      waitUntil(() ->
          assertThat(cluster.get("/v1/nodes/p.in").toString()).contains("has reached maxBacklog"));

      String[] topics =
          IntStream.rangeClosed(0, 11)
              .mapToObj(index -> index == 0 ? "kept/#" : "added" + index + "/#")
              .toArray(String[]::new);
      cluster.applyChange(Map.of("p.in", createIngestor(broker, topics)));

      waitUntil(() -> assertThat(broker.readLog()).contains(topics));
    }
  }

  private static Map<String, Object> createIngestor(MosquittoBroker broker, String... topics) {
    String address = ExternalServer.HOST + ":" + broker.plainPort;
    return Map.of(
        "kind",
        "ingestor",
        "maxBacklog",
        "1MiB",
        "key",
        "number",
        "schema",
        Map.of("number", "int", "note", "string"),
        "source",
        Map.of(
            "type",
            "mqtt",
            "address",
            address,
            "topics",
            topics,
            "identity",
            List.of("number"),
            "redelivery",
            "drop"));
  }
}
