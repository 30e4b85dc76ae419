package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.testing.repair.RecordingSink;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndecodableReplayTest {
  private static final String LETTERS_PATH = "/v1/dead-letters?node=p.in";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodesMessagesUnderTheCurrentOptions(boolean repeatsMessage, @TempDir Path directory)
      throws Exception {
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
      int messageCount = repeatsMessage ? 4 : 3;
      broker.publishMessages(
          "meters/m1",
          Stream.of(
                  "number,extra\n1,a\n",
                  "number\nx\n",
                  "number,extra\n2,a\n3,a\n",
                  "number,extra\n1,a\n")
              .limit(messageCount)
              .map(text -> text.getBytes(StandardCharsets.UTF_8))
              .toList());
      waitUntil(() -> assertThat(cluster.get(LETTERS_PATH).path("records")).hasSize(messageCount));
      List<String> ids = cluster.get(LETTERS_PATH).findValuesAsString("id");

      cluster.applyChange(Map.of("p.in", createIngestor(broker, true)));
      assertThat(cluster.replayDeadLetters("p.in").toString()).contains(ids.get(1), "value 'x'");
      assertThat(sink.getRecords("p"))
          .extracting(record ->
              "%s %s %d"
                  .formatted(
                      record.path("_id").asString(),
                      record.path("meter").asString(),
                      record.path("number").asLong()))
          .containsOnly(ids.get(0) + " m1 1", ids.get(2) + "/m0 m1 2", ids.get(2) + "/m1 m1 3");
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
