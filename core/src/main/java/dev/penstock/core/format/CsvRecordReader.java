package dev.penstock.core.format;

import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.format.DecodeOptions.RepeatedHour;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the rows after a CSV header to records. Not thread-safe. */
final class CsvRecordReader {
  private final TargetSchema target;
  private final DecodeOptions options;
  private final CsvHeader header;
  private final CsvColumns columns;
  private final Field[] fields;
  private final int[] unassignedColumns;
  private final CsvRow row;
  private final boolean ordered;

  /** The separator that the fast path expects. A line feed, which no cell has, means none. */
  private final char fastDecimalSeparator;

  /** For {@link RepeatedHour#ORDERED}, by the field's name and the series' values. */
  private final Map<List<String>, SeriesClock> clocks = new HashMap<>();

  /**
   * A column of numbers or times if there is one, whose first byte rules out most rows as headers.
   */
  private final int probeColumn;

  private long line;

  CsvRecordReader(TargetSchema target, CsvHeader header) {
    this.target = target;
    this.header = header;
    options = target.getOptions();
    columns = header.columns();
    fields = target.getSchema().fields().toArray(new Field[0]);
    unassignedColumns = options.ignoreUnknown() ? new int[0] : columns.getUnassignedColumns();
    row = new CsvRow(header.delimiter());
    ordered = options.repeatedHour() == RepeatedHour.ORDERED;
    probeColumn =
        IntStream.range(0, fields.length)
            .filter(field -> !fields[field].type().isVariableLength())
            .map(columns::getValueColumn)
            .filter(column -> column != CsvColumns.NONE)
            .findFirst()
            .orElse(CsvColumns.NONE);
    fastDecimalSeparator =
        Objects.requireNonNullElse(
            options.decimalSeparator(), header.delimiter() == ',' ? '.' : '\n');
    line =
        header.line() + Math.max(1, Bytes.countNewlines(header.bytes(), 0, header.bytes().length));
  }

  /** Reads the complete rows in {@code data[start..limit)}, and returns the index after them. */
  int readRows(byte[] data, int start, int limit, boolean last, BatchBuilder builder) {
    ValueScanner scanner = new ValueScanner(data);
    int position = start;
    while (position < limit) {
      int end;
      try {
        // Each of several concatenated exports may start with a byte-order mark.
        end = row.read(data, Bytes.skipByteOrderMark(data, position, limit), limit, last);
      } catch (InvalidValueException e) {
        throw FormatException.forLine(line, e.getReason());
      }
      if (end == CsvRow.INCOMPLETE) {
        break;
      }
      if (!row.isBlank() && !isRepeatedHeader(data, position, end)) {
        builder.startRow(position - start);
        readRow(data, scanner, builder);
        builder.endRow();
      }
      line += row.getLineCount();
      position = end;
    }
    return position;
  }

  /**
   * Concatenated exports repeat the header. Throws for a header with other names or another order.
   */
  private boolean isRepeatedHeader(byte[] data, int start, int end) {
    if (end - start == header.bytes().length
        && Bytes.startsWith(data, start, end, header.bytes())) {
      return true;
    }
    if (probeColumn != CsvColumns.NONE && probeColumn < row.getCellCount()) {
      int firstByte = Bytes.getPaddedByte(data, row.getStart(probeColumn));
      if (firstByte >= '0' && firstByte <= '9') {
        return false;
      }
    }
    if (!columns.isName(row.getText(0))) {
      return false;
    }
    List<String> cells = row.getTexts().stream().map(String::strip).toList();
    if (cells.equals(columns.getNames())) {
      return true;
    }
    if (cells.size() > 1
        && cells.stream().allMatch(cell -> columns.isName(CsvColumns.removeUnit(cell)))) {
      throw FormatException.forLine(
          line,
          "this header differs from that on line %d in its names, units or order; send each export separately"
              .formatted(header.line()));
    }
    return false;
  }

  private void readRow(byte[] data, ValueScanner scanner, BatchBuilder builder) {
    if (header.padded()) {
      row.trimCells();
    }
    if (!options.usesInitialRules()) {
      refuseNulPadding(data);
    }
    checkCells();
    for (int field = 0; field < fields.length; field++) {
      int column = columns.getValueColumn(field);
      if (column == CsvColumns.NONE) {
        target.setAbsent(field, builder);
      } else if (options.nullValues() != null || !scanCell(field, column, data, scanner, builder)) {
        try {
          builder.setStoredValue(field, parseCell(field, column, data));
        } catch (InvalidValueException e) {
          throw new FormatException(
              "line %d, column %s, field '%s', value %s: %s"
                  .formatted(
                      line,
                      columns.describe(column),
                      fields[field].name(),
                      FormatException.quote(getText(field, column)),
                      e.getReason()));
        }
      }
    }
  }

  /** Trailing NUL bytes are the padding of a fixed-width value, and part of it. */
  private void refuseNulPadding(byte[] data) {
    int start = row.getStart(0);
    int end = row.isQuoted(0) ? start : row.getEnd(0);
    for (int index = start; index < end; index++) {
      if (data[index] == 0 && (index == start || data[end - 1] != 0)) {
        throw FormatException.forLine(
            line, Bytes.NUL_PADDING_ERROR + ", or put the value in quotes");
      }
    }
  }

  private void checkCells() {
    int expectedCount = columns.getColumnCount();
    if (row.getCellCount() != expectedCount) {
      String cause =
          row.getCellCount() < expectedCount
              ? "column " + columns.describe(row.getCellCount()) + " is missing"
              : "a value that contains the delimiter needs quotes";
      throw FormatException.forLine(
          line,
          "expected %d columns as in the header, found %d in %s; %s"
              .formatted(
                  expectedCount,
                  row.getCellCount(),
                  FormatException.quote(
                      String.join(String.valueOf(row.getDelimiter()), row.getTexts())),
                  cause));
    }
    for (int column : unassignedColumns) {
      if (!row.getText(column).isBlank()) {
        throw new FormatException(
            ("line %d, column %2$d, value %3$s: the column has no name; set the option column.FIELD"
                    + " to #%2$d to assign it, or ignoreUnknown to discard it")
                .formatted(line, column + 1, FormatException.quote(row.getText(column))));
      }
    }
  }

  /** Sets a field whose cell has the usual spelling, and returns whether it has. */
  private boolean scanCell(
      int field, int column, byte[] data, ValueScanner scanner, BatchBuilder builder) {
    int start = row.getStart(column);
    int end = row.getEnd(column);
    FieldType type = fields[field].type();
    if (start == end
        || row.hasEscapedQuote(column)
        || columns.getTimeColumn(field) != CsvColumns.NONE) {
      return false;
    }
    if (type == FieldType.STRING) {
      if (MissingValues.isAmbiguousString(data, start, end) || !Bytes.isUtf8(data, start, end)) {
        return false;
      }
      builder.setBytes(field, data, start, end - start);
      return true;
    }
    int scanned =
        switch (type) {
          case DOUBLE -> scanner.scanDouble(start, fastDecimalSeparator);
          case INT -> scanner.scanInt(start);
          case BOOL -> scanner.scanBool(start);
          case TIMESTAMP ->
              ordered || options.timeFormat() != null
                  ? ValueScanner.NO_MATCH
                  : scanTimestamp(scanner, start, end);
          case STRING, BYTES -> ValueScanner.NO_MATCH;
        };
    if (scanned == end) {
      builder.setLong(field, scanner.getValue());
    }
    return scanned == end;
  }

  private int scanTimestamp(ValueScanner scanner, int start, int end) {
    return end - start > 19
        ? scanner.scanTimestamp(start)
        : scanner.scanEpoch(start, options.epochUnits());
  }

  private String getText(int field, int column) {
    int timeColumn = columns.getTimeColumn(field);
    String text = row.getText(column);
    return timeColumn == CsvColumns.NONE
        ? text
        : text.strip() + " " + row.getText(timeColumn).strip();
  }

  private @Nullable Object parseCell(int field, int column, byte[] data)
      throws InvalidValueException {
    if (!Bytes.isUtf8(data, row.getStart(column), row.getEnd(column))) {
      throw new InvalidValueException("invalid UTF-8; save the file as UTF-8");
    }
    FieldType type = fields[field].type();
    String text = type == FieldType.STRING ? row.getText(column) : getText(field, column).strip();
    if (isNull(fields[field], column, text, data)) {
      if (!fields[field].optional()) {
        throw new InvalidValueException(
            "the value is missing, and the field is required; the type %s? allows null"
                .formatted(type.getName()));
      }
      return null;
    }
    return switch (type) {
      case INT -> NumberParser.parseInt(normalizeNumber(text, type, column));
      case DOUBLE ->
          NumberParser.parseDoubleBits(
              NumberParser.isNonFinite(text) ? text : normalizeNumber(text, type, column), options);
      case TIMESTAMP -> parseTimestamp(field, text);
      case STRING, BYTES, BOOL -> ValueParser.parse(text, type, options);
    };
  }

  private boolean isNull(Field field, int column, String text, byte[] data)
      throws InvalidValueException {
    boolean variableLength = field.type().isVariableLength();
    if (variableLength && row.isQuoted(column) && !header.quotesAllText()) {
      return false;
    }
    List<String> nullValues = options.nullValues();
    if (text.isEmpty() || nullValues != null) {
      return text.isEmpty() || Objects.requireNonNull(nullValues).contains(text);
    }
    if (variableLength
        && field.optional()
        && MissingValues.isAmbiguousString(data, row.getStart(column), row.getEnd(column))) {
      throw new InvalidValueException(
          "this may be text or a missing value; list it in the option nullValues if it is missing,"
              + " or set that option to the empty string if it is text");
    }
    return !variableLength && MissingValues.isMarker(text);
  }

  private long parseTimestamp(int field, String text) throws InvalidValueException {
    int timeColumn = columns.getTimeColumn(field);
    if (timeColumn != CsvColumns.NONE && row.getText(timeColumn).isBlank()) {
      throw new InvalidValueException(
          "the time of day in column " + columns.describe(timeColumn) + " is missing");
    }
    if (!ordered) {
      return TimestampParser.parse(text, options, null);
    }
    List<String> series = new ArrayList<>(List.of(fields[field].name()));
    for (int seriesField : target.getSeriesFields()) {
      int column = columns.getValueColumn(seriesField);
      series.add(column == CsvColumns.NONE ? "" : row.getText(column));
    }
    SeriesClock clock = clocks.computeIfAbsent(series, _ -> new SeriesClock());
    long nanos = TimestampParser.parse(text, options, clock);
    clock.advanceTo(nanos);
    return nanos;
  }

  private String normalizeNumber(String text, FieldType type, int column)
      throws InvalidValueException {
    String withPoint = NumberParser.normalize(text, '.');
    String withComma = NumberParser.normalize(text, ',');
    if (withPoint == null && withComma == null) {
      throw ValueParser.createTypeError(type);
    }
    Character separator = options.decimalSeparator();
    boolean ambiguous = withPoint != null && withComma != null && !withPoint.equals(withComma);
    if (ambiguous
        && options.isDecimalInherited()
        && Objects.equals(separator, ',')
        && header.delimiter() == ','
        && !row.isQuoted(column)) {
      throw new InvalidValueException(
          "the ingestor has the option decimal=comma, but a file with commas as delimiter usually has decimal points; give the input the option decimal");
    }
    if (separator == null) {
      if (header.delimiter() == ',' && !(ambiguous && text.contains(","))) {
        separator = '.';
      } else if (!ambiguous) {
        separator = withPoint == null ? ',' : '.';
      } else {
        separator = findRowDecimalSeparator();
      }
    }
    String number = separator == '.' ? withPoint : withComma;
    if (number == null) {
      throw new InvalidValueException(
          "the number is valid only with the option decimal="
              + (withPoint == null ? "comma" : "point"));
    }
    return number;
  }

  /** Returns the decimal separator on which the row's unambiguous numbers agree. */
  private char findRowDecimalSeparator() throws InvalidValueException {
    Set<Character> separators = new HashSet<>();
    for (int field = 0; field < fields.length; field++) {
      int column = columns.getValueColumn(field);
      if (column != CsvColumns.NONE && fields[field].type() == FieldType.DOUBLE) {
        Character separator = NumberParser.findDecimalSeparator(row.getText(column).strip());
        if (separator != null) {
          separators.add(separator);
        }
      }
    }
    if (separators.size() != 1) {
      throw new InvalidValueException(
          "the separator may mark decimals or thousands; set the option decimal to point or comma");
    }
    return separators.iterator().next();
  }

  /** What the rows so far mean for later ones. */
  record Progress(long line, Map<List<String>, SeriesClock> clocks) {}

  Progress getProgress() {
    Map<List<String>, SeriesClock> copies = new HashMap<>();
    clocks.forEach((series, clock) -> copies.put(series, clock.createCopy()));
    return new Progress(line, copies);
  }

  void restoreProgress(Progress progress) {
    line = progress.line;
    progress.clocks.forEach((series, clock) -> clocks.put(series, clock.createCopy()));
  }
}
