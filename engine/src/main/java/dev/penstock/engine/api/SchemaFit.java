package dev.penstock.engine.api;

import dev.penstock.core.data.Batch;
import dev.penstock.core.data.Field;
import dev.penstock.core.data.FieldType;
import dev.penstock.core.data.Schema;
import dev.penstock.core.format.BatchConverter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a batch that are valid under another schema without loss, and why the others are not.
 * It depends only on its arguments, so an entry point can repeat a partition's decision.
 *
 * @param batch the valid rows, under the other schema
 * @param sourceRows the indexes of the valid rows, then those of the invalid rows
 * @param errors one for each invalid row, in the order of {@code sourceRows}
 */
public record SchemaFit(Batch batch, int[] sourceRows, List<String> errors) {
  /** The schema of a deleted ingestor, under which no row is valid. */
  public static final Schema DELETED = Schema.of();

  /** Splits {@code source}. Numbers are converted between {@code int} and {@code double}. */
  public static SchemaFit splitBatch(Batch source, Schema schema) {
    int[] sourceIndexes =
        schema.fields().stream().mapToInt(field -> source.schema().indexOf(field.name())).toArray();
    int[] removedIndexes =
        IntStream.range(0, source.schema().size())
            .filter(index -> schema.indexOf(source.schema().getField(index).name()) < 0)
            .toArray();
    List<List<@Nullable Object>> converted = new ArrayList<>();
    IntStream.Builder validRows = IntStream.builder();
    IntStream.Builder invalidRows = IntStream.builder();
    List<String> errors = new ArrayList<>();
    for (int row = 0; row < source.rowCount(); row++) {
      List<@Nullable Object> values = new ArrayList<>(schema.size());
      String error =
          schema.equals(DELETED)
              ? "The ingestor is deleted"
              : findRemovedValue(source, row, removedIndexes);
      for (int i = 0; error == null && i < schema.size(); i++) {
        error = convertValue(source, row, sourceIndexes[i], schema.getField(i), values);
      }
      if (error == null) {
        validRows.add(row);
        converted.add(values);
      } else {
        invalidRows.add(row);
        errors.add(error);
      }
    }
    return new SchemaFit(
        Batch.fromRows(schema, converted),
        IntStream.concat(validRows.build(), invalidRows.build()).toArray(),
        errors);
  }

  /** Returns the index in the source of the row to which {@code errors[errorIndex]} belongs. */
  public int getInvalidRow(int errorIndex) {
    return sourceRows[batch.rowCount() + errorIndex];
  }

  private static @Nullable String findRemovedValue(Batch source, int row, int[] removedIndexes) {
    for (int index : removedIndexes) {
      if (!source.columns().get(index).isNull(row)) {
        return "Field " + source.schema().getField(index).name() + " is not in the schema";
      }
    }
    return null;
  }

  /** Adds the value of {@code target} to {@code values}, or returns why it has none. */
  private static @Nullable String convertValue(
      Batch source, int row, int sourceIndex, Field target, List<@Nullable Object> values) {
    Object value = sourceIndex < 0 ? null : source.getValue(row, sourceIndex);
    if (value == null) {
      values.add(null);
      return target.optional() ? null : "Required field " + target.name() + " is missing";
    }
    FieldType type = source.schema().getField(sourceIndex).type();
    Object converted = BatchConverter.convertValue(value, type, target.type());
    values.add(converted);
    return converted == null
        ? "Field " + target.name() + " now has type " + target.getTypeName()
        : null;
  }
}
