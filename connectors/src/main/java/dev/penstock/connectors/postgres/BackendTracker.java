package dev.penstock.connectors.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.UUID;

/**
 * Ends the backend of the sink's previous connection. A waiting backend does not notice a closed
 * socket, so each retry would use up one of max_connections. Used by one session at a time.
 */
final class BackendTracker {
  /**
   * Terminates the other backends that hold the sink's advisory lock, and takes that lock. A pooler
   * releases it before it gives a backend to another client, whereas the process id stays.
   */
  private static final String QUERY =
      """
      SELECT pg_catalog.pg_advisory_lock_shared(?), (
        SELECT pg_catalog.count(pg_catalog.pg_terminate_backend(pid))
        FROM pg_catalog.pg_locks JOIN pg_catalog.pg_stat_activity USING (pid)
        WHERE locktype = 'advisory' AND (classid::bigint << 32 | objid::bigint) = ?
          AND usename = session_user AND pid <> pg_catalog.pg_backend_pid())
      """;

  private static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";

  private final long lockKey = UUID.randomUUID().getMostSignificantBits() >>> 1;
  private boolean canReadActivity;

  void replaceBackend(Connection connection) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setLong(1, lockKey);
      query.setLong(2, lockKey);
      query.execute();
      canReadActivity = true;
    } catch (SQLException e) {
      // Writing does not need access to pg_stat_activity.
      if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      canReadActivity = false;
    }
  }

  boolean canReadActivity() {
    return canReadActivity;
  }
}
