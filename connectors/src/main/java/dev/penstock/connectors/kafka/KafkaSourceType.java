package dev.penstock.connectors.kafka;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SourceType;
import dev.penstock.connectors.session.SessionSource;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * {@code source: {type: kafka, brokers: [...], topics: [...]}}. It loads no class of the client.
 */
public final class KafkaSourceType implements SourceType {
  record Settings(KafkaSettings cluster, List<String> topics, String group, boolean startsAtEnd) {
    static Settings read(PropertyReader source, String nodeId) {
      return new Settings(
          KafkaSettings.read(source),
          source.readList("topics", KafkaSettings::checkTopic),
          source.readName("group", "penstock." + nodeId),
          source.readChoice("start", List.of("earliest", "latest"), "earliest").equals("latest"));
    }
  }

  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public void validateSource(PropertyReader source, Schema schema) {
    Settings.read(source, "");
  }

  @Override
  public String getSubscription(String nodeId, JsonNode source) {
    return Settings.read(PropertyReader.of(source), nodeId).group();
  }

  @Override
  public List<Problem> checkSource(String nodeId, JsonNode source, String password)
      throws Exception {
    return TopicChecks.checkSource(Settings.read(PropertyReader.of(source), nodeId), password);
  }

  @Override
  public void finishSource(SourceConnection.FinalState state, String password) throws Exception {
    KafkaReader.commitFinalOffsets(
        Settings.read(PropertyReader.of(state.source()), state.nodeId()), state, password);
  }

  @Override
  public SourceConnection openSource(SourceConnection.Context context, SecretResolver secrets) {
    return SessionSource.open(context, secrets, () -> KafkaReader.create(context));
  }
}
