package dev.penstock.connectors.registry;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.SourceType;
import dev.penstock.connectors.http.HttpSinkType;
import dev.penstock.connectors.kafka.KafkaSinkType;
import dev.penstock.connectors.kafka.KafkaSourceType;
import dev.penstock.connectors.mqtt.MqttSinkType;
import dev.penstock.connectors.mqtt.MqttSourceType;
import dev.penstock.connectors.nativesink.NativeSinkType;
import dev.penstock.connectors.postgres.PostgresSinkType;
import dev.penstock.connectors.session.AccessSettings;
import dev.penstock.connectors.session.SessionSource;
import dev.penstock.connectors.session.SourceWriter;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The built-in connectors, and the I/O threads that their connections share. Thread-safe. */
public final class ConnectorRegistry implements Connectors, AutoCloseable {
  private final List<SinkType> sinkTypes =
      List.of(
          new HttpSinkType(),
          new NativeSinkType(),
          new KafkaSinkType(),
          new MqttSinkType(),
          new PostgresSinkType());
  private final List<SourceType> sourceTypes = List.of(new KafkaSourceType(), new MqttSourceType());

  private final SinkType.Context context;

  public ConnectorRegistry(SecretResolver secrets) {
    int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), 4);
    context =
        new SinkType.Context(
            Transport.createThreads("penstock-emitter", threadCount),
            secrets,
            new ExternalChecker());
  }

  @Override
  public List<Problem> validateEmitter(JsonNode emitter, Schema schema) {
    List<Problem> problems = new ArrayList<>();
    PropertyReader properties = new PropertyReader(emitter, "", problems);
    String format = properties.readChoice("format", Formats.getNames(), "json");
    properties.readChoice("onReject", List.of("retry", "deadLetter"), "retry");
    try {
      Formats.getByName(format).createEncoder(schema);
    } catch (FormatException e) {
      properties.addProblem("format", String.valueOf(e.getMessage()));
    }
    JsonNode sink = emitter.path("sink");
    List<String> names = sinkTypes.stream().map(SinkType::getName).toList();
    if (!sink.isObject()) {
      properties.addProblem("sink", "Expected an object with a type, one of " + names);
      return problems;
    }
    PropertyReader sinkProperties = new PropertyReader(sink, "sink.", problems);
    SinkType type = findSinkType(sinkProperties.readChoice("type", names, ""));
    if (type != null) {
      type.validateSink(sinkProperties, format, schema);
      sinkProperties.refuseUnreadProperties();
    } else if (!sink.has("type")) {
      sinkProperties.addProblem("type", "Required: one of " + names);
    }
    return problems;
  }

  @Override
  public List<Problem> validateSource(JsonNode ingestor, Schema schema) {
    List<Problem> problems = new ArrayList<>();
    PropertyReader properties = new PropertyReader(ingestor, "", problems);
    String format = properties.readChoice("format", Formats.getNames(), "json");
    PropertyReader source = properties.readObject("source");
    List<String> names = sourceTypes.stream().map(SourceType::getName).toList();
    SourceType type = findSourceType(source.readChoice("type", names, ""));
    if (type != null) {
      type.validateSource(source, schema);
      try {
        SourceWriter.createDecoder(source, format, schema);
      } catch (FormatException e) {
        source.addProblem("options", String.valueOf(e.getMessage()));
      }
      source.refuseUnreadProperties();
    } else if (!ingestor.path("source").has("type")) {
      source.addProblem("type", "Required: one of " + names);
    }
    return problems;
  }

  @Override
  public SourceConnection openSource(SourceConnection.Context source) {
    return getSourceType(source.ingestor().path("source")).openSource(source, context.secrets());
  }

  @Override
  public void finishSource(SourceConnection.FinalState state, Runnable onFinished) {
    SourceType type = getSourceType(state.source());
    SessionSource.finish(
        state,
        context.secrets(),
        session -> type.finishSource(state, session.getPassword()),
        onFinished);
  }

  @Override
  public String getSubscription(String nodeId, JsonNode source) {
    SourceType type = getSourceType(source);
    return type.getName() + ":" + type.getSubscription(nodeId, source);
  }

  @Override
  public List<Problem> checkSource(String nodeId, JsonNode source) {
    String password;
    try {
      password = AccessSettings.read(PropertyReader.of(source)).resolvePassword(context.secrets());
    } catch (IllegalArgumentException e) {
      return List.of(new Problem("source.password", String.valueOf(e.getMessage())));
    }
    SourceType type = getSourceType(source);
    return context.checker().runCheck(source, () -> type.checkSource(nodeId, source, password));
  }

  @Override
  public String getDestination(JsonNode sink) {
    return getSinkType(sink).getDestination(sink);
  }

  @Override
  public List<Problem> checkEmitter(JsonNode emitter, Schema schema) {
    JsonNode sink = emitter.path("sink");
    List<Problem> problems = new ArrayList<>(getSinkType(sink).checkSink(sink, schema, context));
    PropertyReader properties = new PropertyReader(sink, "sink.", new ArrayList<>());
    getSinkType(sink).validateSink(properties, emitter.path("format").asString("json"), schema);
    properties
        .getSecrets()
        .forEach((property, secret) -> {
          try {
            context.secrets().resolveSecret(secret);
          } catch (IllegalArgumentException e) {
            problems.add(new Problem(property, String.valueOf(e.getMessage())));
          }
        });
    return problems;
  }

  @Override
  public SinkConnection openSink(String nodeId, JsonNode sink) {
    return getSinkType(sink).openSink(nodeId, sink, context);
  }

  @Override
  public void close() {
    Transport.stopThreads(context.threads());
  }

  private SinkType getSinkType(JsonNode sink) {
    return Objects.requireNonNull(
        findSinkType(sink.path("type").asString("")), "Unknown sink.type");
  }

  private SourceType getSourceType(JsonNode source) {
    return Objects.requireNonNull(
        findSourceType(source.path("type").asString("")), "Unknown source.type");
  }

  private @Nullable SinkType findSinkType(String name) {
    return sinkTypes.stream().filter(type -> type.getName().equals(name)).findFirst().orElse(null);
  }

  private @Nullable SourceType findSourceType(String name) {
    return sourceTypes.stream()
        .filter(type -> type.getName().equals(name))
        .findFirst()
        .orElse(null);
  }
}
