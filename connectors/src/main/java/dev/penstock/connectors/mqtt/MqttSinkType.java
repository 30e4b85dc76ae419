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

  @Override
  public String getName() {
    return "mqtt";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    MqttSettings.read(sink);
    sink.readRequired("topic", MqttSettings::checkTopic);
    sink.readBoolean("allowNoSubscriber");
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
    SizeProbe probe = new SizeProbe();
    EchoVerifier echoes = new EchoVerifier();
    DisconnectionCounter disconnections = new DisconnectionCounter();
    return SessionSink.open(
        nodeId,
        sink,
        context,
        MAX_CHUNK_ROW_COUNT,
        session -> MqttWriter.open(session, drops, probe, echoes, disconnections));
  }
}
