package dev.penstock.connectors.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Compares the open connections with the limits of the role, the database and the server. */
final class ConnectionLimits {
  private static final String QUERY =
      """
      SELECT r.rolconnlimit BETWEEN 0 AND count(*) FILTER (WHERE a.usesysid = r.oid)
        OR d.datconnlimit BETWEEN 0 AND count(*) FILTER (WHERE a.datid = d.oid)
        OR count(a.datid) >= current_setting('max_connections')::int
          - current_setting('superuser_reserved_connections')::int
          - coalesce(current_setting('reserved_connections', true)::int, 0)
      FROM pg_catalog.pg_roles r, pg_catalog.pg_database d, pg_catalog.pg_stat_activity a
      WHERE r.rolname = session_user AND d.datname = current_database()
      GROUP BY r.rolconnlimit, d.datconnlimit
      """;

  private ConnectionLimits() {}

  /** Returns false if the query fails. The caller must close {@code connection} afterwards. */
  static boolean isReached(Connection connection) {
    try (Statement statement = connection.createStatement()) {
      ResultSet row = statement.executeQuery(QUERY);
      return row.next() && row.getBoolean(1);
    } catch (SQLException _) {
      return false;
    }
  }
}
