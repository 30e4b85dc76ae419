package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.penstock.client.ClientOptions;
import dev.penstock.client.PenstockClient;
import dev.penstock.client.Producer;
import dev.penstock.client.ProducerOptions;
import dev.penstock.testing.repair.RecordingSink;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class IngestorOptionsTest {
  /** Without a unit, the time is inferred as milliseconds of 2027. */
  private static final String RECORD = "{\"meter\":\"%s\",\"time\":1800000000000}";

  @Test
  void appliesTheOptionsOfTheAcceptingRevisionToEveryInput(@TempDir Path directory)
      throws Exception {
    try (ClusterApi cluster = new ClusterApi(directory);
        RecordingSink sink = new RecordingSink();
        PenstockClient client = new PenstockClient(ClientOptions.of(cluster.getClusterFile()))) {
      Map<String, Object> emitter =
          Map.of(
              "kind",
              "emitter",
              "inputs",
              List.of("in"),
              "sink",
              Map.of("type", "http", "url", sink.getUrl("p")));
      cluster.applyChange(Map.of("p.in", createIngestor(Map.of()), "p.out", emitter));
      Producer producer = client.openProducer("p.in", ProducerOptions.DEFAULT).join();
      assertAccepted(cluster.postRecords("p.in", 1, RECORD.formatted("inferred")));
      assertThat(
              cluster.submitChange(Map.of("p.in", createIngestor(Map.of("epochUnit", "d")))).body())
          .contains("Invalid option epochUnit");

      cluster.applyChange(Map.of("p.in", createIngestor(Map.of("epochUnit", "ns"))));
      assertAccepted(cluster.postRecords("p.in", 2, RECORD.formatted("http")));
      producer
          .sendEncoded(0, "json", RECORD.formatted("native").getBytes(StandardCharsets.UTF_8))
          .join();
      cluster.postJson("/write?db=p.in", "energy meter=\"write\" 1800000000000");
      cluster.postJson("/write?db=p.in&precision=ms", "energy meter=\"explicit\" 1800000000000");

      // The number is out of range in seconds, but its retry must find the receipt after a
      // failover.
      cluster.applyChange(Map.of("p.in", createIngestor(Map.of("epochUnit", "s"))));
      cluster.signalServer(cluster.getPrimary("p.in"), "KILL");
      waitUntil(() -> assertAccepted(cluster.postRecords("p.in", 2, RECORD.formatted("http"))));
      assertThat(cluster.postRecords("p.in", 3, RECORD.formatted("http")).statusCode())
          .isEqualTo(400);

      waitUntil(() ->
          assertThat(
                  sink.getRecords("p").stream()
                      .map(record ->
                          record.path("meter").asString() + " " + record.path("time").asString())
                      .distinct())
              .containsExactlyInAnyOrder(
                  "inferred 2027-01-15T08:00:00Z",
                  "http 1970-01-01T00:30:00Z",
                  "native 1970-01-01T00:30:00Z",
                  "write 1970-01-01T00:30:00Z",
                  "explicit 2027-01-15T08:00:00Z"));
    }
  }

  /** The producer decodes each payload itself once the partition count has changed. */
  @Test
  void decodesADividedPayloadOnceUnderTheRevisionOfItsReceipt(@TempDir Path directory)
      throws Exception {
    try (ClusterApi cluster = new ClusterApi(directory);
        RecordingSink sink = new RecordingSink();
        PenstockClient client = new PenstockClient(ClientOptions.of(cluster.getClusterFile()))) {
      Map<String, String> schema = new TreeMap<>(Map.of("meter", "string", "a", "int", "b", "int"));
      Map<String, String> options =
          new TreeMap<>(Map.of("column.a", "b", "column.b", "a", "ignoreUnknown", "true"));
      Map<String, Object> ingestor =
          new TreeMap<>(
              Map.of("kind", "ingestor", "key", "meter", "schema", schema, "options", options));
      Map<String, Object> sinkDefinition = Map.of("type", "http", "url", sink.getUrl("p"));
      Map<String, Object> emitter =
          Map.of("kind", "emitter", "inputs", List.of("in"), "sink", sinkDefinition);
      cluster.applyChange(Map.of("p.in", ingestor, "p.out", emitter));
      Producer producer = client.openProducer("p.in", ProducerOptions.DEFAULT).join();
      byte[] payload =
          IntStream.range(0, 8)
              .mapToObj("{\"meter\":\"m%d\",\"a\":1,\"b\":2,\"c\":3}\n"::formatted)
              .collect(Collectors.joining())
              .getBytes(StandardCharsets.UTF_8);
      Map<Long, String> expectedByRevision = new TreeMap<>();
      Consumer<String> sendPayloads =
          expected ->
              IntStream.range(0, 3)
                  .mapToObj(_ -> producer.sendEncoded(0, "json", payload))
                  .toList()
                  .forEach(sent -> expectedByRevision.put(sent.join().getRevision(0), expected));

      ingestor.put("partitions", 3);
      cluster.applyChange(Map.of("p.in", ingestor));
      sendPayloads.accept("2 1 ");
      options.keySet().removeIf(name -> name.startsWith("column."));
      cluster.applyChange(Map.of("p.in", ingestor));
      sendPayloads.accept("1 2 ");
      schema.put("c", "int?");
      cluster.applyChange(Map.of("p.in", ingestor));
      sendPayloads.accept("1 2 3");
      schema.put("d", "int");
      cluster.applyChange(Map.of("p.in", ingestor));
      assertThatThrownBy(producer.sendEncoded(0, "json", payload)::join)
          .hasMessageContaining("'d'");

      assertThat(expectedByRevision).hasSize(3);
      waitUntil(() -> assertThat(sink.getRecords("p").stream().distinct()).hasSize(72));
      for (JsonNode record : sink.getRecords("p")) {
        assertThat(
                Stream.of("a", "b", "c")
                    .map(name -> record.path(name).asString(""))
                    .collect(Collectors.joining(" ")))
            .isEqualTo(expectedByRevision.get(record.path("_revision").asLong()));
      }
    }
  }

  private static void assertAccepted(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private static Map<String, Object> createIngestor(Map<String, String> options) {
    return Map.of(
        "kind",
        "ingestor",
        "key",
        "meter",
        "schema",
        Map.of("meter", "string", "time", "timestamp"),
        "options",
        options);
  }
}
