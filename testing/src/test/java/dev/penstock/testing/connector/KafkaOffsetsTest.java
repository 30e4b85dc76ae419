package dev.penstock.testing.connector;

import static dev.penstock.testing.connector.ExternalServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.registry.ConnectorRegistry;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A consumer group that passes from one ingestor to another. */
final class KafkaOffsetsTest {
  private static final Schema SCHEMA =
      Schema.of(
          new Field("meter", FieldType.STRING, false), new Field("number", FieldType.INT, false));

  @AutoClose private final KafkaBroker kafka;

  @AutoClose
  private final ConnectorRegistry registry = new ConnectorRegistry(new SecretResolver("", null));

  private final JsonNode ingestor;

  KafkaOffsetsTest() throws Exception {
    kafka = new KafkaBroker("-Xmx512m");
    kafka.createTopic("readings", 1 << 20);
    Map<String, Object> source =
        Map.of(
            "type",
            "kafka",
            "brokers",
            List.of(ExternalServer.HOST + ":" + kafka.plainPort),
            "topics",
            List.of("readings"),
            "group",
            "shared");
    ingestor = JsonMapper.shared().valueToTree(Map.of("source", source));
  }

  @Test
  void skipsWhatAnotherIngestorReadWhileTheSourceWasRemoved() {
    Map<String, Long> firstPositions = new ConcurrentHashMap<>();

    assertThat(readAndFinish("p.first", firstPositions, 0)).containsExactly(0L);
    assertThat(readAndFinish("p.second", new ConcurrentHashMap<>(), 1)).containsExactly(1L);
    assertThat(readAndFinish("p.first", firstPositions, 2)).containsExactly(2L);
  }

  /** Publishes the reading {@code number}, and returns the numbers that a source reads up to it. */
  private List<Object> readAndFinish(String nodeId, Map<String, Long> positions, int number) {
    kafka.publishReadings("readings", number, number + 1);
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
