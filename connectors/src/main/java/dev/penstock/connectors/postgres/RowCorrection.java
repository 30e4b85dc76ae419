package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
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
 */
record RowCorrection(String sql, Map<String, String> errorsById, @Nullable String certainError) {
  /** Compares the staged records with the table's rows. */
  static RowCorrection planStatements(
      Connection connection, PropertyReader sink, TargetTable table, Schema schema)
      throws SQLException {
    String difference = table.formatDifference(schema);
    String replacement = table.formatUpsertStatement(schema);
    String differenceError =
        "Table %s has this _id with other values; grant the user UPDATE, or delete the row"
            .formatted(table.name());
    Map<String, String> errorsById = new HashMap<>();
    String candidateCondition = Objects.requireNonNullElse(difference, "true");
    List<String> differingIds = queryIds(connection, table, candidateCondition);
    if (replacement == null) {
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
    Map<String, Set<FormerColumn>> resetsById = new HashMap<>();
    for (FormerColumn column : FormerColumn.listColumns(sink, table, schema)) {
      List<String> staleIds = queryIds(connection, table, column.staleCondition());
      if (!column.isUpdatable()) {
        String error =
            column.isCertain()
                ? differenceError
                : "Column %s of table %s may keep the value of a removed field; grant the user UPDATE, or delete the row"
                    .formatted(column.quotedName(), table.name());
        staleIds.forEach(id -> errorsById.putIfAbsent(id, error));
      } else {
        staleIds.forEach(id -> resetsById.computeIfAbsent(id, _ -> new HashSet<>()).add(column));
      }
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
            ? table.formatInsertStatement(schema)
            : replacement);
    if (!differingIds.isEmpty()) {
      for (FormerColumn column : FormerColumn.listUncertainColumns(sink, table, schema)) {
        String error =
            "Column %s of table %s keeps a value that an earlier emitter or correction may have written; clear it if no other program did"
                .formatted(column.quotedName(), table.name());
        queryIds(connection, table, candidateCondition + " AND " + column.staleCondition())
            .forEach(id -> errorsById.putIfAbsent(id, error));
      }
    }
    return new RowCorrection(
        String.join("; ", statements),
        errorsById,
        errorsById.containsValue(differenceError) && !table.hasTriggers() ? differenceError : null);
  }

  /** Returns the id of each staged record {@code s} whose row {@code t} meets {@code condition}. */
  private static List<String> queryIds(Connection connection, TargetTable table, String condition)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet row =
          statement.executeQuery(
              "SELECT s._id FROM %s s JOIN %s t ON t._id = s._id WHERE %s"
                  .formatted(TargetTable.STAGING_TABLE, table.name(), condition));
      List<String> ids = new ArrayList<>();
      while (row.next()) {
        ids.add(row.getString(1));
      }
      return ids;
    }
  }
}
