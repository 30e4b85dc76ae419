package dev.penstock.connectors.postgres;

import dev.penstock.connectors.PropertyReader;
import dev.penstock.core.connector.SinkConnection;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * A column that the emitter has written for one range of revisions.
 *
 * @param staleCondition SQL that holds if the staged record {@code s} is in that range, and the
 *     column of its row {@code t} may differ from the default
 * @param isCertain false if the user may not read the column, or if its default may vary
 */
record FormerColumn(
    String quotedName, String staleCondition, boolean isUpdatable, boolean isCertain) {
  /** A literal with an optional cast, as the catalog prints it. */
  private static final Pattern CONSTANT =
      Pattern.compile("(?:NULL|true|false|[-\\d.]+|(?:'[^']*+')++)(?:::[\\w .\"\\[\\]]+)?");

  /**
   * Omits the columns that {@code schema} has. A column that the user may not read counts as stale.
   */
  static List<FormerColumn> listColumns(PropertyReader sink, TargetTable table, Schema schema) {
    List<FormerColumn> found = new ArrayList<>();
    JsonNode boundsByName = sink.readValue(SinkConnection.FORMER_FIELDS_PROPERTY);
    table
        .columns()
        .forEach((name, column) -> {
          JsonNode bounds = boundsByName.path(name);
          for (int index = 1; index < bounds.size(); index += 2) {
            if (column.writable() && !name.equals("_id") && schema.indexOf(name) < 0) {
              found.add(
                  createColumn(
                      table, name, bounds.get(index - 1).asLong(), bounds.get(index).asLong()));
            }
          }
        });
    return found;
  }

  /**
   * Returns the ranges in which a value may be the emitter's or another program's: those before the
   * first known revision, and those that a correction may have written while the emitter had the
   * field.
   */
  static List<FormerColumn> listUncertainColumns(
      PropertyReader sink, TargetTable table, Schema schema) {
    List<FormerColumn> found = new ArrayList<>();
    JsonNode boundsByName = sink.readValue(SinkConnection.FORMER_FIELDS_PROPERTY);
    Schema written = table.listWrittenFields(schema);
    table
        .columns()
        .forEach((name, column) -> {
          if (column.writable()
              && column.readable()
              && !column.isIdentity()
              && written.indexOf(name) < 0
              && CONSTANT.matcher(column.defaultExpression()).matches()) {
            JsonNode bounds = boundsByName.path(boundsByName.has(name) ? name : "_id");
            for (int index = 0; index < bounds.size(); index += 2) {
              found.add(
                  createColumn(
                      table, name, bounds.path(index - 1).asLong(0), bounds.get(index).asLong()));
            }
          }
        });
    return found;
  }

  private static FormerColumn createColumn(
      TargetTable table, String name, long firstRevision, long endRevision) {
    TargetTable.TableColumn column = Objects.requireNonNull(table.columns().get(name));
    String quotedName = PostgresSettings.quoteIdentifier(name);
    String condition =
        "s._revision >= %s AND s._revision < %s".formatted(firstRevision, endRevision);
    if (column.readable()) {
      condition +=
          " AND t.%s::text IS DISTINCT FROM CAST((%s) AS %s)::text"
              .formatted(quotedName, column.defaultExpression(), column.baseType());
    }
    boolean isCertain = column.readable() && CONSTANT.matcher(column.defaultExpression()).matches();
    return new FormerColumn(quotedName, condition, column.updatable(), isCertain);
  }
}
