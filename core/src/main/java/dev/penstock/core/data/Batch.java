package dev.penstock.core.data;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Immutable rows of one schema, stored by column. */
public record Batch(Schema schema, int rowCount, List<Column> columns) {
  /** Builds a batch from rows of values of the classes that {@link #getValue} returns. */
  public static Batch fromRows(Schema schema, List<? extends List<?>> rows) {
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < schema.size(); i++) {
      ColumnBuilder builder = new ColumnBuilder(schema.getField(i).type(), rows.size());
      for (List<?> row : rows) {
        builder.appendValue(row.get(i));
      }
      columns.add(builder.build());
    }
    return new Batch(schema, rows.size(), columns);
  }

  /** Concatenates one or more batches of the same schema. */
  public static Batch concatenate(List<Batch> parts) {
    Batch first = parts.getFirst();
    if (parts.size() == 1) {
      return first;
    }
    int[] rowCounts = new int[parts.size()];
    Arrays.setAll(rowCounts, i -> parts.get(i).rowCount);
    List<Column> columns = new ArrayList<>(first.schema.size());
    for (int i = 0; i < first.schema.size(); i++) {
      List<Column> columnParts = new ArrayList<>(parts.size());
      for (Batch part : parts) {
        columnParts.add(part.columns.get(i));
      }
      columns.add(Column.concatenate(columnParts, rowCounts));
    }
    return new Batch(first.schema, Arrays.stream(rowCounts).sum(), columns);
  }

  /** Returns a String, Boolean, Long (int and timestamp), Double, byte[] or null. */
  public @Nullable Object getValue(int row, int fieldIndex) {
    FieldType type = schema.getField(fieldIndex).type();
    return switch (columns.get(fieldIndex)) {
      case Column column when column.isNull(row) -> null;
      case BytesColumn column when type == FieldType.STRING -> column.getString(row);
      case BytesColumn column ->
          Arrays.copyOfRange(column.data(), column.offsets()[row], column.offsets()[row + 1]);
      case LongColumn column when type == FieldType.DOUBLE -> column.getDouble(row);
      case LongColumn column when type == FieldType.BOOL -> column.values()[row] != 0;
      case LongColumn column -> column.values()[row];
    };
  }

  /** Returns the rows {@code rows[0..count)}, in that order. */
  public Batch selectRows(int[] rows, int count) {
    List<Column> selected = new ArrayList<>(columns.size());
    for (Column column : columns) {
      selected.add(column.selectRows(rows, count));
    }
    return new Batch(schema, count, selected);
  }

  /** Returns the rows {@code [from, to)}. */
  public Batch selectRange(int from, int to) {
    List<Column> selected = new ArrayList<>(columns.size());
    for (Column column : columns) {
      selected.add(column.selectRange(from, to));
    }
    return new Batch(schema, to - from, selected);
  }

  /** Reorders columns by name to match {@code target}; a field that this batch lacks is null. */
  public Batch project(Schema target) {
    if (schema.equals(target)) {
      return this;
    }
    List<Column> projected = new ArrayList<>(target.size());
    for (Field field : target.fields()) {
      int index = schema.indexOf(field.name());
      projected.add(index < 0 ? Column.createNulls(field.type(), rowCount) : columns.get(index));
    }
    return new Batch(target, rowCount, projected);
  }

  /** Returns one row's share of {@link #getSizeBytes}. */
  public long getRowSizeBytes(int row) {
    long sizeBytes = 0;
    for (int i = 0; i < columns.size(); i++) {
      sizeBytes +=
          columns.get(i) instanceof BytesColumn bytes
              ? Integer.BYTES + bytes.getLength(row)
              : Long.BYTES;
    }
    return sizeBytes;
  }

  public long getSizeBytes() {
    return getPrefixSizeBytes(rowCount);
  }

  /** Returns the size of the first {@code prefixRowCount} rows. */
  public long getPrefixSizeBytes(int prefixRowCount) {
    long sizeBytes = 0;
    for (Column column : columns) {
      sizeBytes += column.getSizeBytes(prefixRowCount);
    }
    return sizeBytes;
  }
}
