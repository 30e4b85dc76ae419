package dev.penstock.connectors.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Ends the backend of the sink's previous connection. A waiting backend does not notice a closed
 * socket, so each retry would use up one of max_connections. Used by one session at a time.
 */
final class BackendTracker {
  /** Returns this backend's identity, and terminates the backend whose identity is given. */
  private static final String QUERY =
      """
      WITH backends AS (
        SELECT pid, application_name, pid || ' ' || extract(epoch FROM backend_start) AS identity
        FROM pg_catalog.pg_stat_activity)
      SELECT identity, (SELECT pg_catalog.pg_terminate_backend(pid) FROM backends
        WHERE identity = ? AND application_name = 'penstock' AND pid <> pg_catalog.pg_backend_pid())
      FROM backends WHERE pid = pg_catalog.pg_backend_pid()
      """;

  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";

  private String currentIdentity = "";

  void replaceBackend(Connection connection) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setString(1, currentIdentity);
      ResultSet row = query.executeQuery();
      currentIdentity = row.next() ? String.valueOf(row.getString(1)) : "";
    } catch (SQLException e) {
      // Writing does not need access to pg_stat_activity.
      if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      currentIdentity = "";
    }
  }

  boolean canReadActivity() {
    return !currentIdentity.isEmpty();
  }
}
