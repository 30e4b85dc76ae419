package dev.penstock.connectors.postgres;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The statements of a sink with {@code upsertKey}. Records arrive in order, and a redelivery ends
 * with the newest one again. So a record replaces its row unless the row shows that it is newer,
 * which keeps a redelivery, a replay or a deposed writer from undoing a later output.
 */
final class KeyedUpsert {
  private static final Pattern LATE_SUFFIX = Pattern.compile("/late\\d*(?=/|$)");
  private static final Field VERSION_FIELD = new Field("version", FieldType.INT, false);

  private static final String HAS_SAME_PARTITION =
      "(pg_catalog.split_part(excluded._id, '-', 1) = pg_catalog.split_part(t._id, '-', 1))";

  private KeyedUpsert() {}

  /**
   * Moves the staged rows of {@code chunk}, and returns the error of each that must not be stored.
   */
  static Map<String, String> upsertRows(
      Connection connection, PostgresSettings settings, TargetTable table, Chunk chunk)
      throws SQLException {
    Map<String, String> errorsById = findLateRows(chunk);
    if (!errorsById.isEmpty()) {
      TargetTable.deleteStagedRows(connection, errorsById.keySet());
    }
    if (chunk.isReplay()) {
      errorsById.putAll(findUnorderedRows(connection, table, chunk));
    }
    Schema written = table.listWrittenFields(chunk.getSchema());
    List<String> resetNames =
        settings.resetColumns().stream()
            .filter(name -> written.indexOf(name) < 0 && table.columns().containsKey(name))
            .toList();
    String assignments =
        TargetTable.joinColumns(listUpdatedNames(table, written), "? = excluded.?", ", ")
            + TargetTable.joinColumns(resetNames, ", ? = DEFAULT", "");

    PostgresWriter.executeSql(
        connection,
        table.formatInsert(
            written,
            formatLastRowFilter(table),
            "UPDATE SET %s WHERE %s"
                .formatted(assignments, formatReplacementCondition(table, chunk))));
    return errorsById;
  }

  /** Returns why the user cannot replace the rows of {@code table}. */
  static List<String> listMissingPrivileges(TargetTable table, Schema written) {
    List<String> names =
        listUpdatedNames(table, written).stream()
            .filter(name -> {
              TargetTable.TableColumn column = table.columns().get(name);
              return column != null && !(column.readable() && column.updatable());
            })
            .toList();
    return names.isEmpty()
        ? List.of()
        : List.of(
            "upsertKey needs SELECT and UPDATE on the columns %s of table %s"
                .formatted(names, table.name()));
  }

  private static List<String> listUpdatedNames(TargetTable table, Schema written) {
    return written.fields().stream()
        .map(Field::name)
        .filter(name -> !table.upsertKey().contains(name))
        .toList();
  }

  private static String formatReplacementCondition(TargetTable table, Chunk chunk) {
    Schema schema = chunk.getSchema();
    // A later record has a lower version after a reset of the junction's state.
    String isCertain = "t._id = excluded._id OR " + formatRecordComparison(">");
    if (hasVersions(table, schema)) {
      String isNotLower =
          "(excluded.version::numeric < t.version::numeric) IS NOT TRUE OR " + isCertain;
      if (chunk.isReplay()) {
        return isNotLower;
      }
      // Ids of two partitions have no order, but a reset is a revision.
      String mayFollowReset =
          table.columns().containsKey("_revision")
              ? " AND (excluded._revision::numeric <= t._revision::numeric) IS NOT TRUE"
              : "";
      return "%s OR (%s IS NOT TRUE%s)".formatted(isNotLower, HAS_SAME_PARTITION, mayFollowReset);
    }
    if (chunk.isReplay()) {
      return isCertain;
    }
    // A window or a sort emits its records in another order than that of their ids.
    return chunk.selectRecords().stream().allMatch(records -> records.provenance() == null)
        ? formatRecordComparison("<") + " IS NOT TRUE"
        : "true";
  }

  private static boolean hasVersions(TargetTable table, Schema schema) {
    return schema.fields().contains(VERSION_FIELD)
        && table.upsertKey().stream()
            .anyMatch(name -> schema.getField(schema.indexOf(name)).type() == FieldType.TIMESTAMP);
  }

  /** Returns an error for each replayed record that may be newer or older than its stored row. */
  private static Map<String, String> findUnorderedRows(
      Connection connection, TargetTable table, Chunk chunk) throws SQLException {
    Schema schema = chunk.getSchema();
    String query =
        "SELECT s._id FROM %s s JOIN %s t ON %s CROSS JOIN LATERAL (SELECT s.*) excluded%s AND %s IS NOT TRUE AND (%s) IS NOT TRUE"
            .formatted(
                TargetTable.STAGING_TABLE,
                table.name(),
                table.upsertKey().stream()
                    .map(name ->
                        "t.%s = %s"
                            .formatted(
                                PostgresSettings.quoteIdentifier(name),
                                TargetTable.formatStagedValue(
                                    schema.getField(schema.indexOf(name)))))
                    .collect(Collectors.joining(" AND ")),
                formatLastRowFilter(table),
                HAS_SAME_PARTITION,
                formatReplacementCondition(table, chunk));
    Map<String, String> errorsById = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(query)) {
      while (row.next()) {
        errorsById.put(
            row.getString(1),
            "The row of this upsertKey is from another partition, so it may be newer or older than the replayed record, and is unchanged");
      }
    }
    return errorsById;
  }

  /** Selects the last staged row {@code s} of each key. One statement cannot update a row twice. */
  private static String formatLastRowFilter(TargetTable table) {
    return " WHERE s.%1$s IN (SELECT pg_catalog.max(%1$s) FROM %2$s GROUP BY %3$s)"
        .formatted(
            TargetTable.ROW_NUMBER_COLUMN,
            TargetTable.STAGING_TABLE,
            TargetTable.joinColumns(table.upsertKey(), "?", ", "));
  }

  /**
   * Compares the record numbers in the ids of the new and the stored row, if they have one
   * partition.
   */
  private static String formatRecordComparison(String operator) {

    String number =
        "pg_catalog.lpad(pg_catalog.split_part(pg_catalog.split_part(?._id, '/', 1), '-', 2), 20, '0') COLLATE \"C\"";
    return "(%s AND %s %s %s)"
        .formatted(
            HAS_SAME_PARTITION,
            number.replace("?", "excluded"),
            operator,
            number.replace("?", "t"));
  }

  private static Map<String, String> findLateRows(Chunk chunk) {
    Map<String, String> errorsById = new HashMap<>();
    for (Records records : chunk.selectRecords()) {
      for (int row = 0; records.suffixes() != null && row < records.getRowCount(); row++) {
        if (LATE_SUFFIX.matcher(records.getPathSuffix(row)).find()) {
          errorsById.put(
              records.getId(row),
              "The record is beyond the correctFor or maxClockSkew of its window, and would overwrite the window's row under upsertKey; send the route 'late' to another sink");
        }
      }
    }
    return errorsById;
  }
}
