package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A schema and options prepared for decoding: field look-up, and values for absent fields. */
final class TargetSchema {
  /** What {@link #findField} returns for a name that is neither a field nor an identity. */
  static final int UNKNOWN = -1;

  private final Schema schema;
  private final DecodeOptions options;
  private final Map<String, Integer> indexes = new HashMap<>();
  private final Map<String, String> columnsByFallbackName = new HashMap<>();
  private final @Nullable Object[] constants;
  private final int[] seriesFields;

  /** The paths, with underscores for dots, of the JSON containers that may hold a field. */
  private final Set<String> parentPaths = new HashSet<>();

  /** Those of them that hold a field under an index, or hold the records. */
  private final Set<String> indexedPaths = new HashSet<>();

  TargetSchema(Schema schema, DecodeOptions options) {
    this(schema, options, schema);
  }

  /** The names of {@code aliases}, which has the same fields, are accepted as well. */
  TargetSchema(Schema schema, DecodeOptions options, Schema aliases) {
    this.schema = schema;
    this.options = options;
    DecodeOptions.EpochUnits units = options.epochUnits();
    if (units.epochUnit() != null && units.epochUnit() != units.getUnit()) {
      throw new FormatException("The options epochUnit and precision name different units");
    }
    indexes.put("_id", schema.size());
    indexes.put("_revision", schema.size() + 1);
    for (int i = 0; i < schema.size(); i++) {
      String column = options.columns().get(schema.getField(i).name());
      if (column == null) {
        indexes.put(schema.getField(i).name(), i);
        indexes.put(aliases.getField(i).name(), i);
      } else if (options.hasFieldNameFallback()) {
        columnsByFallbackName.put(schema.getField(i).name(), column);
        columnsByFallbackName.put(aliases.getField(i).name(), column);
      }
    }
    constants = new Object[schema.size()];
    options
        .columns()
        .forEach((name, column) -> indexes.put(column, requireField("column." + name, name)));
    new TreeMap<>(indexes)
        .forEach((name, index) -> {
          indexes.putIfAbsent(Normalizer.normalize(name, Normalizer.Form.NFC), index);
          indexes.putIfAbsent(Normalizer.normalize(name, Normalizer.Form.NFD), index);
        });
    columnsByFallbackName.keySet().removeAll(indexes.keySet());
    for (String name :
        Stream.concat(indexes.keySet().stream(), columnsByFallbackName.keySet().stream())
            .toList()) {
      for (int end = 1; end < name.length(); end++) {
        if (name.charAt(end) == '.' || name.charAt(end) == '_') {
          String parent = name.substring(0, end).replace('.', '_');
          parentPaths.add(parent);
          if (end + 1 < name.length() && Character.isDigit(name.charAt(end + 1))) {
            indexedPaths.add(parent);
          }
        }
      }
    }
    String recordsPath = Objects.requireNonNullElse(options.arrays().recordsPath(), "");
    for (int end = recordsPath.indexOf('.'); end > 0; end = recordsPath.indexOf('.', end + 1)) {
      indexedPaths.add(recordsPath.substring(0, end).replace('.', '_'));
    }
    parentPaths.addAll(indexedPaths);
    options.constants().forEach(this::parseConstant);
    String series = options.series();
    seriesFields =
        series == null
            ? new int[0]
            : Stream.of(schema.indexOf(series) < 0 ? series.split(",", -1) : new String[] {series})
                .mapToInt(name -> requireField("series", name))
                .toArray();
  }

  Schema getSchema() {
    return schema;
  }

  DecodeOptions getOptions() {
    return options;
  }

  /**
   * Returns the index of a field, or {@link #UNKNOWN}. {@code _id} and {@code _revision}, which are
   * accepted and discarded, have the two indexes after the schema's.
   */
  int findField(String name) {
    return indexes.getOrDefault(name, UNKNOWN);
  }

  /** Returns the column that {@code name} replaces in a record that lacks it, or null. */
  @Nullable String findReplacedColumn(String name) {
    return columnsByFallbackName.get(name);
  }

  /**
   * Returns the column that {@code name} replaces in a record with {@code names}, or else {@code
   * name}.
   */
  String resolveName(String name, Supplier<Stream<String>> names) {
    String column = findReplacedColumn(name);
    return column == null || names.get().anyMatch(other -> findField(other) == findField(column))
        ? name
        : column;
  }

  /** Throws if two {@code column} options name one input value, which only CSV can read twice. */
  void requireDistinctColumns() {
    if (Set.copyOf(options.columns().values()).size() < options.columns().size()) {
      throw new FormatException("Two column options name the same value: " + options.columns());
    }
  }

  /** Returns whether a field may be inside the JSON object or array at {@code path}. */
  boolean isParentPath(String path) {
    return parentPaths.contains(path.replace('.', '_'));
  }

  /** Returns whether the schema reads some elements of a JSON array at {@code path}. */
  boolean isIndexedPath(String path) {
    return indexedPaths.contains(path.replace('.', '_'));
  }

  /** Returns the fields that the option {@code series} names. */
  int[] getSeriesFields() {
    return seriesFields;
  }

  boolean hasConstant(int field) {
    return constants[field] != null;
  }

  @Nullable Object getConstant(int field) {
    return constants[field];
  }

  boolean isRequired(int field) {
    return !hasConstant(field) && !schema.getField(field).optional();
  }

  /** Sets a field that the record lacks to its constant or null, unless it is required. */
  boolean setAbsent(int field, BatchBuilder builder) {
    if (isRequired(field)) {
      return false;
    }
    builder.setStoredValue(field, constants[field]);
    return true;
  }

  /** Sets every field that is not {@code present}, or throws if one is required. */
  void setAbsentFields(boolean[] present, LongSupplier line, BatchBuilder builder) {
    for (int field = 0; field < schema.size(); field++) {
      if (!present[field] && !setAbsent(field, builder)) {
        throw FormatException.forField(
            line.getAsLong(), schema.getField(field).name(), "required, but missing");
      }
    }
  }

  /**
   * Marks {@code name} as {@code present}; returns its index, or {@link #UNKNOWN} to discard it.
   */
  int claimField(String name, boolean[] present) throws InvalidValueException {
    int field = findField(name);
    if (field == UNKNOWN) {
      if (!options.ignoreUnknown()) {
        throw new InvalidValueException(describeUnknown(name));
      }
      return UNKNOWN;
    }
    if (present[field]) {
      throw new InvalidValueException("the field occurs twice in the record");
    }
    present[field] = true;
    return field < schema.size() ? field : UNKNOWN;
  }

  /** Returns the cause of the error for a field or column that the schema lacks. */
  String describeUnknown(String name) {
    String column = options.columns().get(name);
    if (column != null) {
      return "the option column.%s reads this field from %s; set the option ignoreUnknown to discard this value"
          .formatted(name, FormatException.quote(column));
    }
    return "not in the schema, whose fields are %s; set the option ignoreUnknown to discard it"
        .formatted(schema.fields().stream().map(Field::name).collect(Collectors.joining(", ")));
  }

  private void parseConstant(String name, String text) {
    int field = requireField("constant." + name, name);
    try {
      constants[field] = ValueParser.parse(text, schema.getField(field).type(), options);
    } catch (InvalidValueException e) {
      throw new FormatException(
          "Invalid option constant.%s=%s: %s"
              .formatted(name, FormatException.quote(text), e.getReason()));
    }
  }

  private int requireField(String option, String name) {
    int field = schema.indexOf(name);
    if (field < 0) {
      throw new FormatException(
          "Invalid option %s: the schema has no field %s"
              .formatted(FormatException.quote(option), FormatException.quote(name)));
    }
    return field;
  }
}
