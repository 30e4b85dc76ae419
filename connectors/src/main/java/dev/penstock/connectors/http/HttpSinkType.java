package dev.penstock.connectors.http;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.core.data.Schema;
import tools.jackson.databind.JsonNode;

/** {@code sink: {type: http, url: ...}}. */
public final class HttpSinkType implements SinkType {
  @Override
  public String getName() {
    return "http";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    HttpSettings.read(sink).stream().validateCertificates(sink);
  }

  @Override
  public String getDestination(JsonNode sink) {
    return sink.path("url").asString();
  }

  @Override
  public SinkStream openSink(String nodeId, JsonNode sink, Context context) {
    HttpSink connection = new HttpSink(nodeId, HttpTarget.parse(getDestination(sink)), context);
    connection.updateSettings(sink);
    return connection;
  }
}
