package dev.penstock.core.format;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The cells of one CSV row, as ranges of the input. Reused from row to row; not thread-safe. */
final class CsvRow {
  /** What {@link #read} returns if the row may continue after the available bytes. */
  static final int INCOMPLETE = -1;

  private static final int MAX_CELL_COUNT = 16_384;

  private final byte delimiter;
  private byte[] data = {};
  private int[] starts = new int[16];
  private int[] ends = new int[16];
  private boolean[] quoted = new boolean[16];
  private int cellCount;
  private int lineCount;

  CsvRow(char delimiter) {
    this.delimiter = (byte) delimiter;
  }

  /** Reads the row at {@code start}, and returns the index after its line ending. */
  int read(byte[] input, int start, int limit, boolean last) throws InvalidValueException {
    data = input;
    cellCount = 0;
    lineCount = 1;
    int position = start;
    while (true) {
      int opening = skipSpaces(position, limit);
      position =
          opening < limit && data[opening] == '"'
              ? readQuotedCell(opening + 1, limit, last)
              : readPlainCell(position, limit);
      if (position == limit) {
        return last ? limit : INCOMPLETE;
      }
      byte next = data[position++];
      if (next == '\n') {
        return position;
      }
      if (next == '\r') {
        if (position == limit) {
          return last ? limit : INCOMPLETE;
        }
        return data[position] == '\n' ? position + 1 : position;
      }
      if (next != delimiter) {
        throw new InvalidValueException("text follows the closing quote in column " + cellCount);
      }
    }
  }

  char getDelimiter() {
    return (char) delimiter;
  }

  int getCellCount() {
    return cellCount;
  }

  /** Returns the number of lines that the row spans. */
  int getLineCount() {
    return lineCount;
  }

  int getStart(int cell) {
    return starts[cell];
  }

  int getEnd(int cell) {
    return ends[cell];
  }

  boolean isQuoted(int cell) {
    return quoted[cell];
  }

  boolean hasEscapedQuote(int cell) {
    for (int position = starts[cell]; quoted[cell] && position < ends[cell]; position++) {
      if (data[position] == '"') {
        return true;
      }
    }
    return false;
  }

  /** Returns the text of {@code cell}, with invalid UTF-8 replaced. */
  String getText(int cell) {
    String text = new String(data, starts[cell], ends[cell] - starts[cell], StandardCharsets.UTF_8);
    return quoted[cell] ? text.replace("\"\"", "\"") : text;
  }

  List<String> getTexts() {
    return IntStream.range(0, cellCount).mapToObj(this::getText).toList();
  }

  boolean isBlank() {
    for (int cell = 0; cell < cellCount; cell++) {
      if (JsonDecoder.skipWhitespace(data, starts[cell], ends[cell]) < ends[cell]) {
        return false;
      }
    }
    return true;
  }

  /** Removes the spaces around cells that are not in quotes. */
  void trimCells() {
    for (int cell = 0; cell < cellCount; cell++) {
      if (!quoted[cell]) {
        starts[cell] = skipSpaces(starts[cell], ends[cell]);
        while (ends[cell] > starts[cell] && data[ends[cell] - 1] == ' ') {
          ends[cell]--;
        }
      }
    }
  }

  private int readPlainCell(int start, int limit) throws InvalidValueException {
    int end = start;
    while (end < limit) {
      long word = Bytes.getPaddedLong(data, end);
      long matches =
          Bytes.matchByte(word, (char) delimiter)
              | Bytes.matchByte(word, '\n')
              | Bytes.matchByte(word, '\r');
      end += Long.numberOfTrailingZeros(matches) >> 3;
      if (matches != 0) {
        break;
      }
    }
    end = Math.min(end, limit);
    addCell(start, end, false);
    return end;
  }

  private int readQuotedCell(int start, int limit, boolean last) throws InvalidValueException {
    for (int position = start; position < limit; position++) {
      if (data[position] == '\n') {
        lineCount++;
      } else if (data[position] == '"') {
        if (position + 1 == limit || data[position + 1] != '"') {
          addCell(start, position, true);
          return skipSpaces(position + 1, limit);
        }
        position++;
      }
    }
    if (last) {
      throw new InvalidValueException(
          "the quote that opens column " + (cellCount + 1) + " is never closed");
    }
    return limit;
  }

  private int skipSpaces(int start, int limit) {
    int position = start;
    while (position < limit && data[position] == ' ') {
      position++;
    }
    return position;
  }

  private void addCell(int start, int end, boolean inQuotes) throws InvalidValueException {
    if (cellCount == starts.length) {
      if (cellCount == MAX_CELL_COUNT) {
        throw new InvalidValueException("the row has more than " + MAX_CELL_COUNT + " columns");
      }
      starts = Arrays.copyOf(starts, 2 * cellCount);
      ends = Arrays.copyOf(ends, 2 * cellCount);
      quoted = Arrays.copyOf(quoted, 2 * cellCount);
    }
    starts[cellCount] = start;
    ends[cellCount] = end;
    quoted[cellCount++] = inQuotes;
  }
}
