package dev.penstock.connectors.s3;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SinkStream;
import dev.penstock.connectors.SinkType;
import dev.penstock.core.data.Schema;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** {@code sink: {type: s3, endpoint: ..., bucket: ...}}. It loads no class of the libraries. */
public final class S3SinkType implements SinkType {
  @Override
  public String getName() {
    return "s3";
  }

  @Override
  public void validateSink(PropertyReader sink, String format, Schema schema) {
    S3Settings settings = S3Settings.read(sink);
    settings.tls().validateTrust(sink);
    settings.prefix().listMismatches(schema).forEach(message -> sink.addProblem("prefix", message));
  }

  @Override
  public String getDestination(JsonNode sink) {
    S3Settings settings = S3Settings.read(PropertyReader.of(sink));
    return "%s/%s/%s"
        .formatted(
            settings.endpoint().replaceFirst("^https?", settings.tls().enabled() ? "s3+tls" : "s3"),
            settings.bucket(),
            settings.prefix().getText());
  }

  @Override
  public Duration getRollAfter(JsonNode sink) {
    return S3Settings.read(PropertyReader.of(sink)).rollAfter();
  }

  /** More streams would only divide the same records among more objects. */
  @Override
  public int getMaxStreamCount() {
    return 1;
  }

  @Override
  public SinkStream openSink(String nodeId, JsonNode sink, Context context) {
    return S3Sink.open(nodeId, sink, context);
  }
}
