package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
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

  /**
   * These raise the code of an oversized row at a limit of the server or the table: the wraparound
   * of transaction or multixact ids, a relation's maximum size, and a full NOTIFY queue.
   */
  private static final List<String> SERVER_LIMIT_ROUTINES =
      List.of(
          "GetNewTransactionId",
          "GetNewMultiXactId",
          "mdextend",
          "mdzeroextend",
          "ExtendBufferedRelShared",
          "ExtendBufferedRelLocal",
          "PreCommit_Notify");

  /** What the input functions of types such as ltree, hstore and tsvector raise. */
  private static final String INPUT_SYNTAX_STATES = "42601|42622|XX000";

  private static final String EXHAUSTED_SEQUENCE_STATE = "2200H";

  /** Errors of the connection, the transaction, authentication, resources, locks and the server. */
  private static final String TRANSIENT_STATES =
      "(08|25|28|40|53|55|57|58|XX)...|" + EXHAUSTED_SEQUENCE_STATE;

  /** PL/pgSQL's RAISE, which can have any code. */
  private static final String RAISE_ROUTINE = "exec_stmt_raise";

  /** Checks row-level security. Its code is also that of a missing privilege. */
  private static final String POLICY_ROUTINE = "ExecWithCheckOptions";

  /** Finds no partition for a row. Its code is also that of a violated CHECK. */
  private static final String PARTITION_ROUTINE = "ExecFindPartition";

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

  /** Has a row if the named CHECK reads no column. */
  private static final String CONSTANT_CHECK_QUERY =
      """
      SELECT FROM pg_catalog.pg_constraint c JOIN pg_catalog.pg_class r ON r.oid = c.conrelid
        JOIN pg_catalog.pg_namespace n ON n.oid = r.relnamespace
      WHERE n.nspname = ? AND r.relname = ? AND c.conname = ? AND c.contype = 'c' AND c.conkey IS NULL
      """;

  /**
   * The columns that the violated row-level security policies read, with null for the whole row. An
   * error names a restrictive policy, and otherwise is of all the user's permissive ones.
   */
  private static final String POLICY_QUERY =
      """
      WITH policy AS (SELECT p.*, NOT polpermissive AND pg_catalog.strpos(?, '"' || polname || '"') > 0 AS is_named
        FROM pg_catalog.pg_policy p WHERE polrelid = pg_catalog.to_regclass(?) AND polcmd <> 'd'
          AND EXISTS (SELECT FROM pg_catalog.unnest(polroles) r
            WHERE CASE r WHEN 0 THEN true ELSE pg_catalog.pg_has_role(r, 'USAGE') END))
      SELECT a.attname, a.attgenerated <> '' FROM policy p
        JOIN pg_catalog.pg_depend d ON d.classid = 'pg_catalog.pg_policy'::regclass AND d.objid = p.oid
          AND d.refobjid = p.polrelid
        LEFT JOIN pg_catalog.pg_attribute a ON a.attrelid = p.polrelid AND a.attnum = d.refobjsubid
      WHERE (is_named OR (polpermissive AND NOT EXISTS (SELECT FROM policy WHERE is_named)))
        AND EXISTS (SELECT FROM policy WHERE polpermissive AND polcmd IN ('*', 'a'))
        AND EXISTS (SELECT FROM policy WHERE polpermissive AND polcmd IN ('*', 'r'))
        AND (a.attname IS NOT NULL OR pg_catalog.concat(polqual, polwithcheck) LIKE '%:varattno 0 %')
      """;

  /**
   * For a partitioned table: the first column of a range key, and the lower bound of each
   * partition, which is null for MINVALUE. It has no row if the table has no partition.
   */
  private static final String PARTITION_QUERY =
      """
      SELECT a.attname, pg_catalog.array_agg(pg_catalog.substring(
        pg_catalog.pg_get_expr(c.relpartbound, 0), '^FOR VALUES FROM [(]''([^'']+)'))
      FROM pg_catalog.pg_class r JOIN pg_catalog.pg_namespace n ON n.oid = r.relnamespace
        JOIN pg_catalog.pg_partitioned_table p ON p.partrelid = r.oid
        JOIN pg_catalog.pg_inherits i ON i.inhparent = r.oid
        JOIN pg_catalog.pg_class c ON c.oid = i.inhrelid
        LEFT JOIN pg_catalog.pg_attribute a
          ON a.attrelid = r.oid AND a.attnum = p.partattrs[0] AND p.partstrat = 'r'
      WHERE n.nspname = ? AND r.relname = ? GROUP BY a.attname
      """;

  private static final String EXPECTED_TIME_QUERY =
      """
      SELECT FROM pg_catalog.unnest(?::timestamptz[]) AS lower_bound
      WHERE ?::timestamptz BETWEEN COALESCE(lower_bound, '-infinity') AND pg_catalog.now() + interval '1 day'
      """;

  private ErrorClassifier() {}

  /** Returns whether the server is unreachable, is starting or stopping, or is a standby. */
  static boolean isServerUnavailable(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("08...|57P..|25006");
  }

  /** Returns whether {@code error} is of a kind that a record can cause. */
  static boolean isDataError(SQLException error) {
    if (SERVER_LIMIT_ROUTINES.stream().anyMatch(routine -> isRaisedBy(error, routine))) {
      return false;
    }
    String state = String.valueOf(error.getSQLState());
    return (state.matches(REJECTION_STATES) && !state.equals(EXHAUSTED_SEQUENCE_STATE))
        || (state.matches(INPUT_SYNTAX_STATES) && isRaisedForCopiedRow(error))
        || isRaisedBy(error, POLICY_ROUTINE)
        || (isRaisedBy(error, RAISE_ROUTINE) && !state.matches(TRANSIENT_STATES));
  }

  private static boolean isRaisedBy(SQLException error, String routine) {
    ServerErrorMessage details = findDetails(error);
    return details != null && routine.equals(details.getRoutine());
  }

  private static boolean isRaisedForCopiedRow(SQLException error) {
    ServerErrorMessage details = findDetails(error);
    return details != null && String.valueOf(details.getWhere()).startsWith("COPY ");
  }

  private static @Nullable ServerErrorMessage findDetails(SQLException error) {
    return error instanceof PSQLException server ? server.getServerErrorMessage() : null;
  }

  /**
   * Returns whether a data error of the single row of {@code record} comes from the table: from
   * columns that no field fills, or from a missing policy or partition. The caller rolls back
   * afterwards.
   *
   * @throws SQLException also if the default of such a column fails
   */
  static boolean isTableWide(
      Connection connection, TargetTable table, Batch record, SQLException error)
      throws SQLException {
    Schema written = table.listWrittenFields(record.schema());
    ServerErrorMessage details = findDetails(error);
    if (String.valueOf(error.getSQLState()).startsWith("22")
        || (details != null && details.getDatatype() != null)) {
      evaluateDefaults(connection, table, written);
      return false;
    }
    if (details == null) {
      return false;
    }
    if (isRaisedBy(error, PARTITION_ROUTINE)) {
      return isPartitionMissing(connection, table, record, details);
    }
    if (isRaisedBy(error, POLICY_ROUTINE)) {
      // An error with a context is of a statement in a trigger, on another table.
      return details.getWhere() == null && !isPolicyOnFields(connection, table, written, details);
    }
    try (ResultSet row =
        runQuery(
            connection,
            CONSTANT_CHECK_QUERY,
            details.getSchema(),
            details.getTable(),
            details.getConstraint())) {
      // A trigger may fill any column from the record.
      return row.next()
          || (!table.hasTriggers() && isConstraintOnOtherColumns(connection, written, details));
    }
  }

  private static boolean isConstraintOnOtherColumns(
      Connection connection, Schema written, ServerErrorMessage details) throws SQLException {
    try (ResultSet row =
        runQuery(
            connection,
            CONSTRAINT_QUERY,
            details.getSchema(),
            details.getTable(),
            details.getColumn(),
            details.getConstraint())) {
      boolean hasColumn = false;
      while (row.next()) {
        if (written.indexOf(row.getString(1)) >= 0 || row.getBoolean(2)) {
          return false;
        }
        hasColumn = true;
      }
      return hasColumn;
    }
  }

  private static boolean isPolicyOnFields(
      Connection connection, TargetTable table, Schema written, ServerErrorMessage details)
      throws SQLException {
    try (ResultSet row = runQuery(connection, POLICY_QUERY, details.getMessage(), table.name())) {
      while (row.next()) {
        String column = row.getString(1);
        if (column == null
            || written.indexOf(column) >= 0
            || row.getBoolean(2)
            || table.traits().hasBeforeInsertTrigger()) {
          return true;
        }
      }
      return false;
    }
  }

  /**
   * A table needs at least one partition, and one for every time from its oldest partition until
   * tomorrow. Any other value without a partition is the record's error.
   */
  private static boolean isPartitionMissing(
      Connection connection, TargetTable table, Batch record, ServerErrorMessage details)
      throws SQLException {
    try (ResultSet key =
        runQuery(connection, PARTITION_QUERY, details.getSchema(), details.getTable())) {
      if (!key.next()) {
        return true;
      }
      String name = Objects.requireNonNullElse(key.getString(1), "");
      TargetTable.TableColumn column = table.columns().get(name);
      int field = record.schema().indexOf(name);
      if (field < 0 || column == null || !column.baseType().matches("date|timestamp.*")) {
        return false;
      }
      Object value = record.getValue(0, field);
      String time =
          String.valueOf(value instanceof Long nanos ? Instant.EPOCH.plusNanos(nanos) : value);
      try (ResultSet row = runQuery(connection, EXPECTED_TIME_QUERY, key.getString(2), time)) {
        return row.next();
      }
    }
  }

  /** Closing the result also closes its statement. */
  private static ResultSet runQuery(
      Connection connection, String sql, @Nullable String... parameters) throws SQLException {
    PreparedStatement query = connection.prepareStatement(sql);
    query.closeOnCompletion();
    for (int index = 0; index < parameters.length; index++) {
      query.setString(index + 1, parameters[index]);
    }
    return query.executeQuery();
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
