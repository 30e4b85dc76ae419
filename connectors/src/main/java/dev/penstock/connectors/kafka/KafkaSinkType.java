package dev.penstock.connectors.kafka;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/** {@code sink: {type: kafka, brokers: [...], topic: ...}}. It loads no class of the client. */
public final class KafkaSinkType implements SinkType {
  private static final int MAX_CHUNK_ROW_COUNT = 1 << 17;

  record Settings(
      KafkaSettings cluster,
      String topic,
      String compression,
      int maxMessageBytes,
      boolean allowsUnsafeTopic) {
    static Settings read(PropertyReader sink) {
      return new Settings(
          KafkaSettings.read(sink),
          String.valueOf(sink.readRequired("topic", KafkaSettings::checkTopic)),
          sink.readChoice("compression", List.of("none", "gzip", "snappy", "lz4", "zstd"), "lz4"),
          sink.readBytes("maxMessageBytes", 1024, 16 << 20, 1 << 20),
          sink.readBoolean("allowUnsafeTopic"));
    }
  }

  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    Settings.read(sink);
  }

  @Override
  public String getDestination(JsonNode sink) {
    Settings settings = Settings.read(PropertyReader.of(sink));
    return "kafka%s://%s/%s"
        .formatted(
            settings.cluster.access().tls().enabled() ? "+tls" : "",
            String.join(",", new TreeSet<>(settings.cluster.brokers())),
            settings.topic);
  }

  @Override
  public SinkStream openSink(String nodeId, JsonNode sink, Context context) {
    return SessionSink.open(
        nodeId, sink, context, MAX_CHUNK_ROW_COUNT, session -> KafkaWriter.open(session));
  }
}
