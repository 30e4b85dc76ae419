package dev.penstock.connectors.nativesink;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.core.data.Schema;
import tools.jackson.databind.JsonNode;

/** {@code sink: {type: native, address: host:port}}. */
public final class NativeSinkType implements SinkType {
  @Override
  public String getName() {
    return "native";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    sink.readRequired("address", Transport::parseAddress);
    NativeSink.readSettings(sink).validateCertificates(sink);
  }

  @Override
  public String getDestination(JsonNode sink) {
    return (PropertyReader.of(sink).readBoolean("tls") ? "native+tls://" : "native://")
        + sink.path("address").asString();
  }

  @Override
  public SinkStream openSink(String nodeId, JsonNode sink, Context context) {
    NativeSink connection =
        new NativeSink(nodeId, Transport.parseAddress(sink.path("address").asString()), context);
    connection.updateSettings(sink);
    return connection;
  }
}
