package dev.penstock.connectors.mqtt;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.SourceType;
import dev.penstock.connectors.session.SessionSource;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** {@code source: {type: mqtt, address: host:port, topics: [...], identity: [...]}}. */
public final class MqttSourceType implements SourceType {
  record Settings(
      MqttSettings broker, List<String> topics, List<String> identity, String clientId) {
    static Settings read(PropertyReader source, String nodeId) {
      return new Settings(
          MqttSettings.read(source),
          source.readList("topics", MqttSettings::checkFilter),
          source.readList("identity", Function.identity()),
          source.readName("clientId", "penstock." + nodeId));
    }
  }

  @Override
  public String getName() {
    return "mqtt";
  }

  @Override
  public void validateSource(PropertyReader source, Schema schema) {
    for (String name : Settings.read(source, "").identity()) {
      int index = schema.indexOf(name);
      if (index < 0 || schema.getField(index).optional()) {
        source.addProblem("identity", "'%s' is not a required field of the schema".formatted(name));
      }
    }
  }

  @Override
  public String getSubscription(String nodeId, JsonNode source) {
    return Settings.read(PropertyReader.of(source), nodeId).clientId();
  }

  @Override
  public List<Problem> checkSource(String nodeId, JsonNode source, String password)
      throws Exception {
    return MqttReader.checkAccess(Settings.read(PropertyReader.of(source), nodeId), password);
  }

  @Override
  public void finishSource(SourceConnection.FinalState state, String password) throws Exception {
    MqttReader.acknowledgeAppended(
        Settings.read(PropertyReader.of(state.source()), state.nodeId()), state, password);
  }

  @Override
  public SourceConnection openSource(SourceConnection.Context context, SecretResolver secrets) {
    return SessionSource.open(context, secrets, () -> MqttReader.create(context));
  }
}
