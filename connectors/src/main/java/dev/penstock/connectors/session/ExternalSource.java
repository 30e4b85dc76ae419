package dev.penstock.connectors.session;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.Problem;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SourceConnection;
import dev.penstock.core.data.Schema;
import java.util.List;

/** An ingestor's parsed {@code source}. Thread-safe; see {@link Connectors} for the contracts. */
public interface ExternalSource {
  /** One value of {@code source.type}. */
  interface Type {
    /** Reads every property of {@code source} but {@code options}; it collects the problems. */
    ExternalSource read(PropertyReader source, String nodeId);
  }

  /** Adds the problems that depend on the ingestor's {@code schema} to {@code source}. */
  default void validateSchema(PropertyReader source, Schema schema) {}

  String getSubscription();

  /** Checks this source against the external system. It may block until that answers. */
  List<Problem> checkAccess(String password) throws Exception;

  SessionThread.Body createReader(SourceConnection.Context context);

  /** Acknowledges what this source appended before its removal. It may be repeated. */
  void acknowledgeAppended(SourceConnection.FinalState state, SessionThread.Session session)
      throws Exception;
}
