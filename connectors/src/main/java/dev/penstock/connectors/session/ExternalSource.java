package dev.penstock.connectors.session;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.SecretResolver;
import dev.penstock.connectors.schemaregistry.SchemaCache;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An ingestor's parsed {@code source}. Thread-safe; see {@link Connectors} for the contracts. */
public interface ExternalSource {
  /** One value of {@code source.type}. */
  interface Type {
    /** Reads every property of {@code source} but {@code options}; it collects the problems. */
    ExternalSource read(PropertyReader source, String nodeId);
  }

  /** Adds the problems that depend on the ingestor's {@code schema} to {@code source}. */
  default void validateSchema(PropertyReader source, Schema schema) {}

  /**
   * Adds the problems that refuse an edit of the ingestor, although a stored one runs with them.
   */
  default void validateEdit(PropertyReader source, Schema schema, String keyField) {}

  /**
   * Returns the fields that identify a reading, or none if no reading is dropped as a repetition.
   */
  default List<String> identity() {
    return List.of();
  }

  /** Returns the field values that a message has because it came from {@code location}. */
  default Map<String, String> findLocationFields(String location, Schema schema) {
    return Map.of();
  }

  /** Returns the topic of a message's location, if {@link #createSchemaCache} needs it. */
  default String findTopic(String location) {
    return "";
  }

  String getSubscription();

  /** Checks this source against the external system. It may block until that answers. */
  List<Problem> checkAccess(SecretResolver secrets) throws Exception;

  SessionThread.Body createReader(SourceConnection.Context context, SecretResolver secrets);

  /** Returns null if the messages refer to no schema registry. */
  default @Nullable SchemaCache createSchemaCache(
      JsonNode ingestor, Schema schema, SecretResolver secrets) {
    return null;
  }

  /** Acknowledges what this source appended before its removal. It may be repeated. */
  void acknowledgeAppended(SourceConnection.FinalState state, SessionThread.Session session)
      throws Exception;
}
