package dev.penstock.operator.step;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Column;
import dev.penstock.core.data.Records;
import dev.penstock.core.data.Schema;
import dev.penstock.operator.expression.Vector;
import dev.penstock.operator.state.ByteReader;
import dev.penstock.operator.state.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** Operations on records that several steps share. */
final class Rows {
  private Rows() {}

  /** Returns the rows {@code rows[0..count)}, which are increasing. */
  static Records retainRows(Records records, int[] rows, int count) {
    return count == records.getRowCount() ? records : records.selectRows(rows, count);
  }

  /** Replaces or appends {@code columns} at {@code indexes} of {@code schema}. */
  static Records putColumns(Records records, Schema schema, int[] indexes, List<Column> columns) {
    Column[] result = records.batch().columns().toArray(new Column[schema.size()]);
    for (int i = 0; i < indexes.length; i++) {
      result[indexes[i]] = columns.get(i);
    }
    return records.withBatch(new Batch(schema, records.getRowCount(), Arrays.asList(result)));
  }

  /** Writes a value so that equal values, and only those, have equal bytes. */
  static void writeValue(ByteWriter output, Vector values, int row) {
    output.writeByte(values.isNull(row) ? 0 : 1);
    if (values.isNull(row)) {
      return;
    }
    if (values.isVariableLength()) {
      output.writeSizedBytes(values.getData(), values.getStart(row), values.getLength(row));
    } else {
      output.writeLong(values.getLong(row));
    }
  }

  /** Reads the result of {@link #writeValue} into {@code row} of {@code values}. */
  static void readValue(ByteReader input, Vector values, int row) {
    if (input.readByte() == 0) {
      values.setNull(row);
    } else if (values.isVariableLength()) {
      int length = input.readLength();
      values.setBytes(row, input.getData(), input.skipBytes(length), length);
    } else {
      values.setLong(row, input.readLong());
    }
  }
}
