package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Tells an error that a record's values cause from one that any record would get. */
final class ErrorClassifier {
  /**
   * Data exceptions, constraint violations, oversized rows, and a trigger's failed lookups,
   * assertions and exceptions.
   */
  private static final String REJECTION_STATES = "2[0-3]...|44000|54000|P0...";

  /** What the input functions of types such as ltree, hstore and tsvector raise. */
  private static final String INPUT_SYNTAX_STATES = "42601|42622|XX000";

  private static final String EXHAUSTED_SEQUENCE_STATE = "2200H";

  /** Errors of the connection, the transaction, access, resources, locks and the server. */
  private static final String TRANSIENT_STATES =
      "(08|25|28|40|53|55|57|58|XX)...|42501|" + EXHAUSTED_SEQUENCE_STATE;

  private static final String DEFAULT_QUERY =
      """
      SELECT a.attname, pg_catalog.format('SELECT (%s)::%s', pg_catalog.pg_get_expr(d.adbin, d.adrelid),
        pg_catalog.format_type(a.atttypid, a.atttypmod))
      FROM pg_catalog.pg_attrdef d
        JOIN pg_catalog.pg_attribute a ON a.attrelid = d.adrelid AND a.attnum = d.adnum
      WHERE d.adrelid = pg_catalog.to_regclass(?) AND a.attgenerated = ''
      """;

  /** The columns of the constraint, index or NOT NULL column that an error names. */
  private static final String CONSTRAINT_QUERY =
      """
      SELECT a.attname, a.attgenerated <> ''
      FROM (SELECT ?::name, ?::name, ?::name, ?::name) AS e (schema, relation, attname, conname)
        JOIN pg_catalog.pg_namespace n ON n.nspname = e.schema
        JOIN pg_catalog.pg_class r ON r.relnamespace = n.oid AND r.relname = e.relation
        JOIN pg_catalog.pg_attribute a ON a.attrelid = r.oid
      WHERE a.attname = e.attname
        OR EXISTS (SELECT FROM pg_catalog.pg_constraint c
          WHERE c.conrelid = r.oid AND c.conname = e.conname AND a.attnum = ANY (c.conkey))
        OR EXISTS (SELECT FROM pg_catalog.pg_index i JOIN pg_catalog.pg_class c ON c.oid = i.indexrelid
          WHERE i.indrelid = r.oid AND c.relname = e.conname AND i.indexprs IS NULL
            AND a.attnum = ANY (i.indkey::int2[]))
      """;

  private ErrorClassifier() {}

  /** Returns whether {@code error} is of a kind that a record can cause. */
  static boolean isDataError(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return (state.matches(REJECTION_STATES) && !state.equals(EXHAUSTED_SEQUENCE_STATE))
        || (state.matches(INPUT_SYNTAX_STATES) && isRaisedForCopiedRow(error))
        || (isRaisedByFunction(error) && !state.matches(TRANSIENT_STATES));
  }

  /** PL/pgSQL's RAISE can have any code. */
  private static boolean isRaisedByFunction(SQLException error) {
    ServerErrorMessage details = findDetails(error);
    return details != null && "exec_stmt_raise".equals(details.getRoutine());
  }

  private static boolean isRaisedForCopiedRow(SQLException error) {
    ServerErrorMessage details = findDetails(error);
    return details != null && String.valueOf(details.getWhere()).startsWith("COPY ");
  }

  private static @Nullable ServerErrorMessage findDetails(SQLException error) {
    return error instanceof PSQLException server ? server.getServerErrorMessage() : null;
  }

  /**
   * Returns whether a data error comes from columns that no field of {@code written} fills. The
   * caller rolls back afterwards.
   *
   * @throws SQLException also if the default of such a column fails
   */
  static boolean isTableWide(
      Connection connection, TargetTable table, Schema written, SQLException error)
      throws SQLException {
    if (String.valueOf(error.getSQLState()).startsWith("22")) {
      evaluateDefaults(connection, table, written);
      return false;
    }
    ServerErrorMessage details = findDetails(error);
    // A trigger may fill any column from the record.
    if (details == null || table.hasTriggers()) {
      return false;
    }
    try (PreparedStatement query = connection.prepareStatement(CONSTRAINT_QUERY)) {
      query.setString(1, details.getSchema());
      query.setString(2, details.getTable());
      query.setString(3, details.getColumn());
      query.setString(4, details.getConstraint());
      boolean hasColumn = false;
      for (ResultSet row = query.executeQuery(); row.next(); ) {
        if (written.indexOf(row.getString(1)) >= 0 || row.getBoolean(2)) {
          return false;
        }
        hasColumn = true;
      }
      return hasColumn;
    }
  }

  private static void evaluateDefaults(Connection connection, TargetTable table, Schema written)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(DEFAULT_QUERY);
        Statement probe = connection.createStatement()) {
      query.setString(1, table.name());
      probe.setEscapeProcessing(false);
      for (ResultSet row = query.executeQuery(); row.next(); ) {
        if (written.indexOf(row.getString(1)) < 0) {
          probe.execute(row.getString(2));
        }
      }
    }
  }
}
