package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.session.SessionSink;
import dev.penstock.core.data.Schema;
import tools.jackson.databind.JsonNode;

/** {@code sink: {type: mqtt, address: host:port, topic: ...}}. It loads no class of the client. */
public final class MqttSinkType implements SinkType {
  private static final int MAX_CHUNK_ROW_COUNT = 1 << 14;
  private static final int MAX_PACKET_BYTES = 256 << 20;
  private static final String SIZE_PROPERTY = "maxMessageBytes";

  static final String MISSING_SIZE_LIMIT =
      "An MQTT 3.1.1 broker may acknowledge and drop a message above its size limit; set 'maxMessageBytes' to the largest payload that it accepts, or to 256MiB if it has no limit";

  @Override
  public String getName() {
    return "mqtt";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    MqttSettings.read(sink);
    sink.readRequired("topic", MqttSettings::checkTopic);
    sink.readBoolean("allowNoSubscriber");
    readMaxMessageBytes(sink);
  }

  @Override
  public void validateEdit(PropertyReader sink) {
    if (lacksSizeLimit(sink)) {
      sink.addProblem(SIZE_PROPERTY, MISSING_SIZE_LIMIT);
    }
  }

  static int readMaxMessageBytes(PropertyReader sink) {
    return sink.readBytes(SIZE_PROPERTY, 1, MAX_PACKET_BYTES, MAX_PACKET_BYTES);
  }

  static boolean lacksSizeLimit(PropertyReader sink) {
    return sink.readValue("version").asString("").equals("3.1.1")
        && sink.readValue(SIZE_PROPERTY).isMissingNode();
  }

  @Override
  public String getDestination(JsonNode sink) {
    return MqttSettings.read(PropertyReader.of(sink)).formatUrl()
        + "/"
        + sink.path("topic").asString();
  }

  @Override
  public SinkStream openSink(String nodeId, JsonNode sink, Context context) {
    DropMonitor drops = new DropMonitor(DropMonitor.UNKNOWN);
    return SessionSink.open(
        nodeId, sink, context, MAX_CHUNK_ROW_COUNT, session -> new MqttWriter(session, drops));
  }
}
