package dev.penstock.connectors.postgres;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A sink's table as the catalog describes it, and the statements that load it.
 *
 * @param name the quoted name
 * @param uniqueKeys the columns of each unique index that {@code ON CONFLICT} can use
 * @param upsertKey the columns that identify a row; empty if {@code _id} does
 * @param declaredKey the sink's {@code upsertKey}, which also has fields that the records may lack
 */
record TargetTable(
    String name,
    Map<String, TableColumn> columns,
    List<List<String>> uniqueKeys,
    TableTraits traits,
    List<String> upsertKey,
    List<String> declaredKey) {
  static final String STAGING_TABLE = "pg_temp.\"penstock staging\"";

  /** Keeps the order of the staged rows, since COPY puts small rows in earlier pages. */
  static final String ROW_NUMBER_COLUMN = "\"penstock row\"";

  /** A literal as {@code pg_get_expr} writes it, other than NULL. */
  private static final Pattern CONSTANT_EXPRESSION =
      Pattern.compile("[0-9.]+|true|false|'(?:[^']|'')*+'::[a-z ]+");

  private static final String COLUMN_QUERY =
      """
      SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), t.typcategory,
        (WITH RECURSIVE base (id, modifier, depth) AS (SELECT a.atttypid, a.atttypmod, 0
          UNION ALL SELECT d.typbasetype, d.typtypmod, depth + 1
            FROM base JOIN pg_catalog.pg_type d ON d.oid = id AND d.typtype = 'd')
          SELECT pg_catalog.format_type(id, modifier) FROM base ORDER BY depth DESC LIMIT 1),
        a.attnotnull AND NOT a.atthasdef AND a.attidentity = '',
        pg_catalog.has_column_privilege(a.attrelid, a.attnum, 'INSERT')
          AND a.attgenerated = '' AND a.attidentity <> 'a',
        pg_catalog.has_column_privilege(a.attrelid, a.attnum, 'SELECT'),
        pg_catalog.has_column_privilege(a.attrelid, a.attnum, 'UPDATE'),
        COALESCE((SELECT pg_catalog.pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attrdef
          WHERE adrelid = a.attrelid AND adnum = a.attnum),
          pg_catalog.pg_get_expr(t.typdefaultbin, 0), 'NULL')
      FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
      WHERE a.attrelid = pg_catalog.to_regclass(?) AND a.attnum > 0 AND NOT a.attisdropped
      ORDER BY a.attnum
      """;

  private static final String INDEX_QUERY =
      """
      SELECT ARRAY(SELECT a.attname::text FROM pg_catalog.pg_attribute a
        WHERE a.attrelid = i.indrelid AND a.attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1]))
      FROM pg_catalog.pg_index i
      WHERE i.indrelid = pg_catalog.to_regclass(?) AND i.indisunique AND i.indisvalid
        AND i.indimmediate AND i.indpred IS NULL AND i.indexprs IS NULL
      ORDER BY i.indnkeyatts
      """;

  /**
   * A column. {@code type} is SQL text from the server, {@code baseType} the same without domains,
   * and {@code category} a typcategory.
   */
  record TableColumn(
      String type,
      String category,
      String baseType,
      boolean required,
      boolean writable,
      boolean readable,
      boolean updatable,
      String defaultExpression) {

    boolean canStore(FieldType fieldType) {
      boolean isText = category.equals("S");
      return switch (fieldType) {
        case STRING -> true;
        case BOOL -> isText || category.equals("B");
        case INT -> isText || category.equals("N");
        case DOUBLE -> isText || baseType.matches("real|double precision|numeric(\\(.*\\))?");
        case TIMESTAMP -> isText || baseType.startsWith("timestamp");
        case BYTES -> baseType.equals("bytea");
      };
    }
  }

  /** Reads the table; it has no columns if it does not exist. */
  static TargetTable read(Connection connection, PostgresSettings settings) throws SQLException {
    String name = settings.quoteTable();
    Map<String, TableColumn> columns = readColumns(connection, name);
    List<List<String>> uniqueKeys = new ArrayList<>();
    try (PreparedStatement indexQuery = connection.prepareStatement(INDEX_QUERY)) {
      indexQuery.setString(1, name);
      for (ResultSet row = indexQuery.executeQuery(); row.next(); ) {
        uniqueKeys.add(List.of((String[]) row.getArray(1).getArray()));
      }
    }
    return new TargetTable(
        name,
        columns,
        uniqueKeys,
        TableTraits.read(connection, name),
        settings.upsertKey(),
        settings.upsertKey());
  }

  /**
   * Returns the table for records of {@code schema}. Those from before an edit of {@code upsertKey}
   * can lack some of its fields, and the latest of {@code formerKeys} that they have then
   * identifies a row.
   */
  TargetTable forRecords(Schema schema, JsonNode formerKeys) {
    List<String> key =
        Stream.concat(
                Stream.of(upsertKey),
                formerKeys
                    .valueStream()
                    .map(former -> former.valueStream().map(JsonNode::asString).toList()))
            .filter(fields -> fields.stream().allMatch(field -> isRequired(schema, field)))
            .findFirst()
            .orElse(upsertKey);
    return new TargetTable(name, columns, uniqueKeys, traits, key, upsertKey);
  }

  boolean hasTriggers() {
    return traits.hasTriggers();
  }

  static Map<String, TableColumn> readColumns(Connection connection, String name)
      throws SQLException {
    Map<String, TableColumn> columns = new LinkedHashMap<>();
    try (PreparedStatement query = connection.prepareStatement(COLUMN_QUERY)) {
      query.setString(1, name);
      for (ResultSet row = query.executeQuery(); row.next(); ) {
        columns.put(
            row.getString(1),
            new TableColumn(
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getBoolean(5),
                row.getBoolean(6),
                row.getBoolean(7),
                row.getBoolean(8),
                row.getString(9)));
      }
    }
    return columns;
  }

  /** Returns every reason why the table cannot take records of {@code schema}. */
  List<String> listMismatches(Schema schema) {
    if (columns.isEmpty()) {
      return List.of("Table %s does not exist".formatted(name));
    }
    List<String> mismatches = new ArrayList<>(traits.listMismatches(name));
    Schema written = listWrittenFields(schema);
    for (Field field : written.fields()) {
      TableColumn column = columns.get(field.name());
      String subject = "Column \"%s\" of table %s".formatted(field.name(), name);
      if (column == null) {
        mismatches.add(subject + " does not exist; add it, or drop the field in a junction");
      } else if (!column.canStore(field.type())
          || (field.name().equals("_id") && !column.category.equals("S"))) {
        mismatches.add(
            "%s has type %s, which cannot store %s"
                .formatted(subject, column.type, field.type().getName()));
      } else if (!column.writable) {
        mismatches.add(subject + " is generated, or the user lacks INSERT on it");
      }
    }
    columns.forEach((columnName, column) -> {
      if (column.required && written.indexOf(columnName) < 0) {
        mismatches.add(
            "Column \"%s\" of table %s is NOT NULL and has neither a default nor a field"
                .formatted(columnName, name));
      }
    });
    List<String> key = findConflictKey(written);
    if (!upsertKey.isEmpty()) {
      mismatches.addAll(KeyedUpsert.listMissingPrivileges(this, written));
    }
    if (key.isEmpty() && !upsertKey.isEmpty()) {
      mismatches.add(
          "Table %s needs a unique index on exactly the columns %s of upsertKey, and each needs a required field"
              .formatted(name, upsertKey));
    } else if (key.isEmpty()) {
      mismatches.add(
          "Table %s needs a unique index on \"_id\", alone or with columns of required fields"
              .formatted(name));
    } else if (!key.stream().allMatch(c -> Objects.requireNonNull(columns.get(c)).readable)) {
      mismatches.add("ON CONFLICT needs SELECT on the columns %s of table %s".formatted(key, name));
    }
    return mismatches;
  }

  /** Returns the statement that creates a table with the columns of the {@code csv} format. */
  String formatStagingStatement(Schema schema) {
    StringBuilder definitions = new StringBuilder("_id text, _revision bigint");
    for (Field field : schema.fields()) {
      String type =
          field.type() == FieldType.BYTES
              ? "text"
              : Objects.requireNonNull(columns.get(field.name())).type;
      definitions.append(", " + PostgresSettings.quoteIdentifier(field.name()) + " " + type);
    }
    definitions.append(
        ", " + ROW_NUMBER_COLUMN + " bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000)");
    return "CREATE TABLE %s (%s) ON COMMIT DELETE ROWS".formatted(STAGING_TABLE, definitions);
  }

  static void deleteStagedRows(Connection connection, Collection<String> ids) throws SQLException {
    deleteStagedRows(connection, "_id = ANY (?)", ids);
  }

  static void retainStagedRows(Connection connection, Collection<String> ids) throws SQLException {
    deleteStagedRows(connection, "_id NOT IN (SELECT pg_catalog.unnest(?))", ids);
  }

  private static void deleteStagedRows(
      Connection connection, String condition, Collection<String> ids) throws SQLException {
    try (PreparedStatement deletion =
        connection.prepareStatement("DELETE FROM " + STAGING_TABLE + " WHERE " + condition)) {
      deletion.setArray(1, connection.createArrayOf("text", ids.toArray()));
      deletion.execute();
    }
  }

  static String formatStagingCopy(Schema schema) {
    return formatCopy(STAGING_TABLE, schema);
  }

  /**
   * Returns the COPY into this table; null if rows need converting, or if there are triggers, which
   * COPY does not fire in order across partitions.
   */
  @Nullable String formatCopyStatement(Schema schema) {
    if (hasTriggers()
        || !columns.containsKey("_revision")
        || schema.fields().stream().anyMatch(field -> field.type() == FieldType.BYTES)) {
      return null;
    }
    return formatCopy(name, schema);
  }

  private static String formatCopy(String table, Schema schema) {
    return schema.fields().stream()
        .map(field -> ", " + PostgresSettings.quoteIdentifier(field.name()))
        .collect(
            Collectors.joining(
                "", "COPY " + table + " (_id, _revision", ") FROM STDIN (FORMAT csv)"));
  }

  /** Returns the statement that moves the staged rows, except those that the table has. */
  String formatInsertStatement(Schema schema) {
    return formatInsert(listWrittenFields(schema), "", "NOTHING");
  }

  /** Like {@link #formatInsertStatement}, but also skips rows that were moved to a child table. */
  String formatMissingRowInsert(Schema schema) {
    String filter = " WHERE NOT EXISTS (SELECT FROM %s e WHERE e._id = s._id)".formatted(name);
    return formatInsert(listWrittenFields(schema), traits.hasChildren() ? filter : "", "NOTHING");
  }

  /**
   * Returns the statements that move the staged rows and replace those with their ids; null if the
   * user may not do that. A row whose other key columns were corrected is moved first, so that it
   * conflicts.
   */
  @Nullable String formatUpsertStatement(Schema schema) {
    Schema written = listWrittenFields(schema);
    List<String> names = written.fields().stream().skip(1).map(Field::name).toList();
    List<TableColumn> updated =
        names.stream().map(column -> Objects.requireNonNull(columns.get(column))).toList();
    if (names.isEmpty() || !updated.stream().allMatch(TableColumn::updatable)) {
      return null;
    }
    String updateAndInsert =
        formatUpdateStatement(schema, List.of()) + "; " + formatMissingRowInsert(schema);
    if (traits.hasChildren()) {
      return updateAndInsert;
    }
    if (!updated.stream().allMatch(TableColumn::readable)) {
      // ON CONFLICT DO UPDATE needs SELECT. A plain UPDATE would bypass a trigger on INSERT.
      return hasTriggers() ? null : updateAndInsert;
    }
    String upsert =
        formatInsert(
            written,
            "",
            "UPDATE SET %s WHERE %s"
                .formatted(
                    joinColumns(names, "? = excluded.?", ", "),
                    joinColumns(names, "t.?::text IS DISTINCT FROM excluded.?::text", " OR ")));
    List<String> key = findConflictKey(written);
    List<Field> keyFields =
        written.fields().stream().skip(1).filter(field -> key.contains(field.name())).toList();
    if (keyFields.isEmpty()) {
      return upsert;
    }
    List<String> keyNames = keyFields.stream().map(Field::name).toList();
    return "UPDATE %1$s t SET (%3$s) = ROW(%5$s) FROM %2$s s WHERE t._id = s._id AND ROW(%4$s) <> ROW(%5$s); %6$s"
        .formatted(
            name,
            STAGING_TABLE,
            joinColumns(keyNames, "?", ", "),
            joinColumns(keyNames, "t.?", ", "),
            keyFields.stream()
                .map(TargetTable::formatStagedValue)
                .collect(Collectors.joining(", ")),
            upsert);
  }

  /**
   * Returns the statement that sets the fields and resets {@code resets}, in the rows where all
   * those are stale.
   */
  String formatUpdateStatement(@Nullable Schema schema, List<ResetColumn> resets) {
    Stream<Field> fields =
        schema == null ? Stream.empty() : listWrittenFields(schema).fields().stream().skip(1);
    return "UPDATE %s t SET %s FROM %s s WHERE t._id = s._id%s"
        .formatted(
            name,
            Stream.concat(
                    fields.map(field ->
                        PostgresSettings.quoteIdentifier(field.name())
                            + " = "
                            + formatStagedValue(field)),
                    resets.stream().map(column -> column.quotedName() + " = DEFAULT"))
                .collect(Collectors.joining(", ")),
            STAGING_TABLE,
            resets.stream()
                .map(column -> " AND " + column.staleCondition())
                .collect(Collectors.joining()));
  }

  /** Joins a copy of {@code template} for each column, with its quoted name for each {@code ?}. */
  static String joinColumns(List<String> names, String template, String delimiter) {
    return names.stream()
        .map(column -> template.replace("?", PostgresSettings.quoteIdentifier(column)))
        .collect(Collectors.joining(delimiter));
  }

  String formatInsert(Schema written, String whereClause, String conflictAction) {
    List<String> targets =
        written.fields().stream()
            .map(field -> PostgresSettings.quoteIdentifier(field.name()))
            .toList();
    List<String> values = written.fields().stream().map(TargetTable::formatStagedValue).toList();
    return "INSERT INTO %s AS t (%s) SELECT %s FROM %s s%s ORDER BY %s ON CONFLICT (%s) DO %s"
        .formatted(
            name,
            String.join(", ", targets),
            String.join(", ", values),
            STAGING_TABLE,
            whereClause,
            ROW_NUMBER_COLUMN,
            joinColumns(findConflictKey(written), "?", ", "),
            conflictAction);
  }

  /**
   * Returns the query that counts the staged rows whose id the table has with other values; null if
   * the user may not read them.
   */
  @Nullable String formatConflictQuery(Schema schema) {
    String difference = formatDifference(schema);
    return difference == null
        ? null
        : "SELECT pg_catalog.count(*) FROM %s s JOIN %s t USING (%s) WHERE %s"
            .formatted(
                STAGING_TABLE,
                name,
                joinColumns(findConflictKey(listWrittenFields(schema)), "?", ", "),
                difference);
  }

  /**
   * Returns the condition that the row {@code t} differs from the staged row {@code s}; null if the
   * user may not read it.
   */
  @Nullable String formatDifference(Schema schema) {
    if (!schema.fields().stream()
        .allMatch(field -> Objects.requireNonNull(columns.get(field.name())).readable)) {
      return null;
    }
    return schema.fields().stream()
        .map(field ->
            " OR t.%s::text IS DISTINCT FROM %s::text"
                .formatted(
                    PostgresSettings.quoteIdentifier(field.name()), formatStagedValue(field)))
        .collect(Collectors.joining("", "(false", ")"));
  }

  static String formatStagedValue(Field field) {
    String column = "s." + PostgresSettings.quoteIdentifier(field.name());
    return field.type() == FieldType.BYTES ? "pg_catalog.decode(" + column + ", 'base64')" : column;
  }

  /** Returns the columns of {@code written} that a conflict updates. */
  List<String> listUpdatedNames(Schema written) {
    List<String> keyNames = upsertKey.isEmpty() ? List.of("_id") : upsertKey;
    return written.fields().stream()
        .map(Field::name)
        .filter(column -> !keyNames.contains(column))
        .toList();
  }

  Schema listWrittenFields(Schema schema) {
    List<Field> fields = new ArrayList<>(List.of(new Field("_id", FieldType.STRING, false)));
    if (columns.containsKey("_revision")) {
      fields.add(new Field("_revision", FieldType.INT, false));
    }
    fields.addAll(schema.fields());
    return new Schema(fields);
  }

  /**
   * Returns whether a record whose other key columns differ would become a second row of its id.
   */
  boolean hasCompositeKey(Schema schema) {
    return findConflictKey(listWrittenFields(schema)).size() > 1;
  }

  /** Returns whether a column without a field has one value in every inserted row. */
  private boolean hasConstantDefault(Schema written, String columnName) {
    TableColumn column = columns.get(columnName);
    return written.indexOf(columnName) < 0
        && column != null
        && CONSTANT_EXPRESSION.matcher(column.defaultExpression).matches();
  }

  private static boolean isRequired(Schema schema, String name) {
    return schema.indexOf(name) >= 0 && !schema.getField(schema.indexOf(name)).optional();
  }

  /** A partitioned table's index also has the partition key. Nulls would never conflict. */
  private List<String> findConflictKey(Schema written) {
    Predicate<String> isRequired = column -> isRequired(written, column);
    return uniqueKeys.stream()
        .filter(key ->
            upsertKey.isEmpty()
                ? key.contains("_id")
                : Set.copyOf(key).equals(Set.copyOf(upsertKey)))
        .filter(key -> key.stream().allMatch(isRequired))
        .findFirst()
        .or(() ->
            uniqueKeys.stream()
                .filter(key -> Set.copyOf(key).equals(Set.copyOf(declaredKey)))
                .filter(_ -> !upsertKey.isEmpty())
                .filter(key -> key.size() > upsertKey.size() && key.containsAll(upsertKey))
                .filter(key ->
                    key.stream()
                        .allMatch(isRequired.or(column -> hasConstantDefault(written, column))))
                .findFirst())
        .orElse(List.of());
  }
}
