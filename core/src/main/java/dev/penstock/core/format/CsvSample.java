package dev.penstock.core.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The table in the first bytes of a CSV input, found without a schema. Cells are stripped. */
record CsvSample(char delimiter, List<String> header, List<List<String>> rows) {
  /** A number, a date, a time or a boolean. */
  private static final Pattern VALUE =
      Pattern.compile(
          "(?i)[+-]?[.,]?\\d[\\d\\h.,:/'+TZE-]*([AP]M|UTC|GMT)?|\\d\\d?[- ][a-z]{3,9}[- ]\\d.*|true|false");

  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /**
   * Reads with the delimiter that gives the most rows one number of columns, unless that is the
   * comma and another delimiter shows the commas to be decimal separators.
   */
  static CsvSample read(byte[] data, int start, boolean complete) {
    List<CsvSample> samples =
        CsvHeader.DELIMITERS.stream()
            .map(delimiter -> read(data, start, complete, delimiter))
            .sorted(
                Comparator.comparing((CsvSample sample) -> sample.header.size() > 1)
                    .thenComparingInt(sample -> sample.rows.size())
                    .thenComparingInt(sample -> sample.header.size())
                    .reversed())
            .toList();
    CsvSample best = samples.getFirst();
    CsvSample second = samples.get(1);
    return best.delimiter == ','
            && second.header.size() > 1
            && 2 * second.rows.size() >= best.rows.size()
            && second.hasDecimalComma()
            && !second.startsWithRecord()
        ? second
        : best;
  }

  private boolean hasDecimalComma() {
    return rows.stream()
        .flatMap(List::stream)
        .anyMatch(cell -> cell.contains(",") && NumberParser.normalize(cell, ',') != null);
  }

  List<String> getColumn(int column) {
    return rows.stream().map(row -> row.get(column)).toList();
  }

  /** Returns whether the row that was taken as the header resembles the records after it. */
  boolean startsWithRecord() {
    if (rows.isEmpty()) {
      return false;
    }
    List<Integer> valueColumns =
        IntStream.range(0, header.size())
            .filter(column -> !isMissing(header.get(column)))
            .filter(
                column -> rows.stream().anyMatch(row -> VALUE.matcher(row.get(column)).matches()))
            .boxed()
            .toList();
    if (!valueColumns.isEmpty()) {
      return valueColumns.stream().allMatch(column -> VALUE.matcher(header.get(column)).matches());
    }
    // In a table of text, a record has the first one's value, or differs from it only in digits.
    return IntStream.range(0, header.size())
        .filter(column -> !header.get(column).isEmpty())
        .anyMatch(column ->
            getColumn(column).stream()
                .map(CsvSample::maskDigits)
                .anyMatch(maskDigits(header.get(column))::equals));
  }

  private static boolean isMissing(String cell) {
    return cell.isEmpty() || MissingValues.isMarker(cell);
  }

  private static String maskDigits(String cell) {
    return DIGITS.matcher(cell).replaceAll("0");
  }

  private static CsvSample read(byte[] data, int start, boolean complete, char delimiter) {
    Map<Integer, List<List<String>>> rowsByWidth = new TreeMap<>(Comparator.reverseOrder());
    CsvRow row = new CsvRow(delimiter);
    for (int position = start; position < data.length; ) {
      position = Bytes.skipByteOrderMark(data, position, data.length);
      int end = CsvHeader.tryReading(row, data, position, data.length);
      if (end == CsvRow.INCOMPLETE) {
        end = CsvHeader.findNextLine(data, position, data.length, true);
      } else if (!row.isBlank() && (complete || end < data.length)) {
        rowsByWidth
            .computeIfAbsent(row.getCellCount(), _ -> new ArrayList<>())
            .add(row.getTexts().stream().map(String::strip).toList());
      }
      position = end;
    }
    List<List<String>> table =
        rowsByWidth.values().stream()
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of())
            .stream()
            .dropWhile(cells -> !cells.getFirst().isEmpty() && !CsvHeader.isMostlyFilled(cells))
            .toList();
    return table.isEmpty()
        ? new CsvSample(delimiter, List.of(""), List.of())
        : new CsvSample(
            delimiter,
            table.getFirst(),
            table.stream().filter(cells -> !cells.equals(table.getFirst())).toList());
  }
}
