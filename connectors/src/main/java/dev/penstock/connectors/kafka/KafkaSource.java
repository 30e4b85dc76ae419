package dev.penstock.connectors.kafka;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.session.AccessSettings.Credentials;
import dev.penstock.connectors.session.ExternalSource;
import dev.penstock.connectors.session.SessionThread;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import java.util.List;

/**
 * {@code source: {type: kafka, brokers: [...], topics: [...]}}. It loads no class of the client.
 */
public record KafkaSource(
    KafkaSettings cluster, List<String> topics, String group, boolean startsAtEnd)
    implements ExternalSource {
  public static KafkaSource read(PropertyReader source, String nodeId) {
    return new KafkaSource(
        KafkaSettings.read(source),
        source.readList("topics", KafkaSettings::checkTopic),
        source.readName("group", "penstock." + nodeId),
        source.readChoice("start", List.of("earliest", "latest"), "earliest").equals("latest"));
  }

  @Override
  public String getSubscription() {
    return group;
  }

  @Override
  public List<Problem> checkAccess(Credentials credentials) throws Exception {
    return TopicChecks.checkSource(this, credentials);
  }

  @Override
  public SessionThread.Body createReader(SourceConnection.Context context) {
    return new KafkaReader(this, context);
  }

  @Override
  public void acknowledgeAppended(SourceConnection.FinalState state, SessionThread.Session session)
      throws Exception {
    FinalOffsets.commitEverywhere(this, state.positions(), session);
  }
}
