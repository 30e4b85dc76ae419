package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static dev.penstock.testing.connector.S3BackupTest.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.testing.repair.RecordingSink;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * An MQTT source continues a session that the original cluster has used and edited since the cut.
 */
final class MqttRestoreTest {
  @Test
  void countsEachRepeatedReadingOfItsOwnTopicsOnce(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path original = directory.resolve("original");
    Path restored = directory.resolve("restored");
    Path archive = directory.resolve("archive");
    try (MosquittoBroker broker = new MosquittoBroker();
        RecordingSink sink = new RecordingSink()) {
      try (ClusterApi cluster = new ClusterApi(original)) {
        cluster.applyChange(
            Map.of(
                "p.in",
                createIngestor(broker, "meters"),
                "p.count",
                parseNode(
                    "kind: junction, inputs: [in], steps: [{state: {count: {initial: 0, update: state.count + 1}}}, {set: {count: state.count}}]"),
                "p.out",
                parseNode(
                    "kind: emitter, inputs: [count], sink: {type: http, url: '%s'}"
                        .formatted(sink.getUrl("out")))));
        publishUntilDelivered(broker, sink, "meters", 1, 1, 0);
        publishUntilDelivered(broker, sink, "meters", 2, 50, 0);
        assertThat(runOn(original, "backup --max-pause 5s " + archive)).contains("Backed up");
        publishUntilDelivered(broker, sink, "meters", 51, 80, 0);
        cluster.applyChange(Map.of("p.in", createIngestor(broker, "wrong")));
        publishUntilDelivered(broker, sink, "wrong", 1000, 1000, 0);
      }
      int originalRowCount = sink.getRecords("out").size();
      publishReadings(broker, "wrong", 1001, 1010);

      try (ClusterApi _ = new ClusterApi(restored)) {
        assertThat(runOn(restored, "restore --yes " + archive)).contains("Restored revision 1");
        // A subscription that starts amid the readings would change their order.
        publishUntilDelivered(broker, sink, "meters", 51, 51, originalRowCount);
        publishUntilDelivered(broker, sink, "meters", 30, 100, originalRowCount);
      }

      List<JsonNode> rows = sink.getRecords("out").stream().skip(originalRowCount).toList();
      assertThat(rows).allMatch(row -> row.path("count").equals(row.path("number")));
      assertThat(rows.stream().map(row -> row.path("number").asLong()))
          .containsAll(LongStream.rangeClosed(51, 100).boxed().toList());
    }
  }

  /** Repeats the readings, since the source may not have subscribed yet. */
  private static void publishUntilDelivered(
      MosquittoBroker broker,
      RecordingSink sink,
      String topic,
      long first,
      long last,
      int skippedRowCount) {
    waitUntil(() -> {
      publishReadings(broker, topic, first, last);
      assertThat(sink.getValues("out", "number").stream().skip(skippedRowCount)).contains(last);
    });
  }

  private static void publishReadings(MosquittoBroker broker, String topic, long first, long last) {
    broker.publishMessages(
        topic,
        LongStream.rangeClosed(first, last)
            .mapToObj(number ->
                "{\"meter\":\"m\",\"number\":%d}"
                    .formatted(number)
                    .getBytes(StandardCharsets.UTF_8))
            .toList());
  }

  private static JsonNode createIngestor(MosquittoBroker broker, String topic) {
    return parseNode(
        "kind: ingestor, key: meter, schema: {meter: string, number: int}, source: {type: mqtt, address: '%s:%d', topics: [%s], identity: [meter, number], resubscribe: false}"
            .formatted(ExternalServer.HOST, broker.plainPort, topic));
  }

  private static JsonNode parseNode(String properties) {
    return YAMLMapper.shared().readTree("{" + properties + "}");
  }
}
