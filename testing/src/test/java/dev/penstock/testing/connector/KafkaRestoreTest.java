package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static dev.penstock.testing.connector.S3BackupTest.runOn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.cli.local.LocalCluster;
import dev.penstock.testing.repair.RecordingSink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A backup to S3 while a Kafka source reads and its server is killed, and its restore. */
final class KafkaRestoreTest {
  private static final String TOPIC = "readings";
  private static final int BATCH_SIZE = 200;

  private int publishedCount;

  @Test
  void continuesFromTheCutAlthoughTheOriginalHasRemovedTheSource(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path original = directory.resolve("original");
    Path restored = directory.resolve("restored");
    try (KafkaBroker kafka =
            new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        S3Server s3 = new S3Server();
        RecordingSink sink = new RecordingSink()) {
      kafka.createTopic(TOPIC, 1 << 20);
      String archive = "b/monday --s3 " + S3BackupTest.writeSettings(directory, s3);
      int backupCount;
      try (ClusterApi cluster = new ClusterApi(original)) {
        cluster.applyChange(createNodes(kafka, sink));
        publishBatch(kafka);
        waitForLastReading(sink, 0);
        String primary = cluster.getPrimary("p.in");
        CompletableFuture<String> backup =
            CompletableFuture.supplyAsync(
                () -> runOn(original, "backup --max-pause 5s " + archive));
        publishBatch(kafka);
        cluster.signalServer(primary, "KILL");
        while (!backup.isDone()) {
          publishBatch(kafka);
        }
        assertThat(backup.join()).contains("Backed up revision 1");
        backupCount = publishedCount;
        publishBatch(kafka);
        waitForLastReading(sink, 0);
        removePipeline(cluster, kafka);
      }
      int originalRowCount = sink.getRecords("out").size();

      LocalCluster.start(restored, 1, 1);
      try {
        assertThat(runOn(restored, "restore --yes " + archive)).contains("Restored revision 1");
        publishBatch(kafka);
        waitForLastReading(sink, originalRowCount);
      } finally {
        LocalCluster.stop(restored);
      }
      assertThat(sink.getValues("out", "number").stream().skip(originalRowCount))
          .containsAll(LongStream.range(backupCount, publishedCount).boxed().toList());
      assertThat(sink.getRecords("out"))
          .as("the count of each of 100 meters")
          .allMatch(row -> row.path("count").asLong() == row.path("number").asLong() / 100 + 1);
    }
  }

  @Test
  void readsAllMessagesIfTheSourceHadNoOffsetsAtTheCut(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path original = directory.resolve("original");
    Path restored = directory.resolve("restored");
    Path archive = directory.resolve("archive");
    try (KafkaBroker kafka =
            new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        RecordingSink sink = new RecordingSink()) {
      try (ClusterApi cluster = new ClusterApi(original)) {
        kafka.createTopic(TOPIC, 1 << 20);
        kafka.signalAll("STOP");
        try {
          cluster.applyChange(createNodes(kafka, sink));
          assertThat(runOn(original, "backup --max-pause 5s " + archive))
              .contains("Backed up revision 1");
        } finally {
          kafka.signalAll("CONT");
        }
        publishBatch(kafka);
        waitForLastReading(sink, 0);
        removePipeline(cluster, kafka);
      }
      int originalRowCount = sink.getRecords("out").size();

      LocalCluster.start(restored, 1, 1);
      try {
        assertThat(runOn(restored, "restore --yes " + archive)).contains("Restored revision 1");
        publishBatch(kafka);
        waitForLastReading(sink, originalRowCount);
      } finally {
        LocalCluster.stop(restored);
      }
      assertThat(sink.getValues("out", "number").stream().skip(originalRowCount))
          .containsAll(LongStream.range(0, publishedCount).boxed().toList());
    }
  }

  @Test
  void readsAllMessagesIfTheSourceHadStoredNothingAtTheCut(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path original = directory.resolve("original");
    Path restored = directory.resolve("restored");
    Path archive = directory.resolve("archive");
    LocalCluster.start(original, 1, 1);
    LocalCluster.stop(original);
    Files.writeString(
        original.resolve("servers/data-1/server.yaml"),
        "diskBudgetMiB: 64\n",
        StandardOpenOption.APPEND);
    try (KafkaBroker kafka =
            new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        RecordingSink sink = new RecordingSink()) {
      kafka.createTopic(TOPIC, 1 << 20);
      Map<String, Object> nodes = new HashMap<>(createNodes(kafka, sink));
      ObjectNode ingestor = (ObjectNode) nodes.get("p.in");
      ingestor.withObject("schema").put("padding", "string?");
      nodes.put("p.in", ingestor.deepCopy().without("source"));
      nodes.put(
          "p.count", parseNode("kind: junction, inputs: [in], steps: [{filter: 'number >= 0'}]"));
      try (ClusterApi cluster = new ClusterApi(original)) {
        cluster.applyChange(nodes);
        runOn(original, "pause p.out --yes");
        assertThat(
                runOn(
                    original,
                    "send p.in --retry-seconds 3 --state-dir %s %s"
                        .formatted(directory, writeLargeFile(directory))))
            .contains("disk limit");
        cluster.applyChange(Map.of("p.in", ingestor));
        assertThat(runOn(original, "backup --max-pause 5s " + archive))
            .contains("Backed up revision 2");
        runOn(original, "resume p.out --yes");
        publishBatch(kafka);
        waitForLastReading(sink, 0);
        removePipeline(cluster, kafka);
      }
      int originalRowCount = sink.getRecords("out").size();

      LocalCluster.start(restored, 1, 1);
      try {
        assertThat(runOn(restored, "restore --yes " + archive)).contains("Restored revision 2");
        runOn(restored, "resume p.out --yes");
        publishBatch(kafka);
        waitForLastReading(sink, originalRowCount);
      } finally {
        LocalCluster.stop(restored);
      }

      assertThat(sink.getValues("out", "number").stream().skip(originalRowCount))
          .containsAll(LongStream.range(0, publishedCount).boxed().toList());
    }
  }

  @Test
  void readsAllMessagesOfASourceThatTheOriginalHadOnlyAfterTheCut(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path original = directory.resolve("original");
    Path restored = directory.resolve("restored");
    Path archive = directory.resolve("archive");
    try (KafkaBroker kafka =
            new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
        RecordingSink sink = new RecordingSink()) {
      kafka.createTopic(TOPIC, 1 << 20);
      try (ClusterApi cluster = new ClusterApi(original)) {
        cluster.applyChange(
            Map.of("q.in", parseNode("kind: ingestor, key: id, schema: {id: int}")));
        assertThat(runOn(original, "backup --max-pause 5s " + archive)).contains("Backed up");
        cluster.applyChange(createNodes(kafka, sink));
        publishBatch(kafka);
        waitForLastReading(sink, 0);
        removePipeline(cluster, kafka);
      }
      int originalRowCount = sink.getRecords("out").size();

      try (ClusterApi cluster = new ClusterApi(restored)) {
        assertThat(runOn(restored, "restore --yes " + archive)).contains("Restored revision 1");
        cluster.applyChange(createNodes(kafka, sink));
        publishBatch(kafka);
        waitForLastReading(sink, originalRowCount);
      }

      assertThat(sink.getValues("out", "number").stream().skip(originalRowCount))
          .containsAll(LongStream.range(0, publishedCount).boxed().toList());
    }
  }

  /** Writes 100 MB of incompressible readings whose number is negative. */
  private static Path writeLargeFile(Path directory) throws IOException {
    Random random = new Random(1);
    Stream<String> rows =
        Stream.generate(() -> {
          byte[] padding = new byte[10_000];
          random.nextBytes(padding);
          return "m,-1," + Base64.getEncoder().encodeToString(padding);
        });
    return Files.write(
        directory.resolve("large.csv"),
        Stream.concat(Stream.of("meter,number,padding"), rows.limit(10_000)).toList());
  }

  private static void removePipeline(ClusterApi cluster, KafkaBroker kafka) throws Exception {
    cluster.applyChange(List.of("p.out", "p.count", "p.in"), Map.of());
    waitUntil(() ->
        assertThat(
                kafka
                    .admin
                    .listConsumerGroupOffsets(TOPIC)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .values())
            .map(OffsetAndMetadata::metadata)
            .allMatch(metadata -> metadata.endsWith("final")));
  }

  private void publishBatch(KafkaBroker kafka) {
    kafka.publishReadings(TOPIC, publishedCount, publishedCount + BATCH_SIZE);
    publishedCount += BATCH_SIZE;
  }

  private void waitForLastReading(RecordingSink sink, int skippedRowCount) {
    waitUntil(() ->
        assertThat(sink.getValues("out", "number").stream().skip(skippedRowCount))
            .contains(publishedCount - 1L));
  }

  private static Map<String, Object> createNodes(KafkaBroker kafka, RecordingSink sink) {
    return Map.of(
        "p.in",
        parseNode(
            "kind: ingestor, key: meter, schema: {meter: string, number: int}, source: {type: kafka, brokers: ['%s:%d'], topics: [%s], group: %3$s}"
                .formatted(ExternalServer.HOST, kafka.plainPort, TOPIC)),
        "p.count",
        parseNode(
            "kind: junction, inputs: [in], steps: [{state: {count: {initial: 0, update: state.count + 1}}}, {set: {count: state.count}}]"),
        "p.out",
        parseNode(
            "kind: emitter, inputs: [count], sink: {type: http, url: '%s'}"
                .formatted(sink.getUrl("out"))));
  }

  private static JsonNode parseNode(String properties) {
    return YAMLMapper.shared().readTree("{" + properties + "}");
  }
}
