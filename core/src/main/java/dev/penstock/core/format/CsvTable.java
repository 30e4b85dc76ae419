package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A whole CSV file, and how its header matched the schema.
 *
 * @param unmatchedFields the fields that have no column and no constant
 */
public record CsvTable(Batch rows, List<String> columnNames, List<String> unmatchedFields) {
  /** Throws {@link FormatException} if the file or the options do not fit {@code schema}. */
  public static CsvTable decodeTable(byte[] data, Schema schema, DecodeOptions options) {
    Batch rows = Formats.CSV.createDecoder(schema, options).decode(data);
    TargetSchema target = new TargetSchema(schema, options);
    CsvHeader.Location location =
        CsvHeader.find(
            target, data, Bytes.skipByteOrderMark(data, 0, data.length), data.length, true);
    CsvColumns columns = location == null ? null : location.header().columns();
    return new CsvTable(
        rows,
        columns == null ? List.of() : columns.getNames(),
        IntStream.range(0, schema.size())
            .filter(field ->
                !target.hasConstant(field)
                    && (columns == null || columns.getValueColumn(field) == CsvColumns.NONE))
            .mapToObj(field -> schema.getField(field).name())
            .toList());
  }

  /** Returns whether a column has the name {@code fieldName}, in any spelling. */
  public boolean hasColumn(String fieldName) {
    return !findColumns(fieldName).isEmpty();
  }

  /**
   * Returns the option {@code column} that joins {@code Date} and {@code Time}, if {@code
   * fieldName} names one of those columns and no field names the other.
   */
  public @Nullable String findDateTimePair(String fieldName) {
    List<Integer> dates = findColumns("date");
    List<Integer> times = findColumns("time");
    if (dates.size() != 1 || times.size() != 1) {
      return null;
    }
    List<String> readingNames =
        rows.schema().fields().stream()
            .map(Field::name)
            .filter(name -> List.of(dates, times).contains(findColumns(name)))
            .toList();
    return readingNames.equals(List.of(fieldName))
        ? "#%d+#%d".formatted(dates.getFirst() + 1, times.getFirst() + 1)
        : null;
  }

  private List<Integer> findColumns(String name) {
    return IntStream.range(0, columnNames.size())
        .filter(column -> normalizeName(columnNames.get(column)).equals(normalizeName(name)))
        .boxed()
        .toList();
  }

  private static String normalizeName(String name) {
    return CsvColumns.normalizeName(CsvColumns.removeUnit(name));
  }
}
