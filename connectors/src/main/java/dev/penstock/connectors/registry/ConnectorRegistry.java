package dev.penstock.connectors.registry;

import dev.penstock.client.protocol.Transport;
import dev.penstock.connectors.ExternalChecker;
import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SinkType;
import dev.penstock.connectors.budget.ConnectorBudget;
import dev.penstock.connectors.http.HttpSinkType;
import dev.penstock.connectors.kafka.KafkaSinkType;
import dev.penstock.connectors.kafka.KafkaSource;
import dev.penstock.connectors.mqtt.MqttSinkType;
import dev.penstock.connectors.mqtt.MqttSource;
import dev.penstock.connectors.nativesink.NativeSinkType;
import dev.penstock.connectors.parquet.ParquetEncoder;
import dev.penstock.connectors.postgres.PostgresSinkType;
import dev.penstock.connectors.s3.S3SinkType;
import dev.penstock.connectors.schemaregistry.RegistrySettings;
import dev.penstock.connectors.session.ExternalSource;
import dev.penstock.connectors.session.FramedDecoder;
import dev.penstock.connectors.session.MessageDecoders;
import dev.penstock.connectors.session.RepetitionFilter;
import dev.penstock.connectors.session.SessionSource;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.MessageDecoder;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.FormatException;
import dev.penstock.core.format.Formats;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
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
          new PostgresSinkType(),
          new S3SinkType());
  private final Map<String, ExternalSource.Type> sourceTypes =
      new TreeMap<>(Map.of("kafka", KafkaSource::read, "mqtt", MqttSource::read));

  private final SinkType.Context context;
  private final SinkPool sinkPool = new SinkPool();

  public ConnectorRegistry(SecretResolver secrets) {
    this(secrets, ConnectorBudget.createForProcess());
  }

  public ConnectorRegistry(SecretResolver secrets, ConnectorBudget budget) {
    this(secrets, budget, Transport.createThreads("penstock-emitter", 1));
  }

  /** The HTTP and native sinks run on {@code threads}, which {@link #close} stops. */
  public ConnectorRegistry(SecretResolver secrets, ConnectorBudget budget, EventLoopGroup threads) {
    context = new SinkType.Context(threads, secrets, new ExternalChecker(), budget);
  }

  @Override
  public List<Problem> validateEmitter(JsonNode emitter, Schema schema) {
    List<Problem> problems = new ArrayList<>();
    PropertyReader properties = new PropertyReader(emitter, "", problems);
    String format =
        properties.readChoice(
            "format",
            Stream.concat(Formats.getNames().stream(), Stream.of(ParquetEncoder.FORMAT_NAME))
                .toList(),
            "json");
    properties.readChoice("onReject", List.of("retry", "deadLetter"), "retry");
    try {
      if (!format.equals(ParquetEncoder.FORMAT_NAME)) {
        Formats.getByName(format).createEncoder(schema);
      } else if (!emitter.path("sink").path("type").asString("").equals("s3")) {
        properties.addProblem("format", "The format parquet needs a sink of the type s3");
      }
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
    String format = readSourceFormat(properties);
    PropertyReader source = properties.readObject("source");
    List<String> names = List.copyOf(sourceTypes.keySet());
    ExternalSource.Type type = sourceTypes.get(source.readChoice("type", names, ""));
    if (type != null) {
      type.read(source, "").validateSchema(source, schema);
      try {
        source.readObject("options");
        var _ = new MessageDecoders(ingestor, format, schema);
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
  public List<Problem> validateEdit(JsonNode definition, Schema schema) {
    List<Problem> problems = new ArrayList<>();
    PropertyReader properties = new PropertyReader(definition, "", problems);
    if (definition.has("sink")) {
      getSinkType(definition.path("sink")).validateEdit(properties.readObject("sink"));
    } else if (definition.has("source")) {
      readSource("", definition.path("source"))
          .validateEdit(
              properties.readObject("source"), schema, definition.path("key").asString(""));
    }
    return problems;
  }

  @Override
  public MessageDecoder createMessageDecoder(JsonNode ingestor, Schema schema) {
    JsonNode source = ingestor.path("source");
    MessageDecoders decoders =
        new MessageDecoders(ingestor, ingestor.path("format").asString("json"), schema);
    ExternalSource parsed = readSource("", source);
    RepetitionFilter repetitions = new RepetitionFilter(schema, parsed.identity(), decoders);
    FramedDecoder decoder =
        new FramedDecoder(decoders, parsed.createSchemaCache(ingestor, schema, context.secrets()));
    return (location, key, payload) ->
        repetitions.selectNewRows(
            decoder.decodeMessage(
                decoder.prepareDeadLetter(parsed.findTopic(location), payload, key),
                parsed.findLocationFields(location, schema)));
  }

  @Override
  public SourceConnection openSource(SourceConnection.Context source) {
    return SessionSource.open(
        readSource(source.nodeId(), source.ingestor().path("source")), source, context);
  }

  @Override
  public SourceConnection finishSource(SourceConnection.FinalState state, Runnable onFinished) {
    return SessionSource.finish(
        readSource(state.nodeId(), state.getSource()), state, context, onFinished);
  }

  @Override
  public String getSubscription(String nodeId, JsonNode source) {
    return source.path("type").asString() + ":" + readSource(nodeId, source).getSubscription();
  }

  @Override
  public Executor getCheckExecutor() {
    return Thread::startVirtualThread;
  }

  @Override
  public List<Problem> checkSource(String nodeId, JsonNode source) {
    PropertyReader properties = new PropertyReader(source, "source.", new ArrayList<>());
    ExternalSource parsed = getSourceType(source).read(properties, nodeId);
    List<Problem> problems = properties.checkSecrets(context.secrets());
    if (!problems.isEmpty()) {
      return problems;
    }

    return context.checker().runCheck(source, () -> parsed.checkAccess(context.secrets()));
  }

  @Override
  public String getDestination(JsonNode sink) {
    return getSinkType(sink).getDestination(sink);
  }

  @Override
  public Duration getRollAfter(JsonNode sink) {
    return getSinkType(sink).getRollAfter(sink);
  }

  @Override
  public List<Problem> checkEmitter(JsonNode emitter, Schema schema) {
    JsonNode sink = emitter.path("sink");
    List<Problem> problems = new ArrayList<>(getSinkType(sink).checkSink(sink, schema, context));
    PropertyReader properties = new PropertyReader(sink, "sink.", new ArrayList<>());
    getSinkType(sink).validateSink(properties, emitter.path("format").asString("json"), schema);
    problems.addAll(properties.checkSecrets(context.secrets()));
    return problems;
  }

  @Override
  public SinkConnection openSink(String nodeId, JsonNode sink) {
    return openPooledSink(sinkPool, nodeId, sink, true);
  }

  @Override
  public SinkConnection openExclusiveSink(String nodeId, JsonNode sink) {
    return openPooledSink(new SinkPool(), nodeId, sink, true);
  }

  @Override
  public @Nullable SinkConnection openSinkBeforeCommit(String nodeId, JsonNode sink) {
    SinkType type = getSinkType(sink);
    return type instanceof NativeSinkType || type instanceof HttpSinkType
        ? openPooledSink(sinkPool, nodeId, sink, false)
        : null;
  }

  private SinkConnection openPooledSink(
      SinkPool pool, String nodeId, JsonNode sink, boolean isCommitted) {
    return pool.openConnection(
        nodeId,
        getDestination(sink),
        sink,
        getSinkType(sink).getMaxStreamCount(),
        isCommitted,
        () -> getSinkType(sink).openSink(nodeId, sink, context));
  }

  @Override
  public void close() {
    Transport.stopThreads(context.threads());
  }

  private static String readSourceFormat(PropertyReader ingestor) {
    if (ingestor.readValue("source").has("schemaRegistry")) {
      if (ingestor.readValue("format").isMissingNode()) {
        ingestor.addProblem(
            "format", "Required with schemaRegistry: one of " + RegistrySettings.FORMATS);
      }
      return ingestor.readChoice("format", RegistrySettings.FORMATS, "json");
    }
    if (ingestor.readValue("format").asString("").equals("protobuf")) {
      ingestor.addProblem("format", "The format protobuf needs a Kafka source with schemaRegistry");
      return "json";
    }
    return ingestor.readChoice("format", Formats.getNames(), "json");
  }

  private SinkType getSinkType(JsonNode sink) {
    return Objects.requireNonNull(
        findSinkType(sink.path("type").asString("")), "Unknown sink.type");
  }

  private ExternalSource readSource(String nodeId, JsonNode source) {
    return getSourceType(source).read(PropertyReader.of(source), nodeId);
  }

  private ExternalSource.Type getSourceType(JsonNode source) {
    return Objects.requireNonNull(
        sourceTypes.get(source.path("type").asString("")), "Unknown source.type");
  }

  private @Nullable SinkType findSinkType(String name) {
    return sinkTypes.stream().filter(type -> type.getName().equals(name)).findFirst().orElse(null);
  }
}
