package dev.penstock.operator.step;

import dev.penstock.core.data.BytesColumn;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.CsvTable;
import dev.penstock.core.format.DecodeOptions;
import dev.penstock.core.format.FormatException;
import dev.penstock.operator.InvalidDefinitionException;
import dev.penstock.operator.expression.Expression;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.KeyIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sets fields from the matching row of a table. With {@code asOf}, a key can have a row for each
 * period.
 */
record LookupStep(
    String property,
    Schema outputSchema,
    Expression key,
    @Nullable Expression asOf,
    TableCache.Handle handle,
    int[] indexes,
    String onMissing)
    implements Step {

  static @Nullable Step parseStep(
      Property property, Compilation compilation, LookupTables tables, boolean isPlanned) {
    compilation.checkNames(
        property,
        "table",
        "key",
        "keyColumn",
        "asOf",
        "validFrom",
        "fields",
        "onMissing",
        "options");
    Expression key = compilation.compileExpression(property.getChild("key"), null);
    Expression asOf = parseAsOf(property, compilation);
    Property policy = property.getChild("onMissing");
    String onMissing = policy.isPresent() ? policy.getText() : "keep";
    if (!List.of("keep", "drop", "fail").contains(onMissing)) {
      compilation.addProblem(policy, "Expected keep, drop or fail, found '" + onMissing + "'");
    }
    Property fields = property.getChild("fields");
    List<Field> columns = new ArrayList<>();
    int[] indexes = new int[fields.getNames().size()];
    for (String name : fields.getNames()) {
      Field column = fields.getChild(name).getField(name);
      indexes[columns.size()] =
          compilation.putField(
              fields.getChild(name),
              new Field(name, column.type(), column.optional() || onMissing.equals("keep")));
      columns.add(column);
    }
    if (key == null) {
      return null;
    }
    if (key.getType() != FieldType.STRING && key.getType() != FieldType.INT) {
      throw property
          .getChild("key")
          .createError("Expected type string or int, found " + key.getType().getName());
    }
    String keyColumn =
        property
            .getChild(property.getChild("keyColumn").isPresent() ? "keyColumn" : "key")
            .getText();
    if (fields.getChild(keyColumn).isPresent()) {
      throw fields.getChild(keyColumn).createError("'" + keyColumn + "' is the key column");
    }
    columns.addFirst(new Field(keyColumn, key.getType(), false));
    Property validFrom = property.getChild("validFrom");
    int validFromIndex = validFrom.isPresent() ? addValidFromColumn(validFrom, columns) : -1;
    DecodeOptions options = parseOptions(property.getChild("options"), Map.of());
    Function<DecodeOptions, TableCache.Handle> finder =
        tableOptions ->
            tables.findTable(
                property.getChild("table"),
                new Schema(columns),
                validFromIndex,
                tableOptions,
                compilation.getPipeline());
    TableCache.Handle handle;
    LookupTables.Table table;
    try {
      handle =
          finder.apply(
              options.withRules(
                  compilation.isInitialVersion()
                      ? DecodeOptions.Rules.INITIAL
                      : DecodeOptions.Rules.CURRENT));
      table = handle.loadTable();
      Map<String, String> pair = findValidFromPair(validFrom, table.file(), options, isPlanned);
      if (!pair.isEmpty()) {
        handle = finder.apply(parseOptions(property.getChild("options"), pair));
        table = handle.loadTable();
      }
    } catch (InvalidDefinitionException e) {
      if (isPlanned || compilation.isInitialVersion()) {
        throw e;
      }
      // The release that planned this junction may have accepted more offsets, or read a date
      // alone.
      handle = finder.apply(options.withRules(DecodeOptions.Rules.WITHOUT_INTERVALS));
      table = handle.loadTable();
    }
    // Stored revisions may have such a field, which is null in all their outputs.
    if (isPlanned && !table.file().unmatchedFields().isEmpty()) {
      String name = table.file().unmatchedFields().getFirst();

      throw (name.equals(keyColumn) ? property.getChild("table") : fields.getChild(name))
          .createError(LookupTables.describeMissingColumn(table.file(), name));
    }
    if (isPlanned) {
      tables.retainTable(property.getChild("table"));
    }
    return new LookupStep(
        property.path(), compilation.getSchema(), key, asOf, handle, indexes, onMissing);
  }

  private static @Nullable Expression parseAsOf(Property step, Compilation compilation) {
    Property asOf = step.getChild("asOf");
    if (asOf.isPresent() != step.getChild("validFrom").isPresent()) {
      compilation.addProblem(
          step.getChild(asOf.isPresent() ? "validFrom" : "asOf"),
          "Missing property: a lookup by time needs both 'asOf', the record's time, and 'validFrom', the table's column");
    }
    return asOf.isPresent() ? compilation.compileExpression(asOf, FieldType.TIMESTAMP) : null;
  }

  /** Appends the column that {@code property} names unless it is present, and returns its index. */
  private static int addValidFromColumn(Property property, List<Field> columns) {
    String name = property.getText();
    int index = new Schema(columns).indexOf(name);
    if (index < 0) {
      columns.add(new Field(name, FieldType.TIMESTAMP, true));
      return columns.size() - 1;
    }
    if (columns.get(index).type() != FieldType.TIMESTAMP) {
      throw property.createError(
          "Expected a timestamp column, but '%s' has type %s"
              .formatted(name, columns.get(index).getTypeName()));
    }
    return index;
  }

  /**
   * Returns the option that gives {@code validFrom} its time of day. Without one, CSV joins {@code
   * Date} and {@code Time} for a schema's only timestamp, whatever its name is, and for no other.
   */
  private static Map<String, String> findValidFromPair(
      Property validFrom, CsvTable file, DecodeOptions options, boolean isPlanned) {
    if (!validFrom.isPresent()
        || options.columns().containsKey(validFrom.getText())
        || options.constants().containsKey(validFrom.getText())) {
      return Map.of();
    }
    String name = validFrom.getText();
    if (isPlanned && !file.hasColumn(name)) {
      throw validFrom.createError(LookupTables.describeMissingColumn(file, name));
    }
    long timestampCount =
        file.rows().schema().fields().stream()
            .filter(field -> field.type() == FieldType.TIMESTAMP)
            .count();
    String pair = timestampCount > 1 ? file.findDateTimePair(name) : null;
    return pair == null ? Map.of() : Map.of("column." + name, pair);
  }

  private static DecodeOptions parseOptions(Property property, Map<String, String> implied) {
    Map<String, String> options = new HashMap<>(Map.of("ignoreUnknown", "true", "headerLine", "1"));
    options.putAll(implied);
    for (String name : property.isPresent() ? property.getNames() : List.<String>of()) {
      Property option = property.getChild(name);
      if (!option.value().isValueNode() || option.value().isNull()) {
        throw option.createError("Expected a string, a number or a boolean");
      }
      options.put(name, option.value().asString());
    }
    try {
      return DecodeOptions.parse(options);
    } catch (FormatException e) {
      throw property.createError(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public Records applyStep(Records input, Attempt attempt) {
    LookupTables.Table table = handle.getTable();
    int rowCount = input.getRowCount();
    Column keys = attempt.evaluateExpression(key, input, property).toColumn(rowCount);
    BytesColumn probes = KeyIndex.encodeKeys(keys, rowCount);
    Vector times = asOf == null ? null : attempt.evaluateExpression(asOf, input, property);
    int[] rows = new int[rowCount];
    int[] matches = new int[rowCount];
    int count = 0;
    boolean keepsMissing = onMissing.equals("keep");
    for (int row = 0; row < rowCount; row++) {
      int match = keys.isNull(row) ? -1 : table.index().findRow(probes, row);
      if (match >= 0 && times != null) {
        match =
            times.isNull(row)
                ? -1
                : Objects.requireNonNull(table.validity()).findValidRow(match, times.getLong(row));
      }
      if (match >= 0 || keepsMissing) {
        rows[count] = row;
        matches[count++] = match;
      } else if (onMissing.equals("fail")) {
        attempt.failRow(
            input,
            row,
            property,
            "the table has no row for the key" + (times == null ? "" : " at the time 'asOf'"));
      }
    }
    List<Column> columns = new ArrayList<>();
    for (Column column : table.rows().columns().subList(1, indexes.length + 1)) {
      Vector source = new Vector(column, table.rows().rowCount());
      Vector values = new Vector(source.isVariableLength(), count);
      for (int row = 0; row < count; row++) {
        if (matches[row] < 0) {
          values.setNull(row);
        } else {
          values.copyRow(row, source, matches[row]);
        }
      }
      columns.add(values.toColumn(count));
    }
    return Rows.putColumns(Rows.retainRows(input, rows, count), outputSchema, indexes, columns);
  }
}
