package dev.penstock.connectors;

import dev.penstock.core.Problem;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One value of {@code source.type}. Thread-safe; see {@link Connectors} for the contracts. */
public interface SourceType {
  String getName();

  /** Reads every property of {@code source} but {@code options}; it collects the problems. */
  void validateSource(PropertyReader source, Schema schema);

  String getSubscription(String nodeId, JsonNode source);

  /** Checks a valid {@code source} against the external system. It may block until it answers. */
  List<Problem> checkSource(String nodeId, JsonNode source, String password) throws Exception;

  /** Acknowledges what a removed source has appended. It may block, and may be repeated. */
  void finishSource(SourceConnection.FinalState state, String password) throws Exception;

  SourceConnection openSource(SourceConnection.Context context, SecretResolver secrets);
}
