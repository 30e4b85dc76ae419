package dev.penstock.core.format;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Schema;
import java.util.List;
import java.util.stream.IntStream;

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
}
