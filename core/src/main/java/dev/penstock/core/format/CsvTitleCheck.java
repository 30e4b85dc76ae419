package dev.penstock.core.format;

import dev.penstock.core.data.FieldType;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses to skip a line above a CSV header that may be a record, with any delimiter. */
final class CsvTitleCheck {
  private static final Pattern NUMBER = Pattern.compile("[-+]?[.,]?\\d[\\d.,' ]*+([eE][-+]?\\d+)?");
  private static final Pattern TIME = Pattern.compile("(\\D*+\\d){4}.*");
  private static final Pattern DATE_TIME =
      Pattern.compile("^\\d{1,4}[-./]\\w{1,3}[-./]\\d{1,4}[T ]\\d\\d?:\\d\\d");
  private static final Pattern STARTS_WITH_DIGIT = Pattern.compile("^[-+]?[.,]?\\d");
  private static final Pattern DATE = Pattern.compile("\\d{1,4}[-./]\\w{1,3}[-./]\\d{1,4}");
  private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false|yes|no|0|1");

  /** Export details, such as a label and a date, have one value. */
  private static final int MIN_RECORD_VALUE_COUNT = 2;

  private final TargetSchema target;
  private final CsvHeader header;

  CsvTitleCheck(TargetSchema target, CsvHeader header) {
    this.target = target;
    this.header = header;
  }

  /** Checks the lines at {@code lineStarts}, which precede the header at {@code headerStart}. */
  void checkLines(byte[] data, List<Integer> lineStarts, int headerStart) {
    if (lineStarts.isEmpty()) {
      return;
    }
    for (char delimiter :
        Stream.concat(Stream.of(header.delimiter()), CsvHeader.DELIMITERS.stream())
            .distinct()
            .toList()) {
      CsvRow row = new CsvRow(delimiter);
      List<List<String>> rows =
          lineStarts.stream()
              .map(start ->
                  CsvHeader.tryReading(row, data, start, headerStart) == CsvRow.INCOMPLETE
                      ? List.<String>of()
                      : row.getTexts().stream().map(String::strip).toList())
              .toList();
      for (int index = 0; index < rows.size(); index++) {
        List<String> cells = rows.get(index);
        if ((delimiter == header.delimiter()
                && cells.size() == header.columns().getColumnCount()
                && CsvHeader.isMostlyFilled(cells))
            || fitsColumns(cells, index == 0 || fitsColumns(rows.get(index - 1), true))
            || hasTimeAndNumber(cells)
            || (index > 0 && isHeaderOf(rows.get(index - 1), cells))
            || (index + 1 < rows.size() && areTableRows(cells, rows.get(index + 1)))) {
          throw new AmbiguousTitleException(
              header.line() - Bytes.countNewlines(data, lineStarts.get(index), headerStart),
              header.line());
        }
      }
    }
  }

  /**
   * Returns whether a row has every required field, or several values of their columns' types.
   *
   * @param acceptsShortRow whether a key and a time of day suffice, which below a title are a label
   */
  private boolean fitsColumns(List<String> cells, boolean acceptsShortRow) {
    int typedCount = 0;
    boolean hasRequiredFields = true;
    boolean hasRecordValue = false;
    for (int field = 0; field < target.getSchema().size(); field++) {
      int column = header.columns().getValueColumn(field);
      String text = column == CsvColumns.NONE || column >= cells.size() ? "" : cells.get(column);
      FieldType type = target.getSchema().getField(field).type();
      boolean isFitting =
          switch (type) {
            case INT, DOUBLE -> NUMBER.matcher(text).matches();
            case TIMESTAMP -> TIME.matcher(text).matches();
            case BOOL -> BOOLEAN.matcher(text).matches();
            case STRING, BYTES -> !text.isEmpty();
          };
      if (isFitting && type != FieldType.STRING && type != FieldType.BYTES) {
        typedCount++;
        hasRecordValue |= isRecordValue(text, type, cells.size(), acceptsShortRow);
      }
      hasRequiredFields &= isFitting || !target.isRequired(field);
    }
    int minFilledCount =
        Math.clamp(
            header.columns().getColumnCount(), MIN_RECORD_VALUE_COUNT, MIN_RECORD_VALUE_COUNT + 1);
    return typedCount >= MIN_RECORD_VALUE_COUNT
        || (hasRequiredFields && hasRecordValue)
        || (hasRequiredFields
            && cells.stream().filter(text -> !text.isEmpty()).count() >= minFilledCount);
  }

  /** A label with a date or a number looks like a key and a value, but has fewer cells. */
  private boolean isRecordValue(
      String text, FieldType type, int cellCount, boolean acceptsShortRow) {
    boolean isComplete = cellCount >= header.columns().getColumnCount();
    return type == FieldType.TIMESTAMP
        ? STARTS_WITH_DIGIT.matcher(text).find()
            && (isComplete || (acceptsShortRow && !DATE.matcher(text).matches()))
        : isComplete;
  }

  private boolean isHeaderOf(List<String> names, List<String> cells) {
    return names.size() == cells.size()
        && cells.size() >= MIN_RECORD_VALUE_COUNT
        && countNumbers(names) == 0
        && new CsvColumns(target, names, 0).countMatches() >= MIN_RECORD_VALUE_COUNT;
  }

  private static boolean hasTimeAndNumber(List<String> cells) {
    return countNumbers(cells) > 0 && cells.stream().anyMatch(DATE_TIME.asPredicate());
  }

  private static boolean areTableRows(List<String> first, List<String> second) {
    return first.size() == second.size()
        && Math.min(countNumbers(first), countNumbers(second)) >= MIN_RECORD_VALUE_COUNT;
  }

  private static long countNumbers(List<String> cells) {
    return cells.stream().filter(NUMBER.asMatchPredicate()).count();
  }
}
