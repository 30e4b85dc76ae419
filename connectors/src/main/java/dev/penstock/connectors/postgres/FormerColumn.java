package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * A column that the emitter has written for one range of revisions.
 *
 * @param staleCondition SQL that holds if the staged record {@code s} is in that range, and the
 *     column of its row {@code t} differs from the default
 */
record FormerColumn(
    String tableName, String quotedName, String staleCondition, boolean isUpdatable) {
  /** Omits the columns that {@code schema} has, and those that the user may not read. */
  static List<FormerColumn> listColumns(PropertyReader sink, TargetTable table, Schema schema) {
    List<FormerColumn> found = new ArrayList<>();
    sink.readValue(SinkConnection.FORMER_FIELDS_PROPERTY)
        .forEachEntry((name, bounds) -> {
          TargetTable.TableColumn column = table.columns().get(name);
          if (column != null
              && column.writable()
              && column.readable()
              && schema.indexOf(name) < 0) {
            String quotedName = PostgresSettings.quoteIdentifier(name);
            for (int index = 1; index < bounds.size(); index += 2) {
              String condition =
                  "s._revision >= %s AND s._revision < %s AND t.%s::text IS DISTINCT FROM CAST((%s) AS %s)::text"
                      .formatted(
                          bounds.get(index - 1).asLong(),
                          bounds.get(index).asLong(),
                          quotedName,
                          column.defaultExpression(),
                          column.baseType());
              found.add(new FormerColumn(table.name(), quotedName, condition, column.updatable()));
            }
          }
        });
    return found;
  }

  /**
   * Returns the query that counts the staged records whose rows have a stale value in the column.
   */
  String formatCountQuery() {
    return "SELECT pg_catalog.count(*) FROM %s t, %s".formatted(tableName, formatJoin());
  }

  String formatResetStatement() {
    return "UPDATE %s t SET %s = DEFAULT FROM %s".formatted(tableName, quotedName, formatJoin());
  }

  private String formatJoin() {
    return "%s s WHERE t._id = s._id AND %s".formatted(TargetTable.STAGING_TABLE, staleCondition);
  }
}
