package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.connectors.delivery.Chunk;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The statements of a sink with {@code upsertKey}. {@link UpsertOrder} decides what they replace.
 */
final class KeyedUpsert {
  private static final Pattern LATE_SUFFIX = Pattern.compile("/late\\d*(?=/|$)");

  /** A {@code resample} or an {@code explode} has made an output of the late record. */
  private static final Pattern LATE_COPY_SUFFIX = Pattern.compile("/late\\d*(/.*)?/\\d+(?=/|$)");

  private KeyedUpsert() {}

  /**
   * Moves the staged rows of {@code chunk}, and returns the error of each that must not be stored.
   */
  static Map<String, String> upsertRows(
      Connection connection, PropertyReader sink, TargetTable table, Chunk chunk)
      throws SQLException {
    Map<String, String> errorsById = findLateRows(chunk);
    if (!errorsById.isEmpty()) {
      TargetTable.deleteStagedRows(connection, errorsById.keySet());
    }
    Schema written = table.listWrittenFields(chunk.getSchema());
    List<String> resetNames =
        Stream.concat(
                PostgresSettings.read(sink).resetColumns().stream(),
                sink.readValue(SinkConnection.FORMER_RESETS_PROPERTY).propertyNames().stream())
            .filter(name -> written.indexOf(name) < 0 && table.columns().containsKey(name))
            .toList();
    JsonNode unsharedFields = sink.readValue(SinkConnection.UNSHARED_FIELDS_PROPERTY);
    UpsertOrder order = UpsertOrder.create(table, chunk, unsharedFields);
    String condition =
        chunk.isReplay()
            ? order.formatNewerReplay()
            : "NOT (%s)".formatted(order.formatStaleDelivery());
    // An older record still sets the columns that the writer of the newer one may lack.
    RowWriters writers = new RowWriters(sink, chunk);
    boolean comparesColumns = writers.hasUnsharedFields() && !chunk.isReplay();
    String assignments =
        table.listUpdatedNames(written).stream()
                .map(name ->
                    (comparesColumns
                            ? "%1$s = CASE WHEN %2$s OR %3$s THEN excluded.%1$s ELSE t.%1$s END"
                            : "%1$s = excluded.%1$s")
                        .formatted(
                            PostgresSettings.quoteIdentifier(name),
                            condition,
                            writers.formatMayLackField(name)))
                .collect(Collectors.joining(", "))
            + TargetTable.joinColumns(resetNames, ", ? = DEFAULT", "");
    for (String filter : listRowFilters(connection, table, order, chunk)) {
      if (chunk.isReplay()) {
        errorsById.putAll(findUnorderedRows(connection, table, chunk.getSchema(), order, filter));
      }
      PostgresWriter.executeSql(
          connection,
          table.formatInsert(
              written,
              filter,
              "UPDATE SET %s WHERE %s"
                  .formatted(assignments, comparesColumns ? "true" : condition)));
      if (table.hasTriggers()
          && (chunk.isReplay() || chunk.isCorrection())
          && chunk.acceptsFailures()) {
        ConflictProbe.findDifferingIds(connection, table, chunk.getSchema(), filter, condition)
            .forEach(id -> errorsById.put(id, RowCorrection.formatSkipError(table)));
      }
    }
    return errorsById;
  }

  /** Returns why the user cannot replace the rows of {@code table}. */
  static List<String> listMissingPrivileges(TargetTable table, Schema written) {
    List<String> names =
        table.listUpdatedNames(written).stream()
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

  /** Returns an error for each replayed record that may be newer or older than its stored row. */
  private static Map<String, String> findUnorderedRows(
      Connection connection, TargetTable table, Schema schema, UpsertOrder order, String filter)
      throws SQLException {
    String query =
        "SELECT s._id FROM %s s JOIN %s t ON %s CROSS JOIN LATERAL (SELECT s.*) excluded%s AND %s"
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
                filter,
                order.formatUnorderedReplay());
    Map<String, String> errorsById = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery(query)) {
      while (row.next()) {
        errorsById.put(
            row.getString(1),
            "The row of this upsertKey is from another partition, path or emitter, or has passed a sort, a window or a keyed relay, so it may be newer or older than the replayed record, and is unchanged");
      }
    }
    return errorsById;
  }

  /**
   * Returns the filter of the staged rows {@code s} for each statement, because one cannot update a
   * row twice. Of a key's consecutive records it needs only the last, until an older one follows.
   */
  private static List<String> listRowFilters(
      Connection connection, TargetTable table, UpsertOrder order, Chunk chunk)
      throws SQLException {
    // Only a version or a replayed dead letter can be older than its predecessor in one batch.
    if (!order.hasVersions() && !chunk.isReplay()) {
      return List.of(
          " WHERE s.%1$s IN (SELECT pg_catalog.max(%1$s) FROM %2$s GROUP BY %3$s)"
              .formatted(
                  TargetTable.ROW_NUMBER_COLUMN,
                  TargetTable.STAGING_TABLE,
                  TargetTable.joinColumns(table.upsertKey(), "?", ", ")));
    }
    String query =
        """
        SELECT pg_catalog.string_agg(n::text, ',') FROM (
          SELECT pg_catalog.max(n) n, round FROM (
            SELECT k, n, pg_catalog.count(*) FILTER (WHERE %4$s) OVER (PARTITION BY k ORDER BY n) AS round
            FROM (SELECT %1$s n, pg_catalog.first_value(%1$s) OVER w k, _id id, _revision revision, %5$s AS version_number,
                pg_catalog.lag(_id) OVER w previous_id, pg_catalog.lag(_revision) OVER w previous_revision,
                pg_catalog.lag(%5$s) OVER w previous_version
              FROM %2$s WINDOW w AS (PARTITION BY %3$s ORDER BY %1$s)) pair,
              LATERAL (SELECT id, revision, version_number) excluded(_id, _revision, version),
              LATERAL (SELECT previous_id, previous_revision, previous_version) t(_id, _revision, version)) rounds
          GROUP BY k, round) last_rows
        GROUP BY round ORDER BY round
        """
            .formatted(
                TargetTable.ROW_NUMBER_COLUMN,
                TargetTable.STAGING_TABLE,
                TargetTable.joinColumns(table.upsertKey(), "?", ", "),
                order.formatStaleDelivery(),
                order.hasVersions() ? "version" : "0");
    List<String> filters = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (ResultSet row = statement.executeQuery(query); row.next(); ) {
        filters.add(
            " WHERE s.%s IN (SELECT pg_catalog.unnest('{%s}'::bigint[]))"
                .formatted(TargetTable.ROW_NUMBER_COLUMN, row.getString(1)));
      }
    }
    return filters;
  }

  /**
   * A late record has version 0, and each interval that a later {@code resample} emits has more.
   */
  private static boolean isLate(Records records, int row) {
    String suffix = records.getPathSuffix(row);
    int versionIndex = records.batch().schema().indexOf("version");
    return LATE_SUFFIX.matcher(suffix).find()
        && !(versionIndex >= 0
            && LATE_COPY_SUFFIX.matcher(suffix).find()
            && records.batch().getValue(row, versionIndex) instanceof Long version
            && version > 0);
  }

  private static Map<String, String> findLateRows(Chunk chunk) {
    Map<String, String> errorsById = new HashMap<>();
    for (Records records : chunk.selectRecords()) {
      for (int row = 0; records.suffixes() != null && row < records.getRowCount(); row++) {
        if (isLate(records, row)) {
          errorsById.put(
              records.getId(row),
              "The record is beyond the correctFor or maxClockSkew of its window, and would overwrite the window's row under upsertKey; send the route 'late' to another sink");
        }
      }
    }
    return errorsById;
  }
}
