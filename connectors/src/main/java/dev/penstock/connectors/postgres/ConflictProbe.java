package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares stored rows with what an INSERT of the staged records would store, after the table's
 * INSERT triggers. Only the condition of ON CONFLICT sees those values, so it records its matches
 * through a temporary function, and updates nothing. A savepoint undoes all effects.
 */
final class ConflictProbe {
  private static final String SETUP =
      """
      CREATE TEMPORARY TABLE penstock_differing (_id text, stored text[], inserted text[]);
      CREATE FUNCTION pg_temp.penstock_record_row(text, text[], text[]) RETURNS boolean LANGUAGE sql
        AS 'INSERT INTO pg_temp.penstock_differing VALUES ($1, $2, $3) RETURNING false';
      """;

  /** The fields of a row, and of what an INSERT of its record would store. */
  private record Values(List<@Nullable String> stored, List<@Nullable String> inserted) {
    /** Ignores a field to which the triggers give another value in {@code repetition}. */
    boolean hasStableDifference(@Nullable Values repetition) {
      return repetition != null
          && IntStream.range(0, stored.size())
              .anyMatch(index ->
                  !Objects.equals(stored.get(index), inserted.get(index))
                      && Objects.equals(inserted.get(index), repetition.inserted.get(index)));
    }
  }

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
        "UPDATE SET %s WHERE CASE WHEN (%s) AND (%s) THEN pg_temp.penstock_record_row(excluded._id, ARRAY[%s], ARRAY[%s]) ELSE false END"
            .formatted(
                TargetTable.joinColumns(table.listUpdatedNames(written), "? = excluded.?", ", "),
                condition,
                TargetTable.joinColumns(
                    names, "t.?::text IS DISTINCT FROM excluded.?::text", " OR "),
                TargetTable.joinColumns(names, "t.?::text", ", "),
                TargetTable.joinColumns(names, "excluded.?::text", ", "));
    String insert = table.formatInsert(written, filter, action);
    Map<String, Values> first = probeRows(connection, insert);
    Map<String, Values> second = first.isEmpty() ? first : probeRows(connection, insert);
    return first.keySet().stream()
        .filter(id -> Objects.requireNonNull(first.get(id)).hasStableDifference(second.get(id)))
        .toList();
  }

  private static Map<String, Values> probeRows(Connection connection, String insert)
      throws SQLException {
    Savepoint start = connection.setSavepoint();
    try (Statement statement = connection.createStatement()) {
      PostgresWriter.executeSql(connection, SETUP + insert);
      Map<String, Values> valuesById = new LinkedHashMap<>();
      for (ResultSet row = statement.executeQuery("SELECT * FROM pg_temp.penstock_differing");
          row.next(); ) {
        valuesById.put(
            row.getString(1),
            new Values(
                Arrays.asList((String[]) row.getArray(2).getArray()),
                Arrays.asList((String[]) row.getArray(3).getArray())));
      }
      return valuesById;
    } finally {
      connection.rollback(start);
    }
  }
}
