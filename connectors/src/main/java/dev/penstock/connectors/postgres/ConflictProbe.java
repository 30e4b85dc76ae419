package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;

/**
 * Compares stored rows with what an INSERT of the staged records would store, after the table's
 * INSERT triggers. Only the condition of ON CONFLICT sees those values, so it records its matches
 * through a temporary function, and updates nothing. A savepoint undoes all effects.
 */
final class ConflictProbe {
  private static final String SETUP =
      """
      CREATE TEMPORARY TABLE penstock_differing (_id text);
      CREATE FUNCTION pg_temp.penstock_record_id(text) RETURNS boolean LANGUAGE sql
        AS 'INSERT INTO pg_temp.penstock_differing VALUES ($1) RETURNING false';
      """;

  private ConflictProbe() {}

  /**
   * Returns the ids of the staged records whose row has other values. The user needs SELECT and
   * UPDATE on the written columns.
   *
   * @param filter a WHERE clause for the staged rows {@code s}, or empty
   * @param condition selects among the pairs of a record {@code excluded} and its row {@code t}
   */
  static List<String> findDifferingIds(
      Connection connection, TargetTable table, Schema schema, String filter, String condition)
      throws SQLException {
    Schema written = table.listWrittenFields(schema);
    List<String> names = schema.fields().stream().map(Field::name).toList();
    String action =
        "UPDATE SET %s WHERE CASE WHEN (%s) AND (%s) THEN pg_temp.penstock_record_id(excluded._id) ELSE false END"
            .formatted(
                TargetTable.joinColumns(table.listUpdatedNames(written), "? = excluded.?", ", "),
                condition,
                TargetTable.joinColumns(
                    names, "t.?::text IS DISTINCT FROM excluded.?::text", " OR "));
    Savepoint start = connection.setSavepoint();
    try {
      PostgresWriter.executeSql(connection, SETUP + table.formatInsert(written, filter, action));
      return RowCorrection.queryIds(connection, "SELECT _id FROM pg_temp.penstock_differing");
    } finally {
      connection.rollback(start);
    }
  }
}
