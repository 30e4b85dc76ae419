package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.TIMEOUT;
import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Origin;
import dev.penstock.core.data.RecordFailure;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.RestoreEpoch;
import dev.penstock.core.data.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Kafka connectors whose broker answers slowly. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class KafkaSlowLinkTest {
  private static final Schema SCHEMA = Schema.of(new Field("meter", FieldType.STRING, false));

  @AutoClose private final ThrottledProxy proxy = new ThrottledProxy();

  @AutoClose
  private final KafkaBroker kafka =
      new KafkaBroker(
          Optional.of(proxy), "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

  @AutoClose
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));

  private final List<String> brokers = List.of(ExternalServer.HOST + ":" + proxy.getPort());

  KafkaSlowLinkTest() throws Exception {}

  @AfterEach
  void removeDelay() {
    proxy.responseDelayMillis = 0;
    proxy.dropsRequests = false;
  }

  @Test
  void resetsTheConnectionOfARequestWhoseLeaseEnds() throws Exception {
    kafka.createTopic("isolated", 1 << 20);
    Map<String, Object> definition =
        Map.of("type", "kafka", "brokers", brokers, "topic", "isolated", "allowUnsafeTopic", true);
    SinkConnection sink = registry.openSink("p.out", toJson(definition));
    AtomicBoolean isGranted = new AtomicBoolean(true);
    assertThat(sendRecord(sink, 1, isGranted::get)).succeedsWithin(TIMEOUT);
    proxy.dropsRequests = true;
    var pending = sendRecord(sink, 1, isGranted::get);
    waitUntil(() -> assertThat(proxy.droppedByteCount).hasPositiveValue());

    isGranted.set(false);

    // The producer's own timeout is 30 s.
    await().atMost(Duration.ofSeconds(15)).until(() -> proxy.resetCount.get() > 0);
    proxy.dropsRequests = false;
    isGranted.set(true);
    sink.recheckPermits();
    assertThat(pending).succeedsWithin(TIMEOUT);
    sink.close();
  }

  @Test
  void sendsNoMessageWhoseLeaseHasEndedWhileItWaited() throws Exception {
    kafka.admin.createTopics(List.of(new NewTopic("fenced", 1, (short) 1))).all().get();
    proxy.responseDelayMillis = 3000;
    SinkConnection sink =
        registry.openSink(
            "p.out", toJson(Map.of("type", "kafka", "brokers", brokers, "topic", "fenced")));
    AtomicBoolean isGranted = new AtomicBoolean(true);
    var stale = sendRecord(sink, 1, isGranted::get);
    waitUntil(() -> assertThat(sink.getError()).contains("not present in metadata"));

    isGranted.set(false);
    proxy.responseDelayMillis = 0;

    assertThat(sendRecord(sink, 2, SinkConnection.Permit.UNCONDITIONAL)).succeedsWithin(TIMEOUT);
    TopicPartition partition = new TopicPartition("fenced", 0);
    assertThat(
            kafka
                .admin
                .listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset())
        .isOne();
    isGranted.set(true);
    sink.recheckPermits();
    assertThat(stale).succeedsWithin(TIMEOUT);
    sink.close();
  }

  /** The response takes at least 14 s. Among many sources, it needs a reservation. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void readsAResponseThatOutlastsTheRequestTimeout(int otherSourceCount) throws Exception {
    KafkaOffsetsTest.addSources(otherSourceCount);
    try {
      readSlowResponse("slow" + otherSourceCount);
    } finally {
      KafkaOffsetsTest.addSources(-otherSourceCount);
    }
  }

  private void readSlowResponse(String topic) throws Exception {
    kafka.createTopic(topic, 1 << 20);
    byte[] message = ("{\"meter\":\"a\"}" + " ".repeat(700 << 10)).getBytes(StandardCharsets.UTF_8);
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(kafka.createProducerConfig())) {
      producer.send(new ProducerRecord<>(topic, 0, null, message)).get();
    }
    proxy.responseDelayMillis = 20;
    CompletableFuture<Batch> received = new CompletableFuture<>();
    SourceConnection source =
        registry.openSource(
            new SourceConnection.Context(
                "p.in",
                toJson(
                    Map.of(
                        "source",
                        Map.of(
                            "type",
                            "kafka",
                            "brokers",
                            brokers,
                            "topics",
                            List.of(topic),
                            "group",
                            topic,
                            "start",
                            "earliest"))),
                SCHEMA,
                "meter",
                1,
                Map.of(),
                new long[0],
                RestoreEpoch.NONE,
                false,
                List.of(),
                submission -> {
                  submission.parts().forEach(part -> received.complete(part.batch()));
                  submission.onDurable().run();
                }));
    try {
      assertThat(received).as(source::getError).succeedsWithin(TIMEOUT);
    } finally {
      source.close();
    }
  }

  private static JsonNode toJson(Map<String, ?> properties) {
    return JsonMapper.shared().valueToTree(properties);
  }

  private static CompletableFuture<List<RecordFailure>> sendRecord(
      SinkConnection sink, long partitionId, SinkConnection.Permit permit) {
    Batch batch = Batch.fromRows(SCHEMA, List.of(List.of("a")));
    CompletableFuture<List<RecordFailure>> outcome = new CompletableFuture<>();
    sink.send(
        new SinkConnection.Delivery(
            Records.of(new Origin(partitionId, 0, 1, 0), batch, batch.columns().getFirst()),
            "json",
            false,
            outcome::complete,
            permit));
    return outcome;
  }
}
