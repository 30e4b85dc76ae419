package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A column of {@code resetColumns}, which a correction sets to its default.
 *
 * @param staleCondition SQL that holds if the column of the row {@code t} may differ from its
 *     default
 * @param isCertain false if the user may not read the column, or if its default may vary
 */
record ResetColumn(
    String quotedName, String staleCondition, boolean isUpdatable, boolean isCertain) {
  /** A literal with an optional cast, as the catalog prints it. */
  private static final Pattern CONSTANT =
      Pattern.compile("(?:NULL|true|false|[-\\d.]+|(?:'[^']*+')++)(?:::[\\w .\"\\[\\]]+)?");

  /** Omits the {@code names} that the table lacks, and those that {@code schema} writes. */
  static List<ResetColumn> listColumns(List<String> names, TargetTable table, Schema schema) {
    Schema written = table.listWrittenFields(schema);
    return table.columns().entrySet().stream()
        .filter(entry -> names.contains(entry.getKey()) && written.indexOf(entry.getKey()) < 0)
        .map(entry -> createColumn(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static ResetColumn createColumn(String name, TargetTable.TableColumn column) {
    String quotedName = PostgresSettings.quoteIdentifier(name);
    if (!column.readable()) {
      return new ResetColumn(quotedName, "true", column.updatable(), false);
    }
    return new ResetColumn(
        quotedName,
        "t.%s::text IS DISTINCT FROM CAST((%s) AS %s)::text"
            .formatted(quotedName, column.defaultExpression(), column.baseType()),
        column.updatable(),
        CONSTANT.matcher(column.defaultExpression()).matches());
  }
}
