package dev.penstock.core.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV input's header row, and the conventions that it shows. Immutable.
 *
 * @param bytes the header row with its line ending
 * @param padded whether cells have spaces around them that are not data
 * @param quotesAllText whether the exporter quotes all text, so that quotes carry no meaning
 */
record CsvHeader(
    CsvColumns columns,
    char delimiter,
    long line,
    byte[] bytes,
    boolean padded,
    boolean quotesAllText) {
  static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  static final int MAX_TITLE_LINE_COUNT = 50;
  static final int MAX_LENGTH = 1 << 17;

  /** A header and the index after it. */
  record Location(CsvHeader header, int end) {}

  /**
   * Finds the first row that names every required field, with any delimiter. Returns null if more
   * input is needed, or if the input is blank.
   */
  static @Nullable Location find(
      TargetSchema target, byte[] data, int start, int limit, boolean last) {
    DecodeOptions options = target.getOptions();
    List<Integer> titleStarts = new ArrayList<>();
    CsvHeader best = null;
    int position = start;
    for (long line = 1; position < limit && titleStarts.size() <= MAX_TITLE_LINE_COUNT; line++) {
      int next = findNextLine(data, position, limit, last);
      if (next == CsvRow.INCOMPLETE) {
        return null;
      }
      boolean blank = JsonDecoder.skipWhitespace(data, position, next) == next;
      if (line == options.headerLine() || (options.headerLine() == 0 && !blank)) {
        CsvHeader header = matchRow(target, data, position, limit, line);
        if (header != null
            && (options.headerLine() != 0
                || (header.columns.countMatches() > 0 && header.columns.hasRequiredFields()))) {
          if (position + header.bytes.length == limit && !last && next < limit) {
            return null;
          }
          header.columns.validate();
          new CsvTitleCheck(target, header).checkLines(data, titleStarts, position);
          return new Location(header, position + header.bytes.length);
        }
        best = best == null || (header != null && header.isBetterThan(best)) ? header : best;
        titleStarts.add(position);
      }
      position = next;
    }
    if ((!last && position >= limit) || JsonDecoder.skipWhitespace(data, start, limit) == limit) {
      return null;
    }
    if (!Bytes.isUtf8(data, start, position)) {
      throw FormatException.forLine(
          1, "found no header row, and the text is not UTF-8; save the file as UTF-8");
    }
    if (best != null) {
      best.columns.validate();
    }
    throw FormatException.forLine(
        Math.max(1, options.headerLine()),
        "expected a well-formed header row that names the fields; the option headerLine locates it");
  }

  /** Returns the index after the line at {@code start}, or {@link CsvRow#INCOMPLETE}. */
  static int findNextLine(byte[] data, int start, int limit, boolean last) {
    for (int position = start; position < limit; position++) {
      if (data[position] == '\n'
          || (data[position] == '\r' && position + 1 < limit && data[position + 1] != '\n')) {
        return position + 1;
      }
    }
    return last ? limit : CsvRow.INCOMPLETE;
  }

  private static @Nullable CsvHeader matchRow(
      TargetSchema target, byte[] data, int start, int limit, long line) {
    Character configured = target.getOptions().delimiter();
    CsvHeader best = null;
    for (char delimiter : configured == null ? DELIMITERS : List.of(configured)) {
      CsvRow row = new CsvRow(delimiter);
      int end = tryReading(row, data, start, limit);
      if (end != CsvRow.INCOMPLETE) {
        List<String> cells = row.getTexts();
        boolean padded =
            IntStream.range(0, cells.size())
                .anyMatch(cell ->
                    !row.isQuoted(cell) && !cells.get(cell).equals(cells.get(cell).strip()));
        boolean quoted =
            IntStream.range(0, cells.size())
                .allMatch(cell -> row.isQuoted(cell) || cells.get(cell).isBlank());
        CsvHeader header =
            new CsvHeader(
                new CsvColumns(target, cells, line),
                delimiter,
                line,
                Arrays.copyOfRange(data, start, end),
                padded,
                quoted);
        best = best == null || header.isBetterThan(best) ? header : best;
      }
    }
    return best;
  }

  /** Reads a row of bounded length, and returns its end, or {@link CsvRow#INCOMPLETE}. */
  static int tryReading(CsvRow row, byte[] data, int start, int limit) {
    try {
      return limit - start > MAX_LENGTH
          ? row.read(data, start, start + MAX_LENGTH, false)
          : row.read(data, start, limit, true);
    } catch (InvalidValueException e) {
      return CsvRow.INCOMPLETE;
    }
  }

  /** Returns whether a row has too many values for a title. */
  static boolean isMostlyFilled(List<String> cells) {
    return 2 * cells.stream().filter(text -> !text.isBlank()).count() > cells.size();
  }

  private boolean isBetterThan(CsvHeader other) {
    int order = Long.compare(columns.countMatches(), other.columns.countMatches());
    return order > 0 || (order == 0 && columns.getColumnCount() > other.columns.getColumnCount());
  }
}
