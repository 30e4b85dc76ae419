package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.testing.repair.RecordingSink;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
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

  /** The filler makes entries that tasks read in slices. */
  @Test
  void numbersLettersAndRecordsInTheOrderOfTheirMessages(@TempDir Path directory) throws Exception {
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
      int messageCount = 300;
      String filler = "m".repeat(8000);
      broker.publishMessages(
          "meters/m1",
          IntStream.range(0, messageCount)
              // The identity drops the second row of a valid message.
              .mapToObj(number ->
                  (number % 7 == 0
                          ? "meter,number,extra\n%s,%d,a\n"
                          : "meter,number\n%1$s,%2$d\n%1$s,%2$d\n")
                      .formatted(filler, number))
              .map(text -> text.getBytes(StandardCharsets.UTF_8))
              .toList());
      waitUntil(() ->
          assertThat(sink.getRecords("p"))
              .anyMatch(record -> record.path("number").asInt() == messageCount - 1));
      waitUntil(() ->
          assertThat(cluster.get(LETTERS_PATH).path("records"))
              .hasSize(Math.ceilDiv(messageCount, 7)));

      cluster.applyChange(Map.of("p.in", createIngestor(broker, true)));
      cluster.replayDeadLetters("p.in");

      Map<Long, Integer> numbersById = new TreeMap<>();
      sink.getRecords("p")
          .forEach(record ->
              numbersById.put(
                  Long.valueOf(record.path("_id").asString().split("-", -1)[1]),
                  record.path("number").asInt()));
      assertThat(numbersById.values())
          .containsExactlyElementsOf(IntStream.range(0, messageCount).boxed().toList());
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
