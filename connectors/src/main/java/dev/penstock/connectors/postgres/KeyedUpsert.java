package dev.penstock.connectors.postgres;

import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The statements of a sink with {@code upsertKey}. Records arrive in order, and a redelivery ends
 * with the newest one again. So a record replaces its row unless the row shows that it is newer,
 * which keeps a redelivery, a replay or a deposed writer from undoing a later output.
 */
final class KeyedUpsert {
  private static final Pattern LATE_SUFFIX = Pattern.compile("/late\\d*(?=/|$)");
  private static final Field VERSION_FIELD = new Field("version", FieldType.INT, false);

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
    Schema written = table.listWrittenFields(chunk.getSchema());
    List<String> resetNames =
        settings.resetColumns().stream()
            .filter(name -> written.indexOf(name) < 0 && table.columns().containsKey(name))
            .toList();
    String assignments =
        TargetTable.joinColumns(listUpdatedNames(table, written), "? = excluded.?", ", ")
            + TargetTable.joinColumns(resetNames, ", ? = DEFAULT", "");
    // One statement cannot update a row twice.
    String filter =
        " WHERE %1$s IN (SELECT pg_catalog.max(%1$s) FROM %2$s GROUP BY %3$s)"
            .formatted(
                TargetTable.ROW_NUMBER_COLUMN,
                TargetTable.STAGING_TABLE,
                TargetTable.joinColumns(table.upsertKey(), "?", ", "));
    PostgresWriter.executeSql(
        connection,
        table.formatInsert(
            written,
            filter,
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
    if (schema.fields().contains(VERSION_FIELD)
        && table.upsertKey().stream()
            .anyMatch(
                name -> schema.getField(schema.indexOf(name)).type() == FieldType.TIMESTAMP)) {
      return "(excluded.version::numeric < t.version::numeric) IS NOT TRUE OR " + isCertain;
    }
    if (chunk.isReplay()) {
      return isCertain;
    }
    // A window or a sort emits its records in another order than that of their ids.
    return chunk.selectRecords().stream().allMatch(records -> records.provenance() == null)
        ? formatRecordComparison("<") + " IS NOT TRUE"
        : "true";
  }

  /**
   * Compares the record numbers in the ids of the new and the stored row, if they have one
   * partition.
   */
  private static String formatRecordComparison(String operator) {
    String partition = "pg_catalog.split_part(?._id, '-', 1)";
    String number =
        "pg_catalog.lpad(pg_catalog.split_part(pg_catalog.split_part(?._id, '/', 1), '-', 2), 20, '0') COLLATE \"C\"";
    return "(%s = %s AND %s %s %s)"
        .formatted(
            partition.replace("?", "excluded"),
            partition.replace("?", "t"),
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
