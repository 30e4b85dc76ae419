package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;

/** A column that the emitter has written only for records before {@code endRevision}. */
record FormerColumn(String tableName, String quotedName, long endRevision, boolean isUpdatable) {
  /** Omits the columns that {@code schema} has, and those that the user may not read. */
  static List<FormerColumn> listColumns(PropertyReader sink, TargetTable table, Schema schema) {
    List<FormerColumn> found = new ArrayList<>();
    sink.readValue(SinkConnection.FORMER_FIELDS_PROPERTY)
        .forEachEntry((name, revision) -> {
          TargetTable.TableColumn column = table.columns().get(name);
          if (column != null
              && column.writable()
              && column.readable()
              && schema.indexOf(name) < 0) {
            found.add(
                new FormerColumn(
                    table.name(),
                    PostgresSettings.quoteIdentifier(name),
                    revision.asLong(),
                    column.updatable()));
          }
        });
    return found;
  }

  /** Returns the query that counts the staged records whose rows have a value in the column. */
  String formatCountQuery() {
    return "SELECT pg_catalog.count(*) FROM %s t, %s".formatted(tableName, formatJoin());
  }

  String formatResetStatement() {
    return "UPDATE %s t SET %s = DEFAULT FROM %s".formatted(tableName, quotedName, formatJoin());
  }

  private String formatJoin() {
    return "%s s WHERE t._id = s._id AND s._revision < %s AND t.%s::text IS NOT NULL"
        .formatted(TargetTable.STAGING_TABLE, endRevision, quotedName);
  }
}
