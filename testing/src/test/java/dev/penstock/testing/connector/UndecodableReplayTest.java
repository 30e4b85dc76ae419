package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.testing.repair.RecordingSink;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class UndecodableReplayTest {
  private static final String LETTERS_PATH = "/v1/dead-letters?node=p.in";

  @Test
  void decodesMessagesUnderTheCurrentOptionsAndIdentity(@TempDir Path directory) throws Exception {
    try (MosquittoBroker broker = new MosquittoBroker();
        ClusterApi cluster = new ClusterApi(directory);
        RecordingSink sink = new RecordingSink()) {
      Map<String, Object> emitter =
          Map.of(
              "kind",
              "emitter",
              "inputs",
              List.of("in"),
              "sink",
              Map.of("type", "http", "url", sink.getUrl("p")));
      cluster.applyChange(Map.of("p.in", createIngestor(broker, false), "p.out", emitter));
      waitUntil(() -> assertThat(broker.readLog()).contains("meters/+"));
      broker.publishMessages(
          "meters/m1",
          Stream.of(
                  "number,extra\n1,a\n",
                  "number\nx\n",
                  "number,extra\n2,a\n3,a\n",
                  "number,extra\n1,a\n")
              .map(text -> text.getBytes(StandardCharsets.UTF_8))
              .toList());
      waitUntil(() -> assertThat(cluster.get(LETTERS_PATH).path("records")).hasSize(4));
      String secondPage = "{\"after\":%s}".formatted(cluster.get(LETTERS_PATH).path("next"));
      broker.publishMessages(
          "meters/m1", List.of("number,extra\n2,a\n4,a\n".getBytes(StandardCharsets.UTF_8)));
      waitUntil(() -> assertThat(cluster.get(LETTERS_PATH).path("records")).hasSize(5));
      List<String> ids = cluster.get(LETTERS_PATH).findValuesAsString("id");

      cluster.applyChange(Map.of("p.in", createIngestor(broker, true)));
      assertThat(cluster.replayDeadLetters("p.in").toString()).contains(ids.get(1), "value 'x'");
      JsonNode resumed = cluster.postJson("/v1/nodes/p.in/dead-letters/replay", secondPage);
      assertThat(resumed.path("records").asLong()).isOne();
      assertThat(sink.getRecords("p"))
          .extracting(record ->
              "%s %s %d"
                  .formatted(
                      record.path("_id").asString(),
                      record.path("meter").asString(),
                      record.path("number").asLong()))
          .containsOnly(
              ids.get(0) + " m1 1",
              ids.get(2) + "/m0 m1 2",
              ids.get(2) + "/m1 m1 3",
              ids.get(4) + "/m1 m1 4");
    }
  }

  private static Map<String, Object> createIngestor(MosquittoBroker broker, boolean ignoreUnknown) {
    Map<String, Object> source =
        Map.of(
            "type",
            "mqtt",
            "address",
            ExternalServer.HOST + ":" + broker.plainPort,
            "topics",
            List.of("meters/{meter}"),
            "identity",
            List.of("number"),
            "options",
            Map.of("ignoreUnknown", ignoreUnknown));
    return Map.of(
        "kind",
        "ingestor",
        "key",
        "meter",
        "format",
        "csv",
        "schema",
        Map.of("meter", "string", "number", "int"),
        "source",
        source);
  }
}
