package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Drafts a schema and decode options from the first bytes of a CSV or JSON input. */
public final class SchemaInference {
  private static final Pattern KEY_NAME =
      Pattern.compile("(?i)(.*_)?(id|key|meter|device|serial|sensor|site|pmu|mpan)(_?id)?");
  private static final Pattern TIME_OF_DAY =
      Pattern.compile("(?i)\\d{1,2}:\\d\\d(:\\d\\d([.,]\\d+)?)?(\\h?[AP]M)?");
  private static final Pattern TIME_OF_DAY_NAME =
      Pattern.compile("(?i)(time|uhrzeit|zeit|heure|hora|ora|tijd)\\b.*");
  private static final Pattern DATE = Pattern.compile("\\d{1,4}[-/. ]\\w{1,9}[-/. ]\\d{1,4}");
  private static final Pattern MEASUREMENT =
      Pattern.compile(".*\\d:\\d\\d.*|-?\\d+[.,]\\d+\\h?\\D*|" + DATE.pattern());
  private static final List<String> RESERVED_NAMES =
      List.of(
          "as break const continue else false for function if import in let loop namespace null package return state true var void while"
              .split(" ", -1));
  private static final int MAX_FIELD_COUNT = 4096;

  private final List<Field> fields = new ArrayList<>();
  private final Set<String> usedNames = new HashSet<>();
  private final Map<String, String> options = new LinkedHashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private final ColumnTypes types = new ColumnTypes(options);

  /** The string fields that hold times or quantities, which identify no meter. */
  private final Set<String> measurementNames = new HashSet<>();

  private SchemaInference() {}

  /** Like the other overload, for a CSV input whose first row may be a record. */
  public static SchemaDraft inferSchema(Format format, byte[] sample, boolean complete) {
    return inferSchema(format, sample, complete, false);
  }

  /**
   * Infers from {@code sample}, whose last record is ignored unless the sample is {@code complete}.
   *
   * @param hasHeader true to take the first CSV row as the header even if it resembles a record
   * @throws FormatException if the sample has no records, or the format is neither CSV nor JSON
   */
  public static SchemaDraft inferSchema(
      Format format, byte[] sample, boolean complete, boolean hasHeader) {
    return inferSchema(format, sample, complete, hasHeader, null);
  }

  /** A {@code recordsPath} is inferred if it is null, and not used if it is empty. */
  public static SchemaDraft inferSchema(
      Format format,
      byte[] sample,
      boolean complete,
      boolean hasHeader,
      @Nullable String recordsPath) {
    SchemaInference inference = new SchemaInference();
    Bytes.refuseUtf16(sample, 0, sample.length);
    int start = Bytes.skipByteOrderMark(sample, 0, sample.length);
    int rowCount =
        switch (format.getName()) {
          case "csv" -> inference.inferCsv(CsvSample.read(sample, start, complete), hasHeader);
          case "json" -> inference.inferJson(new JsonSample(sample, start, complete, recordsPath));
          default -> throw new FormatException("Expected csv or json: format=" + format.getName());
        };
    if (rowCount == 0) {
      throw new FormatException("The input has no records to infer a schema from");
    }
    String keyField = inference.selectKey();
    return new SchemaDraft(
        new Schema(inference.fields), keyField, inference.options, inference.warnings, rowCount);
  }

  private String selectKey() {
    List<Field> candidates =
        fields.stream()
            .filter(field ->
                !field.optional()
                    && (field.type() == FieldType.STRING || field.type() == FieldType.INT))
            .toList();
    Optional<Field> key =
        candidates.stream()
            .filter(field -> KEY_NAME.matcher(field.name()).matches())
            .findFirst()
            .or(() ->
                candidates.stream()
                    .filter(field ->
                        field.type() == FieldType.STRING
                            && !measurementNames.contains(field.name()))
                    .findFirst());
    if (key.isPresent()) {
      return key.get().name();
    }
    String name = createFieldName("meter");
    fields.addFirst(new Field(name, FieldType.STRING, false));
    options.put("constant." + name, "ID");
    return name;
  }

  private int inferJson(JsonSample sample) {
    if (!sample.getRecordsPath().isEmpty()) {
      options.put("recordsPath", sample.getRecordsPath());
    }
    if (sample.getValues().size() > MAX_FIELD_COUNT) {
      throw new FormatException(
          "The records have fieldCount=%d distinct names, above the limit of %d"
              .formatted(sample.getValues().size(), MAX_FIELD_COUNT));
    }
    sample.getValues().keySet().stream()
        .filter(SchemaInference::isIdentifier)
        .forEach(usedNames::add);
    sample.getValues().forEach((path, values) -> addJsonField(path, values, sample));
    for (String path : sample.getTextPaths()) {
      options.put("nestedAsStrings", "true");
      warnings.add(
          "%s is kept as JSON text, because it is long, empty or of varying type. --records-path makes a record of each element of an array."
              .formatted(FormatException.quote(path)));
    }
    for (String path : sample.getIndexedPaths()) {
      warnings.add(
          "%s has fields for the indexes in the sample, so a longer array is refused. --records-path makes a record of each element."
              .formatted(FormatException.quote(path)));
    }
    return sample.getRowCount();
  }

  private void addJsonField(String path, List<JsonNode> values, JsonSample sample) {
    if (!FormatException.escapeControls(path).equals(path)) {
      omitPath(path, "its name has a control character");
      return;
    }
    String name = isIdentifier(path) ? path : createFieldName(path);
    if (!name.equals(path)) {
      options.put("column." + name, path);
    }
    FieldType type = types.inferJsonType(path.substring(path.lastIndexOf('.') + 1), values);
    addField(
        new Field(name, type, values.size() < sample.getRowCount()),
        values.stream().map(JsonNode::asString).toList());
    if (sample.getTextPaths().contains(path)) {
      measurementNames.add(name);
    }
  }

  private void omitPath(String path, String cause) {
    options.put("ignoreUnknown", "true");
    warnings.add("%s is discarded, because %s.".formatted(FormatException.quote(path), cause));
  }

  private int inferCsv(CsvSample table, boolean hasHeader) {
    if (!hasHeader && table.startsWithRecord()) {
      throw new FormatException(
          "The first line, %s, looks like a record; add a header row that names the columns, or pass --has-header if it is one"
              .formatted(
                  FormatException.quote(
                      String.join(String.valueOf(table.delimiter()), table.header()))));
    }
    int dateColumn = findOnlyColumn(table, DATE);
    int timeColumn = findOnlyColumn(table, TIME_OF_DAY);
    boolean paired =
        dateColumn >= 0
            && timeColumn >= 0
            && TIME_OF_DAY_NAME.matcher(table.header().get(timeColumn)).matches()
            && types.inferTimestamp(
                "time",
                table.rows().stream()
                    .map(row -> row.get(dateColumn) + " " + row.get(timeColumn))
                    .toList());
    List<Integer> sources = new ArrayList<>();
    for (int column = 0; column < table.header().size(); column++) {
      String label = table.header().get(column);
      List<String> cells = table.getColumn(column);
      if (paired && column == timeColumn) {
        fields.add(new Field(createFieldName("time"), FieldType.TIMESTAMP, false));
        sources.add(column);
      } else if (!(paired && column == dateColumn)
          && !label.matches("_id|_revision")
          && !(label.isEmpty() && cells.stream().allMatch(String::isEmpty))) {
        addCsvField(label, cells, table.delimiter());
        sources.add(column);
      }
    }
    CsvColumns automatic =
        new CsvColumns(
            new TargetSchema(new Schema(fields), DecodeOptions.DEFAULT), table.header(), 1);
    boolean needsLabel = automatic.countMatches() == 0;
    for (int field = 0; field < fields.size(); field++) {
      int column = sources.get(field);
      boolean pair = paired && column == timeColumn;
      if (automatic.getValueColumn(field) != (pair ? dateColumn : column)
          || automatic.getTimeColumn(field) != (pair ? column : CsvColumns.NONE)) {
        // A header is recognized by its names, so one column must be matched by name.
        String label = table.header().get(column);
        boolean usesLabel =
            needsLabel
                && !pair
                && !label.isEmpty()
                && !label.startsWith("#")
                && !label.contains("\uFFFD")
                && FormatException.escapeControls(label).equals(label)
                && Collections.frequency(table.header(), label) == 1;
        needsLabel &= !usesLabel;
        options.put(
            "column." + fields.get(field).name(),
            usesLabel ? label : (pair ? "#" + (dateColumn + 1) + "+" : "") + "#" + (column + 1));
      }
    }
    return table.rows().size();
  }

  /**
   * Returns the only column whose cells match {@code pattern}, or else the one named date or time.
   */
  private static int findOnlyColumn(CsvSample table, Pattern pattern) {
    int[] columns =
        IntStream.range(0, table.header().size())
            .filter(column -> table.getColumn(column).stream().allMatch(pattern.asMatchPredicate()))
            .toArray();
    return IntStream.of(columns)
        .filter(column ->
            columns.length == 1
                || CsvColumns.normalizeName(CsvColumns.removeUnit(table.header().get(column)))
                    .matches("date|time"))
        .findFirst()
        .orElse(-1);
  }

  private void addCsvField(String label, List<String> cells, char delimiter) {
    List<String> distinct = cells.stream().distinct().toList();
    List<String> values =
        distinct.stream().filter(cell -> !cell.isEmpty() && !MissingValues.isMarker(cell)).toList();
    String name = CsvColumns.removeUnit(label);
    FieldType type = types.inferCsvType(name.isEmpty() ? "time" : name, values, delimiter);
    if (type == FieldType.STRING && distinct.stream().anyMatch(MissingValues::isMarker)) {
      options.put("nullValues", "MARKERS");
    }
    String fieldName =
        createFieldName(name.isEmpty() && type == FieldType.TIMESTAMP ? "time" : name);
    addField(new Field(fieldName, type, values.size() < distinct.size()), values);
  }

  private void addField(Field field, List<String> values) {
    fields.add(field);
    if (field.type() == FieldType.STRING
        && values.stream().allMatch(MEASUREMENT.asMatchPredicate())) {
      measurementNames.add(field.name());
    }
    if (field.type() == FieldType.INT && ColumnTypes.isInstantName(field.name())) {
      warnings.add(
          "'%s' is an int, because its numbers have no single reading as times. To read them as such, make it a timestamp and set the option timeFormat or epochUnit."
              .formatted(field.name()));
    }
  }

  private static boolean isIdentifier(String name) {
    return name.matches("[A-Za-z_]\\w*");
  }

  /** Returns an unused CEL identifier that resembles {@code label}. */
  private String createFieldName(String label) {
    String name =
        label.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]+", "_").replaceAll("^_|_$", "");
    if (!name.matches("[a-z].*") || RESERVED_NAMES.contains(name)) {
      name = name.isEmpty() ? "field" : "field_" + name;
    }
    String unique = name;
    for (int number = 2; !usedNames.add(unique); number++) {
      unique = name + "_" + number;
    }
    return unique;
  }
}
