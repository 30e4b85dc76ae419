package dev.penstock.engine.task;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.penstock.core.connector.Connectors;
import dev.penstock.core.connector.SinkConnection;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Holds the sink connections that changes open during their preparation, so that the handshakes
 * overlap the commit and delay no record. Used only on the event loop.
 */
final class PreparedSinks {
  private record Key(String nodeId, JsonNode sink) {}

  private final Connectors connectors;
  private final ListMultimap<Key, SinkConnection> connections = ArrayListMultimap.create();

  PreparedSinks(Connectors connectors) {
    this.connectors = connectors;
  }

  /** Opens a connection. The returned action closes it unless {@link #openSink} has taken it. */
  Runnable prepareSink(String nodeId, JsonNode sink) {
    Key key = new Key(nodeId, sink);
    SinkConnection connection = connectors.openSinkBeforeCommit(nodeId, sink);
    if (connection == null) {
      return () -> {};
    }
    connections.put(key, connection);
    return () -> {
      if (connections.remove(key, connection)) {
        connection.close();
      }
    };
  }

  /** Returns a prepared connection, or else a new one. The caller closes it. */
  SinkConnection openSink(String nodeId, JsonNode sink) {
    List<SinkConnection> prepared = connections.get(new Key(nodeId, sink));
    if (prepared.isEmpty()) {
      return connectors.openSink(nodeId, sink);
    }
    SinkConnection connection = prepared.removeFirst();
    connection.startSession();
    return connection;
  }
}
