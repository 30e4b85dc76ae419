package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where a Kafka source continues. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class KafkaOffsetsTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("number", FieldType.INT, false));

  @AutoClose private final KafkaBroker kafka;

  @AutoClose
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));

  private String topic;
  private JsonNode ingestor;
  private final List<String> errors = new CopyOnWriteArrayList<>();

  KafkaOffsetsTest() throws Exception {
    kafka = new KafkaBroker("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");
  }

  /** Creates a topic and a group for one test. */
  @BeforeEach
  void createTopic(TestInfo test) throws Exception {
    topic = test.getTestMethod().orElseThrow().getName();
    errors.clear();
    kafka.createTopic(topic, 1 << 20);
    Map<String, Object> source =
        Map.of(
            "type",
            "kafka",
            "brokers",
            List.of(ExternalServer.HOST + ":" + kafka.plainPort),
            "topics",
            List.of(topic),
            "group",
            topic);
    ingestor = JsonMapper.shared().valueToTree(Map.of("source", source));
  }

  @Test
  void skipsWhatAnotherIngestorReadWhileTheSourceWasRemoved() {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();

    assertThat(readAndFinish("p.first", firstPositions, 0)).containsExactly(0L);
    assertThat(readAndFinish("p.second", new ConcurrentHashMap<>(), 1)).containsExactly(1L);
    assertThat(readAndFinish("p.first", firstPositions, 2)).containsExactly(2L);
  }

  @Test
  void continuesAfterTheTopicHasGainedAnIdAndAfterTheBrokerHasLostItsTail() throws Exception {
    Map<String, Long> positions = new ConcurrentHashMap<>();
    assertThat(readAndFinish("p.in", positions, 0)).containsExactly(0L);
    Map<String, Long> oldPositions = new ConcurrentHashMap<>();
    positions.forEach((name, value) ->
        oldPositions.put(name.replaceFirst(topic + "/[^/]+", topic + "/" + Uuid.ZERO_UUID), value));
    kafka.admin.deleteConsumerGroups(List.of(topic)).all().get();
    Path segment = kafka.directory.resolve("data/" + topic + "-0/00000000000000000000.log");
    long survivingBytes = Files.size(segment);

    assertThat(readAndFinish("p.in", oldPositions, 1)).containsExactly(1L);
    assertThat(oldPositions).containsOnlyKeys(positions.keySet());
    assertThat(errors).isEmpty();

    kafka.stop();
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(survivingBytes);
    }
    kafka.start();
    kafka.publishReadings(topic, 2, 4);

    assertThat(readAndFinish("p.in", oldPositions, 4)).containsExactly(2L, 3L, 4L);
    assertThat(errors).singleElement().asString().contains("expectedOffset=2, nextOffset=1");
  }

  /** Publishes the reading {@code number}, and returns the numbers that a source reads up to it. */
  private List<Object> readAndFinish(String nodeId, Map<String, Long> positions, int number) {
    kafka.publishReadings(topic, number, number + 1);
    List<Object> numbers = new CopyOnWriteArrayList<>();
    SourceConnection source =
        registry.openSource(
            new SourceConnection.Context(
                nodeId,
                ingestor,
                SCHEMA,
                "meter",
                1,
                Map.copyOf(positions),
                new long[0],
                submission -> {
                  positions.putAll(submission.positions());
                  positions.values().removeIf(value -> value < 0);
                  submission.undecodables().forEach(letter -> errors.add(letter.error()));
                  for (SourceConnection.Part part : submission.parts()) {
                    for (int row = 0; row < part.batch().rowCount(); row++) {
                      numbers.add(part.batch().getValue(row, 1));
                    }
                  }
                  submission.onDurable().run();
                }));
    try {
      waitUntil(() -> assertThat(numbers).as(source::getError).contains((long) number));
    } finally {
      source.close();
    }
    AtomicBoolean isFinished = new AtomicBoolean();
    registry.finishSource(
        new SourceConnection.FinalState(nodeId, ingestor.path("source"), positions, new long[0]),
        () -> isFinished.set(true));
    waitUntil(() -> assertThat(isFinished).isTrue());
    return numbers;
  }
}
