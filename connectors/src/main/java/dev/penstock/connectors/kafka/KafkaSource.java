package dev.penstock.connectors.kafka;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.schemaregistry.IngestorPaths;
import dev.penstock.connectors.schemaregistry.RegistryClient;
import dev.penstock.connectors.schemaregistry.RegistrySettings;
import dev.penstock.connectors.schemaregistry.SchemaCache;
import dev.penstock.connectors.session.ExternalSource;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * {@code source: {type: kafka, brokers: [...], topics: [...]}}. It loads no class of the client.
 */
public record KafkaSource(
    KafkaSettings cluster,
    List<String> topics,
    String group,
    boolean startsAtEnd,
    @Nullable String keyField,
    @Nullable RegistrySettings registry)
    implements ExternalSource {
  public static KafkaSource read(PropertyReader source, String nodeId) {
    return new KafkaSource(
        KafkaSettings.read(source),
        source.readList("topics", KafkaSettings::checkTopic),
        source.readName("group", "penstock." + nodeId),
        source.readChoice("start", List.of("earliest", "latest"), "earliest").equals("latest"),
        source.readString("keyField"),
        RegistrySettings.read(source));
  }

  @Override
  public void validateSchema(PropertyReader source, Schema schema) {
    if (keyField != null && schema.indexOf(keyField) < 0) {
      source.addProblem("keyField", "'%s' is not a field of the schema".formatted(keyField));
    }
  }

  @Override
  public @Nullable SchemaCache createSchemaCache(
      JsonNode ingestor, Schema schema, SecretResolver secrets) {
    return registry == null
        ? null
        : new SchemaCache(registry, secrets, IngestorPaths.of(ingestor, schema));
  }

  /** A location is {@code TOPIC/PARTITION@OFFSET}, and the name of a topic has no slash. */
  @Override
  public String findTopic(String location) {
    return location.split("/", 2)[0];
  }

  @Override
  public String getSubscription() {
    return group;
  }

  @Override
  public List<Problem> checkAccess(SecretResolver secrets) throws Exception {
    List<Problem> problems =
        TopicChecks.checkSource(this, cluster.access().resolveCredentials(secrets));
    return problems.isEmpty() && registry != null
        ? RegistryClient.checkAccess(registry, secrets)
        : problems;
  }

  @Override
  public SessionThread.Body createReader(SourceConnection.Context context, SecretResolver secrets) {
    return new KafkaReader(
        this, context, createSchemaCache(context.ingestor(), context.schema(), secrets));
  }

  @Override
  public void acknowledgeAppended(SourceConnection.FinalState state, SessionThread.Session session)
      throws Exception {
    FinalOffsets.commitEverywhere(this, state, session);
  }
}
