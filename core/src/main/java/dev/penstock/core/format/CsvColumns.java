package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The assignment of a CSV header's columns to a schema's fields. Immutable once constructed. */
final class CsvColumns {
  static final int NONE = -1;

  private static final Pattern UNIT = Pattern.compile("\\[[^\\[\\]]*]$|\\([^()]*\\)$");
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final int MAX_LISTED_COLUMN_COUNT = 40;

  private final TargetSchema target;
  private final List<String> names;
  private final Set<String> lowerCaseNames;
  private final int[] valueColumns;
  private final int[] timeColumns;
  private final boolean[] assigned;
  private final List<String> problems = new ArrayList<>();
  private final long line;

  /** Matches the header {@code cells} on {@code line}; {@link #validate} reports the problems. */
  CsvColumns(TargetSchema target, List<String> cells, long line) {
    this.target = target;
    this.line = line;
    names = cells.stream().map(String::strip).toList();
    lowerCaseNames =
        names.stream()
            .flatMap(name -> Stream.of(name, removeUnit(name)))
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());
    valueColumns = new int[target.getSchema().size()];
    timeColumns = new int[valueColumns.length];
    assigned = new boolean[names.size()];
    Arrays.fill(valueColumns, NONE);
    Arrays.fill(timeColumns, NONE);
    target.getOptions().columns().forEach(this::assignConfigured);
    assignByName(name -> name);
    for (int column = 0; column < names.size(); column++) {
      assigned[column] |= names.get(column).matches("_id|_revision");
    }
    if (IntStream.range(0, assigned.length).anyMatch(column -> !assigned[column])) {
      assignByName(this::normalizeForMatch);
      assignByName(name -> normalizeForMatch(removeUnit(name)));
      assignTimestamp();
    }
  }

  static String normalizeName(String name) {
    return removePunctuation(composeAccents(name));
  }

  private String normalizeForMatch(String name) {
    return usesInitialRules() ? removePunctuation(name) : normalizeName(name);
  }

  private boolean usesInitialRules() {
    return target.getOptions().usesInitialRules();
  }

  private static String removePunctuation(String name) {
    return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  private static String composeAccents(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  static String removeUnit(String name) {
    return UNIT.matcher(name).replaceFirst("").strip();
  }

  int getColumnCount() {
    return names.size();
  }

  List<String> getNames() {
    return names;
  }

  /** Returns whether {@code text} is a column's name in any case, with or without its unit. */
  boolean isName(String text) {
    return lowerCaseNames.contains(text.strip().toLowerCase(Locale.ROOT));
  }

  /** Returns the column of {@code field}, or {@link #NONE}. */
  int getValueColumn(int field) {
    return valueColumns[field];
  }

  /** Returns the column with the time of day, if the field's own has only the date. */
  int getTimeColumn(int field) {
    return timeColumns[field];
  }

  /** Returns the columns that have no field. */
  int[] getUnassignedColumns() {
    return IntStream.range(0, assigned.length).filter(column -> !assigned[column]).toArray();
  }

  /** Returns the number of fields that a named column matches. */
  long countMatches() {
    return IntStream.range(0, valueColumns.length)
        .filter(field -> valueColumns[field] != NONE && !names.get(valueColumns[field]).isEmpty())
        .filter(field ->
            !target.getOptions().columns().getOrDefault(getField(field).name(), "").startsWith("#"))
        .count();
  }

  boolean hasRequiredFields() {
    return IntStream.range(0, valueColumns.length).noneMatch(this::isMissing);
  }

  /** Throws unless every required field has one column and every named column has a field. */
  void validate() {
    if (!usesInitialRules()) {
      checkEncoding();
    }
    List<String> causes = new ArrayList<>(problems);
    for (int field = 0; field < valueColumns.length; field++) {
      String name = getField(field).name();
      if (isMissing(field)) {
        causes.add(
            ("the header has no column for the required field '%1$s'; set the option"
                    + " column.%1$s to a column's name or #NUMBER, or constant.%1$s to a value")
                .formatted(name));
      } else if (valueColumns[field] != NONE
          && target.hasConstant(field)
          && !target.getOptions().defaultedFields().contains(name)) {
        causes.add(
            "the option constant.%s conflicts with column %s"
                .formatted(name, describe(valueColumns[field])));
      }
    }
    if (!causes.isEmpty()) {
      String listed =
          IntStream.range(0, names.size())
              .limit(MAX_LISTED_COLUMN_COUNT)
              .mapToObj(column -> FormatException.quote(names.get(column)))
              .collect(Collectors.joining(", "));
      throw FormatException.forLine(line, causes.getFirst() + ". The columns are " + listed);
    }
    for (int column : getUnassignedColumns()) {
      if (!names.get(column).isEmpty() && !target.getOptions().ignoreUnknown()) {
        throw new FormatException(
            "line %d, column %s: %s, or column.FIELD to assign it"
                .formatted(line, describe(column), target.describeUnknown(names.get(column))));
      }
    }
  }

  /** Throws if a name with invalid UTF-8 may be that of a field without a column. */
  private void checkEncoding() {
    boolean hasUnmatchedField =
        IntStream.range(0, valueColumns.length)
            .filter(field -> valueColumns[field] == NONE && !target.hasConstant(field))
            .mapToObj(field -> getField(field).name())
            .map(name -> target.getOptions().columns().getOrDefault(name, name))
            .anyMatch(name -> name.chars().anyMatch(next -> next > Byte.MAX_VALUE));
    for (int column : getUnassignedColumns()) {
      if (hasUnmatchedField && names.get(column).contains("\uFFFD")) {
        throw FormatException.forLine(
            line,
            "the name of column %s is not UTF-8; save the file as UTF-8"
                .formatted(describe(column)));
      }
    }
  }

  String describe(int column) {
    return "%d (%s)".formatted(column + 1, FormatException.quote(names.get(column)));
  }

  private Field getField(int field) {
    return target.getSchema().getField(field);
  }

  private boolean isMissing(int field) {
    return valueColumns[field] == NONE && target.isRequired(field);
  }

  private void assignConfigured(String fieldName, String reference) {
    int field = target.getSchema().indexOf(fieldName);
    int column = findColumn(reference);
    int plus = reference.indexOf('+');
    if (column == NONE && plus > 0 && getField(field).type() == FieldType.TIMESTAMP) {
      timeColumns[field] = findColumn(reference.substring(plus + 1));
      column = timeColumns[field] == NONE ? NONE : findColumn(reference.substring(0, plus));
    }
    if (column == NONE) {
      problems.add(
          "the option column.%s=%s does not identify one column"
              .formatted(fieldName, FormatException.quote(reference)));
    } else {
      assign(field, column, timeColumns[field]);
    }
  }

  private int findColumn(String reference) {
    if (reference.matches("#[1-9][0-9]{0,4}")) {
      int column = Integer.parseInt(reference.substring(1)) - 1;
      return column < names.size() ? column : NONE;
    }
    String name = reference.strip();
    List<String> candidates = names;
    if (!names.contains(name) && !usesInitialRules()) {
      name = composeAccents(name);
      candidates = names.stream().map(CsvColumns::composeAccents).toList();
    }
    int column = candidates.indexOf(name);
    return column == candidates.lastIndexOf(name) ? column : NONE;
  }

  private void assignByName(UnaryOperator<String> normalizer) {
    Map<String, List<Integer>> candidates = groupUnassignedColumns(normalizer);
    for (int field = 0; field < valueColumns.length; field++) {
      String name = getField(field).name();
      List<Integer> columns =
          valueColumns[field] != NONE
              ? List.of()
              : candidates.getOrDefault(normalizer.apply(name), List.of()).stream()
                  .filter(column ->
                      usesInitialRules()
                          || name.equals(names.get(column))
                          || !NameSigns.haveConflict(name, names.get(column)))
                  .toList();
      if (!columns.isEmpty()) {
        if (columns.size() > 1 || assigned[columns.getFirst()]) {
          problems.add(
              "column %s is not the only match for the field '%2$s'; set the option column.%2$s to #NUMBER"
                  .formatted(describe(columns.getLast()), name));
        }
        assign(field, columns.getFirst(), NONE);
      }
    }
  }

  /** Gives the only timestamp field a pair of date and time columns, or an unnamed first column. */
  private void assignTimestamp() {
    int[] fields =
        IntStream.range(0, valueColumns.length)
            .filter(field -> getField(field).type() == FieldType.TIMESTAMP)
            .toArray();
    if (fields.length != 1
        || target.hasConstant(fields[0])
        || target.getOptions().columns().containsKey(getField(fields[0]).name())) {
      return;
    }
    int field = fields[0];
    int column = valueColumns[field];
    if (column != NONE) {
      assigned[column] = false;
    }
    Map<String, List<Integer>> candidates =
        groupUnassignedColumns(name -> normalizeForMatch(removeUnit(name)));
    List<Integer> dates = candidates.getOrDefault("date", List.of());
    List<Integer> times = candidates.getOrDefault("time", List.of());
    if (dates.size() == 1
        && times.size() == 1
        && (column == NONE || dates.contains(column) || times.contains(column))) {
      assign(field, dates.getFirst(), times.getFirst());
    } else if (column != NONE) {
      assign(field, column, NONE);
    } else if (names.getFirst().isEmpty() && !assigned[0] && target.isRequired(field)) {
      assign(field, 0, NONE);
    }
  }

  private Map<String, List<Integer>> groupUnassignedColumns(UnaryOperator<String> normalizer) {
    return Arrays.stream(getUnassignedColumns())
        .boxed()
        .collect(Collectors.groupingBy(column -> normalizer.apply(names.get(column))));
  }

  private void assign(int field, int column, int timeColumn) {
    valueColumns[field] = column;
    timeColumns[field] = timeColumn;
    assigned[column] = true;
    if (timeColumn != NONE) {
      assigned[timeColumn] = true;
    }
  }
}
