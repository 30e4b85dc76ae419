package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How to apply the staged corrections, and the rows that may remain wrong.
 *
 * @param sql inserts the missing rows, and updates those that the user may update
 * @param errorsById why each such row may differ from its correction afterwards
 * @param certainError the error of a row that is known to differ, or null
 * @param checks one for each update in {@code sql}
 */
record RowCorrection(
    String sql,
    Map<String, String> errorsById,
    @Nullable String certainError,
    List<UpdateCheck> checks) {
  /**
   * Whether this transaction has written to a table other than the given one and its descendants.
   */
  private static final String OTHER_WRITES_QUERY =
      TableTraits.TREE_CLAUSE
          + """
          SELECT FROM pg_catalog.pg_locks l JOIN pg_catalog.pg_class c ON c.oid = l.relation
          WHERE l.pid = pg_catalog.pg_backend_pid() AND l.mode = 'RowExclusiveLock'
            AND c.relkind IN ('r', 'f') AND c.relpersistence <> 't' AND c.oid NOT IN (SELECT id FROM tree)
          """;

  /**
   * Applies the staged corrections. One that a trigger redirects to another table is undone and
   * gets an error, because it could be a second row there.
   */
  static RowCorrection applyCorrections(
      Connection connection, PropertyReader sink, TargetTable table, Schema schema)
      throws SQLException {
    RowCorrection correction = planStatements(connection, sink, table, schema);
    Savepoint start = connection.setSavepoint();
    PostgresWriter.executeSql(connection, correction.sql);
    List<String> redirectedIds =
        table.hasTriggers() ? findRedirectedIds(connection, table) : List.of();
    if (!redirectedIds.isEmpty()) {
      connection.rollback(start);
      TargetTable.deleteStagedRows(connection, redirectedIds);
      PostgresWriter.executeSql(connection, correction.sql);
      String error =
          "A trigger of table %s redirects this row, so it cannot be replaced; set sink.table to the table that stores it"
              .formatted(table.name());
      redirectedIds.forEach(id -> correction.errorsById.put(id, error));
    }
    for (UpdateCheck check : correction.checks) {
      check
          .findSkippedIds(connection, table)
          .forEach(id -> correction.errorsById.putIfAbsent(id, formatSkipError(table)));
    }
    return correction;
  }

  static String formatSkipError(TargetTable table) {
    return "A row-level security policy or a trigger of table %s may have kept the row's former values; allow the user's UPDATE, or delete the row"
        .formatted(table.name());
  }

  private static List<String> findRedirectedIds(Connection connection, TargetTable table)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(OTHER_WRITES_QUERY)) {
      query.setString(1, table.name());
      return query.executeQuery().next()
          ? queryIds(connection, "LEFT JOIN", table, "t._id IS NULL")
          : List.of();
    }
  }

  /** Compares the staged records with the table's rows. */
  private static RowCorrection planStatements(
      Connection connection, PropertyReader sink, TargetTable table, Schema schema)
      throws SQLException {
    String difference = table.formatDifference(schema);
    String replacement = table.formatUpsertStatement(schema);
    String differenceError =
        "Table %s has this _id with other values; grant the user UPDATE, or delete the row"
            .formatted(table.name());
    Map<String, String> errorsById = new HashMap<>();
    String candidateCondition = Objects.requireNonNullElse(difference, "true");
    List<String> differingIds = queryIds(connection, "JOIN", table, candidateCondition);
    List<UpdateCheck> checks = new ArrayList<>();
    if (replacement != null) {
      checks.add(
          new UpdateCheck(
              differingIds,
              candidateCondition,
              difference != null,
              table.formatUpdateStatement(schema, List.of()),
              difference == null || table.traits().hasChildren() ? null : schema));
    } else {
      String error =
          difference != null && !table.hasTriggers()
              ? differenceError
              : "Table %s has this _id, and the row was not replaced. It may be right already, but %s; grant the user SELECT and UPDATE, or delete the row"
                  .formatted(
                      table.name(),
                      difference == null
                          ? "the user may not read it"
                          : "only if a trigger has made its values differ");
      differingIds.forEach(id -> errorsById.put(id, error));
    }
    Map<String, Set<ResetColumn>> resetsById = new HashMap<>();
    for (ResetColumn column :
        ResetColumn.listColumns(PostgresSettings.read(sink).resetColumns(), table, schema)) {
      List<String> staleIds = queryIds(connection, "JOIN", table, column.staleCondition());
      if (!column.isUpdatable()) {
        String error =
            column.isCertain()
                ? differenceError
                : "Column %s of table %s is in resetColumns and may differ from its default; grant the user UPDATE, or delete the row"
                    .formatted(column.quotedName(), table.name());
        staleIds.forEach(id -> errorsById.putIfAbsent(id, error));
      } else {
        staleIds.forEach(id -> resetsById.computeIfAbsent(id, _ -> new HashSet<>()).add(column));
        checks.add(
            new UpdateCheck(
                staleIds,
                column.staleCondition(),
                column.isCertain(),
                table.formatUpdateStatement(null, List.of(column)),
                null));
      }
    }
    var undecidedNames = sink.readValue(SinkConnection.FORMER_FIELDS_PROPERTY).propertyNames();
    for (ResetColumn column : ResetColumn.listColumns(List.copyOf(undecidedNames), table, schema)) {
      String error =
          "Column %s of table %s may keep the value of a removed field; list it in the sink's resetColumns or keepColumns"
              .formatted(column.quotedName(), table.name());
      queryIds(connection, "JOIN", table, column.staleCondition())
          .forEach(id -> errorsById.putIfAbsent(id, error));
    }
    // A CHECK may span the columns, so one statement changes all of a row. A trigger on INSERT may
    // change the fields, so it must see them first.
    boolean setsFields = replacement != null && !table.hasTriggers();
    List<String> statements =
        resetsById.values().stream()
            .distinct()
            .sorted(Comparator.comparingInt(resets -> -resets.size()))
            .map(resets ->
                table.formatUpdateStatement(setsFields ? schema : null, List.copyOf(resets)))
            .collect(Collectors.toCollection(ArrayList::new));
    // Some tables refuse any UPDATE statement, even one that matches no row.
    statements.add(
        setsFields ? statements.size() : 0,
        replacement == null || differingIds.isEmpty()
            ? table.formatMissingRowInsert(schema)
            : replacement);
    return new RowCorrection(
        String.join("; ", statements),
        errorsById,
        errorsById.containsValue(differenceError) && !table.hasTriggers() ? differenceError : null,
        checks);
  }

  /** Returns the id of each staged record {@code s} whose row {@code t} meets {@code condition}. */
  static List<String> queryIds(
      Connection connection, String joinType, TargetTable table, String condition)
      throws SQLException {
    return queryIds(
        connection,
        "SELECT s._id FROM %s s %s %s t ON t._id = s._id WHERE %s"
            .formatted(TargetTable.STAGING_TABLE, joinType, table.name(), condition));
  }

  static List<String> queryIds(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet row = statement.executeQuery(query);
      List<String> ids = new ArrayList<>();
      while (row.next()) {
        ids.add(row.getString(1));
      }
      return ids;
    }
  }
}
